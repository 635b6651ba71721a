package floor

import (
	"math"
	"slices"
	"sort"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
)

// beforeStart dates the floors that were saved before this validator last started.
const beforeStart Instant = math.MinInt64

// A chain is the uncommitted batches that this validator claims in one lane.
type chain struct {
	committed block.Tip // the ledger's tip in the lane
	links     []link
	// The floor has reached so many of the links, and the disk has so many of those.
	floored, saved int

	isAwaited bool    // some validator's claim in the lane may be
	isNewRun  bool    // a block has entered the run since the last frames
	newUntil  Instant // see addTo
}

type link struct {
	*lane.Batch
	flooredAt    Instant
	flooredUnder charter.Number // the newest that was known then
}

// isAhead reports whether the ledger has yet to reach the chain's start, which had committed when the chain was saved.
// The heights that such a ledger votes on are decided, or were given up in a restore. So the chain binds nothing yet.
func (c *chain) isAhead() bool {
	return len(c.links) > 0 && c.committed.Before(block.Tip{Incarnation: c.links[0].Incarnation, Number: c.links[0].Number - 1})
}

// tipAt is that of the first so many links, or zero if they do not count.
func (c *chain) tipAt(count int) block.Tip {
	if count == 0 || c.isAhead() {
		return block.Tip{}
	}
	return c.links[count-1].Tip()
}

// countUpTo is how many links lead to a tip, or 0 if it is not among them.
func (c *chain) countUpTo(tip block.Tip) int {
	if len(c.links) == 0 {
		return 0
	}
	if i := tip.Number - c.links[0].Number; i < uint64(len(c.links)) && c.links[i].Tip() == tip {
		return int(i) + 1
	}
	return 0
}

// at is the link with that number, or nil if there is none that counts.
func (c *chain) at(number uint64) *lane.Batch {
	if i := number - c.committed.Number - 1; i < uint64(len(c.links)) && c.links[i].Number == number && !c.isAhead() {
		return c.links[i].Batch
	}
	return nil
}

func (c *chain) has(tip block.Tip) bool { return c.countUpTo(tip) > 0 && !c.isAhead() }

// isBeyond reports whether a tip lies in the run of the committed one, and after it. No other is claimed.
func (c *chain) isBeyond(tip block.Tip) bool {
	return c.committed.Number > 0 && tip.Incarnation == c.committed.Incarnation && tip.Number > c.committed.Number
}

func (c *chain) work() (total lane.Work) {
	for _, l := range c.links {
		total += l.Work()
	}
	return total
}

// raiseFloor moves the floor up to tip, and reports whether it was below.
func (c *chain) raiseFloor(tip block.Tip, now Instant, newest charter.Number) (rose bool) {
	for count := c.countUpTo(tip); c.floored < count; c.floored++ {
		l := &c.links[c.floored]
		l.flooredAt, l.flooredUnder, rose = now, newest, true
	}
	return rose
}

// flooredBy is how many links the floor had reached at an instant.
func (c *chain) flooredBy(then Instant) int {
	return sort.Search(c.floored, func(i int) bool { return c.links[i].flooredAt > then })
}

// flooredBefore is how many links the floor had reached before a charter was known.
func (c *chain) flooredBefore(n charter.Number) int {
	return sort.Search(c.floored, func(i int) bool { return c.links[i].flooredUnder >= n })
}

// commit moves the chain's base to tip. It removes and returns the links that no block can read any more.
func (c *chain) commit(tip block.Tip) (ended []link) {
	c.isNewRun = c.isNewRun || tip.Incarnation != c.committed.Incarnation
	c.committed = tip
	if len(c.links) == 0 || c.isAhead() || tip == c.links[0].Parent() {
		return nil
	}
	count := c.countUpTo(tip)
	if count == 0 { // The ledger is past the chain, or on another branch.
		count = len(c.links)
	}
	ended = slices.Clone(c.links[:count])
	c.links = slices.Delete(c.links, 0, count)
	c.floored, c.saved = max(c.floored-count, 0), max(c.saved-count, 0)
	return ended
}
