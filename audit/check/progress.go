package check

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

const (
	longestWait = 15 * time.Second // docs/lab.md: for a block, and for one that trades
	longestGap  = 10 * time.Second // P39: for a block, unless too many were faulty in the longestWait before
	step        = 100 * time.Millisecond
	// A node that keeps up is at most four blocks behind and four seconds stale. One more is for the asking.
	staleBlocks = 4
	staleFor    = 5 * wire.Million
	// haltMargin is how far from its time a fault that is done by hand may begin or end.
	haltMargin = 5 * time.Second
)

type status struct {
	Height, BookHeight, BookOrders, BookDigest wire.Int
	LedgerRoot                                 string
	CatchingUp, HasBook                        bool
}

func (c *checker) checkStatuses() {
	heard := map[int64]int64{} // when each height was first heard of
	for h, b := range c.blocks {
		heard[h] = b.seen
	}
	books := map[int][]bookReport{}
	each(c, SameBook, "GetStatus", func(call *record.Call, _ question, s status) {
		h := int64(s.Height)
		at, wasHeard := heard[h]
		isFirst := !wasHeard || call.Done < at
		if isFirst && c.Serves(call.Validator) {
			heard[h] = call.Done
		}
		if b := c.blocks[h]; b != nil && !b.Empty {
			c.expect(NoFork, s.LedgerRoot == b.Ledger, "validator %d has another ledger at height %d", call.Validator, h)
		}
		if b := c.blocks[int64(s.BookHeight)]; s.HasBook && b != nil && !b.Empty {
			c.expect(SameBook, int64(s.BookOrders) == b.BookOrders && int64(s.BookDigest) == b.BookDigest, "validator %d has another book: %+v", call.Validator, s)
		}
		books[call.Validator] = append(books[call.Validator], bookReport{c.elapsed(call.At), s.HasBook})
		c.checkLaggard(call, h)
		if s.CatchingUp {
			c.saw("validators: said that they were catching up")
		} else {
			c.checkCurrent(call, h)
		}
	})
	var all, decided, trading, filling []time.Duration
	for h, at := range heard {
		if b := c.blocks[h]; b != nil {
			all = append(all, c.elapsed(at))
			if !c.wasHeldByPartition(b, c.elapsed(at)) {
				decided = append(decided, c.elapsed(at))
			}
			if !b.Empty {
				trading = append(trading, c.elapsed(at))
			}
			if len(b.fills) > 0 {
				filling = append(filling, min(c.elapsed(at), c.elapsed(c.lastSigned)))
			}
		}
	}
	c.checkWaits(Live, "block", all, c.Duration)
	c.checkGaps(all)
	c.checkWaits(Live, "block with a cut", trading, c.Duration)
	c.checkWaits(Trading, "fill of a guest", filling, c.elapsed(c.lastSigned))
	c.noteWitnesses(trading, books)
	c.checkHalts(decided)
}

// checkCurrent requires an answer about the present to take in every block that the audit held when it asked
// (docs/recovery.md). Only an observer may be a little stale, and only if a liar could have been its source.
func (c *checker) checkCurrent(call *record.Call, height int64) {
	var allowance int64
	somebodyLies := len(c.struck(0, c.elapsed(call.Done), []string{"lie"})) > 0
	if c.IsObserver(call.Validator) && somebodyLies {
		allowance = staleFor
	}
	later := c.blocks[max(height+1, c.Height)]
	c.expect(Current, later == nil || call.At-later.seen <= allowance,
		"at %.1f s validator %d answered %s as of height %d, after the chain had left it", c.second(call.At), call.Validator, call.Method, height)
	// An observer goes by the age of its newest block alone, so it must fall silent in a halt too (docs/observers.md).
	if newest := c.blocks[height]; newest != nil && c.IsObserver(call.Validator) {
		c.expect(Current, call.At-newest.seen <= staleFor,
			"at %.1f s observer %d answered %s as of height %d, which is from %.1f s",
			c.second(call.At), call.Validator, call.Method, height, c.second(newest.seen))
	}
}

func (c *checker) checkWaits(p Promise, what string, times []time.Duration, until time.Duration) {
	times = append(times, 0, until)
	slices.Sort(times)
	var longest, began time.Duration
	for i, end := range times[1:] {
		var wait time.Duration
		for at := times[i]; at+step < end; at += step {
			if !c.tooMany(at, faulty) {
				wait += step
			}
		}
		c.expect(p, wait < longestWait, "no %s from %v to %v", what, times[i], end)
		if wait > longest {
			longest, began = wait, times[i]
		}
	}
	c.saw("waits: the longest for a %s, with at most f faulty, was %v from %v", what, longest, began.Round(step))
}

// checkGaps holds the blocks to longestGap wherever the network was not recovering from too many faults.
func (c *checker) checkGaps(times []time.Duration) {
	times = slices.Sorted(slices.Values(times))
	for i := 1; i < len(times); i++ {
		from, to := times[i-1], times[i]
		if from < 0 || to-from <= longestGap {
			continue
		}
		excused := false
		for at := from - longestWait; at < to; at += step {
			excused = excused || c.tooMany(at, slices.Concat(faulty, lags))
		}
		c.expect(Live, excused, "no block from %v to %v, though at most f were faulty", from, to)
	}
}

func (c *checker) checkHalts(times []time.Duration) {
	for at := time.Duration(0); at < c.Duration; at += time.Second {
		if c.hasNoQuorumThroughout(at-haltMargin, at+haltMargin) {
			c.expect(Halts, !slices.ContainsFunc(times, func(t time.Duration) bool { return t.Truncate(time.Second) == at }),
				"a block came at %v, when no quorum should have been in touch", at)
		}
	}
}
