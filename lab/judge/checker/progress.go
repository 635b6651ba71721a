package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxGap is the longest that a network within its fault tolerance may go without a block (P39 in audit/promises.md).
const maxGap = 10 * unit.Second

// maxStall is the longest that it may go without a block that has a cut. It is also how
// long it has to resume, after a spell with too many faults.
const maxStall = 15 * unit.Second

// maxClosed is the longest that it may go without a block in which an order can fill, whether or not any is sent.
// It is longer than maxStall, since blocks are cancel-only for a while after a halt.
const maxClosed = 30 * unit.Second

// checkProgress checks that blocks kept committing, that they kept reading orders, and that those filled.
func (c *checker) checkProgress() {
	if c.Zero == 0 {
		return
	}
	blocks, cuts := c.sightings()
	f := (c.validators() - 1) / 3
	// Gossip that is late or cut excuses no stall, since orders can take a detour.
	canCommit := func(s struck) bool { return s.faulty <= f }
	trading := c.withoutCancelOnly(cuts)
	c.checkStalls(Live, "none", blocks, maxStall, canCommit)
	c.checkStalls(Trading, "none", cuts, maxStall, canCommit)
	// P39 counts a validator that lags among the f.
	withinF := func(s struck) bool { return s.faulty+s.late <= f }
	c.checkGaps(blocks, withinF)
	c.checkShortFaults(cuts, withinF)
	c.checkStalls(Trading, "none in which an order can fill", trading, maxClosed, canCommit)
	c.checkFills(canCommit)
	c.checkPaceAfterLies(cuts, trading)
	c.checkPaceAfterFaults(cuts, trading)
	c.checkFillTimeAfterFaults(cuts)
	c.checkRestarts()
}

// A sighting is the first time that a client or the lab saw a height committed.
type sighting struct {
	at     unit.Time
	height unit.Height
}

// sightings lists those of all blocks, and of the blocks with a cut, in order.
func (c *checker) sightings() (blocks, cuts []sighting) {
	sampled := map[unit.Height]unit.Time{}
	for _, s := range c.samples {
		if s.Up && !c.liar[s.Validator] {
			sampled[s.Height] = min(cmp.Or(sampled[s.Height], s.At), s.At)
		}
	}
	at := unit.Time(math.MaxInt64)
	for h := c.chain.last(); h > 0; h-- {
		if b := c.chain.at(h); b != nil {
			at = min(at, cmp.Or(b.seen, at), cmp.Or(sampled[h], at))
			if blocks = append(blocks, sighting{at, h}); b.header != nil && !b.header.Reset {
				cuts = append(cuts, sighting{at, h})
			}
		}
	}
	slices.Reverse(blocks)
	slices.Reverse(cuts)
	return blocks, cuts
}

// withoutCancelOnly leaves, of the blocks with a cut, those in which an order can fill.
func (c *checker) withoutCancelOnly(cuts []sighting) []sighting {
	return slices.DeleteFunc(slices.Clone(cuts), func(s sighting) bool { return c.chain.at(s.height).header.CancelOnly })
}

// A wait is the time from one sighting to the next.
type wait struct {
	period
	after unit.Height
}

// waits divides the load into the waits between sightings.
func (c *checker) waits(sightings []sighting) (waits []wait) {
	end := c.loadEnd()
	last := sighting{at: c.Zero}
	for _, next := range append(sightings, sighting{at: end}) {
		next.at = min(next.at, end)
		if next.at > last.at {
			waits = append(waits, wait{period{last.at, next.at}, last.height})
		}
		last = sighting{max(last.at, next.at), next.height}
	}
	return waits
}

// checkStalls looks in each wait for a long stretch in which progress was owed.
func (c *checker) checkStalls(p Promise, what string, sightings []sighting, limit unit.Time, owed func(struck) bool) {
	for _, w := range c.waits(sightings) {
		stall := c.longestOwed(w.from, w.to, owed)
		c.expect(p, w.length() <= limit || c.excused(StallBeyondF, stall <= limit), w.after,
			"%s followed from %v to %v of the run, though for %v of that the faults were tolerable",
			what, (w.from - c.Zero).Duration(), (w.to - c.Zero).Duration(), stall.Duration())
	}
}

