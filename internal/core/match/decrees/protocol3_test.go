package decrees

// Each test here plays one story under protocol 2, whose blocks must replay as they were, and under protocol 3, which corrects it.

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// inEachProtocol founds networks with protocol 2. One stays there, and the others go on to each later protocol by decree.
func inEachProtocol(t *testing.T, g *genesis.Genesis, story func(c *chain)) {
	g.Upgrade.Founding = genesis.Protocol2
	for protocol := genesis.Protocol2; protocol <= genesis.Newest; protocol++ {
		t.Run(fmt.Sprint("protocol", protocol), func(t *testing.T) {
			c := newChain(t, g)
			for next := g.Upgrade.Founding + 1; next <= protocol; next++ {
				c.enact(charter.Amendment{Protocol: next})
			}
			story(c)
		})
	}
}

// corrected requires one value of protocol 2, and another from protocol 3 on.
func corrected[T comparable](c *chain, what string, got, was, want T) {
	c.Helper()
	if c.state.Protocol() == genesis.Protocol2 {
		want = was
	}
	equal(c, what, got, want)
}

// sellAll has ben hit every bid of market 0, and returns how many lots that was.
func (c *chain) sellAll() unit.Lots {
	sell := order(0, unit.Sell, 1000, start-5000)
	sell.Order.TimeInForce = envelope.IOC
	return c.do("ben", sell).Filled
}

func shrink(target unit.ID, size unit.Lots) envelope.Action {
	return envelope.Action{Kind: envelope.Shrink, Target: target, Order: envelope.Order{Size: size}}
}

func stop(m unit.Market, side unit.Side, trigger, limit unit.Ticks) envelope.Action {
	a := order(m, side, 10, limit)
	a.Order.Trigger, a.Order.TriggerPrice = envelope.Stop, trigger
	return a
}

func TestTheBookIsKeptAsProtocol3Begins(t *testing.T) {
	g := governed(1)
	g.Upgrade.Founding = genesis.Protocol2
	c := newChain(t, g)
	c.expect("ana", order(0, unit.Buy, 10, start-500), refusal.None)
	c.expect("cy", stop(0, unit.Sell, start-100, start-500), refusal.None)
	c.send(charter.Amendment{Protocol: genesis.Protocol3})
	c.restoreBook()
	c.skipToCharter()
	c.prices = []unit.Ticks{start - 100}
	equal(c, "the number of fills in the first block", len(c.commit().Fills), 1)
	equal(c, "its protocol", c.state.Protocol(), genesis.Protocol3)
}

func TestAMoveOfAMoveThatIsOutOfBoundsHasOnlyWhatWasLeft(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		id := c.do("ana", order(0, unit.Buy, 100, start)).ID
		c.expect("ben", order(0, unit.Sell, 90, start), refusal.None)
		var moves []*envelope.Envelope
		for _, price := range []unit.Ticks{1 << 60, start} {
			move := order(0, unit.Buy, 100, price)
			move.Order.Replaces = id
			e := c.sign("ana", envelope.Action{Kind: envelope.WithOptions, Options: envelope.OnlyWhatIsLeft}, move)
			moves, id = append(moves, e), e.ID(1)
		}
		c.commit(moves...)
		corrected(c, "what the second move fills", c.sellAll(), 100, 10)
	})
}

func TestAResetVoidsEveryIDThatACancelCanHaveNamed(t *testing.T) {
	for _, kind := range []envelope.Kind{envelope.Cancel, envelope.Shrink, envelope.Place} {
		inEachProtocol(t, governed(1), func(c *chain) {
			reach := func() unit.Time { return c.state.Reset(c.height+1).State.Floor().Time() - c.now }
			if c.state.Protocol() <= genesis.Protocol3 { // Only protocol 2 hands on no record of such cancels.
				corrected(c, "how far a reset reaches as the protocol begins", reach(), 5*unit.Second, 15*unit.Second)
			}
			for range 10 {
				c.commit()
			}
			equal(c, "how far it reaches with no such cancel", reach(), 5*unit.Second)
			id := unit.ID(c.now + unit.Second + 3*c.g.Rules.NonceAhead)
			replacement := order(0, unit.Buy, 10, start)
			replacement.Order.Replaces = id
			actions := map[envelope.Kind]envelope.Action{envelope.Cancel: {Kind: kind, Target: id}, envelope.Shrink: shrink(id, 5), envelope.Place: replacement}
			c.commit(c.sign("ana", actions[kind]))
			c.reset()
			for blocks := 0; c.now < id.Time(); blocks++ {
				equal(c, "whether the book is known to be empty", c.state.FollowsReset(), blocks == 0)
				c.commit()
			}
			c.commit(testkit.Sign(testkit.Key("ana"), id, order(0, unit.Buy, 10, start)))
			corrected(c, "what the order fills", c.sellAll(), 10, 0)
		})
	}
}

