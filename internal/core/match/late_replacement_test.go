package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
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
