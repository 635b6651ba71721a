package book

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A journal records what has changed in a section since the last commit. A removed order
// keeps its record and its place until then, so an undo has only to link it in again.
type journal struct {
	base        uint64 // changes[i] has the number base+i+1, among the section's changes that were not undone
	changes     []change
	uses        []use
	ended       []garbage // the orders that the changes have removed
	formerMarks []formerMark
	inBrackets  []ref // the changes' orders that are in brackets
}

// A change is what an account has to undo.
type change struct {
	left     unit.Lots // before the change; of an addition, after it
	previous uint64    // the number of the account's last change before this
	order    ref
	kind     changeKind
	was      Visibility // before the change
}

type changeKind uint8

const (
	added changeKind = iota
	reduced
	cut
	marked // its visibility has changed
	removed
)

func (k changeKind) shrinks() bool { return k == reduced || k == cut }

// sizes are the fields of an order that can change.
type sizes struct {
	size, left unit.Lots
	visibility Visibility
}

func (r *record) sizes() sizes { return sizes{r.Size, r.Left, r.Visibility} }

// sizesBefore gives an order's sizes before the change, from those after it.
func (c *change) sizesBefore(after sizes) sizes {
	before := sizes{after.size, c.left, c.was}
	if c.kind == cut {
		before.size += c.left - after.left
	}
	return before
}

type use struct {
	id      unit.ID
	account accountIndex
}

// garbage is the storage of an order that is gone.
type garbage struct {
	order ref
	Evidence
}

// log notes a change to an order that has just been added, or else one that is about to be made.
func (b *Book) log(a *Account, r ref, rec *record, kind changeKind) {
	j := &b.sectionOf(a.index).journal
	c := grow.Extend(&j.changes)
	c.left, c.previous, c.order, c.kind, c.was = rec.Left, a.lastChange, r, kind, rec.Visibility
	a.lastChange = j.base + uint64(len(j.changes))
	if kind == removed {
		g := grow.Extend(&j.ended)
		g.order, g.own, g.common, g.ownLength = r, rec.own, rec.common, rec.ownLength
	}
	if rec.labels.inBracket() {
		j.inBrackets = append(j.inBrackets, r)
	}
}

// A boundary is a place between two speculations. It has the length of every section's journal there.
// A ladder keeps its own.
type boundary struct {
	head     head
	sections [shard.Count]sectionLengths
}

type sectionLengths struct{ changes, uses, ended, formerMarks, inBrackets int }

// boundary is the place after all changes so far.
func (b *Book) boundary() *boundary {
	b.LinkPostponed()
	for _, d := range b.ladders {
		d.lower = len(d.changes)
	}
	return &boundary{head: b.clone(), sections: b.sectionLengths()}
}

func (b *Book) sectionLengths() (lengths [shard.Count]sectionLengths) {
	for i := range b.sections {
		s := &b.sections[i]
		lengths[i] = sectionLengths{len(s.changes), len(s.uses), len(s.ended), len(s.formerMarks), len(s.inBrackets)}
	}
	return lengths
}

// outstanding is how many changes to orders have yet to be committed.
func (b *Book) outstanding() (changes int) {
	for i := range b.sections {
		changes += len(b.sections[i].changes)
	}
	return changes
}

// Stack starts a second speculation on top of the outstanding changes. If there
// is a second already, it takes that one back first.
func (b *Book) Stack() {
	if b.lower == nil {
		b.lower = b.boundary()
	} else {
		b.undoTo(b.lower)
	}
}

// Commit makes the first speculation final. A second, if any, becomes the first.
func (b *Book) Commit() {
	end := b.lower
	if end == nil {
		end = b.boundary()
	}
	b.lower = nil
	b.committed = end.head
	b.captures = slices.DeleteFunc(b.captures, (*Checkpoint).isReleased)
	const cheaper = 4 // than making the changes
	b.crewFor(b.outstanding()/cheaper).Each(shard.Count+rackCount, func(i int) {
		if i < shard.Count {
			b.commitSection(i, end.sections[i])
			return
		}
		for _, d := range b.racks[i-shard.Count].ladders {
			d.changes, d.lower = dropFront(d.changes, d.lower), 0
		}
	})
}

// commitSection drops a section's journal up to a boundary, and frees what those changes have removed.
func (b *Book) commitSection(i int, end sectionLengths) {
	s := &b.sections[i]
	b.closeEntries(s)
	b.freeEnded(i, s.ended[:end.ended])
	b.giveBack(s)
	s.changes = dropFront(s.changes, end.changes)
	s.uses = dropFront(s.uses, end.uses)
	s.ended = dropFront(s.ended, end.ended)
	s.formerMarks = dropFront(s.formerMarks, end.formerMarks)
	s.inBrackets = dropFront(s.inBrackets, end.inBrackets)
	s.base += uint64(end.changes)
	b.tidy(s)
}

// dropFront keeps the slice's memory for reuse, unless it is long and now empty.
func dropFront[T any](s []T, n int) []T {
	if n == len(s) {
		return grow.Reuse(s)
	}
	return s[:copy(s, s[n:])]
}

// giveBack returns to the storage that all sections share what one does not need in stock.
func (b *Book) giveBack(s *section) {
	b.storageMu.Lock()
	defer b.storageMu.Unlock()
	s.spareOrders.giveBack(&b.orders.freed)
	s.giveBackRooms(&b.evidence)
}

// A Committed is an order as the last commit left it. Its Handle is good for
// ClientID and AppendEvidence, until the book next changes.
type Committed struct {
	Order
	Handle Handle
}

// OpenOrders returns an account's orders in the committed book, by ID, with those that are marked as dead.
func (b *Book) OpenOrders(address unit.Address) []Committed {
	a := b.Known(address)
	if a == nil {
		return nil
	}
	changed := b.committedSizes(a)
	open := make([]Committed, 0, int(a.open)+len(changed))
	list := func(r ref, was sizes) {
		if b.orders.place(r).arrival <= b.committed.arrivals {
			o := b.orders.at(r).Order
			o.Size, o.Left, o.Visibility = was.size, was.left, was.visibility
			open = append(open, Committed{o, Handle(r)})
		}
	}
	for e := range b.orders.readingAhead(&a.listed, func(ref) {}) {
		if _, since := changed[e.order()]; !since {
			list(e.order(), b.orders.at(e.order()).sizes())
		}
	}
	for r, was := range changed {
		list(r, was)
	}
	slices.SortFunc(open, func(x, y Committed) int { return cmp.Compare(x.ID, y.ID) })
	return open
}

// committedSizes returns the sizes at the last commit of each of the account's
// orders that has changed since.
func (b *Book) committedSizes(a *Account) map[ref]sizes {
	committed := map[ref]sizes{}
	s := b.sectionOf(a.index)
	for n := a.lastChange; n > s.base; {
		c := &s.changes[n-s.base-1]
		after, seen := committed[c.order]
		if !seen {
			after = b.orders.at(c.order).sizes()
		}
		committed[c.order] = c.sizesBefore(after)
		n = c.previous
	}
	return committed
}
