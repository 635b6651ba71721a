package check

import (
	"slices"

	"github.com/halyard-exchange/halyard/audit/wire"
)

// The bounds of docs/trading.md#overload-and-cancel-only-blocks, in microseconds of block time.
const (
	longestAfterHalt = 20 * wire.Million
	longestRespite   = 20 * wire.Million // between two long gaps of one series
	longestSlowGap   = 20 * wire.Million
	freshReportAge   = 2 * wire.Million
	longestStretch   = 20 * wire.Million    // under overload
	overloadShare    = 10                   // overload may have one part in so many of all time
	reopeningTime    = 5 * wire.Million     // for which triggers wait for quotes, from the first ordinary block
	reopeningGap     = 3 * wire.Million / 2 // a longer gap between cuts has the book reopen too
)

// cancelOnlyTime follows the headers of the blocks that have a cut.
type cancelOnlyTime struct {
	firstCut, lastCut int64
	resumed           int64 // the time of the first cut after a halt, while blocks are cancel-only for that halt
	lastGap           int64 // the time of the first cut after the last long gap, whether or not that was a halt
	stretch, total    int64 // how long they have been so for no halt: without a break, and in all

	wasCancelOnly  bool // the last block was, leaving resets aside
	reopeningUntil int64
}

// checkCancelOnly holds a block's kind to the rules: the first after a halt is cancel-only, such blocks stay within
// their bounds, and no guest trades in one. The audit fetches few blocks' reports, so it cannot tell
// whether a cancel-only block that keeps those bounds was needed.
func (c *checker) checkCancelOnly(b *block) {
	t := &c.cancelOnly
	if t.firstCut == 0 {
		t.firstCut = b.Time
		t.lastCut = b.Time
	}
	gap := b.Time - t.lastCut
	t.lastCut = b.Time
	isLongGap := gap > c.genesis.Rules.HaltGap
	isSlow := isLongGap && !b.CancelOnly && c.isSlowBlock(b, gap)
	if isLongGap {
		t.lastGap = b.Time
	}
	if isSlow {
		c.saw("blocks: ordinary, though slow")
	} else if isLongGap {
		t.resumed = b.Time
		// A reset has a kind of its own, and leaves no quote to take.
		c.expect(CancelOnly, b.CancelOnly || b.Reset,
			"height %d comes %d µs after the last cut, and is not cancel-only", b.Height, gap)
	}
	if !b.CancelOnly {
		c.endCancelOnly(b, gap)
		return
	}
	t.wasCancelOnly = true
	c.expect(CancelOnly, len(b.fills) == 0, "height %d is cancel-only, yet has the fills %v", b.Height, b.fills)
	if t.resumed != 0 && b.Time-t.resumed <= longestAfterHalt {
		c.saw("blocks: cancel-only, after a halt")
		return
	}
	c.saw("blocks: cancel-only, with no halt to explain it")
	t.stretch += gap
	t.total += gap
	withinShare := t.total <= longestStretch+(b.Time-t.firstCut)/overloadShare
	c.expect(CancelOnly, t.stretch <= longestStretch+gap && withinShare,
		"height %d is cancel-only after %d µs of that at a stretch, and %d in all", b.Height, t.stretch, t.total)
}

// isSlowBlock reports whether the long gap before b is one of a series, and b's proved body shows that cancels flowed in it.
func (c *checker) isSlowBlock(b *block, gap int64) bool {
	lastGap := c.cancelOnly.lastGap
	if lastGap == 0 || gap > longestSlowGap || b.Time-gap-lastGap > longestRespite {
		return false
	}
	freshSince := b.Time - min(freshReportAge, c.genesis.Rules.HaltGap/2)
	return c.genesis.IsQuorum(c.genesis.SettledPower(c.bodyOf(b), freshSince))
}

func (c *checker) endCancelOnly(b *block, gap int64) {
	t := &c.cancelOnly
	t.stretch = 0
	followsGap := c.genesis.Rules.HaltGap > 0 && gap > reopeningGap
	if (t.wasCancelOnly || followsGap) && !b.Reset {
		t.wasCancelOnly = false
		t.reopeningUntil = b.Time + reopeningTime
	}
	if t.resumed != 0 && !b.Reset {
		c.saw("waits: from the first cut after a halt, at %.0f s, an ordinary block took %.1f s",
			c.second(t.resumed), float64(b.Time-t.resumed)/wire.Million)
		t.resumed = 0
	}
}

