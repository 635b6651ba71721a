package checker

import (
	"cmp"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxStall is the longest that a network within its fault tolerance may go without a
// block. It is also how long one has to resume, after a spell with too many faults.
const maxStall = 15 * unit.Second

// maxClosed is the longest that such a network may go without a block in which an order can fill (P40 in
// audit/promises.md). It is longer than maxStall, since blocks are cancel-only for a while after a stall.
const maxClosed = 30 * unit.Second

// checkProgress checks that blocks kept committing, that they kept reading orders, and that those could fill.
func (c *checker) checkProgress() {
	if c.Zero == 0 {
		return
	}
	blocks, cuts := c.sightings()
	n, f := c.validators(), (c.validators()-1)/3
	canCommit := func(faulty, _ int) bool { return faulty <= f }
	// A cut needs f+1 witnesses, and a validator that lags cannot be one.
	canCut := func(faulty, lagging int) bool { return faulty <= f && n-faulty-lagging > f }
	trading := c.withoutCancelOnly(cuts)
	c.checkStalls(Live, "none", blocks, maxStall, canCommit)
	c.checkStalls(Trading, "none", cuts, maxStall, canCut)
	c.checkStalls(Trading, "none in which an order can fill", trading, maxClosed, canCut)
	c.checkPaceAfterLies(cuts, trading)
	c.checkPaceAfterFaults(cuts, trading)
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

// checkStalls looks between each two sightings of the run for a long stretch in which progress was owed.
func (c *checker) checkStalls(p Promise, what string, sightings []sighting, limit unit.Time, owed func(faulty, lagging int) bool) {
	end := c.loadEnd()
	last := sighting{at: c.Zero}
	for _, next := range append(sightings, sighting{at: end}) {
		if next.at = min(next.at, end); next.at > last.at {
			stall := c.longestOwed(last.at, next.at, owed)
			c.expect(p, stall <= limit, last.height, "%s followed from %v to %v of the run, though for %v of that the faults were tolerable",
				what, (last.at - c.Zero).Duration(), (next.at - c.Zero).Duration(), stall.Duration())
		}
		last = sighting{max(last.at, next.at), next.height}
	}
}

func (c *checker) longestOwed(from, to unit.Time, owed func(faulty, lagging int) bool) (longest unit.Time) {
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

// faultsAt counts the validators that are down, cut off or lying, and the others whose gossip lags.
func (c *checker) faultsAt(t unit.Time) (faulty, lagging int) {
	n := c.validators()
	isFaulty, lags := make([]bool, n), make([]bool, n)
	for _, f := range c.network.Faults {
		if f.Began == 0 || t < f.Began || f.Ended != 0 && f.Ended <= t {
			continue
		}
		for v := range n {
			if f.Kind == workload.GossipCut || f.Kind == workload.GossipDelay {
				lags[v] = lags[v] || strikes(f, v, n)
			} else {
				isFaulty[v] = isFaulty[v] || strikes(f, v, n)
			}
		}
	}
	for v := range n {
		if isFaulty[v] {
			faulty++
		} else if lags[v] {
			lagging++
		}
	}
	return faulty, lagging
}

// strikes reports whether validator v of n suffers f. In a partition it is the smaller side that does.
func strikes(f record.Fault, v, n int) bool {
	return slices.Contains(f.Validators, v) == (f.Kind != workload.Partition || 2*len(f.Validators) <= n)
}
