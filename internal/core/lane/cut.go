package lane

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// LongestHiding is the promise to traders. A taker can pass a cancel that is within its lane's
	// quota only if it came at most that much later than the cancel came to an honest validator.
	LongestHiding = 1250 * unit.Millisecond
	// transitTime is the part of that in which the cancel is sealed, and crosses one link to each witness.
	transitTime = 250 * unit.Millisecond
	// LevelTolerance is how much older than a cut's freshest batch one that it leaves out may be, by the
	// witness's arrival times. It must cover an origin that feeds everyone but the proposer, who then
	// needs an advert, a grace and a pull to catch up.
	LevelTolerance = LongestHiding - transitTime
)

// forkedWork is the most that a proposer reads of a lane with an open fork. That
// is enough to pick a branch, and little for witnesses on other branches to fetch.
const forkedWork = MaxBatchWork

// Forked lanes come last in a cut, so while cuts are full they would never be read. So at one height in
// every forkTurnPeriod, one of them keeps its place. That is also as often as a liar can spoil a cut by it.
const forkTurnPeriod = 8

const never unit.Time = math.MaxInt64

// ErrNotLevel is a witness's own judgement, with which others may differ.
var ErrNotLevel = errors.New("the cut is not level")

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

// Choose is the newest cut after from that the store can read whole and that
// witnesses should find level. Its work is at most room, which is taken to be
// no less than a batch and no more than a block.
//
// When not everything fits, batches are taken oldest first, so that no taker
// passes a cancel that came before it. Forked lanes come last: a witness that holds
// another branch gets their batches only now, and would find the cut's other gaps too old.
func (s *Store) Choose(from block.Cut, credits Credits, room Work) block.Cut {
	return s.choose(from, credits, room, MaxBlockWork, forkedWork)
}

// Fallback is the cut to try when that of Choose has failed. It holds only what
// witnesses can insist on: each lane's quota, and nothing of a forked lane.
//
// So liars can add little to it for witnesses to fetch. And if room allows every
// quota, it is level in whatever order a witness got the batches.
func (s *Store) Fallback(from block.Cut, credits Credits, room Work) block.Cut {
	return s.choose(from, credits, room, s.limits.quota, 0)
}

// choose reads up to soundLimit of each lane, or up to forkedLimit if it has an open fork.
func (s *Store) choose(from block.Cut, credits Credits, room, soundLimit, forkedLimit Work) block.Cut {
	cut := slices.Clone(from)
	room = min(max(room, MaxBatchWork), MaxBlockWork)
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

// An Omission is a stretch of one lane that a cut should have read.
type Omission struct {
	Want
	First *Batch
	Age   unit.Time // how long First was here before the cut's freshest batch
}

// Judge returns nil if the cut to is within the credits and is level:
// it has no Omissions older than LevelTolerance.
func (s *Store) Judge(from, to block.Cut, credits Credits) error {
	omissions, err := s.Omissions(from, to, credits, LevelTolerance)
	if err != nil || len(omissions) == 0 {
		return err
	}
	o := omissions[0]
	return fmt.Errorf("%w: it leaves out batch %d of lane %d, which came %v before its freshest",
		ErrNotLevel, o.First.Number, o.Origin, o.Age.Duration())
}

// Omissions lists the lanes in which the cut to leaves out a batch that had been
// here for more than tolerance before the freshest one that it reads.
//
// A witness may insist only on what an honest proposer could have got from it.
// That excuses a lane that got its quota or its credit, a lane with an open fork, and
// what this validator did not advertise.
func (s *Store) Omissions(from, to block.Cut, credits Credits, tolerance unit.Time) ([]Omission, error) {
	w := s.Walk(from, to, never)
	defer s.Close(w)
	if w.err != nil {
		return nil, w.err
	}
	if !w.Done() {
		return nil, fmt.Errorf("%w: some of its batches are not held", ErrNotLevel)
	}
	var freshest unit.Time
	read := make([]Work, len(s.lanes))
	for _, t := range w.trails {
		for _, e := range t.found {
			if e.Verdict == Vouched {
				return nil, ErrUnverified
			}
			freshest = max(freshest, e.heardOf)
			read[t.origin] += e.Work()
		}
	}
	var omissions []Omission
	from = from.Resized(len(to))
	for i, l := range s.lanes[:min(len(s.lanes), len(to))] {
		if read[i] > credits.of(i) {
			return nil, fmt.Errorf("%w: it reads %d of lane %d, which has %d", ErrOverdrawn, read[i], i, credits.of(i))
		}
		owed := min(s.limits.quota, credits.of(i))
		left := l.successor(from[i])
		if read[i] > 0 {
			left = l.next(l.byTip[to[i]])
		}
		if left == nil || read[i]+left.Work() > owed || l.forkedAfter(from[i]) {
			continue
		}
		// A proposer may hold one more batch of the old incarnation, which it would have to read first. No fork
		// proves that, so the start of a new one is owed only if any such batch would fit.
		startsAnew := left.Parent() != to[i]
		if startsAnew && owed < MaxBatchWork {
			continue
		}
		// Adverts tell only of a lane's latest incarnation, and only of its gapless
		// chain. So a batch that came before its parent is old only from when it was linked.
		// And one that was on a liar's branch is old only from when a block picked that.
		age := freshest - l.dueSince(left)
		if left.Incarnation < l.head.Incarnation || age <= tolerance {
			continue
		}
		last := l.lastWithin(left, owed-read[i])
		want := Want{Origin: left.Origin, From: to[i], To: block.Tip{Incarnation: last.Incarnation, Number: last.Number}}
		omissions = append(omissions, Omission{Want: want, First: left.Batch, Age: age})
	}
	return omissions, nil
}

// HeardOf is when a batch came, as Omissions dates those that a cut reads. It is 0 if the batch is not held.
func (s *Store) HeardOf(b *Batch) unit.Time {
	if e := s.lanes[b.Origin].byTip[b.Tip()]; e != nil {
		return e.heardOf
	}
	return 0
}

// DueSince is when a batch came, as Omissions dates one that a cut leaves out. It is far in the future if the batch is not held.
func (s *Store) DueSince(b *Batch) unit.Time {
	l := s.lanes[b.Origin]
	if e := l.byTip[b.Tip()]; e != nil && e.linked != never {
		return l.dueSince(e)
	}
	return never
}

func (l *lane) dueSince(e *entry) unit.Time { return max(e.linked-e.Waited+l.lead, l.singleSince()) }

// lastWithin is the last batch that a block which begins with first could read within limit.
func (l *lane) lastWithin(first *entry, limit Work) *entry {
	last := first
	work := first.Work()
	for e := l.next(first); e != nil && work+e.Work() <= limit; e = l.next(e) {
		last = e
		work += e.Work()
	}
	return last
}