// mayWaitForQuotes reports whether o is a trigger that the last block must leave armed if it cannot fill it.
func (c *checker) mayWaitForQuotes(o *action) bool {
	isOpenedEntry := o.Link == wire.Entry && o.filled > 0
	return c.isReopening() && o.Trigger != 0 && !o.isTWAP() && !isOpenedEntry && o.rested == 0
}

// isReopening reports whether the last block was an ordinary one that came soon after cancel-only ones, or after such a gap.
func (c *checker) isReopening() bool {
	return !c.last.CancelOnly && c.last.Time < c.cancelOnly.reopeningUntil
}

// waitingTriggerMayHaveMet reports whether a due trigger that a reopening book has left armed could have met
// a resting order of the same account. Such a trigger has no outcome unless it trades.
func (c *checker) waitingTriggerMayHaveMet(resting *action) bool {
	if resting.TimeInForce >= wire.IOC {
		return false // it was never on the book
	}
	index, known := c.index[c.last.Height]
	for _, o := range c.book {
		if o.TimeInForce == wire.FOK {
			continue // it is still armed, so it was killed, and that leaves the book as it was
		}
		mayHaveFired := c.mayWaitForQuotes(o) && o.armed != 0 && (!known || o.reachedBy(index))
		if mayHaveFired && o.account == resting.account && o.Sell != resting.Sell && o.accepts(resting.Price) {
			return true
		}
	}
	return false
}

// lacksQuotes reports whether the trigger o could neither trade nor rest in the last block, which had that index and was reopening.
func (c *checker) lacksQuotes(o *action, index int64) bool {
	reach := min(mulDiv(index, int64(c.market.Band), wire.Million), mulDiv(index, int64(c.market.MaintenanceMargin), 2*wire.Million))
	inReach := func(price int64) bool { return o.Sell && price >= index-reach || !o.Sell && price <= index+reach }
	if o.TimeInForce < wire.IOC && inReach(o.Price) {
		return false
	}
	var offered int64
	for _, other := range c.book {
		mayHaveComeLater := other.Trigger != 0 && other.rested == c.last.Height
		isQuote := other.onBook() && other.Sell != o.Sell && other.account != o.account && !mayHaveComeLater
		if isQuote && o.accepts(other.Price) && inReach(other.Price) {
			offered += other.shown()
		}
	}
	return offered == 0 || o.TimeInForce == wire.FOK && offered < o.Size
}

// checkNothingTaken requires every fill of a cancel-only block, in any market, to be one that uses no quote.
// allFills has, by height, the whole lists that the audit fetched.
func (c *checker) checkNothingTaken(allFills map[int64][]wire.Leaf) {
	for h, b := range c.blocks {
		if !b.CancelOnly || h < c.Height || h > c.last.Height {
			continue
		}
		closures := map[int64]bool{}
		for _, leaf := range allFills[h] {
			f, err := wire.DecodeFill(leaf)
			if err == nil && b.Fills.Holds(leaf) && f.Kind == wire.Deleverage {
				c.saw("fills: of a bankruptcy, in a cancel-only block")
				closures[leaf.Index] = true
			}
		}
		c.expect(CancelOnly, int64(len(closures)) == b.Fills.Count,
			"height %d is cancel-only, but only %d of its %d fills are proved to take no quote",
			h, len(closures), b.Fills.Count)
	}
}

// couldHaveTraded reports whether the book had an order that o crosses, at any time in the last block's placements.
func (c *checker) couldHaveTraded(o *action, all []report) bool {
	crosses := func(other *action) bool { return other.Sell != o.Sell && o.accepts(other.Price) }
	for _, other := range c.book {
		if other.onBook() && crosses(other) {
			return true
		}
	}
	return slices.ContainsFunc(all, func(r report) bool {
		wasOnBook := r.Status == wire.Resting || r.rested != 0 && r.Status != wire.Cancelled
		return wasOnBook && crosses(r.action)
	})
}
