package book

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/grow"
	"github.com/halyard-exchange/halyard/internal/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The journal records what has changed since the last commit. A removed order
// keeps its record until then, and an emptied level too, so an undo has only to
// link them in again.
type journal struct {
	epoch   uint64 // numbers the newest speculation
	base    uint64 // changes[i] has the number base+i+1, among all changes not undone
	changes []change
	uses    []use
	filed   int       // how many of the changes the expiries have followed
	lower   *boundary // where the first speculation ends, if there is a second
}

// A boundary is a place between two speculations.
type boundary struct {
	head          head
	changes, uses int
	touches       []int // by ladder; missing means none
}

func (e *boundary) touchesOn(ladder int) int {
	if e == nil || ladder >= len(e.touches) {
		return 0
	}
	return e.touches[ladder]
}

// boundary is the place after all changes so far.
func (b *Book) boundary() *boundary {
	e := &boundary{head: b.clone(), changes: len(b.journal.changes), uses: len(b.journal.uses), touches: make([]int, len(b.ladders))}
	for i, d := range b.ladders {
		e.touches[i] = len(d.touched)
	}
	return e
}

type change struct {
	left     unit.Lots // before the change; of an addition, after it
	by       unit.Lots // what a reduction or a cut took off
	previous uint64    // the number of the account's last change before this
	evidence Evidence
	order    ref
	emptied  ref // the level that a removal left empty, or the undoing of an addition
	market   unit.Market
	shard    uint8
	kind     changeKind
}

type changeKind uint8

const (
	added changeKind = iota
	reduced
	cut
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
	c.previous, c.shard = a.lastChange, uint8(a.slot%shard.Count)
	j.changes = grow.Append(j.changes, c)
	a.lastChange = j.base + uint64(len(j.changes))
}

// Stack starts a second speculation on top of the outstanding changes. If there
// is a second already, it takes that one back first.
func (b *Book) Stack() {
	if b.journal.lower == nil {
		b.journal.lower = b.boundary()
		b.journal.epoch++
	} else {
		b.undoTo(b.journal.lower)
	}
}

// Commit makes the first speculation final. A second, if any, becomes the first.
func (b *Book) Commit() {
	j := &b.journal
	end := j.lower
	if end == nil {
		end = b.boundary()
		j.epoch++
	}
	b.FileExpiries()
	b.collect(j.changes[:end.changes])
	for i, d := range b.ladders {
		d.touched = dropFront(d.touched, end.touchesOn(i))
	}
	j.changes, j.uses = dropFront(j.changes, end.changes), dropFront(j.uses, end.uses)
	j.base, j.filed, j.lower = j.base+uint64(end.changes), len(j.changes), nil
	b.committed = end.head
	for i := range b.sections {
		b.sections[i].tidy(b.committed.horizon, j.base)
	}
}

// dropFront keeps the slice's memory for reuse.
func dropFront[T any](s []T, n int) []T { return s[:copy(s, s[n:])] }

// collect frees what committed changes have removed.
func (b *Book) collect(changes []change) {
	if b.captures = slices.DeleteFunc(b.captures, (*Checkpoint).isReleased); len(b.captures) == 0 {
		for _, g := range b.held {
			b.free(g)
		}
		b.held = b.held[:0]
	}
	for _, c := range changes {
		if c.kind == removed {
			b.retire(garbage{c.order, c.evidence})
		}
		if c.emptied != 0 {
			b.levels.free(c.emptied)
		}
	}
}

// retire frees storage, or holds it if a checkpoint may be reading it.
func (b *Book) retire(g garbage) {
	if len(b.captures) > 0 {
		b.held = append(b.held, g)
	} else {
		b.free(g)
	}
}

func (b *Book) free(g garbage) {
	b.orders.free(g.order)
	b.Discard(g.evidence)
}

// A Committed is an order as the last commit left it. Its Handle is good for
// ClientID and AppendEvidence, until the book next changes.
type Committed struct {
	Order
	Handle Handle
}

// OpenOrders returns an account's orders in the committed book, by ID.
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
type sizes struct{ size, left unit.Lots }

func (r *record) sizes() sizes { return sizes{r.Size, r.Left} }

// committedSizes returns the sizes at the last commit of each of the account's
// orders that has changed since.
func (b *Book) committedSizes(a *Account) map[ref]sizes {
	committed := map[ref]sizes{}
	for n := a.lastChange; n > b.journal.base; {
		c := b.journal.changes[n-b.journal.base-1]
		was, seen := committed[c.order]
		if !seen {
			was = b.orders.at(c.order).sizes()
		}
		was.left = c.left
		if c.kind == cut {
			was.size += c.by
		}
		committed[c.order] = was
		n = c.previous
	}
	return committed
}
