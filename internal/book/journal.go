package book

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The journal records what has changed since the last commit. A removed order
// keeps its record until then, so an undo has only to link it in again.
type journal struct {
	epoch   uint64 // counts commits and undos
	base    uint64 // changes[i] has the number base+i+1, among all changes ever
	changes []change
	uses    []use
}

type change struct {
	left     unit.Lots // before the change
	previous uint64    // the number of the account's last change before this
	evidence stored
	order    ref
	kind     changeKind
}

type changeKind uint8

const (
	added changeKind = iota
	reduced
	removed
)

type use struct {
	id      unit.ID
	account uint32
}

// garbage is the storage of an order that is gone.
type garbage struct {
	order    ref
	evidence stored
}

func (j *journal) log(a *Account, c change) {
	c.previous = a.lastChange
	j.changes = append(j.changes, c)
	a.lastChange = j.base + uint64(len(j.changes))
}

// Commit makes the outstanding changes final.
func (b *Book) Commit() {
	for _, c := range b.journal.changes {
		if c.kind == removed {
			b.held = append(b.held, garbage{c.order, c.evidence})
		}
	}
	if b.captures = slices.DeleteFunc(b.captures, (*Checkpoint).isReleased); len(b.captures) == 0 {
		for _, g := range b.held {
			b.free(g)
		}
		b.held = b.held[:0]
	}
	b.committed = b.clone()
	b.accounts.tidy(b.horizon)
	b.closeJournal()
}

// Undo takes back the outstanding changes, if there are any.
func (b *Book) Undo() {
	for _, c := range slices.Backward(b.journal.changes) {
		switch c.kind {
		case added:
			b.dequeue(c.order)
			b.detach(c.order)
			b.free(garbage{c.order, b.orders.at(c.order).evidence})
		case reduced:
			b.setLeft(c.order, c.left)
		case removed:
			b.requeue(c.order)
			b.attach(c.order)
		}
	}
	for _, u := range slices.Backward(b.journal.uses) {
		b.accounts.slots[u.account].ids.delete(u.id)
	}
	b.head = b.committed.clone()
	b.closeJournal()
}

func (b *Book) free(g garbage) {
	b.orders.free(g.order)
	b.evidence.free(g.evidence.at, g.evidence.length)
}

func (b *Book) closeJournal() {
	b.freeEmptyLevels()
	j := &b.journal
	*j = journal{epoch: j.epoch + 1, base: j.base + uint64(len(j.changes)), changes: j.changes[:0], uses: j.uses[:0]}
}

// OpenOrder is an order in the committed book.
type OpenOrder struct {
	Order
	Evidence []byte
}

// OpenOrders returns an account's orders in the committed book, by ID.
func (b *Book) OpenOrders(address unit.Address) []OpenOrder {
	a := b.accounts.byAddress[address]
	if a == nil {
		return nil
	}
	var open []OpenOrder
	for r, left := range b.committedSizes(a) {
		if rec := b.orders.at(r); rec.arrival <= b.committed.arrivals {
			o := OpenOrder{rec.Order, b.AppendEvidence(nil, Handle(r))}
			o.Left = left
			open = append(open, o)
		}
	}
	slices.SortFunc(open, func(x, y OpenOrder) int { return cmp.Compare(x.ID, y.ID) })
	return open
}

// committedSizes returns what was left at the last commit of each order that
// the account had then. It also lists the orders added since.
func (b *Book) committedSizes(a *Account) map[ref]unit.Lots {
	sizes := make(map[ref]unit.Lots, a.open)
	for e := range a.ids.all() {
		if e.order != 0 {
			sizes[e.order] = b.orders.at(e.order).Left
		}
	}
	for n := a.lastChange; n > b.journal.base; {
		c := b.journal.changes[n-b.journal.base-1]
		sizes[c.order], n = c.left, c.previous
	}
	return sizes
}
