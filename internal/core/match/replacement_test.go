package match_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A halt or a liar can hold back an order together with its replacement, until the replacement has expired.

// deliveries are the ways in which the old order can come no sooner than its replacement.
var deliveries = map[string]func(old, late *envelope.Envelope) [][]*envelope.Envelope{
	"first in one block": func(old, late *envelope.Envelope) [][]*envelope.Envelope {
		return [][]*envelope.Envelope{{old, late}}
	},
	"last in one block": func(old, late *envelope.Envelope) [][]*envelope.Envelope {
		return [][]*envelope.Envelope{{late, old}}
	},
	"in the next block": func(old, late *envelope.Envelope) [][]*envelope.Envelope {
		return [][]*envelope.Envelope{{late}, {old}}
	},
	"after the cancel alone, and between replays": func(old, late *envelope.Envelope) [][]*envelope.Envelope {
		return [][]*envelope.Envelope{{late.WithoutPlacements()}, {late}, {late, old}, {late}}
	},
}

// holdBack signs an order of eve's and an IOC that replaces it, and lets the IOC expire.
func (v walletVenue) holdBack(o envelope.Order, byName bool) (old, late *envelope.Envelope) {
	o.ClientID = unit.ClientID{7}
	old = v.request("eve", testkit.Place(o))
	ioc := envelope.Order{TimeInForce: envelope.IOC, Price: 101_000, Size: 10, Replaces: old.Nonce}
	name := func(m *eip712.Message) {
		if byName {
			m.Items[0].Target, m.Items[0].TargetName = 0, o.ClientID
		}
	}
	late = testkit.Request(v.g, testkit.Wallet("eve"), wallet("eve"), unit.ID(v.time+unit.Millisecond), name, testkit.Place(ioc))
	v.time += envelope.ImmediateLifetime + unit.Second
	v.commit(v.request("eve", cancelNamed(9))) // Her wallet goes on, and so is seen to sign by the clock.
	return old, late
}

var buyStop = envelope.Order{Price: 110_000, Size: 10, Trigger: envelope.Stop, TriggerPrice: 105_000}

func TestAnExpiredModificationEndsAQuoteOnItsWayButNotAStop(t *testing.T) {
	quote := envelope.Order{Price: 99_000, Size: 10}
	for when, deliver := range deliveries {
		for _, byName := range []bool{false, true} {
			for _, o := range []envelope.Order{quote, buyStop} {
				v := newWalletVenue(t)
				old, late := v.holdBack(o, byName)
				for _, envelopes := range deliver(old, late) {
					v.commitPastTheGate(envelopes...)
				}
				var want []unit.ID
				if o.Trigger == envelope.Stop {
					want = []unit.ID{old.Nonce}
				}
				if open := v.evesOrders(); !slices.Equal(open, want) {
					t.Errorf("an order with the trigger %v came %s (by name: %v). The open orders are %v, want %v", o.Trigger, when, byName, open, want)
				}
			}
		}
	}
}

func TestAnExpiredReplacementSparesAStopOnItsWay(t *testing.T) {
	for when, deliver := range deliveries {
		v := newGuardedVenue(t)
		stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 97_000)))
		sale := v.sign("long", testkit.Place(envelope.Order{
			Side: unit.Sell, TimeInForce: envelope.IOC, Price: 99_000, Size: 50, Replaces: stop.Nonce,
			Expiry: unit.Height(v.time + envelope.ImmediateLifetime),
		}))
		v.time += envelope.ImmediateLifetime + unit.Second
		for _, envelopes := range deliver(stop, sale) {
			v.commitPastTheGate(envelopes...)
		}
		if open := v.openOrders("long"); !slices.Equal(open, []unit.ID{stop.Nonce}) {
			t.Errorf("the stop came %s, and the open orders are %v", when, open)
		}
	}
}

// The expired replacement can place nothing, so it must not stand in the way of the trader's next try.
func TestAStopOnItsWayIsReplacedAfterAnEarlierReplacementHasExpired(t *testing.T) {
	v := newWalletVenue(t)
	stop, late := v.holdBack(buyStop, false)
	moved := buyStop
	moved.Replaces = stop.Nonce
	retry := v.request("eve", testkit.Place(moved))
	r := v.commitPastTheGate(stop, late, retry)
	got := []string{v.outcome(r, stop), v.outcome(r, late), v.outcome(r, retry)}
	if want := []string{"cancelled replaced", "expired", "armed"}; !slices.Equal(got, want) {
		t.Errorf("the stop and its two replacements are %q, want %q", got, want)
	}
}

