package book

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A note ties a moment to an account and a scope.
type note struct {
	account unit.Address
	scope   Scope
	id      unit.ID
}

// subjectLess orders notes by account, kind, market and name. Most searches end at the account's first bytes.
func (x note) subjectLess(y note) bool {
	if xLead, yLead := binary.BigEndian.Uint64(x.account[:]), binary.BigEndian.Uint64(y.account[:]); xLead != yLead {
		return xLead < yLead
	}
	switch {
	case x.account != y.account:
		return bytes.Compare(x.account[:], y.account[:]) < 0
	case x.scope.kind != y.scope.kind:
		return x.scope.kind < y.scope.kind
	case x.scope.market != y.scope.market:
		return x.scope.market < y.scope.market
	}
	return bytes.Compare(x.scope.name[:], y.scope.name[:]) < 0
}

func (x note) timeLess(y note) bool { return x.id < y.id || (x.id == y.id && x.subjectLess(y)) }

// A timetable has an agenda for each shard, so that shards can write side by side.
type timetable [shard.Count]agenda

func newTimetable() (t timetable) {
	for i := range t {
		t[i] = newAgenda()
	}
	return t
}

func (t *timetable) clone() (c timetable) {
	for i := range t {
		c[i] = t[i].clone()
	}
	return c
}

func (t *timetable) get(account unit.Address, scope Scope) unit.ID {
	return t[shard.Of(account)].get(account, scope)
}

func (t *timetable) set(n note) { t[shard.Of(n.account)].set(n) }

// A kindSet has at least the kinds of scope in which an account has notes.
type kindSet uint64

func (k *kindSet) add(s Scope) { *k |= 1 << (s.kind % 64) }

func (k kindSet) mayHave(s Scope) bool { return k&(1<<(s.kind%64)) != 0 }

// kindsOf finds an account's kindSet, with one search for each kind that it has.
func (t *timetable) kindsOf(account unit.Address) (kinds kindSet) {
	for next, found := 0, t[shard.Of(account)].bySubject.Len() > 0; found && next <= math.MaxUint8; {
		found = false
		t[shard.Of(account)].bySubject.Ascend(note{account: account, scope: Scope{kind: uint8(next)}}, func(n note) bool {
			if found = n.account == account; found {
				kinds.add(n.scope)
				next = int(n.scope.kind) + 1
			}
			return false
		})
	}
	return kinds
}

// An agenda finds one shard's notes by subject and by time. Its trees are copied on
// write, so a clone costs nothing and serves both for undo and for checkpoints.
type agenda struct{ bySubject, byTime *btree.BTreeG[note] }

var noteOptions = btree.Options{NoLocks: true, Degree: 8}

func newAgenda() agenda {
	return agenda{newNotes(), btree.NewBTreeGOptions(note.timeLess, noteOptions)}
}

func (g agenda) clone() agenda { return agenda{g.bySubject.Copy(), g.byTime.Copy()} }

func (g agenda) earliest() (note, bool) { return g.byTime.Min() }

func (g agenda) get(account unit.Address, scope Scope) unit.ID {
	n, _ := g.bySubject.Get(note{account: account, scope: scope})
	return n.id
}

// set replaces the note on n's subject, or removes it if n's time is zero.
func (g agenda) set(n note) {
	change := g.bySubject.Set
	if n.id == 0 {
		change = g.bySubject.Delete
	}
	if old, existed := change(n); existed {
		g.byTime.Delete(old)
	}
	if n.id != 0 {
		g.byTime.Set(n)
	}
}

// forget removes the notes from before horizon.
func (g agenda) forget(horizon unit.ID) {
	for n, ok := g.earliest(); ok && n.id < horizon; n, ok = g.earliest() {
		g.set(note{account: n.account, scope: n.scope})
	}
}
