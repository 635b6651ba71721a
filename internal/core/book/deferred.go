package book

import (
	"iter"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Most deferred work is handed to the next block, which defers it again if it must. But a million accounts can wait
// for their sweeps, and a block has to do with few of them. So the notes of a sweep stay in the book until it ends.
//
// The digest counts a note once for each block that it outlasts, whichever kind it is.

// Deferred is work on an account's orders that a block had no room for.
type Deferred struct {
	Account unit.Address
	Scope   Scope
	Number  unit.ID // means nothing to the book, and is not zero
}

func (n note) deferred() Deferred { return Deferred{Account: n.account, Scope: n.scope, Number: n.id} }

// isOfSweep reports whether work that is deferred in this scope is part of a sweep.
func (s Scope) isOfSweep() bool {
	return s != Review && s != LostKey && s.kind != cappedKind
}

// Defer keeps work for later blocks. Unlike a mark, it is never forgotten.
func (b *Book) Defer(a *Account, scope Scope, number unit.ID) {
	n := note{account: a.address, scope: scope, id: number}
	b.setDeferred(n)
	b.remember(a, n.mix())
}

// setDeferred replaces the note on n's subject, or removes it if n's number is zero.
func (b *Book) setDeferred(n note) {
	notes := b.deferred[shard.Of(n.account)]
	if n.scope.isOfSweep() {
		notes = b.sweeps[shard.Of(n.account)]
	}
	if n.id == 0 {
		notes.Delete(n)
	} else {
		notes.Set(n)
	}
}

// TakeDeferred removes all deferred work but the sweeps, and returns it in order of account and scope.
func (b *Book) TakeDeferred() (work []Deferred) {
	for i, notes := range b.deferred {
		if notes.Len() == 0 {
			continue
		}
		for n := range notes.Scan {
			work = append(work, n.deferred())
		}
		b.deferred[i] = newNotes()
	}
	return work
}

// CarrySweeps defers every sweep for one more block, and tells visit of each note, in order of account and scope.
func (b *Book) CarrySweeps(visit func(Deferred)) {
	for _, notes := range b.sweeps {
		for n := range notes.Scan {
			b.history += n.mix()
			visit(n.deferred())
		}
	}
}

// ResumeSweep takes an account's sweep out of those that this block carries, and returns its notes in order of scope.
// Before the block ends, the caller must Defer each of those scopes again, or call EndSweep.
func (b *Book) ResumeSweep(a *Account) (work []Deferred) {
	for _, n := range b.sweepNotes(a) {
		b.sumsOf(a).history -= n.mix()
		work = append(work, n.deferred())
	}
	return work
}

// EndSweep removes the notes of an account's sweep.
func (b *Book) EndSweep(a *Account) {
	for _, n := range b.sweepNotes(a) {
		b.sweeps[shard.Of(a.address)].Delete(n)
	}
}

func (b *Book) sweepNotes(a *Account) (notes []note) {
	b.sweeps[shard.Of(a.address)].Ascend(note{account: a.address}, func(n note) bool {
		if n.account == a.address {
			notes = append(notes, n)
		}
		return n.account == a.address
	})
	return notes
}

// SweepNote returns the number that an account's sweep was last deferred with in a scope, or zero.
func (b *Book) SweepNote(a *Account, scope Scope) unit.ID {
	n, _ := b.sweeps[shard.Of(a.address)].Get(note{account: a.address, scope: scope})
	return n.id
}

// A worklist has each shard's notes by subject. Like a timetable, it is copied on write.
type worklist [shard.Count]*btree.BTreeG[note]

func newNotes() *btree.BTreeG[note] { return btree.NewBTreeGOptions(note.subjectLess, noteOptions) }

func newWorklist() (w worklist) {
	for i := range w {
		w[i] = newNotes()
	}
	return w
}

func (w *worklist) clone() (c worklist) {
	for i := range w {
		c[i] = w[i].Copy()
	}
	return c
}

// allDeferred yields a shard's sweeps and its other deferred work together, in order of account and scope.
func (h *head) allDeferred(shard int) iter.Seq[note] {
	return func(yield func(note) bool) {
		others := h.deferred[shard].Items()
		for n := range h.sweeps[shard].Scan {
			for ; len(others) > 0 && others[0].subjectLess(n); others = others[1:] {
				if !yield(others[0]) {
					return
				}
			}
			if !yield(n) {
				return
			}
		}
		for _, n := range others {
			if !yield(n) {
				return
			}
		}
	}
}