// A family is an order and some replacements, each of that order or of an earlier replacement.
type family struct {
	*venue
	members []*envelope.Envelope
	whole   map[unit.ID]bool // the members that a block has carried whole
	split   map[unit.ID]bool // those whose cancel a block has carried alone
	unseen  map[unit.ID]bool // those that were dropped, as they came a block before their old order
	ended   map[unit.ID]bool
}

// newFamily makes a chain, unless it may have rivals: replacements of the same order.
func newFamily(t *testing.T, dice *rand.Rand, hasRivals bool) *family {
	f := &family{venue: newVenue(t, testkit.Genesis(1, 1, "maker")), whole: map[unit.ID]bool{}, split: map[unit.ID]bool{}, ended: map[unit.ID]bool{}}
	f.unseen = map[unit.ID]bool{}
	for i := range 4 {
		o := bidAt(99_000)
		if dice.IntN(3) == 0 {
			o.Trigger, o.TriggerPrice = envelope.Stop, 105_000
		}
		switch {
		case i > 0 && hasRivals:
			o.Replaces = f.members[dice.IntN(i)].Nonce
		case i > 0:
			o.Replaces = f.members[i-1].Nonce
		}
		f.members = append(f.members, f.sign("maker", testkit.Place(o)))
	}
	return f
}

// carry commits a block, and requires that no order has an outcome after its end.
func (f *family) carry(envelopes ...*envelope.Envelope) {
	for _, e := range envelopes {
		f.whole[e.Nonce] = f.whole[e.Nonce] || !e.CancelsOnly
		f.split[e.Nonce] = f.split[e.Nonce] || e.CancelsOnly
	}
	endedBefore := maps.Clone(f.ended)
	for _, s := range f.commitPastTheGate(envelopes...).Statements {
		for _, o := range s.Outcomes {
			if f.ended[o.ID] {
				f.t.Fatalf("an order has the outcome %+v after its end", o)
			}
			f.ended[o.ID] = o.Status.Ends()
			f.unseen[o.ID] = o.Reason == refusal.OrderUnseen
		}
	}
	for _, e := range envelopes {
		if isNew := !endedBefore[e.Nonce]; isNew && f.unseen[e.Nonce] && f.whole[e.Actions[0].Order.Replaces] {
			f.t.Fatal("a replacement was dropped as unseen, though its old order had come")
		}
	}
}

// check requires that a cancel has ended its quote however it came, and that a stop has been ended only by a whole replacement.
func (f *family) check() {
	open := f.openOrders("maker")
	if len(open) > 1 {
		f.t.Fatalf("the orders %v are open together", open)
	}
	for i, old := range f.members {
		var cameWhole, cameSplit bool
		openSuccessors := 0
		for _, e := range f.members {
			if e.Actions[0].Order.Replaces != old.Nonce {
				continue
			}
			cameWhole = cameWhole || f.whole[e.Nonce] && !f.unseen[e.Nonce]
			cameSplit = cameSplit || f.split[e.Nonce] || f.unseen[e.Nonce]
			if slices.Contains(open, e.Nonce) {
				openSuccessors++
			}
		}
		isStop := old.Actions[0].Order.Trigger != envelope.NoTrigger
		switch isOpen := slices.Contains(open, old.Nonce); {
		case isOpen && (cameWhole || cameSplit && !isStop):
			f.t.Fatalf("order %d is open after its cancel", i)
		case openSuccessors > 1:
			f.t.Fatalf("order %d has two open replacements", i)
		case i == 0 && isStop && f.ended[old.Nonce] && !cameWhole:
			f.t.Fatal("a cancel that came alone has ended the stop")
		}
	}
}