func TestAStopWaitsForAMarketsFirstIndex(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		c.send(charter.Amendment{Listings: testkit.Listing("NEW")})
		c.skipToCharter()
		corrected(c, "a stop that the listing's price has passed", c.do("ana", stop(1, unit.Buy, start-100, start)).Status, block.Resting, block.Armed)
		isArmed := func() bool { return c.matcher.OpenOrders(testkit.Address("ana"))[0].Armed }
		c.prices = []unit.Ticks{start, start - 101}
		c.commit()
		corrected(c, "whether it is armed below its trigger", isArmed(), false, true)
		c.prices[1]++
		c.commit()
		equal(c, "whether it is armed at its trigger", isArmed(), false)
	})
}

func TestAVoterTakesNoListingsPriceForAnIndex(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		c.enact(charter.Amendment{Listings: testkit.Listing("NEW")})
		c.prices = []unit.Ticks{start, start - 101}
		c.commit()
		maker, taker := c.sign("ben", order(1, unit.Sell, 10, start)).Excerpt(0), c.sign("ana", stop(1, unit.Buy, start-100, start)).Excerpt(0)
		draft := c.state.Begin(c.height+1, c.now+1, c.state.NextCut())
		draft.Open(nil, nil)
		_, code := draft.Trade(&maker, &taker, 10)
		corrected(c, "whether the stop may fill", code == refusal.None, true, false)
	})
}

func TestASettlementCostsThoseWhoWaitForTheirTurnNothing(t *testing.T) {
	g := crowd(governed(2), ledger.MaxClosingFills+2, 100*unit.USD)
	g.Rules.LiquidationGrace = 0
	// The settlement leaves the last $10. That is four times what its position in M0 needs, and too little for both.
	last := unit.Address{0xff, 0xff, 0xff, 0xff, 2}
	g.Accounts = append(g.Accounts,
		genesis.Account{Address: unit.Address{0xff, 0xff, 0xff, 0xff, 1}, Collateral: 1000 * unit.USD, Positions: []genesis.Position{{Size: -10}, {Market: 1, Size: -100}}},
		genesis.Account{Address: last, Collateral: 60 * unit.USD, Positions: []genesis.Position{{Size: 10}, {Market: 1, Size: 100}}})
	inEachProtocol(t, g, func(c *chain) {
		c.expect("ana", order(0, unit.Buy, 10, start-100), refusal.None)
		c.enact(settle(950 * unit.USD))
		c.commit()
		v, _ := c.state.View(last)
		corrected(c, "whether it has its $10", v.Equity == 10*unit.USD, false, true)
		corrected(c, "whether it has its other position", len(c.view("ana").Positions) == 0, false, true)
		equal(c, "the open interest", c.state.Market(1).OpenInterest, 0)
	})
}

func TestAShrinkThatIsDoneHoldsAnOrderThatCannotBeShrunk(t *testing.T) {
	entry, exit, allOrNone := order(0, unit.Buy, 10, start), stop(0, unit.Sell, start/2, start/2), order(0, unit.Buy, 10, start)
	entry.Order.Link, exit.Order.Link, exit.Order.ReduceOnly = envelope.Entry, envelope.EntryExit, true
	allOrNone.Order.TimeInForce = envelope.FOK
	for _, actions := range [][]envelope.Action{{entry, exit}, {allOrNone}, {stop(0, unit.Buy, start, start)}} {
		inEachProtocol(t, governed(1), func(c *chain) {
			c.expect("ben", order(0, unit.Sell, 100, start), refusal.None)
			late := c.sign("ana", actions...)
			c.expect("ana", shrink(late.Nonce, 5), refusal.None)
			corrected(c, "the fills of an order that comes a block after its shrink", len(c.commit(late).Fills), 1, 0)

			prompt := c.sign("ana", actions...)
			e := c.sign("ana", shrink(prompt.Nonce, 5))
			corrected(c, "a shrink in its order's block", c.lastOutcome(c.commit(e, prompt), e).Status, block.Done, block.Refused)
		})
	}
}

