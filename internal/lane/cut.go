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

// LevelTolerance is how much older than a cut's freshest batch one that it
// leaves out may be, by the witness's arrival times. It must cover an origin
// that feeds everyone but the proposer, who then needs an advert, a grace and a
// pull to catch up. It is also the most for which a proposer can hide a cancel.
const LevelTolerance = 1250 * unit.Millisecond

// After a fork a proposer reads the lane last for forkDeferred blocks, and a witness
// excuses that for forkExcused. The margin is for a witness that learned of it
// earlier: while it holds both branches, it takes no notice of being shown them again.
const (
	forkDeferred = strayLife
	forkExcused  = 2*forkDeferred + strayLife
)

const never unit.Time = math.MaxInt64

// ErrNotLevel is a witness's own judgement, with which others may differ.
var ErrNotLevel = errors.New("the cut is not level")

// A candidate is a batch that Choose may read next in its lane.
type candidate struct {
	*entry
	due    unit.Time // when it and all before it had arrived
	excess Work      // how far it takes its lane past the quota
}

// Choose is the newest cut after from that the store can read whole and that
// witnesses should find level. Its work is at most room, which is taken to be
// no less than a batch and no more than a block.
//
// When not everything fits, batches are taken oldest first until each lane has
// its quota, and the room that is left is shared max-min fairly.
//
// Forked lanes come last. A witness that holds the other branch gets their batches
// only now, and so would find any cut that has them and leaves out others not level.
func (s *Store) Choose(from block.Cut, room Work) block.Cut {
	cut := slices.Clone(from)
	if len(cut) != len(s.lanes) {
		return cut
	}
	room = min(max(room, MaxBatchWork), MaxBlockWork)
	var sound, forked []candidate
	for i, l := range s.lanes {
		if l.forkedWithin(forkDeferred, s.height) {
			forked = l.appendCandidates(forked, from[i], s.limits.quota, room)
		} else {
			sound = l.appendCandidates(sound, from[i], s.limits.quota, room)
		}
	}
	for _, c := range append(inTurn(sound), inTurn(forked)...) {
		if room -= c.Work(); room < 0 {
			break
		}
		cut[c.Origin] = c.Tip()
	}
	return cut
}

func inTurn(candidates []candidate) []candidate {
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.excess, b.excess), cmp.Compare(a.due, b.due))
	})
	return candidates
}

func (l *lane) appendCandidates(candidates []candidate, from block.Tip, quota, room Work) []candidate {
	var work Work
	var due unit.Time
	for e := l.successor(from); e != nil && work < room; e = l.next(e) {
		work, due = work+e.Work(), max(due, e.arrived)
		candidates = append(candidates, candidate{e, due, max(work-quota, 0)})
	}
	return candidates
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

// Judge returns nil if the cut to is level: it leaves out no batch that had
// been here for LevelTolerance before the freshest one that it reads. A lane
// that has lately forked, or that got its full share, counts as level.
func (s *Store) Judge(from, to block.Cut) error {
	w := s.Walk(from, to, never)
	defer s.Close(w)
	if w.err != nil {
		return w.err
	}
	if !w.Done() {
		return fmt.Errorf("%w: some of its batches are not held", ErrNotLevel)
	}
	freshest, share := unit.Time(0), s.limits.quota
	read := make([]Work, len(s.lanes))
	for _, t := range w.trails {
		for _, e := range t.found {
			freshest = max(freshest, e.heardOf)
			read[t.origin] += e.Work()
		}
		share = max(share, read[t.origin])
	}
	for i, l := range s.lanes {
		left := l.successor(from[i])
		if read[i] > 0 {
			left = l.next(l.byTip[to[i]])
		}
		if left == nil || read[i]+left.Work() >= share || s.Forked(unit.Validator(i)) {
			continue
		}
		// Adverts tell only of a lane's latest incarnation. An origin that went on
		// writing an earlier one could so have any proposer refused for ever.
		if left.Incarnation < l.head.Incarnation {
			continue
		}
		if lead := freshest - left.arrived; lead > LevelTolerance {
			return fmt.Errorf("%w: it leaves out batch %d of lane %d, which came %v before its freshest",
				ErrNotLevel, left.Number, i, lead.Duration())
		}
	}
	return nil
}
