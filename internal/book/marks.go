package book

import (
	"bytes"
	"cmp"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Scope says what a mark is about. An account has at most one mark in each.
type Scope struct {
	kind   uint8
	market unit.Market
	name   unit.ClientID
}

// The scopes that take no argument.
var (
	Latest     = Scope{kind: 0} // the highest of the account's marks
	Everything = Scope{kind: 1} // a cancel of all orders
	Throttle   = Scope{kind: 2} // the IDs that came too fast to be remembered one by one
	Renewal    = Scope{kind: 3} // the last setting of the dead-man switch
	DeadMan    = Scope{kind: 6} // the deadline at which that switch last fired
)

// InMarket is the scope of a cancel of one market.
func InMarket(m unit.Market) Scope { return Scope{kind: 4, market: m} }

// Named is the scope of a cancel by client ID.
func Named(name unit.ClientID) Scope { return Scope{kind: 5, name: name} }

// Mark raises an account's mark in a scope to id. A mark lasts until the horizon passes it.
func (b *Book) Mark(a *Account, scope Scope, id unit.ID) {
	b.shared.Lock()
	defer b.shared.Unlock()
	for _, s := range []Scope{scope, Latest} {
		if n := (note{a.address, s, id}); id >= b.horizon && id > b.marks.get(a.address, s) {
			b.marks.set(n)
			b.history += n.mix()
		}
	}
}

// Marked returns an account's mark in a scope, or zero.
func (b *Book) Marked(a *Account, scope Scope) unit.ID {
	b.shared.Lock()
	defer b.shared.Unlock()
	return b.marks.get(a.address, scope)
}

// SetDeadline replaces an account's one deadline. Zero removes it.
func (b *Book) SetDeadline(a *Account, deadline unit.Time) {
	b.shared.Lock()
	defer b.shared.Unlock()
	n := note{account: a.address, id: unit.ID(deadline)}
	b.deadlines.set(n)
	b.history += n.mix()
}

// NextDeadline returns the earliest deadline of any account, if there is one.
func (b *Book) NextDeadline() (unit.Address, unit.Time, bool) {
	n, ok := b.deadlines.earliest()
	return n.account, n.id.Time(), ok
}

// A note ties a moment to an account and a scope.
type note struct {
	account unit.Address
	scope   Scope
	id      unit.ID
}

func (x note) subjectLess(y note) bool {
	if c := bytes.Compare(x.account[:], y.account[:]); c != 0 {
		return c < 0
	}
	return cmp.Or(cmp.Compare(x.scope.kind, y.scope.kind), cmp.Compare(x.scope.market, y.scope.market),
		bytes.Compare(x.scope.name[:], y.scope.name[:])) < 0
}

func (x note) timeLess(y note) bool { return x.id < y.id || (x.id == y.id && x.subjectLess(y)) }

// A timetable finds notes by subject and by time. Its trees are copied on
// write, so a clone costs nothing and serves both for undo and for checkpoints.
type timetable struct{ bySubject, byTime *btree.BTreeG[note] }

func newTimetable() timetable {
	options := btree.Options{NoLocks: true, Degree: 8}
	return timetable{btree.NewBTreeGOptions(note.subjectLess, options), btree.NewBTreeGOptions(note.timeLess, options)}
}

func (t timetable) clone() timetable { return timetable{t.bySubject.Copy(), t.byTime.Copy()} }

func (t timetable) earliest() (note, bool) { return t.byTime.Min() }

func (t timetable) get(account unit.Address, scope Scope) unit.ID {
	n, _ := t.bySubject.Get(note{account: account, scope: scope})
	return n.id
}

// set replaces the note on n's subject, or removes it if n's time is zero.
func (t timetable) set(n note) {
	if old, ok := t.bySubject.Delete(n); ok {
		t.byTime.Delete(old)
	}
	if n.id != 0 {
		t.bySubject.Set(n)
		t.byTime.Set(n)
	}
}
