package match

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// No block has room to fire a switch, so all of them lapse. Each case then does something that could bring an order back.
func TestASwitchThatWaitsToFireHasKilledItsOrders(t *testing.T) {
	const makers, deadline, price = 40, 5, 99_900
	bid := testkit.Place(envelope.Order{Price: price, Size: 10, Expiry: 1000})
	maker, taker := unit.Key{0}, unit.Key{makers}
	for name, act := range map[string]func(f *floor, now unit.ID) *envelope.Envelope{
		"nothing": func(*floor, unit.ID) *envelope.Envelope { return nil },
		"a late renewal": func(f *floor, now unit.ID) *envelope.Envelope {
			return unsigned(maker, maker.Address(), now, envelope.Action{Kind: envelope.CancelAfter, Deadline: f.timeOf(500)})
		},
		"an order from before the deadline": func(f *floor, _ unit.ID) *envelope.Envelope {
			return unsigned(maker, maker.Address(), unit.ID(f.timeOf(deadline)-1), bid)
		},
		"a replacement": func(f *floor, now unit.ID) *envelope.Envelope {
			replacement := bid
			replacement.Order.Replaces = unit.ID(f.timeOf(1)) + 1
			return unsigned(maker, maker.Address(), now, replacement)
		},
		"a transfer of everything": func(_ *floor, now unit.ID) *envelope.Envelope {
			all := &envelope.AccountAction{Address: taker.Address(), Amount: 1000 * unit.USD}
			return unsigned(maker, maker.Address(), now, envelope.Action{Kind: envelope.Transfer, Account: all})
		},
		"a taker": func(_ *floor, now unit.ID) *envelope.Envelope {
			return unsigned(taker, taker.Address(), now, testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: price, Size: 10, Expiry: 1000}))
		},
	} {
		for actsAt := unit.Height(deadline); actsAt <= deadline+1; actsAt++ {
			if inTime := actsAt == deadline; inTime && (name == "a late renewal" || name == "a replacement") {
				continue // A block's cancels come before its deadlines.
			}
			t.Run(fmt.Sprint(name, " in block ", actsAt), func(t *testing.T) {
				g := testkit.Genesis(1, 1)
				for i := range byte(makers + 1) {
					g.Accounts = append(g.Accounts, genesis.Account{Address: unit.Key{i}.Address(), Collateral: 1000 * unit.USD})
				}
				f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
				f.matcher.limits.firings = 0
				ended := 0
				for f.height = 1; f.height < deadline+3+makers; f.height++ {
					now := f.timeOf(f.height)
					in := Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now)}
					switch f.height {
					case 1:
						for i := range byte(makers) {
							arm := envelope.Action{Kind: envelope.CancelAfter, Deadline: f.timeOf(deadline)}
							in.Envelopes = append(in.Envelopes, unsigned(unit.Key{i}, unit.Key{i}.Address(), unit.ID(now), arm, bid))
						}
					case actsAt:
						if e := act(f, unit.ID(now)); e != nil {
							in.Envelopes = append(in.Envelopes, e)
						}
					case deadline + 3:
						if f.matcher.book.CountDue(now, makers) < makers-1 {
							t.Fatal("the switches did not wait")
						}
						f.matcher.limits.firings = 1
					}
					r, _ := f.follow(in)
					bids, _ := f.matcher.Depth(0, 10)
					isShown := len(bids) > 0 || len(f.matcher.OpenOrders(maker.Address())) > 0
					if len(r.Fills) > 0 || isShown != (f.height < deadline) {
						t.Fatalf("block %d has %d fills, and leaves the bids %v", f.height, len(r.Fills), bids)
					}
					for _, s := range r.Statements {
						for _, o := range s.Outcomes {
							if o.ID == unit.ID(f.timeOf(1))+1 && o.Status == block.Cancelled && o.Reason == refusal.DeadMan {
								ended++
							}
						}
					}
				}
				if left := f.matcher.Summary().Orders; ended != makers || left != 0 {
					t.Errorf("%d of %d orders were ended by their switches, and %d are left", ended, makers, left)
				}
			})
		}
	}
}