// Validators may carry a trader's replacements in any order, whole or split, and more than once.
func TestReplacementsInAnyOrderWholeOrSplit(t *testing.T) {
	for seed := range uint64(400) {
		dice := rand.New(rand.NewPCG(seed, 0))
		hasRivals := seed%2 == 1
		f := newFamily(t, dice, hasRivals)
		for range 4 {
			var envelopes []*envelope.Envelope
			for range dice.IntN(4) {
				e := f.members[dice.IntN(len(f.members))]
				if e.HasCancel() && dice.IntN(2) == 0 {
					e = e.WithoutPlacements()
				}
				envelopes = append(envelopes, e)
			}
			f.carry(envelopes...)
			f.check()
		}
		f.carry(f.members...)
		f.check()
		isBroken := slices.Contains(slices.Collect(maps.Values(f.unseen)), true)
		if open := f.openOrders("maker"); !hasRivals && slices.Equal(open, []unit.ID{f.members[3].Nonce}) == isBroken {
			t.Fatalf("seed %d: the whole chain has come (broken: %t), and the open orders are %v", seed, isBroken, open)
		}
	}
}

// A trader signs "cancel that order and place this one". One lying validator, which has only seen the envelope in
// gossip, carries it as "cancels only" a block before the honest lane's whole copy. The trader never signed a plain cancel.
func TestALiarCannotTurnAReplacementIntoACancel(t *testing.T) {
	takeProfit := envelope.Order{Side: unit.Sell, ReduceOnly: true, Price: 105_000, Size: 100, Expiry: 1_000}
	for _, lie := range []bool{false, true} {
		v := newGuardedVenue(t)
		old := v.sign("long", testkit.Place(takeProfit))
		v.commit(old)
		moved := takeProfit
		moved.Price, moved.Replaces = 104_000, old.Nonce
		replacement := v.sign("long", testkit.Place(moved))
		if lie {
			v.commitPastTheGate(replacement.WithoutPlacements())
		}
		r := v.commit(replacement)
		if open := v.openOrders("long"); len(open) != 1 {
			t.Errorf("a lie: %v. The replacement is %q, and the account has %d orders", lie, v.outcome(r, replacement), len(open))
		}
	}
}

// In each case the trader replaces its stop by a sale, for which there is a bid.
func TestALiarCannotEndAStopByHoldingBackOrSplittingItsReplacement(t *testing.T) {
	for _, lie := range []string{"none", "held until the sale has expired", "split in the block that brings the stop"} {
		t.Run(lie, func(t *testing.T) {
			v := newGuardedVenue(t)
			v.commit(v.bid(50, 99_990))
			stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 97_000)))
			sale := v.sign("long", testkit.Place(envelope.Order{
				Side: unit.Sell, ReduceOnly: true, TimeInForce: envelope.IOC, Price: 99_000, Size: 50, Replaces: stop.Nonce,
				Expiry: unit.Height(v.time + envelope.ImmediateLifetime), // as that of every wallet's IOC is
			}))
			switch lie {
			case "none":
				v.commit(stop)
				v.commit(sale)
			case "held until the sale has expired":
				v.commit(stop)
				v.time += envelope.ImmediateLifetime
				v.commitPastTheGate(sale)
			default:
				v.commitPastTheGate(stop, sale.WithoutPlacements())
				v.commit(sale)
			}
			if sold := v.state.Filled(sale.Account, sale.Nonce); sold == 0 && len(v.openOrders("long")) == 0 {
				t.Error("nothing was sold, and the stop is gone")
			}
		})
	}
}

// A quote's cancel may go ahead of the rest, as it does in an overload. The whole copy must then still be placed, and only once.
func TestAQuoteIsPlacedWhenItsReplacementComesWholeAfterItsCancel(t *testing.T) {
	for _, oldIsOpen := range []bool{true, false} {
		v := newGuardedVenue(t)
		old := v.bid(10, 99_000)
		moved := envelope.Order{Price: 99_100, Size: 10, Expiry: 1000, Replaces: old.Nonce}
		replacement, rival := v.sign("maker", testkit.Place(moved)), v.sign("maker", testkit.Place(moved))
		if oldIsOpen {
			v.commit(old)
		}
		v.commitPastTheGate(replacement.WithoutPlacements(), rival.WithoutPlacements())
		r := v.commit(old, rival, replacement, replacement)
		if open := v.openOrders("maker"); len(open) != 1 || open[0] != replacement.Nonce {
			t.Errorf("the replacement is %q, its rival %q, and the account has %+v", v.outcome(r, replacement), v.outcome(r, rival), open)
		}
	}
}

