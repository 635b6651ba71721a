package lane

// A store's *branch* of a lane is the batches that it would read next: those that it holds without a gap after the
// committed cut, within one incarnation. So the hash of the last says exactly which batches those are.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Branch returns the committed tip of a lane, and the last batch of the store's branch. They are equal if that is empty.
func (s *Store) Branch(origin unit.Validator) (committed, tip block.Tip) {
	l := s.lanes[origin]
	first := l.successor(l.committed)
	if first == nil || first.Incarnation == l.head.Incarnation {
		return l.committed, l.head
	}
	for e := first; e != nil; e = l.byParent[tip] {
		tip = e.Tip()
	}
	return l.committed, tip
}

// Lacks reports whether tip lies beyond the committed cut, and its batch is not held or comes after a gap.
func (s *Store) Lacks(origin unit.Validator, tip block.Tip) bool {
	l := s.lanes[origin]
	if !l.committed.Before(tip) || l.hasJustLinked(tip) {
		return false
	}
	e := l.byTip[tip]
	return e == nil || e.linked == never && l.head.Before(tip)
}

// WorkThrough gives, for each batch of the branch that follows from, the work of that batch and those before it.
func (s *Store) WorkThrough(origin unit.Validator, from block.Tip) map[block.Tip]Work {
	l := s.lanes[origin]
	through := map[block.Tip]Work{}
	var work Work
	for e := l.successor(from); e != nil; e = l.byParent[e.Tip()] {
		work += e.Work()
		through[e.Tip()] = work
	}
	return through
}
