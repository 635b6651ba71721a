package match_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A countingBot numbers its requests as Hyperliquid's Rust SDK does.
type countingBot struct {
	v    walletVenue
	name string
	next unit.Time
}

func (v walletVenue) startBot(name string) *countingBot { return &countingBot{v, name, v.time} }

func (b *countingBot) sign(actions ...envelope.Action) *envelope.Envelope {
	if b.next+300*unit.Second < b.v.time {
		b.next = b.v.time
	}
	b.next += unit.Millisecond
	account, _ := b.v.state.AccountOf(wallet(b.name))
	e := testkit.Request(b.v.g, testkit.Wallet(b.name), account, unit.ID(b.next-unit.Millisecond), nil, actions...)
	e, err := e.InSlot(b.v.state.SlotOf(e.Signer, account))
	require.NoError(b.v.t, err)
	return e
}

func approveAs(key, name string) envelope.Action {
	return envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: wallet(key), Name: name}}
}

// withLateWindow runs a test with a signer of eve's that has the long window: her own key in protocol 4, and then a wallet that asks.
func withLateWindow(t *testing.T, test func(t *testing.T, v walletVenue, counter string)) {
	t.Run("protocol 4", func(t *testing.T) { test(t, newGovernedVenue(t, genesis.Protocol4), "eve") })
	t.Run("newest", func(t *testing.T) {
		v := newWalletVenue(t)
		v.commit(v.request("eve", approveAs("counter", eip712.SlowNonces)))
		test(t, v, "counter")
	})
}

// pass makes a block each second, so that no halt is seen, and then restores the book from its checkpoint.
func (v walletVenue) pass(seconds int) {
	for range seconds {
		v.time += unit.Second - v.g.Rules.BlockInterval
		v.commit()
	}
	var saved bytes.Buffer
	checkpoint := v.matcher.Checkpoint()
	defer checkpoint.Release()
	_, err := checkpoint.WriteTo(&saved)
	require.NoError(v.t, err)
	v.matcher, err = match.Restore(v.g, &saved)
	require.NoError(v.t, err)
}

func cancelOf(e *envelope.Envelope) envelope.Action {
	return envelope.Action{Kind: envelope.Cancel, Target: e.Nonce}
}

func bidNamed(name byte) envelope.Action {
	named := bid
	named.Order.ClientID = unit.ClientID{name}
	return named
}

func cancelNamed(name byte) envelope.Action {
	return envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: unit.ClientID{name}}}
}

// approveScreen gives eve an ed25519 key, which signs native envelopes by the clock.
func (v walletVenue) approveScreen() (sign func(...envelope.Action) *envelope.Envelope) {
	v.commit(v.request("eve", envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: testkit.Address("screen"), Name: "screen"}}))
	return func(actions ...envelope.Action) *envelope.Envelope {
		return testkit.SignFor(testkit.Key("screen"), wallet("eve"), unit.ID(v.time), actions...)
	}
}

var nativeBid = testkit.Place(envelope.Order{Price: 98_000, Size: 10, Expiry: 100_000})

func TestACountersRequestsAreTakenOnceThroughTwoOfItsCycles(t *testing.T) {
	withLateWindow(t, func(t *testing.T, v walletVenue, counter string) {
		screen := v.approveScreen()
		v.commit(v.request("eve", approveAs("second", "2 "+eip712.SlowNonces)), v.request("mal", testkit.Place(envelope.Order{Price: 99_000, Size: 10_000})))
		bots := []*countingBot{v.startBot(counter)}
		var sent []*envelope.Envelope
		want := func(what string, e *envelope.Envelope, outcome string) *envelope.Envelope {
			t.Helper()
			v.want(what, e, outcome)
			sent = append(sent, e)
			return e
		}
		for round := range 18 {
			if round == 3 {
				bots = append(bots, v.startBot("second"))
			}
			for i, bot := range bots {
				order := want("an order", bot.sign(bidNamed(byte(2*round+i+1))), "resting")
				want("an IOC", bot.sign(testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 99_000, Size: 10})), "filled")
				modification := bidNamed(byte(2*round + i + 1))
				modification.Order.Replaces = order.Nonce
				want("a modification", bot.sign(modification), "resting")
				want("a cancel by cloid", bot.sign(cancelNamed(byte(2*round+i+1))), "done")
			}
			want("a leverage", bots[0].sign(envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 2}}), "done")
			v.commit(screen(nativeBid))
			v.pass(37)

			replayed := v.commitPastTheGate(sent...)
			require.Empty(t, replayed.Statements, "replays in round %d", round)
			require.Len(t, v.matcher.OpenOrders(wallet("eve")), round+1)
		}
	})
}

