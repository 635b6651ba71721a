package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// newGuardedVenue has a maker, and an account "long" that holds 100 lots.
func newGuardedVenue(t *testing.T) *venue { return newGuardedVenueOf(t, genesis.Newest) }

func newGuardedVenueOf(t *testing.T, protocol genesis.Protocol) *venue {
	g := testkit.Genesis(4, 1, "maker")
	g.Upgrade.Founding = protocol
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

// The chain pauses for 10 s, and the index falls 2% meanwhile. The maker's dead-man switch takes its bid away, and
// validators refuse its new one until the cancel-only blocks are over. It is back one block later. A stranger has long
// had a bid 9% under the index. The victim is long $1,000,000, with a market stop of the usual 10% slippage.
func TestAPauseOfTheChainDoesNotHandAStopToAFarBid(t *testing.T) {
	play := func(dollars int64, farLots unit.Lots, pause bool) (equity unit.Micros, held unit.Lots, outcome string) {
		g := testkit.Genesis(4, 1, "maker", "stranger")
		g.Rules.HaltGap = 5 * unit.Second
		addAccount(g, "victim", dollars, 100_000)
		addAccount(g, "short", 1_000_000, -100_000)
		v := newVenue(t, g)
		stop := v.sign("victim", testkit.Place(envelope.Order{
			Side: unit.Sell, ReduceOnly: true, TimeInForce: envelope.IOC, Price: 89_100, Size: 100_000, Expiry: 1000,
			Trigger: envelope.Stop, TriggerPrice: 99_000,
		}))
		v.commit(stop, v.bid(100_000, 97_950),
			v.sign("maker", envelope.Action{Kind: envelope.CancelAfter, Deadline: v.time + 5*unit.Second}),
			v.sign("stranger", testkit.Place(envelope.Order{Price: 89_200, Size: farLots, Expiry: 1000})))
		if pause {
			outcome = v.outcome(v.haltAndReopen(), stop)
		}
		v.index = 98_000
		v.commit(v.bid(100_000, 97_950))
		view, _ := v.state.View(testkit.Address("victim"))
		for _, p := range view.Positions {
			held += p.Size
		}
		return view.Equity, held, outcome
	}

	t.Run("a large bid takes the victim's money", func(t *testing.T) {
		calm, held, _ := play(200_000, 100_000, false)
		if held != 0 {
			t.Fatalf("with no pause the victim still holds %d lots", held)
		}
		// A liquidation may lose the maintenance margin, which is $24,500 here. A stop should not do worse.
		if paused, _, outcome := play(200_000, 100_000, true); paused < calm-24_500*unit.USD {
			t.Errorf("the stop was %s in the first ordinary block, and the victim has $%v instead of $%v", outcome, paused, calm)
		}
	})
	t.Run("a bid for one lot ends the stop", func(t *testing.T) {
		if _, held, _ := play(60_000, 1, false); held != 0 {
			t.Fatalf("with no pause the victim still holds %d lots", held)
		}
		if _, held, outcome := play(60_000, 1, true); held != 0 {
			t.Errorf("the stop was %s in the first ordinary block, and the victim still holds %d lots", outcome, held)
		}
	})
}

// The last slice may be taken up to 60 s late, and the maker is back after a quarter of a second.
func TestAnEmptyBookAfterCancelOnlyBlocksDoesNotEndATWAP(t *testing.T) {
	v := newGuardedVenue(t)
	twap := v.sign("long", testkit.Place(twapSelling(3)))
	v.commit(v.bid(10, 100_000), twap)
	r := v.haltAndReopen()
	if len(v.openOrders("long")) == 0 {
		t.Fatalf("in the first ordinary block the TWAP is %q, with %d of 30 lots filled", v.outcome(r, twap), v.state.Filled(twap.Account, twap.Nonce))
	}
	if got := v.finalOutcome(v.commit(v.bid(20, 98_000)), twap); got != "filled" {
		t.Errorf("with the maker back, the TWAP is %q", got)
	}
}

// commitAfter commits a block whose cut comes that long after the last.
func (v *venue) commitAfter(gap unit.Time) *match.Result {
	v.time = v.state.Time() + gap
	return v.commit()
}

// stopAfterGaps has the index reach a stop in the last of those gaps between cuts. The maker's new bid has been shed, so the book
// holds at most a stranger's far one. It returns the stop's outcome in that block, and in the next, for which the maker is back.
func stopAfterGaps(t *testing.T, farBid bool, gaps ...unit.Time) (first, next string) {
	v := newGuardedVenue(t)
	stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 89_100)))
	v.commit(stop)
	if farBid {
		v.commit(v.bid(50, 89_200))
	}
	for _, gap := range gaps[:len(gaps)-1] {
		v.commitAfter(gap)
	}
	v.index = 98_000
	r := v.commitAfter(gaps[len(gaps)-1])
	if r.Header.CancelOnly {
		t.Fatal("so short a halt has made a block cancel-only")
	}
	return v.outcome(r, stop), v.outcome(v.commit(v.bid(50, 97_950)), stop)
}

