package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These are attacks from journal/second-money-review.md. A lot of M0 is worth $10, and a tick is a cent.

// A lying validator is given the replacement of a stop. It cannot forge one, but it chooses
// when to carry it, and whether to carry only its cancel.
func TestALiarCannotTurnAReplacementIntoTheLossOfAStop(t *testing.T) {
	stop := envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100, Expiry: 1_000,
		Trigger: envelope.Stop, TriggerPrice: 95_000,
	}
	movedStop := stop
	movedStop.TriggerPrice = 96_000
	sale := envelope.Order{Side: unit.Sell, ReduceOnly: true, Price: 101_000, Size: 100, Expiry: 1_000}
	tooLate := func(v *venue, e *envelope.Envelope) {
		v.time += v.g.Rules.NonceBehind
		v.commitPastTheGate(e)
	}
	cancelFirst := func(v *venue, e *envelope.Envelope) {
		v.commitPastTheGate(e.WithoutPlacements())
		v.commit(e)
	}
	for _, c := range []struct {
		name        string
		replacement envelope.Order
		lie         func(*venue, *envelope.Envelope)
	}{
		{"a moved stop is carried when it is too old to place", movedStop, tooLate},
		{"a sale is carried when it is too old to place", sale, tooLate},
		{"a moved stop's cancel is carried first", movedStop, cancelFirst},
		{"a sale's cancel is carried first", sale, cancelFirst},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := testkit.Genesis(4, 1)
			addAccount(g, "victim", 1_000, 100)
			addAccount(g, "short", 1_000, -100)
			v := newVenue(t, g)
			old := v.sign("victim", testkit.Place(stop))
			v.commit(old)
			c.replacement.Replaces = old.Nonce
			c.lie(v, v.sign("victim", testkit.Place(c.replacement)))
			if open := v.openOrders("victim"); len(open) != 1 {
				t.Errorf("the victim has the orders %v, and should have the old or the new", open)
			}
		})
	}
}

// The thief is short $10 million, and bids 4% over the index. It fills each block with wash
// trades of $1, so that no seller can reach that bid.
func TestABidThatFullBlocksShieldDoesNotSetFunding(t *testing.T) {
	g := testkit.Genesis(4, 2)
	g.Markets[1] = genesis.NewMarket("M1", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	g.Rules.NonceBehind = 600 * unit.Second
	addAccount(g, "honest long", 2_000_000, 1_000_000)
	addAccount(g, "thief", 2_000_000, -1_000_000)
	addAccount(g, "left hand", 1_000_000, 0)
	addAccount(g, "right hand", 1_000_000, 0)
	addAccount(g, "seller", 1_000, 0) // too little for a share of the block's room
	v := newVenue(t, g)
	wash := func() (envelopes []*envelope.Envelope) {
		const batch = envelope.MaxActions
		for range ledger.MaxTrades / batch {
			ask := testkit.Place(envelope.Order{Market: 1, Side: unit.Sell, Price: 100_000, Size: 1, Expiry: v.height})
			asks := make([]envelope.Action, batch)
			for i := range asks {
				asks[i] = ask
			}
			bid := envelope.Order{Market: 1, Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_000, Size: batch, Expiry: v.height}
			envelopes = append(envelopes, v.sign("left hand", asks...), v.sign("right hand", testkit.Place(bid)))
		}
		return envelopes
	}
	v.commit(v.sign("thief", testkit.Place(envelope.Order{Side: unit.Buy, Price: 104_000, Size: 1_000, Expiry: 1_000})))
	for range 2 {
		sale := envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 100_000, Size: 1_000, Expiry: v.height}
		hit := v.sign("seller", testkit.Place(sale))
		r := v.commit(append(wash(), hit)...)
		if got := v.outcome(r, hit); got != "dropped block_full" {
			t.Fatalf("the seller's order was %s", got)
		}
		if len(r.Body.Impacts) > 0 {
			t.Fatalf("a bid that nobody could hit gives the sample %+v", r.Body.Impacts)
		}
	}
	v.commit()
	if r := v.commit(); len(r.Body.Impacts) != 1 {
		t.Errorf("after a block with room, the samples are %+v", r.Body.Impacts)
	}
}

func TestAModificationThatANoopVoidedCancelsNothingWhenItIsShed(t *testing.T) {
	v := newWalletVenue(t)
	resting := v.request("eve", bid)
	v.commit(resting)
	modification := bid
	modification.Order.Replaces = resting.Nonce
	modify := v.request("eve", modification)
	v.want("the noop", v.request("eve", noop), "done")
	v.commitPastTheGate(modify.WithoutPlacements())
	if open := v.matcher.OpenOrders(wallet("eve")); len(open) != 1 {
		t.Errorf("the order that was to be modified must stay, but the open orders are %+v", open)
	}
}