func TestAWalletsFirstRequestMayBeLate(t *testing.T) {
	withLateWindow(t, func(t *testing.T, v walletVenue, counter string) {
		bot := v.startBot(counter)
		tooOld := bot.sign(bid)
		v.pass(299)
		order := bot.sign(bid)
		v.want("the order", order, "resting")
		v.pass(32)
		require.Equal(t, refusal.NonceTooOld, refusal.CodeOf(v.state.Admit(tooOld, v.height, v.time)))
		v.wantIgnored("an order from beyond the window", tooOld)
		v.wantIgnored("a replay", order)
	})
}

// In each case a lying validator holds an order back for minutes, and something has ended it meanwhile.
func TestWhatEndsAnOrderOnItsWayOutlastsItsWindow(t *testing.T) {
	type scene struct {
		walletVenue
		bot    *countingBot
		screen func(...envelope.Action) *envelope.Envelope
		held   *envelope.Envelope
	}
	stories := map[string]func(s scene){
		"its wallet's cancel":          func(s scene) { s.commit(s.bot.sign(cancelOf(s.held))) },
		"its wallet's cancel by cloid": func(s scene) { s.commit(s.bot.sign(cancelNamed(1))) },
		"its wallet's noop": func(s scene) {
			s.commit((&countingBot{s.walletVenue, s.bot.name, s.held.Nonce.Time() / unit.Millisecond * unit.Millisecond}).sign(noop))
		},
		"another key's cancel":   func(s scene) { s.commit(s.screen(cancelOf(s.held))) },
		"a cancel by cloid":      func(s scene) { s.commit(s.screen(cancelNamed(1))) },
		"a cancel of all":        func(s scene) { s.commit(s.screen(envelope.Action{Kind: envelope.CancelAll})) },
		"a cancel of its market": func(s scene) { s.commit(s.screen(envelope.Action{Kind: envelope.CancelMarket})) },
		"a native cancel that is late": func(s scene) {
			late := s.screen(cancelNamed(1))
			s.pass(40)
			s.commit(late)
		},
		"the dead-man switch": func(s scene) {
			s.commit(s.bot.sign(envelope.Action{Kind: envelope.CancelAfter, Deadline: s.time + 10*unit.Second}))
		},
		"a reset": func(s scene) {
			s.state, s.matcher = s.state.Reset(s.height).State, match.New(s.g)
			s.height++
		},
	}
	for name, story := range stories {
		for _, hasHold := range []bool{true, false} {
			withLateWindow(t, func(t *testing.T, v walletVenue, counter string) {
				screen := v.approveScreen()
				v.pass(340)
				bot := v.startBot(counter)
				if hasHold {
					v.commit(bot.sign(cancelNamed(9)))
				}
				held := bot.sign(bidNamed(1))
				v.pass(1)
				story(scene{v, bot, screen, held})
				v.pass(200)
				require.NotEqual(t, "resting", v.outcome(v.commitPastTheGate(held), held), name)
				require.Empty(t, v.matcher.OpenOrders(wallet("eve")), name)
			})
		}
	}
}

