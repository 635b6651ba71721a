package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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