func TestAShrinkAheadOfAnEntrysReplacementLeavesItsBracket(t *testing.T) {
	entry, exit := order(0, unit.Buy, 10, start), stop(0, unit.Sell, start/2, start/2)
	entry.Order.Link, exit.Order.Link, exit.Order.ReduceOnly = envelope.Entry, envelope.EntryExit, true
	for _, replacements := range []int{1, 2} {
		for place := range replacements {
			inEachProtocol(t, governed(1), func(c *chain) {
				last := c.sign("ana", entry, exit)
				c.commit(last)
				var moves []*envelope.Envelope
				for range replacements {
					move := order(0, unit.Buy, 10, start-100)
					move.Order.Replaces = last.Nonce
					last = c.sign("ana", move)
					moves = append(moves, last)
				}
				e := c.sign("ana", shrink(last.Nonce, 5))
				corrected(c, "the shrink", c.lastOutcome(c.commit(slices.Insert(moves, place, e)...), e).Status, block.Done, block.Refused)
				equal(c, "the number of open orders", len(c.matcher.OpenOrders(testkit.Address("ana"))), 2)
			})
		}
	}
}

func TestAShrinkToBelowTheMinimumCancelsAnOrderOnItsWay(t *testing.T) {
	g := governed(1)
	g.Rules.MinOrderValue = 20 * unit.USD
	inEachProtocol(t, g, func(c *chain) {
		late := c.sign("ana", order(0, unit.Buy, 10, start))
		c.expect("ana", shrink(late.Nonce, 1), refusal.None)
		corrected(c, "the order", c.lastOutcome(c.commit(late), late).Status, block.Dropped, block.Cancelled)
	})
}

func TestAnOwnerCanEndAPauseButDoesNotByRepeatingItsSetting(t *testing.T) {
	quote, protection := order(0, unit.Buy, 10, start), envelope.Protection{Limit: 1, Window: 1, Pause: hour}
	quote.Order.TimeInForce = envelope.PostOnly
	switchOff := func(c *chain) { c.expect("ana", envelope.Protection{}.Action(), refusal.None) }
	empty := func(c *chain) {
		c.trade(0, "ben", "ana", 10, start)
		c.expect("ana", pay(envelope.Transfer, testkit.Address("ben"), c.view("ana").Equity), refusal.None)
		c.expect("ben", pay(envelope.Transfer, testkit.Address("ana"), 1000*unit.USD), refusal.None)
	}
	for _, end := range []func(*chain){switchOff, empty} {
		inEachProtocol(t, governed(1), func(c *chain) {
			quoteLater := func() refusal.Code {
				for range 6 {
					c.commit()
				}
				return c.do("ana", quote).Reason
			}
			c.commit(c.sign("ana", protection.Action(), quote))
			c.sellAll()
			c.expect("ana", protection.Action(), refusal.None)
			equal(c, "a quote after the same setting", quoteLater(), refusal.Protection)
			end(c)
			corrected(c, "a quote after the protection's end", quoteLater(), refusal.Protection, refusal.None)
		})
	}
}

func TestAStopThatIsReplacedOftenGetsPastItsHold(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		c.expect("ben", order(0, unit.Buy, 10, start-2000), refusal.None)
		due := stop(0, unit.Sell, start, start-2000)
		for range 6 {
			equal(c, "the number of ben's positions during the hold", len(c.view("ben").Positions), 0)
			due.Order.Replaces = c.do("ana", due).ID
			c.restoreBook()
		}
		corrected(c, "the number of his positions after it", len(c.view("ben").Positions), 0, 1)
	})
}