// Bug 146. Validators take no orders after 1.5 s of silence, so a halt empties the book long before it makes blocks cancel-only.
func TestAStopWaitsForQuotesAfterAShortHalt(t *testing.T) {
	const longestOrdinaryGap = 1500 * unit.Millisecond
	for _, gap := range []unit.Time{250 * unit.Millisecond, longestOrdinaryGap, longestOrdinaryGap + 1, 3500 * unit.Millisecond, 5 * unit.Second} {
		for _, farBid := range []bool{false, true} {
			if first, next := stopAfterGaps(t, farBid, gap); next != "filled" {
				t.Errorf("after %v, where a far bid is %v, the stop is %q before the maker is back", gap.Duration(), farBid, first)
			}
		}
	}
}

// A proposer that is still running can date a cut in the middle of a halt. No header then shows how long the halt was.
func TestAStopWaitsForQuotesAfterAHaltThatFallsAcrossTwoGaps(t *testing.T) {
	if first, next := stopAfterGaps(t, true, 1151*unit.Millisecond, 666*unit.Millisecond); next != "filled" {
		t.Errorf("the stop is %q before the maker is back", first)
	}
}

// The book is restored before each block, so the time since which the stop has been due must be in its checkpoint.
func TestAStopTakesAFarBidOnceItHasBeenDueForFiveSeconds(t *testing.T) {
	v := newGuardedVenue(t)
	stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 89_100)))
	v.commit(stop, v.bid(50, 89_200))
	v.index = 98_000
	v.commit()
	v.index = 100_000 // The stop is no longer due, so its time will begin again.
	v.commit()
	v.index = 98_000
	for end := v.time + 5*unit.Second; v.time < end; {
		if got := v.outcome(v.commitBesideARestart(nil, nil), stop); got != "none" {
			t.Fatalf("%v before the end of its hold, the stop is %q", (end - v.state.Time()).Duration(), got)
		}
	}
	if got := v.outcome(v.commitBesideARestart(nil, nil), stop); got != "filled" {
		t.Errorf("at the end of its hold, the stop is %q", got)
	}
}

// From protocol 4 the voters' floors see to that.
func TestASliceWaitsForTheCancelsOfAStall(t *testing.T) {
	v := newGuardedVenueOf(t, genesis.Protocol3)
	twap := envelope.Order{Side: unit.Sell, Size: 100, Price: 1, Expiry: 1000}
	twap.SetSchedule(envelope.Schedule{Slices: 10, Seconds: 1, Slippage: 20_000})
	v.commit(v.bid(100, 99_900), v.sign("long", testkit.Place(twap)))
	for _, b := range []struct {
		name           string
		gap            unit.Time
		reports, fills int
	}{
		{"no stall", 1500 * unit.Millisecond, 0, 1},
		{"the first cut after a stall reads nothing", 3 * unit.Second, 0, 0},
		{"nor does the second", v.g.Rules.BlockInterval, 0, 0},
		{"one report may be a liar's", v.g.Rules.BlockInterval, 1, 0},
		{"one of two is honest", v.g.Rules.BlockInterval, 2, 1},
	} {
		v.time = v.state.Time() + b.gap
		r := v.matcher.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Reports: v.reports()[:b.reports]})
		v.matcher.Commit()
		v.state, v.height = r.State, v.height+1
		if len(r.Fills) != b.fills {
			t.Errorf("%s: the block has %d fills", b.name, len(r.Fills))
		}
	}
}