var quoteName = unit.ClientID{7}

// later signs a request of eve's, so many milliseconds after the block's time.
func (v walletVenue) later(ms unit.Time, change func(*eip712.Message), actions ...envelope.Action) *envelope.Envelope {
	return testkit.Request(v.g, testkit.Wallet("eve"), wallet("eve"), unit.ID(v.time+ms*unit.Millisecond), change, actions...)
}

func namedBid(price unit.Ticks) envelope.Action {
	return testkit.Place(envelope.Order{Price: price, Size: 10, ClientID: quoteName})
}

func modifyByName(m *eip712.Message) {
	m.Type = eip712.BatchModify
	m.Items[0].TargetName = quoteName
}

func (v walletVenue) openPrices() (prices []unit.Ticks) {
	for _, o := range v.matcher.OpenOrders(wallet("eve")) {
		prices = append(prices, o.Order.Price)
	}
	return prices
}

func TestOfABlocksModificationsByClientIDTheLastSignedRests(t *testing.T) {
	for _, arrival := range [][]unit.Time{{1, 2}, {2, 1}, {1, 2, 3}, {1, 3, 2}, {2, 1, 3}, {3, 1, 2}, {1, 2, 1, 2}} {
		v := newWalletVenue(t)
		v.commit(v.request("eve", namedBid(99_000)))
		var modifications []*envelope.Envelope
		for _, ms := range arrival {
			modifications = append(modifications, v.later(ms, modifyByName, namedBid(99_000+unit.Ticks(ms))))
		}
		v.commit(modifications...)
		if got, want := v.openPrices(), 99_000+unit.Ticks(slices.Max(arrival)); !slices.Equal(got, []unit.Ticks{want}) {
			t.Errorf("after modifications %v the open prices are %v, want %v", arrival, got, want)
		}
	}
}

func TestAModificationDoesNotBringBackAQuoteThatWasCancelledInItsBlock(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("eve", namedBid(99_000)))
	v.commit(
		v.later(1, modifyByName, namedBid(99_001)),
		v.later(2, nil, envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: quoteName}}),
		v.later(3, modifyByName, namedBid(99_003)),
	)
	if got := v.openPrices(); got != nil {
		t.Errorf("the open prices are %v", got)
	}
}

// Request 0 places the quote, and each of the others modifies it.
func TestAnOrderCanBeModifiedByItsClientIDInItsOwnBlock(t *testing.T) {
	for _, arrival := range [][]unit.Time{{0, 1}, {1, 0}, {0, 1, 2}, {0, 2, 1}, {2, 0, 1}, {0, 1, 0, 1}} {
		v := newWalletVenue(t)
		var requests []*envelope.Envelope
		for _, ms := range arrival {
			change := modifyByName
			if ms == 0 {
				change = nil
			}
			requests = append(requests, v.later(1+ms, change, namedBid(99_000+unit.Ticks(ms))))
		}
		v.commit(requests...)
		if got, want := v.openPrices(), 99_000+unit.Ticks(slices.Max(arrival)); !slices.Equal(got, []unit.Ticks{want}) {
			t.Errorf("after requests %v the open prices are %v, want %v", arrival, got, want)
		}
	}
}

func TestAModificationDoesNotBringBackAnOrderOfItsBlockThatHasEnded(t *testing.T) {
	byName := envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: quoteName}}
	for _, how := range []string{"by ID", "by client ID", "by ID, in an earlier block"} {
		v := newWalletVenue(t)
		quote := v.later(1, nil, namedBid(99_000))
		cancel := v.later(2, nil, envelope.Action{Kind: envelope.Cancel, Target: quote.ID(0)})
		switch how {
		case "by client ID":
			cancel = v.later(2, nil, byName)
		case "by ID, in an earlier block":
			v.commit(quote)
			v.commit(cancel)
		}
		v.commit(quote, cancel, v.later(3, modifyByName, namedBid(99_003)))
		if got := v.openPrices(); got != nil {
			t.Errorf("after a cancel %s the open prices are %v", how, got)
		}
	}
}