// The victim is under its initial margin, and long $30, so that only the least margin holds it.
func TestABidForOneLotCannotEndTheStopOfASmallPosition(t *testing.T) {
	for _, attack := range []bool{false, true} {
		g := testkit.Genesis(4, 1)
		addAccount(g, "victim", 2, 3)
		addAccount(g, "maker", 1_000, -3)
		addAccount(g, "thief", 10, 0)
		g.Rules.EquityPerOrder = unit.USD
		v := newVenue(t, g)
		v.commit(v.sign("victim", testkit.Place(envelope.Order{
			Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 3, Expiry: 1_000,
			Trigger: envelope.Stop, TriggerPrice: 99_000,
		})))
		v.index = 99_000
		bids := []*envelope.Envelope{v.sign("maker", testkit.Place(bidAt(98_990)))}
		if attack {
			bids = append(bids, v.sign("thief", testkit.Place(envelope.Order{Price: 98_991, Size: 1, Expiry: 1_000})))
		}
		v.commit(bids...)
		if view, _ := v.state.View(testkit.Address("victim")); view.MaintenanceMargin != 0 {
			t.Errorf("attack %v: the victim still has %+v", attack, view.Positions)
		}
	}
}

// Orders from full envelopes have the longest proofs, so they use up a block's bytes before its count of trades.
// A stop must still find room, and a voter must accept the block.
func TestWashTradesOfLargeOrdersLeaveRoomForAStop(t *testing.T) {
	g := testkit.Genesis(4, 2, "bidder")
	g.Markets[1] = genesis.NewMarket("M1", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	addAccount(g, "guarded", 1_000, 10)
	addAccount(g, "short", 100_000, -10)
	addAccount(g, "left hand", 1_000_000, 0)
	addAccount(g, "right hand", 1_000_000, 0)
	v := newVenue(t, g)
	stop := envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 10, Expiry: 1_000,
		Trigger: envelope.Stop, TriggerPrice: 99_000,
	}
	v.commit(v.sign("bidder", testkit.Place(bidAt(98_000))), v.sign("guarded", testkit.Place(stop)))

	v.index = 98_500
	ask := envelope.Order{Market: 1, Side: unit.Sell, Price: 100_000, Size: 1, Expiry: v.height}
	bid := ask
	bid.Side = unit.Buy
	var wash []*envelope.Envelope
	for range 100 {
		wash = append(wash,
			v.sign("left hand", slices.Repeat([]envelope.Action{testkit.Place(ask)}, envelope.MaxActions)...),
			v.sign("right hand", slices.Repeat([]envelope.Action{testkit.Place(bid)}, envelope.MaxActions)...))
	}
	r := v.commit(wash...)
	if len(r.Fills) >= 100*envelope.MaxActions || len(r.Body.Append(nil)) > block.MaxTradeBytes {
		t.Errorf("the block has %d fills in %d bytes", len(r.Fills), len(r.Body.Append(nil)))
	}
	if last := r.Fills[len(r.Fills)-1]; last.Taker.Account != testkit.Address("guarded") {
		t.Errorf("the stop did not fill: the last fill is %+v", last)
	}
}

// The victim has as many orders as $100 allows, and the newest is its stop. A small fall puts it over
// that limit, which is applied at its next fill. So a stranger buys one lot from it.
func TestAFillOfOneLotCannotEndTheStopOfAnAccountAtItsLimitOfOrders(t *testing.T) {
	g := testkit.Genesis(4, 1, "thief")
	addAccount(g, "victim", 100, 50)
	addAccount(g, "short", 1_000, -50)
	v := newVenue(t, g)
	ask := testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_100, Size: 2, Expiry: 1_000})
	asks := v.sign("victim", slices.Repeat([]envelope.Action{ask}, 19)...)
	stop := v.sign("victim", testkit.Place(envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 50, Expiry: 1_000,
		Trigger: envelope.Stop, TriggerPrice: 95_000,
	}))
	v.commit(asks, stop)

	v.index = 99_900
	purchase := envelope.Order{Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_100, Size: 1, Expiry: 1_000}
	r := v.commit(v.sign("thief", testkit.Place(purchase)))
	if open := v.openOrders("victim"); len(open) != 19 || !slices.Contains(open, stop.Nonce) {
		t.Errorf("the victim has %d orders, and its stop is %q", len(open), v.outcome(r, stop))
	}
}
