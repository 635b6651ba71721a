package book

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A journal records what has changed in a section since the last commit. A removed order
// keeps its record until then, and an emptied level too, so an undo has only to
// link them in again.
type journal struct {
	base    uint64 // changes[i] has the number base+i+1, among the section's changes that were not undone
	changes []change
	uses    []use
	filed   int // how many of the changes the queues by expiry have followed
	filings []filing

	// These are only room to work in.
	additions []arrival
	garbage   []garbage
}

// A change is what an account has to undo.
type change struct {
	left     unit.Lots // before the change; of an addition, after it
	by       unit.Lots // what a reduction or a cut took off
	previous uint64    // the number of the account's last change before this
	evidence Evidence
	order    ref
	kind     changeKind
	was      Visibility // before a marking
}

// A ladderChange is what a ladder has to undo.
type ladderChange struct {
	by      unit.Lots
	order   ref
	emptied ref // the level that a removal left empty
	kind    changeKind
	was     Visibility // before a marking
}

type changeKind uint8

const (
	added changeKind = iota
	reduced
	cut
	marked // its visibility has changed
	removed
)

type use struct {
	id      unit.ID
	account uint32
}

// garbage is the storage of an order that is gone.
type garbage struct {
	order    ref
	evidence Evidence
}

func (j *journal) log(a *Account, c change) {
	c.previous = a.lastChange
	j.changes = grow.Append(j.changes, c)
	a.lastChange = j.base + uint64(len(j.changes))
}

// A boundary is a place between two speculations. It has the length of every journal there.
type boundary struct {
	head     head
	sections [shard.Count]sectionLengths
	ladders  []ladderLengths // missing means empty
}

type sectionLengths struct{ changes, uses, filings int }

type ladderLengths struct{ changes, touches int }

// on gives a ladder's lengths. A nil boundary stands for the last commit.
func (e *boundary) on(d *ladder) ladderLengths {
	if i := ladderIndex(d.market, d.kind); e != nil && i < len(e.ladders) {
		return e.ladders[i]
	}
	return ladderLengths{}
}

// boundary is the place after all changes so far.
func (b *Book) boundary() *boundary {
	b.FileExpiries() // and so link the postponed orders
	e := &boundary{head: b.clone(), sections: b.sectionLengths(), ladders: make([]ladderLengths, len(b.ladders))}
	for i, d := range b.ladders {
		e.ladders[i] = ladderLengths{changes: len(d.changes), touches: len(d.touched)}
	}
	return e
}

func (b *Book) sectionLengths() (lengths [shard.Count]sectionLengths) {
	for i := range b.sections {
		s := &b.sections[i]
		lengths[i] = sectionLengths{changes: len(s.changes), uses: len(s.uses), filings: len(s.filings)}
	}
	return lengths
}

// Stack starts a second speculation on top of the outstanding changes. If there
// is a second already, it takes that one back first.
func (b *Book) Stack() {
	if b.lower == nil {
		b.lower = b.boundary()
		b.epoch++
	} else {
		b.undoTo(b.lower)
	}
}

// Commit makes the first speculation final. A second, if any, becomes the first.
func (b *Book) Commit() {
	end := b.lower
	if end == nil {
		end = b.boundary()
		b.epoch++
	}
	b.lower = nil
	b.committed = end.head
	b.captures = slices.DeleteFunc(b.captures, (*Checkpoint).isReleased)
	b.Crew.Each(shard.Count, func(i int) { b.commitSection(&b.sections[i], end.sections[i]) })
	b.byLadder(
		func(d *ladder) int { return end.on(d).changes },
		func(d *ladder) { b.commitLadder(d, end.on(d)) },
	)
}

