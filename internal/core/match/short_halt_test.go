package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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

// A report follows the cancels in its lane, so a cut with a quorum's fresh reports has read theirs.
func TestASliceWaitsForTheCancelsOfAStall(t *testing.T) {
	for name, c := range map[string]struct {
		gap            unit.Time
		reports, fills int
	}{
		"no stall":               {1500 * unit.Millisecond, 0, 1},
		"a stall, nothing read":  {3 * unit.Second, 0, 0},
		"a stall, two lanes":     {3 * unit.Second, 2, 0},
		"a stall, a quorum read": {3 * unit.Second, 3, 1},
	} {
		v := newGuardedVenue(t)
		twap := envelope.Order{Side: unit.Sell, Size: 50, Price: 1, Expiry: 1000}
		twap.SetSchedule(envelope.Schedule{Slices: 5, Seconds: 1, Slippage: 20_000})
		v.commit(v.bid(50, 99_900), v.sign("long", testkit.Place(twap)))
		v.time = v.state.Time() + c.gap
		r := v.matcher.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Reports: v.reports()[:c.reports]})
		if len(r.Fills) != c.fills {
			t.Errorf("%s: the block has %d fills", name, len(r.Fills))
		}
		v.matcher.Commit()
		v.state, v.height = r.State, v.height+1
		if next := v.commitAfter(v.g.Rules.BlockInterval); len(next.Fills) != 1-c.fills {
			t.Errorf("%s: the next block has %d fills", name, len(next.Fills))
		}
	}
}
