package lane

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// forkedWork is the most that a proposer reads of a lane with an open fork. That
// is enough to pick a branch, and little for witnesses on other branches to fetch.
const forkedWork = MaxBatchWork

// Forked lanes come last in a cut, so while cuts are full they would never be read. So at one height in
// every forkTurnPeriod, one of them keeps its place. That is also as often as a liar can spoil a cut by it.
const forkTurnPeriod = 8

const never unit.Time = math.MaxInt64

// ErrOverdrawn refuses a cut that reads more of a lane than its credit. All validators agree on that.
var ErrOverdrawn = errors.New("the cut overdraws a lane's credit")

// Credits is the most that a cut may read of each lane. Nil bounds none of them.
type Credits []Work

func (c Credits) of(lane int) Work {
	if c == nil {
		return MaxBlockWork
	}
	return c[lane]
}

// Choose is the newest cut after from that the store can read whole.
// Its work is at most room, which is taken to be
// no less than a batch and no more than HardBlockWork.
//
// When not everything fits, batches are taken oldest first, so that no taker
// passes a cancel that came before it. Forked lanes come last: a witness that holds
// another branch must fetch their batches first.
func (s *Store) Choose(from block.Cut, credits Credits, room Work) block.Cut {
	return s.choose(from, credits, room, MaxBlockWork, forkedWork)
}

// choose reads up to soundLimit of each lane, or up to forkedLimit if it has an open fork.
func (s *Store) choose(from block.Cut, credits Credits, room, soundLimit, forkedLimit Work) block.Cut {
	cut := slices.Clone(from)
	room = min(max(room, MaxBatchWork), HardBlockWork)
	var cursors []*cursor
	for i, l := range s.lanes[:min(len(s.lanes), len(from))] {
		c := &cursor{lane: l, limit: min(soundLimit, credits.of(i)), until: never}
		if l.lead > 0 {
			c.until = s.clock
		}
		if l.forkedAfter(from[i]) {
			c.limit = min(forkedLimit, credits.of(i))
			c.last = true
		}
		if c.moveTo(l.successor(from[i])) {
			cursors = append(cursors, c)
		}
	}
	if s.height%forkTurnPeriod == forkTurnPeriod-1 {
		s.promoteOneFork(cursors)
	}
	for len(cursors) > 0 {
		c := slices.MinFunc(cursors, (*cursor).compare)
		room -= c.entry.Work()
		if room < 0 {
			break
		}
		cut[c.entry.Origin] = c.entry.Tip()
		if !c.moveTo(c.lane.next(c.entry)) {
			cursors = slices.DeleteFunc(cursors, func(other *cursor) bool { return other == c })
		}
	}
	return cut
}

// promoteOneFork lets one forked lane be read by the age of its batches, like any other. The
// microseconds of the clock draw which, so that liars' lanes cannot always come before an honest one.
func (s *Store) promoteOneFork(cursors []*cursor) {
	forked := slices.DeleteFunc(slices.Clone(cursors), func(c *cursor) bool { return !c.last })
	if len(forked) > 0 {
		forked[uint64(s.clock)%uint64(len(forked))].last = false
	}
}

// A cursor is at the batch that choose would read next in one lane.
type cursor struct {
	lane  *lane
	limit Work      // the most to read of the lane
	until unit.Time // no batch is read that is due later
	last  bool      // the lane has forked, and is read after the others

	entry *entry
	work  Work      // of the entry and all before it
	due   unit.Time // when those had all arrived
}

// moveTo steps to e, and reports whether there is such a batch within the limits.
func (c *cursor) moveTo(e *entry) bool {
	if e == nil {
		return false
	}
	c.entry = e
	c.work += e.Work()
	c.due = max(c.due, e.arrived+c.lane.lead)
	return c.work <= c.limit && c.due <= c.until
}

// compare puts the oldest batch first, and forked lanes after all others.
func (c *cursor) compare(other *cursor) int {
	switch {
	case c.last == other.last:
		return cmp.Compare(c.due, other.due)
	case c.last:
		return 1
	}
	return -1
}

// next is the batch that a block which reads e should read too. A block stays
// within one incarnation, and stops at a void batch: that is the throttle on a
// lane that carries bad signatures, and every validator sees it alike.
func (l *lane) next(e *entry) *entry {
	if e.Verdict == Void {
		return nil
	}
	return l.byParent[e.Tip()]
}