func (c *checker) tolerableWaits(sightings []sighting, owed func(struck) bool) []wait {
	return slices.DeleteFunc(c.waits(sightings), func(w wait) bool { return !c.isTolerable(w, owed) })
}

// isTolerable reports whether progress was owed throughout a wait. Validators take time to come back, so that
// must also have been so for maxStall before.
func (c *checker) isTolerable(w wait, owed func(struck) bool) bool {
	from := w.from - maxStall
	return c.longestOwed(from, w.to, owed) >= w.to-from
}

// checkGaps holds a network that is not recovering from too many faults to maxGap.
func (c *checker) checkGaps(blocks []sighting, owed func(struck) bool) {
	var longest unit.Time
	for _, w := range c.waits(blocks) {
		if !c.isTolerable(w, owed) {
			c.excused(ComingBack, w.length() > maxGap)
			continue
		}
		longest = max(longest, w.length())
		c.expect(Live, w.length() <= maxGap, w.after, "none followed for %v from %v of the run, though the faults were tolerable",
			w.length().Duration(), (w.from - c.Zero).Duration())
	}
	c.measured("the longest wait for a block under tolerable faults was %v", longest.Duration().Round(time.Millisecond))
}

// checkShortFaults finds a stall that is over maxGap, and lasts as long as a tolerable fault. It
// would have lasted for ever if the fault had, so the fault's shortness must not excuse it.
func (c *checker) checkShortFaults(cuts []sighting, owed func(struck) bool) {
	const inFlight = 2 * unit.Second // Blocks that were under way may still come so long into a fault.
	for _, w := range c.tolerableWaits(cuts, owed) {
		if w.length() <= maxGap {
			continue
		}
		for _, f := range c.network.Faults {
			stoppedWithIt := f.Began-inFlight <= w.from && w.from <= f.Began+inFlight
			resumedWithIt := w.to-maxGap/2 <= f.Ended && f.Ended <= w.to
			c.expect(Trading, !stoppedWithIt || !resumedWithIt, w.after, "none followed from %v of the run until a tolerable %s had ended, %v later",
				(w.from - c.Zero).Duration(), f.Kind, w.length().Duration())
		}
	}
}

func (c *checker) longestOwed(from, to unit.Time, owed func(struck) bool) (longest unit.Time) {
	changes := []unit.Time{to}
	for _, f := range c.network.Faults {
		changes = append(changes, f.Began, f.Ended)
	}
	slices.Sort(changes)
	var stretch unit.Time
	for _, change := range changes {
		if from < change && change <= to {
			if stretch += change - from; !owed(c.faultsAt(from)) {
				stretch = 0
			}
			from, longest = change, max(longest, stretch)
		}
	}
	return longest
}

// struck counts validators by their worst fault.
type struck struct {
	faulty int // down, cut off or lying
	late   int // they get their gossip late, or not at all
}

func (c *checker) faultsAt(t unit.Time) (s struck) {
	n := c.validators()
	for v := range n {
		var isFaulty, isLate bool
		for _, f := range c.network.Faults {
			switch {
			case f.Began == 0 || t < f.Began || f.Ended != 0 && f.Ended <= t || !strikes(f, v, n):
			case f.Kind == workload.GossipCut, f.Kind == workload.GossipDelay:
				isLate = true
			default:
				isFaulty = true
			}
		}
		switch {
		case isFaulty:
			s.faulty++
		case isLate:
			s.late++
		}
	}
	return s
}

// strikes reports whether validator v of n suffers f. In a partition it is the smaller side that does.
func strikes(f record.Fault, v, n int) bool {
	return slices.Contains(f.Validators, v) == (f.Kind != workload.Partition || 2*len(f.Validators) <= n)
}