func TestAWalletThatGoesOnLeavesItsHeldOrdersTheirShortLives(t *testing.T) {
	v := newGovernedVenue(t, genesis.Protocol4)
	v.commit(v.request("mal", bid))
	ioc := v.request("eve", sale)
	v.pass(1)
	limit := v.request("eve", bid)
	v.pass(9)
	v.commit(v.request("eve", cancelNamed(9)))
	v.pass(1)
	v.want("an IOC of 11 s ago", ioc, "expired")
	v.pass(21)
	v.wantIgnored("an order of 31 s ago", limit)
	require.True(t, v.matcher.HasForgotten(limit.Account, limit.Nonce))
}

func TestExpiresAfterBoundsALateIOC(t *testing.T) {
	withLateWindow(t, func(t *testing.T, v walletVenue, counter string) {
		v.commit(v.request("mal", bid))
		signedAt := v.time
		v.pass(100)
		until := func(end unit.Time) *envelope.Envelope {
			signedAt += unit.Millisecond
			e := testkit.Request(v.g, testkit.Wallet(counter), wallet("eve"), unit.ID(signedAt), func(m *eip712.Message) { m.ExpiresAfter = uint64(end / unit.Millisecond) }, sale)
			e, err := e.InSlot(v.state.SlotOf(e.Signer, e.Account))
			require.NoError(t, err)
			return e
		}
		lapsed := until(v.time - unit.Second)
		require.Equal(t, "expired", v.outcome(v.commitPastTheGate(lapsed), lapsed))
		v.want("one that has not lapsed", until(v.time+unit.Second), "filled")
	})
}

func TestPaymentsAndNativeEnvelopesKeepTheirWindow(t *testing.T) {
	withLateWindow(t, func(t *testing.T, v walletVenue, counter string) {
		screen := v.approveScreen()
		bot := v.startBot(counter)
		v.commit(bot.sign(cancelNamed(9)))
		margin := envelope.Action{Kind: envelope.MoveMargin, Account: &envelope.AccountAction{Amount: unit.USD}}
		late := []*envelope.Envelope{v.request("eve", pay("mal")), v.request("eve", approve("bot")), bot.sign(margin), screen(nativeBid)}
		v.pass(31)
		for _, e := range late {
			require.Equal(t, refusal.NonceTooOld, refusal.CodeOf(v.state.Admit(e, v.height, v.time)))
			v.wantIgnored("a late action", e)
		}
		v.want("the bot's order", bot.sign(bid), "resting")
	})
}

func TestWhatProtocol3TookIsNotTakenAgainUnderProtocol4(t *testing.T) {
	v := newGovernedVenue(t, genesis.Protocol3)
	v.commit(v.request("mal", testkit.Place(envelope.Order{Price: 99_000, Size: 1000})))
	ioc := v.request("eve", sale)
	v.want("the IOC", ioc, "filled")
	v.pass(40)
	v.beginProtocol4()
	v.pass(20)
	v.wantIgnored("its replay", ioc)

	bot := v.startBot("eve")
	v.pass(100)
	v.want("a late IOC that was signed since", bot.sign(sale), "filled")
}

// Lying witnesses could otherwise fill the order twice, since its own deadline is 10 s after its nonce.
func TestAVoterRemembersAnIOCForItsWholeWindow(t *testing.T) {
	withLateWindow(t, func(t *testing.T, v walletVenue, counter string) {
		quote := v.request("mal", testkit.Place(envelope.Order{Price: 99_000, Size: 1000}))
		v.commit(quote)
		ioc := v.startBot(counter).sign(sale)
		v.want("the IOC", ioc, "filled")
		v.pass(300)
		d := v.state.Begin(v.height, v.time, v.state.Cut())
		d.Open(v.reports(), nil)
		_, code := d.Trade(new(quote.Excerpt(0)), new(ioc.Excerpt(0)), 1)
		require.Equal(t, refusal.BadSize, code)
	})
}