func TestACancelThatCanActAfterAListingIsNotRefused(t *testing.T) {
	cancel := envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: 1}}
	inEachProtocol(t, governed(1), func(c *chain) {
		c.expect("ana", cancel, refusal.UnknownMarket)
		c.send(charter.Amendment{Listings: testkit.Listing("NEW")})
		bid, e := c.sign("ana", order(1, unit.Buy, 10, start)), c.sign("ana", cancel)
		corrected(c, "the cancel", c.lastOutcome(c.commit(e), e).Status, block.Refused, block.Done)
		c.restoreBook()
		c.skipToCharter()
		equal(c, "an earlier order, with the cancel's replay", c.lastOutcome(c.commit(bid, e), bid).Status, block.Cancelled)
	})
	hasty := governed(1)
	hasty.Rules.DecreeNotice = 16
	inEachProtocol(t, hasty, func(c *chain) {
		corrected(c, "the cancel, where a listing needs little notice", c.do("ana", cancel).Status, block.Refused, block.Done)
	})
}

func TestAWithdrawalOfAllTakesWhatTheAccountShows(t *testing.T) {
	g := governed(1)
	g.Accounts[0].Collateral = 1000 * unit.USD
	g.Rules.WithdrawalShare, g.Rules.WithdrawalFloor = 1, 5000*unit.USD
	inEachProtocol(t, g, func(c *chain) {
		c.trade(0, "ana", "cy", 2, start)
		all, shown := pay(envelope.Withdraw, unit.Address{}, envelope.AllWithdrawable), c.view("ana")
		corrected(c, "the refusal beside a small position", c.do("ana", all).Reason, refusal.BelowMinimum, refusal.None)
		corrected(c, "what left", shown.Equity-c.view("ana").Equity, 0, shown.MayWithdraw)
		corrected(c, "the refusal above the hourly limit", c.do("ben", all).Reason, refusal.WithdrawalLimit, refusal.None)
	})
}

func TestMoneySentToTheTreasurysAddressReachesTheTreasury(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		c.expect("ana", pay(envelope.Transfer, genesis.TreasuryAddress, 30*unit.USD), refusal.None)
		c.expect("stranger", testkit.Deposit(1, genesis.TreasuryAddress, 40*unit.USD), refusal.None)
		_, isOpened := c.state.Account(genesis.TreasuryAddress)
		corrected(c, "whether the address has an account", isOpened, true, false)
		corrected(c, "the treasury", c.state.Funds().Treasury, 0, 70*unit.USD)
	})
}

func TestATradeThatTiersMakeFreeEarnsNoVolume(t *testing.T) {
	g := governed(1)
	g.Markets[0].MakerFee = -100
	inEachProtocol(t, g, func(c *chain) {
		c.enact(tiered(genesis.FeeTier{Volume: 1000 * unit.USD, TakerFee: 100}))
		c.trade(0, "ana", "ben", thousand, start)
		c.expectRates("the rates in the tier", c.trade(0, "ana", "ben", thousand, start), -100, 100)
		corrected(c, "the volume", c.view("ana").Volume, 2000*unit.USD, 1000*unit.USD)
	})
}

func TestThePresentMarginsWithdrawARiseThatAlsoLowersSome(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		rise, present := c.now+25*hour, margins(0, 50_000, 25_000)
		c.enact(margins(rise, 40_000, 35_000))
		d := testkit.Amend(c.state.Charters(), present)
		tooLate := c.state.Charters().Admit(d, d.Genesis, c.height+1, rise-unit.Second)
		equal(c, "the refusal if the rise would begin first", refusal.CodeOf(tooLate), refusal.BadRequest)
		corrected(c, "the refusal a day before", c.do("clerk", testkit.Enact(d)).Reason, refusal.BadRequest, refusal.None)
		c.height += charter.Notice
		c.passDays(2)
		corrected(c, "the maintenance margin", c.state.Spec(0).MaintenanceMargin, 35_000, 25_000)
	})
}

func TestAGateDoesNotTestAStopForMargin(t *testing.T) {
	g := governed(1)
	g.Accounts[0].Collateral = 100 * unit.USD
	c := newChain(t, g)
	large := stop(0, unit.Buy, 2*start, 2*start)
	large.Order.Size = 1000
	equal(c, "a gate's answer", c.state.Admit(c.sign("ana", large), c.height, c.now), nil)
	equal(c, "a block's", c.do("ana", large).Status, block.Armed)
}
