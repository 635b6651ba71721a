package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// newGuardedVenue has a maker, and an account "long" that holds 100 lots.
func newGuardedVenue(t *testing.T) *venue {
	g := testkit.Genesis(4, 1, "maker")
	g.Rules.HaltGap = 5 * unit.Second
	addAccount(g, "long", 100_000, 100)
	addAccount(g, "short", 100_000, -100)
	return newVenue(t, g)
}

// stopLoss sells 50 lots once the index is at 99,000.
func stopLoss(timeInForce envelope.TimeInForce, limit unit.Ticks) envelope.Order {
	return envelope.Order{
		Side: unit.Sell, ReduceOnly: true, TimeInForce: timeInForce, Price: limit, Size: 50, Expiry: 1000,
		Trigger: envelope.Stop, TriggerPrice: 99_000,
	}
}

// haltAndReopen lets the index fall to 98,000 in a halt, and returns the first ordinary block after it.
func (v *venue) haltAndReopen() *match.Result {
	v.time += 10 * unit.Second
	v.index = 98_000
	r := v.commit()
	for r.Header.CancelOnly {
		r = v.commit()
	}
	return r
}

func (v *venue) bid(size unit.Lots, price unit.Ticks) *envelope.Envelope {
	return v.sign("maker", testkit.Place(envelope.Order{Side: unit.Buy, Size: size, Price: price, Expiry: 1000}))
}

// Makers can cancel in cancel-only blocks but not quote, so the first ordinary block may find no bid that can fill.
func TestAStopOutlastsAnEmptyBookAfterCancelOnlyBlocks(t *testing.T) {
	for name, c := range map[string]struct {
		stop   envelope.Order
		farBid bool
	}{
		"no bid":                   {stop: stopLoss(envelope.IOC, 97_000)},
		"only a bid past the band": {stop: stopLoss(envelope.IOC, 50_000), farBid: true},
		"too low to rest":          {stop: stopLoss(envelope.Limit, 50_000)},
	} {
		t.Run(name, func(t *testing.T) {
			v := newGuardedVenue(t)
			stop := v.sign("long", testkit.Place(c.stop))
			v.commit(stop)
			if c.farBid {
				v.commit(v.bid(100, 60_000))
			}
			v.haltAndReopen()
			if open := v.matcher.OpenOrders(testkit.Address("long")); len(open) != 1 || !open[0].Armed {
				t.Fatalf("the first ordinary block left %+v", open)
			}
			if r := v.commit(v.bid(20, 97_900)); len(r.Fills) != 1 || v.outcome(r, stop) != "armed" {
				t.Fatalf("with a small bid, the stop is %q after %+v", v.outcome(r, stop), r.Fills)
			}
			if got := v.outcome(v.commit(v.bid(30, 97_900)), stop); got != "filled" {
				t.Errorf("with a bid for the rest, the stop is %q", got)
			}
		})
	}
}

func TestAStopWaitsForQuotesForFiveSeconds(t *testing.T) {
	v := newGuardedVenue(t)
	stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 97_000)))
	v.commit(stop)
	r := v.haltAndReopen()
	for end := r.Header.Time + 5*unit.Second; r.Header.Time < end; r = v.commit() {
		if len(v.openOrders("long")) != 1 {
			t.Fatalf("the stop ended %v early", (end - r.Header.Time).Duration())
		}
	}
	if got := v.outcome(r, stop); got != "dropped no_liquidity" {
		t.Errorf("after five seconds the stop is %q", got)
	}
}

func TestStopsThatWaitForQuotesTakeNoRoomFromOneThatCanFill(t *testing.T) {
	const stepsInABlock, perEnvelope = 16_384, 32
	v := newGuardedVenue(t)
	waiting := slices.Repeat([]envelope.Action{testkit.Place(stopLoss(envelope.IOC, 98_500))}, perEnvelope)
	for range stepsInABlock / perEnvelope {
		v.commit(v.sign("long", waiting...))
	}
	if open := len(v.openOrders("long")); open != stepsInABlock {
		t.Fatalf("only %d stops are armed", open)
	}
	last := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 97_000)))
	v.commit(last, v.bid(50, 97_900))
	if got := v.outcome(v.haltAndReopen(), last); got != "filled" {
		t.Errorf("the stop that can fill is %q", got)
	}
}

func TestAStopThatMayRestDoesNotWaitForQuotes(t *testing.T) {
	v := newGuardedVenue(t)
	stop := v.sign("long", testkit.Place(stopLoss(envelope.Limit, 97_000)))
	v.commit(stop)
	if got := v.outcome(v.haltAndReopen(), stop); got != "resting" {
		t.Errorf("the stop is %q", got)
	}
}

// If the entry stayed armed, the lots that it has opened would have no stop-loss.
func TestAnEntryDoesNotWaitForQuotes(t *testing.T) {
	v := newGuardedVenue(t)
	entry := stopLoss(envelope.IOC, 97_000)
	entry.ReduceOnly = false
	entry.Link = envelope.Entry
	exit := envelope.Order{
		Side: unit.Buy, ReduceOnly: true, TimeInForce: envelope.IOC, Price: 102_000, Size: 50, Expiry: 1000,
		Trigger: envelope.Stop, TriggerPrice: 101_000, Link: envelope.EntryExit,
	}
	v.commit(v.sign("short", testkit.Place(entry), testkit.Place(exit)), v.bid(20, 97_900))
	v.haltAndReopen()
	if open := v.matcher.OpenOrders(testkit.Address("short")); len(open) != 1 || !open[0].Armed || !open[0].Order.ReduceOnly {
		t.Errorf("the account has %+v, and not just its stop-loss", open)
	}
}
