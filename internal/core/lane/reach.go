package lane

// This file has what a cut needs of the store in order to reach floors; see package floor.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Owed has tips that voters may insist on. Either cut may be short, or have zero tips.
type Owed struct {
	Floors block.Cut
	// Claimed is owed only as far as its batches have been here for HeldFor, in which time others can have pulled them.
	Claimed block.Cut
	HeldFor unit.Time
}

// IsBeyond reports whether anything after a tip of a lane is owed, or soon will be.
func (o Owed) IsBeyond(origin int, tip block.Tip) bool {
	return tip.Before(tipIn(o.Floors, origin)) || tip.Before(tipIn(o.Claimed, origin))
}

func tipIn(cut block.Cut, origin int) block.Tip {
	if origin < len(cut) {
		return cut[origin]
	}
	return block.Tip{}
}

// A Base is the part of a cut that its proposer is not free to leave out.
type Base struct {
	Cut  block.Cut
	Work []Work // that it reads of each lane
	// Level is the work beyond Cut, within the credits, that came before the newest batch of the base. A cut that
	// reads as much more lets no taker of the base pass an older cancel in a busier lane.
	Level Work
}

// Total is the work that the base reads.
func (b Base) Total() (total Work) {
	for _, work := range b.Work {
		total += work
	}
	return total
}

// A stretch is the batches of one run that follow some tip.
type stretch struct {
	last *entry
	work Work
}

// stretchTo finds the batches after from and up to to. It fails unless both lie on one branch of one run, and all is held.
func (l *lane) stretchTo(from, to block.Tip) (stretch, bool) {
	s := stretch{last: l.byTip[to]}
	if from.Incarnation != to.Incarnation || !from.Before(to) {
		return s, false
	}
	for e := s.last; e != nil && from.Before(e.Tip()); e = l.byTip[e.Parent()] {
		s.work += e.Work()
		if e.Parent() == from {
			return s, true
		}
	}
	return s, false
}

// owedAfter is the longest stretch after from that is owed, if there is one.
func (l *lane) owedAfter(from, floor, claimed block.Tip, heldSince unit.Time) (stretch, bool) {
	for e := l.byTip[claimed]; e != nil && e.arrived > heldSince; e = l.byTip[claimed] {
		claimed = e.Parent()
	}
	if found, ok := l.stretchTo(from, claimed); ok && floor.Before(claimed) {
		return found, true
	}
	return l.stretchTo(from, floor)
}

// BaseOf is the least cut after from that reaches what is owed, wherever that follows from within one run.
// If that would be more than a block may hold, it leaves out the lanes whose tips came last.
func (s *Store) BaseOf(from block.Cut, credits Credits, owed Owed, now unit.Time) Base {
	var stretches []stretch
	for i, l := range s.lanes[:min(len(s.lanes), len(from))] {
		if found, ok := l.owedAfter(from[i], tipIn(owed.Floors, i), tipIn(owed.Claimed, i), now-owed.HeldFor); ok {
			stretches = append(stretches, found)
		}
	}
	slices.SortStableFunc(stretches, func(a, b stretch) int { return cmp.Compare(a.last.arrived, b.last.arrived) })

	base := Base{Cut: slices.Clone(from), Work: make([]Work, len(from))}
	room := HardBlockWork - MaxBatchWork // Choose always has room for a batch.
	var newest unit.Time
	for _, found := range stretches {
		if found.work <= room {
			room -= found.work
			base.Cut[found.last.Origin], base.Work[found.last.Origin] = found.last.Tip(), found.work
			newest = found.last.arrived
		}
	}
	for i := range min(len(s.lanes), len(from)) {
		older := s.RunAfter(unit.Validator(i), base.Cut[i]).WorkBefore(newest)
		base.Level += max(min(older, credits.of(i)-base.Work[i]), 0)
	}
	return base
}

// CheckCredit returns nil if the cut to, whose batches are held, reads only what has been verified here, and overdraws no lane.
//
// A credit can fade below what was claimed within it, and voters may insist on that. So a cut may always read a
// lane as far as the tip that claimed gives for it, which some honest validator must have claimed.
func (s *Store) CheckCredit(from, to block.Cut, credits Credits, claimed block.Cut) error {
	w := s.Walk(from, to, never)
	defer s.Close(w)
	if w.err != nil {
		return w.err
	}
	if !w.Done() {
		return ErrNotHeld
	}
	for _, t := range w.trails {
		var read Work
		for _, e := range t.found {
			if e.Verdict == Vouched {
				return ErrUnverified
			}
			read += e.Work()
		}
		credit := credits.of(int(t.origin))
		if read <= credit {
			continue
		}
		if owed, ok := s.lanes[t.origin].stretchTo(t.from, tipIn(claimed, int(t.origin))); !ok || read > owed.work {
			return fmt.Errorf("%w: it reads %d of lane %d, which has %d", ErrOverdrawn, read, t.origin, credit)
		}
	}
	return nil
}