// commitSection frees what committed changes have removed, unless a checkpoint may be reading it.
func (b *Book) commitSection(s *section, end sectionLengths) {
	for i := range s.changes[:end.changes] {
		if c := &s.changes[i]; c.kind == removed {
			s.held = grow.Append(s.held, garbage{c.order, c.evidence})
		}
	}
	if len(b.captures) == 0 {
		s.garbage, s.held = s.held, s.garbage // which is empty
		b.freeGarbage(s)
	}
	s.changes = dropFront(s.changes, end.changes)
	s.uses = dropFront(s.uses, end.uses)
	s.filings = dropFront(s.filings, end.filings)
	s.filed -= end.changes
	s.base += uint64(end.changes)
	s.tidy(&b.committed, s.base)
}

func (b *Book) commitLadder(d *ladder, end ladderLengths) {
	var emptied []ref
	for _, c := range d.changes[:end.changes] {
		if c.emptied != 0 {
			emptied = append(emptied, c.emptied)
		}
	}
	b.freeLevels(emptied)
	d.changes = dropFront(d.changes, end.changes)
	d.touched = dropFront(d.touched, end.touches)
}

// dropFront keeps the slice's memory for reuse, unless it is long and now empty.
func dropFront[T any](s []T, n int) []T {
	if n == len(s) {
		return grow.Reuse(s)
	}
	return s[:copy(s, s[n:])]
}

// freeGarbage gives a section's garbage back to the storage that all sections share.
func (b *Book) freeGarbage(s *section) {
	s.prefetchCommon(s.garbage)
	for i := range s.garbage {
		s.release(&s.garbage[i].evidence)
	}
	b.storageMu.Lock()
	for _, g := range s.garbage {
		b.orders.free(g.order)
		g.evidence.free(&b.evidence)
	}
	b.storageMu.Unlock()
	s.garbage = grow.Reuse(s.garbage)
}

func (b *Book) freeLevels(levels []ref) {
	b.storageMu.Lock()
	defer b.storageMu.Unlock()
	for _, l := range levels {
		b.levels.free(l)
	}
}

// A Committed is an order as the last commit left it. Its Handle is good for
// ClientID and AppendEvidence, until the book next changes.
type Committed struct {
	Order
	Handle Handle
}

// OpenOrders returns an account's orders in the committed book, by ID, with those that are marked as dead.
func (b *Book) OpenOrders(address unit.Address) []Committed {
	a := b.find(address)
	if a == nil {
		return nil
	}
	changed := b.committedSizes(a)
	open := make([]Committed, 0, int(a.open)+len(changed))
	list := func(r ref, was sizes) {
		if rec := b.orders.at(r); rec.arrival <= b.committed.arrivals {
			open = append(open, Committed{rec.Order, Handle(r)})
			open[len(open)-1].Size = was.size
			open[len(open)-1].Left = was.left
			open[len(open)-1].Visibility = was.visibility
		}
	}
	for e := range a.ids.all() {
		if _, since := changed[e.order]; e.order != 0 && !since {
			list(e.order, b.orders.at(e.order).sizes())
		}
	}
	for r, was := range changed {
		list(r, was)
	}
	slices.SortFunc(open, func(x, y Committed) int { return cmp.Compare(x.ID, y.ID) })
	return open
}

// sizes are the fields of an order that can change.
type sizes struct {
	size, left unit.Lots
	visibility Visibility
}

func (r *record) sizes() sizes { return sizes{r.Size, r.Left, r.Visibility} }

// committedSizes returns the sizes at the last commit of each of the account's
// orders that has changed since.
func (b *Book) committedSizes(a *Account) map[ref]sizes {
	committed := map[ref]sizes{}
	s := b.sectionOf(a.slot)
	for n := a.lastChange; n > s.base; {
		c := s.changes[n-s.base-1]
		was, seen := committed[c.order]
		if !seen {
			was = b.orders.at(c.order).sizes()
		}
		was.left = c.left
		if c.kind == cut {
			was.size += c.by
		}
		if c.kind == marked {
			was.visibility = c.was
		}
		committed[c.order] = was
		n = c.previous
	}
	return committed
}
