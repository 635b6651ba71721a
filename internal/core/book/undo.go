package book

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/shard"
)

// Undo takes back all outstanding changes, if there are any.
func (b *Book) Undo() {
	b.undoTo(&boundary{head: b.committed})
	b.lower = nil
}

// undoTo goes back to a boundary. The ladders go first, since the sections free the records.
func (b *Book) undoTo(e *boundary) {
	for _, d := range b.ladders {
		d.postponed = d.postponed[:0]
	}
	b.byLadder(
		func(d *ladder) int { return len(d.changes) - e.on(d).changes },
		func(d *ladder) { b.undoLadder(d, e.on(d)) },
	)
	if e.sections != b.sectionLengths() {
		b.Crew.Each(shard.Count, func(i int) { b.undoSection(&b.sections[i], e.sections[i]) })
	}
	b.epoch++
	b.head = e.head.clone()
}

func (b *Book) undoLadder(d *ladder, to ladderLengths) {
	var emptied []ref
	for _, c := range slices.Backward(d.changes[to.changes:]) {
		switch c.kind {
		case added:
			if level := b.dequeue(d, c.order); level != 0 {
				emptied = append(emptied, level)
			}
		case reduced, cut:
			rec := b.orders.at(c.order)
			b.setLeft(d, c.order, rec.Left+c.by)
			if c.kind == cut {
				rec.Size += c.by
			}
		case marked:
			b.showOrHide(d, b.setVisibility(c.order, c.was))
		case removed:
			b.requeue(d, c.order)
		}
	}
	d.changes = d.changes[:to.changes]
	d.touched = d.touched[:to.touches]
	b.freeLevels(emptied)
}

func (b *Book) undoSection(s *section, to sectionLengths) {
	b.unfileExpiries(s, to)
	for _, c := range slices.Backward(s.changes[to.changes:]) {
		rec := b.orders.at(c.order)
		a := b.owner(rec.account)
		a.lastChange = c.previous
		switch c.kind {
		case added:
			b.detach(c.order)
			a.tally(rec, -c.left)
			s.garbage = append(s.garbage, garbage{c.order, c.evidence})
		case removed:
			b.attach(c.order)
			a.tally(rec, c.left)
		case reduced, cut:
			a.tally(rec, c.by)
		}
	}
	for _, u := range slices.Backward(s.uses[to.uses:]) {
		b.owner(u.account).ids.delete(u.id)
	}
	s.changes = s.changes[:to.changes]
	s.uses = s.uses[:to.uses]
	b.freeGarbage(s)
}
