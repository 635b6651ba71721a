package book

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
)

// Undo takes back all outstanding changes, if there are any.
func (b *Book) Undo() {
	if b.lower != nil {
		b.lower = nil
		for _, d := range b.ladders {
			d.lower = 0
		}
	}
	b.undoTo(&boundary{head: b.committed})
}

// undoTo goes back to a boundary, and takes each ladder back to its lower. The ladders go first, since the sections free the orders.
func (b *Book) undoTo(e *boundary) {
	if e.sections != b.sectionLengths() {
		changes := b.outstanding()
		for i := range b.racks {
			b.racks[i].edits = grow.Reuse(b.racks[i].edits)
		}
		b.postponed = 0
		b.byLadder(changes, b.undoLadder)
		b.crewFor(changes).Each(shard.Count, func(i int) { b.undoSection(&b.sections[i], e.sections[i]) })
	}
	b.head = e.head.clone()
}

func (b *Book) undoLadder(d *ladder) {
	for i := len(d.changes) - 1; i >= d.lower; i-- {
		b.prefetchShift(&d.changes[max(i-editsAhead, d.lower)].shift)
		b.revert(d, &d.changes[i].shift)
	}
	d.changes, d.backlog = d.changes[:d.lower], emptyBacklog
}

func (b *Book) undoSection(s *section, to sectionLengths) {
	b.closeEntries(s)
	s.ended = s.ended[:to.ended]
	var unmade []garbage
	for i := len(s.changes) - 1; i >= to.changes; i-- {
		b.prefetchRecord(s.changes[max(i-editsAhead, to.changes)].order)
		c := &s.changes[i]
		rec := b.orders.at(c.order)
		a := b.owner(rec.account)
		a.lastChange = c.previous
		switch c.kind {
		case added:
			b.detach(a, c.order, rec)
			*a.listed.edit(uint64(rec.ID)) = 0
			unmade = grow.Append(unmade, garbage{c.order, rec.evidence()})
		case removed:
			b.attach(a, c.order, rec)
		default:
			b.setSizes(a, c.order, c.sizesBefore(rec.sizes()))
		}
	}
	for _, u := range slices.Backward(s.uses[to.uses:]) {
		b.owner(u.account).used.set(u.id, false)
	}
	for _, m := range slices.Backward(s.formerMarks[to.formerMarks:]) {
		b.swapOwnMark(b.owner(m.account), m.scope, m.mark)
	}
	s.formerMarks = s.formerMarks[:to.formerMarks]
	s.changes = s.changes[:to.changes]
	s.uses = s.uses[:to.uses]
	s.inBrackets = s.inBrackets[:to.inBrackets]
	b.free(s, unmade)
}
