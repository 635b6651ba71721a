package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In an overload the cancel of a replacement is carried alone, and ahead of other envelopes. So it often overtakes the old order.

// modifyByName is eve's modification of the orders with a client ID, signed a millisecond after the block's other requests.
func (v walletVenue) modifyByName(name unit.ClientID) *envelope.Envelope {
	moved := envelope.Order{Price: 98_000, Size: 10, ClientID: name, Replaces: 1}
	byName := func(m *eip712.Message) { m.Items[0].Target, m.Items[0].TargetName = 0, name }
	nonce := unit.ID(v.time + unit.Millisecond)
	return testkit.Request(v.g, testkit.Wallet("eve"), wallet("eve"), nonce, byName, testkit.Place(moved))
}

func (v walletVenue) evesOrders() (ids []unit.ID) {
	for _, o := range v.matcher.OpenOrders(wallet("eve")) {
		ids = append(ids, o.ID)
	}
	return ids
}

// Promise P8: no order fills in or after the block that committed its cancel, also if that is the cancel in a replacement.
func TestAModificationsCancelByClientIDReachesAQuoteOnItsWay(t *testing.T) {
	name := unit.ClientID{7}
	for when, isSameBlock := range map[string]bool{"in the same block": true, "in the next block": false} {
		t.Run(when, func(t *testing.T) {
			v := newWalletVenue(t)
			quote := v.request("eve", testkit.Place(envelope.Order{Price: 99_000, Size: 10, ClientID: name}))
			modification := v.modifyByName(name)
			sale := v.request("mal", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 99_000, Size: 10}))
			envelopes := []*envelope.Envelope{modification.WithoutPlacements(), quote, sale}
			if !isSameBlock {
				v.commit(envelopes[0])
				envelopes = envelopes[1:]
			}
			if got := v.outcome(v.commit(envelopes...), quote); got != "cancelled replaced" {
				t.Fatalf("the quote is %q", got)
			}
			v.want("the modification, when it comes whole,", modification, "resting")
		})
	}
}

// Promise P58: a trigger order is never removed by a replacement that was shed.
func TestAShedReplacementSparesAStopOnItsWay(t *testing.T) {
	for when, isSameBlock := range map[string]bool{"in the same block": true, "in the next block": false} {
		t.Run(when, func(t *testing.T) {
			v := newGuardedVenue(t)
			stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 97_000)))
			sale := v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Price: 101_000, Size: 50, Expiry: 1000, Replaces: stop.Nonce}))
			envelopes := []*envelope.Envelope{sale.WithoutPlacements(), stop}
			if !isSameBlock {
				v.commit(envelopes[0])
				envelopes = envelopes[1:]
			}
			if got := v.outcome(v.commit(envelopes...), stop); got != "armed" {
				t.Fatalf("the stop is %q", got)
			}
			v.commit(sale)
			if open := v.openOrders("long"); !slices.Equal(open, []unit.ID{sale.Nonce}) {
				t.Errorf("when the replacement has come whole, the open orders are %v", open)
			}
		})
	}
}

// If that stop has ended in another way meanwhile, the replacement is not what ended it, and must not be placed.
func TestAShedReplacementIsNotPlacedForAStopThatItSpared(t *testing.T) {
	v := newGuardedVenue(t)
	stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 97_000)))
	sale := v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Price: 101_000, Size: 50, Expiry: 1000, Replaces: stop.Nonce}))
	v.commit(sale.WithoutPlacements(), stop)
	v.commit(v.sign("long", envelope.Action{Kind: envelope.Cancel, Target: stop.Nonce}))
	if got := v.outcome(v.commit(sale), sale); got != "dropped order_closed" {
		t.Errorf("the replacement is %q", got)
	}
}

func TestAShedReplacementEndsAQuoteOnItsWay(t *testing.T) {
	v := newGuardedVenue(t)
	quote := v.bid(10, 99_000)
	replacement := v.sign("maker", testkit.Place(envelope.Order{Price: 98_000, Size: 10, Expiry: 1000, Replaces: quote.Nonce}))
	v.commit(replacement.WithoutPlacements())
	if got := v.outcome(v.commit(quote), quote); got != "cancelled replaced" {
		t.Errorf("the quote is %q", got)
	}
	if got := v.outcome(v.commit(replacement), replacement); got != "resting" {
		t.Errorf("the replacement is %q", got)
	}
}

func TestAShedModificationSparesAStopBehindAQuoteOfItsName(t *testing.T) {
	name := unit.ClientID{7}
	v := newWalletVenue(t)
	quote := envelope.Order{Price: 99_000, Size: 10, ClientID: name}
	stop := envelope.Order{Price: 110_000, Size: 10, ClientID: name, Trigger: envelope.Stop, TriggerPrice: 105_000}
	orders := v.request("eve", testkit.Place(quote), testkit.Place(stop))
	v.commit(orders)
	v.commit(v.modifyByName(name).WithoutPlacements())
	if open := v.evesOrders(); !slices.Contains(open, orders.ID(1)) {
		t.Errorf("the stop is gone, and the open orders are %v", open)
	}
}

// The book keeps no more waiting cancels than the account may use IDs. Any further one ends its order at once, which uses that ID.
func TestTheCancelsThatAwaitOrdersAreBoundedByTheMessageRate(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "maker", 10, 0)
	v := newVenue(t, g)
	const bound, beyond = 20 * 30, 5
	var envelopes []*envelope.Envelope
	for range bound + beyond {
		old := v.sign("maker", testkit.Place(bidAt(99_000)))
		moved := bidAt(98_000)
		moved.Replaces = old.Nonce
		envelopes = append(envelopes, v.sign("maker", testkit.Place(moved)).WithoutPlacements())
	}
	r := v.commitPastTheGate(envelopes...)
	if len(r.Statements) != 1 || len(r.Statements[0].Outcomes) != beyond {
		t.Errorf("%d orders should have been ended at once, but the statements are %+v", beyond, r.Statements)
	}
}
