package lane

// This file has the check by which the witnesses of protocols 2 and 3 keep a taker from passing an older cancel.
// Floors take its place, and no block is replayed by it.

import (
	"errors"
	"fmt"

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

// ErrNotLevel is a witness's own judgement, with which others may differ.
var ErrNotLevel = errors.New("the cut is not level")

// Fallback is the cut to try when that of Choose has failed. It holds only what
// witnesses can insist on: each lane's quota, and nothing of a forked lane.
//
// So liars can add little to it for witnesses to fetch. And if room allows every
// quota, it is level in whatever order a witness got the batches.
func (s *Store) Fallback(from block.Cut, credits Credits, room Work) block.Cut {
	return s.choose(from, credits, room, s.limits.quota, 0)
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
	if w.work > MaxBlockWork {
		return nil, ErrTooLarge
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