// A book that is saved, restored and undone in every block must treat lapsed switches as one that runs on does.
func TestLapsedSwitchesSurviveRestoresAndUndos(t *testing.T) {
	lapsed := 0
	for seed := range uint64(4) {
		c := newCoroner(t, seed, map[string]int{})
		c.matcher.limits.firings, c.steady.limits.firings = 0, 0
		for range 80 {
			c.traffic.advance()
			in := c.traffic.block(c.state.Cut())
			for account := range randomAccounts { // A third of the accounts arm a switch and fall silent.
				key := unit.Key(randomKeys[account][32:])
				if turn := (int(in.Height) + 3*account) % 9; turn == 0 {
					arm := envelope.Action{Kind: envelope.CancelAfter, Deadline: in.Time + 1}
					in.Envelopes = append(in.Envelopes, unsigned(key, key.Address(), unit.ID(in.Time), arm))
				} else if turn <= 3 {
					in.Envelopes = slices.DeleteFunc(in.Envelopes, func(e *envelope.Envelope) bool { return e.Account == key.Address() })
				}
			}
			in.Origins = nil
			c.matcher.Run(c.state, in) // and undone by the next
			got, want := c.matcher.Run(c.state, in), c.steady.Run(c.state, in)
			c.matcher.Commit()
			c.steady.Commit()
			c.state = got.State
			saved := encode(t, c.matcher)
			if got.Header != want.Header || !bytes.Equal(saved, encode(t, c.steady)) {
				t.Fatalf("seed %d, height %d: the blocks or the saved books differ", seed, in.Height)
			}
			for account := range randomAccounts {
				deadline := c.steady.book.Deadline(c.steady.book.Account(addressOf(account)), book.DeadMan)
				if deadline == 0 || deadline > in.Time {
					continue
				}
				lapsed++
				if open := c.steady.OpenOrders(addressOf(account)); len(open) > 0 && open[0].ID < unit.ID(deadline) {
					t.Fatalf("seed %d, height %d: order %d is shown after its switch has lapsed", seed, in.Height, open[0].ID)
				}
			}
			restored, err := Restore(c.traffic.genesis, bytes.NewReader(saved))
			if err != nil {
				t.Fatal(err)
			}
			restored.limits, restored.crew = c.matcher.limits, c.matcher.crew
			c.matcher = restored
		}
	}
	if lapsed == 0 {
		t.Error("no switch ever lapsed")
	}
}

