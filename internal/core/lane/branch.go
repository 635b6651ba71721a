package lane

// A store's *branch* of a lane is the batches that it would read next: those that it holds without a gap after the
// committed cut, within one incarnation. So the hash of the last says exactly which batches those are.

import (
	"sort"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Branch returns the committed tip of a lane, and the last batch of the store's branch. They are equal if that is empty.
func (s *Store) Branch(origin unit.Validator) (committed, tip block.Tip) {
	l := s.lanes[origin]
	if l.head.Incarnation == l.committed.Incarnation {
		return l.committed, l.head // The usual case needs no look at any batch.
	}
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

// A Run is the batches of a store's branch that follow some tip, in order.
//
// A proposer compares each lane with what every peer holds, and a halt makes lanes thousands of batches long. So
// nothing that is asked of a Run for one peer walks through it.
type Run struct {
	batches []*entry
	through []Work // the work of each batch and those before it
	quota   Work
	lead    unit.Time // see SetLead
}

// RunAfter returns the batches of a lane that follow from. The Run is good until the store changes.
func (s *Store) RunAfter(origin unit.Validator, from block.Tip) Run {
	l, run := s.lanes[origin], Run{quota: s.limits.quota, lead: s.lanes[origin].lead}
	for e := l.successor(from); e != nil; e = l.byParent[e.Tip()] {
		run.through = append(run.through, run.Work()+e.Work())
		run.batches = append(run.batches, e)
	}
	return run
}

// Work is that of the whole run.
func (r Run) Work() Work { return r.workOfFirst(len(r.batches)) }

func (r Run) workOfFirst(count int) Work {
	if count == 0 {
		return 0
	}
	return r.through[count-1]
}

// countUpTo is how many batches are numbered no higher than tip.
func (r Run) countUpTo(tip block.Tip) int {
	return sort.Search(len(r.batches), func(i int) bool { return tip.Before(r.batches[i].Tip()) })
}

// WorkThrough is the work of the batch with that tip and of those before it, or 0 if the run has no such batch.
func (r Run) WorkThrough(tip block.Tip) Work {
	if count := r.countUpTo(tip); count > 0 && r.batches[count-1].Tip() == tip {
		return r.workOfFirst(count)
	}
	return 0
}

// WorkBefore is the work of the batches that were all here before that time.
func (r Run) WorkBefore(until unit.Time) Work {
	count := 0
	for count < len(r.batches) && r.cameAt(count) < until {
		count++
	}
	return r.workOfFirst(count)
}

// WorkHeldSince is the work of the batches that were all here by that time, up to the lane's quota.
func (r Run) WorkHeldSince(since unit.Time) Work { return min(r.WorkBefore(since+1), r.quota) }

// HeldBy compares the run with a peer's newest batch, by number alone. It returns the work that the peer holds, and
// when the first batch that the peer lacks came here. That is far in the future if it lacks none.
func (r Run) HeldBy(head block.Tip) (held Work, lackedSince unit.Time) {
	count := r.countUpTo(head)
	if count == len(r.batches) {
		return r.Work(), never
	}
	return r.workOfFirst(count), r.cameAt(count)
}

// cameAt is when the batch at an index counts as having come.
func (r Run) cameAt(index int) unit.Time { return min(r.batches[index].linked, never-r.lead) + r.lead }