func TestWhatAKeySignedAsAWalletDoesNotCountForAnAccountThatItOpensLater(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("eve", approve("bot")))
	signedAt := v.time
	v.want("its order", v.request("bot", bid), "resting")
	v.commit(v.request("eve", removal))
	v.pass(40)
	v.want("a payment to it", v.request("mal", pay("bot")), "done")
	v.wantIgnored("the order as its own", v.requestAt(signedAt, "bot", "bot", bid))
	leverage := envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 2}}
	v.wantIgnored("a leverage as its own", v.requestAt(signedAt+unit.Millisecond, "bot", "bot", leverage))
}

// Another signer, which has asked for slow nonces, has a hold far back all the while.
func TestAnOrderIsDeadInHalfAMinuteUnlessItsOwnWalletLags(t *testing.T) {
	for _, name := range []string{"bot", "nonce:slower", "goes on " + eip712.SlowNonces} {
		v := newWalletVenue(t)
		v.commit(v.request("eve", approveAs("idle", eip712.SlowNonces)), v.request("mal", bid))
		v.commit(v.request("eve", approveAs("bot", name)))
		idle := v.startBot("idle")
		v.commit(idle.sign(cancelNamed(9)))
		bot := v.startBot("bot")
		ioc, limit := bot.sign(sale), bot.sign(bid)
		asks := eip712.AsksForSlowNonces(name)
		if v.pass(10); asks {
			v.commit(v.startBot("bot").sign(cancelNamed(9)))
		}
		v.pass(1)
		require.Equal(t, "expired", v.outcome(v.commitPastTheGate(ioc), ioc), name)
		v.pass(20)
		v.wantIgnored("an order of 31 s ago, by "+name, limit)
		if !asks {
			require.ErrorContains(t, v.state.Admit(limit, v.height, v.time), eip712.SlowNonces)
		}
		v.want("the idle wallet's order", idle.sign(bid), "resting")
	}
}

func TestAWalletThatAsksLaterRevivesNoDeadOrder(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("eve", approveAs("idle", "idle "+eip712.SlowNonces)))
	v.commit(v.request("eve", approveAs("bot", "bot")))
	dead := v.startBot("bot").sign(bid)
	v.pass(40)
	v.commit(v.request("eve", approveAs("bot", eip712.SlowNonces)))
	bot := v.startBot("bot")
	v.wantIgnored("an order that was dead", dead)
	require.Equal(t, refusal.NonceTooOld, refusal.CodeOf(v.state.Admit(dead, v.height, v.time)))
	v.pass(100)
	v.want("an order that was signed since", bot.sign(bid), "resting")
}

func TestAWalletThatHasAskedUnderProtocol4CountsOnIntoProtocol5(t *testing.T) {
	v := newGovernedVenue(t, genesis.Protocol4)
	v.commit(v.request("eve", approveAs("bot", eip712.SlowNonces)))
	bot, owner := v.startBot("bot"), v.startBot("eve")
	v.pass(100)
	first, held := bot.sign(bid), owner.sign(bidNamed(1))
	v.want("its order", first, "resting")
	v.commit(v.sign("clerk", testkit.Enact(testkit.Amend(v.state.Charters(), charter.Amendment{Protocol: genesis.Protocol5}))))
	charters := v.state.Charters()
	v.height = charters[charters.Last()].Height
	v.pass(1)
	v.want("its next order", bot.sign(bid), "resting")
	v.wantIgnored("a replay", first)
	v.wantIgnored("an order of a key that has not asked", held)
	require.Len(t, v.matcher.OpenOrders(wallet("eve")), 2)
}

func TestACountersOrderOutlivesAnEarlierCancelOfAll(t *testing.T) {
	if knownbug.Open(t, 3960, `is "cancelled"`) {
		return
	}
	v := newWalletVenue(t)
	v.commit(v.request("eve", approveAs("bot", eip712.SlowNonces)))
	screen, bot := v.approveScreen(), v.startBot("bot")
	v.pass(20)
	v.commit(screen(envelope.Action{Kind: envelope.CancelAll}))
	v.pass(1)
	v.want("an order that was signed afterwards", bot.sign(bid), "resting")
}