// The switch for quotes and the expiry of a key lapse as the dead-man switch does. Each maker has a quote that its key signed,
// which must end, and a plain bid of its own, which must stay.
func TestOtherDeadlinesThatWaitToFireHaveKilledTheirOrders(t *testing.T) {
	const makers, deadline, price = 40, 5, 99_900
	maker, taker, bot := unit.Key{0}, unit.Key{makers}, unit.Key{1: 1}
	when := new(floor).timeOf
	quoteID := unit.ID(when(1)) + 2
	grant := func(until unit.Time) envelope.Action {
		return envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: bot.Address(), Until: until}}
	}
	arm := func(until unit.Time) envelope.Action {
		return envelope.Action{Kind: envelope.CancelQuotesAfter, Deadline: until}
	}
	for reason, set := range map[refusal.Code]func(unit.Time) envelope.Action{refusal.KeyNotAllowed: grant, refusal.DeadMan: arm} {
		late := unit.ID(when(deadline + 1))
		sell := func(how envelope.TimeInForce) []*envelope.Envelope {
			ask := envelope.Order{Side: unit.Sell, TimeInForce: how, Price: price, Size: 10, Expiry: deadline + 2}
			return []*envelope.Envelope{unsigned(taker, taker.Address(), late, testkit.Place(ask))}
		}
		for name, sent := range map[string][]*envelope.Envelope{
			"nothing":         nil,
			"a late renewal":  {unsigned(maker, maker.Address(), late, set(when(500)))},
			"a taker":         sell(envelope.IOC),
			"a post-only ask": sell(envelope.PostOnly),
		} {
			t.Run(fmt.Sprint(reason, ", ", name), func(t *testing.T) {
				g := testkit.Genesis(1, 1)
				envelopes := map[unit.Height][]*envelope.Envelope{deadline + 1: sent}
				for i := range byte(makers + 1) {
					g.Accounts = append(g.Accounts, genesis.Account{Address: unit.Key{i}.Address(), Collateral: 1000 * unit.USD})
				}
				for i := range byte(makers) {
					owner, signer := unit.Key{i}, unit.Key{i}
					if reason == refusal.KeyNotAllowed {
						signer = bot
					}
					bid := envelope.Order{Price: price - 1, Size: 10, Expiry: 1000}
					quote := envelope.Order{TimeInForce: envelope.PostOnly, Price: price, Size: 10, Expiry: 1000}
					envelopes[1] = append(envelopes[1],
						unsigned(owner, owner.Address(), quoteID-2, set(when(deadline)), testkit.Place(bid)),
						unsigned(signer, owner.Address(), quoteID, testkit.Place(quote)))
				}
				f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
				f.matcher.limits.firings = 0
				ended := 0
				for f.height = 1; f.height < deadline+3+makers; f.height++ {
					now := when(f.height)
					if f.height == deadline+3 {
						if f.matcher.book.CountDue(now, makers) < makers-1 {
							t.Fatal("the deadlines did not wait")
						}
						f.matcher.limits.firings = 1
					}
					r, _ := f.follow(Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now), Envelopes: envelopes[f.height]})
					bids, _ := f.matcher.Depth(0, 10)
					shown := 1
					if f.height < deadline {
						shown = 2
					}
					if len(r.Fills) > 0 || len(bids) != shown || len(f.matcher.OpenOrders(maker.Address())) != shown {
						t.Fatalf("block %d has %d fills, and leaves the bids %v", f.height, len(r.Fills), bids)
					}
					for _, s := range r.Statements {
						for _, o := range s.Outcomes {
							if o.Reason == refusal.WouldCross {
								t.Error("a dead quote stood in the way of a post-only order")
							}
							if o.ID == quoteID && o.Status.Ends() && o.Reason == reason {
								ended++
							}
						}
					}
				}
				if left := f.matcher.Summary().Orders; ended != makers || left != makers {
					t.Errorf("%d of %d quotes were ended by their deadlines, and %d orders are left", ended, makers, left)
				}
			})
		}
	}
}

func TestKeysThatExpireWhileAnEarlierOneWaitsKillTheirOrdersOnTime(t *testing.T) {
	const keys, first = 3, 5
	owner := unit.Key{}
	g := testkit.Genesis(1, 1)
	g.Accounts = []genesis.Account{{Address: owner.Address(), Collateral: 1000 * unit.USD}}
	f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
	f.matcher.limits.firings = 0
	var envelopes []*envelope.Envelope
	for i := range unit.Height(keys) {
		bot, id := unit.Key{1, byte(i)}, unit.ID(f.timeOf(1))+unit.ID(2*i)
		grant := &envelope.AccountAction{Address: bot.Address(), Until: f.timeOf(first + i)}
		envelopes = append(envelopes,
			unsigned(owner, owner.Address(), id, envelope.Action{Kind: envelope.GrantKey, Account: grant}),
			unsigned(bot, owner.Address(), id+1, testkit.Place(envelope.Order{Price: 99_900, Size: 10, Expiry: 1000})))
	}
	for f.height = 1; f.height <= first+keys; f.height, envelopes = f.height+1, nil {
		if f.height == first+keys {
			f.matcher.limits.firings = 1
		}
		now := f.timeOf(f.height)
		f.follow(Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now), Envelopes: envelopes})
		live := min(max(first+keys-1-int(f.height), 0), keys)
		if shown := len(f.matcher.OpenOrders(owner.Address())); shown != live {
			t.Errorf("block %d shows %d orders, and %d keys are live", f.height, shown, live)
		}
	}
	if left, due := f.matcher.Summary().Orders, f.matcher.book.CountDue(f.timeOf(1000), 1); left != 0 || due != 0 {
		t.Errorf("%d orders and %d deadlines are left", left, due)
	}
}
