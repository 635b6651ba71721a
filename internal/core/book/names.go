package book

// Many bots give every order a client ID, and cancel it by that. Each such cancel leaves a mark, for the orders that it may
// have overtaken. So an account has one table by client ID, which finds both the open order and the mark in one cache miss.
// The marks that no longer count (see ownmarks.go) go when the table is next built anew.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// names is what an account knows by client ID. None is zero.
type names struct {
	table[nameKey, nameEntry]
	namesakes *btree.BTreeG[naming] // the open orders that share a client ID with one that has a lower ID
	finger    int                   // the slot of the last search, which a cancel goes on to read and change several times
	lastMark  unit.ID               // no mark is above it
	isLent    bool                  // a checkpoint may be reading the table's slots
}

type nameKey = [2]uint64

// keyOf keeps the order of client IDs.
func keyOf(name unit.ClientID) nameKey {
	return nameKey{binary.BigEndian.Uint64(name[:]), binary.BigEndian.Uint64(name[8:])}
}

func nameOf(key nameKey) (name unit.ClientID) {
	binary.BigEndian.PutUint64(name[:], key[0])
	binary.BigEndian.PutUint64(name[8:], key[1])
	return name
}

type nameEntry struct {
	order unit.ID // the lowest of the open orders, or zero
	mark  unit.ID // or zero
}

type naming struct {
	name unit.ClientID
	id   unit.ID
}

func (x naming) less(y naming) bool {
	return cmp.Or(bytes.Compare(x.name[:], y.name[:]), cmp.Compare(x.id, y.id)) < 0
}

// get may be called on nil. It moves the finger, so only the account's shard may call it.
func (n *names) get(name unit.ClientID) nameEntry {
	if n == nil || n.len == 0 || name == (unit.ClientID{}) {
		return nameEntry{}
	}
	return n.seek(keyOf(name)).value
}

// seek returns the slot that has a key, or else the vacant one where it belongs.
func (n *names) seek(key nameKey) *slot[nameKey, nameEntry] {
	if n.finger >= len(n.slots) || n.slots[n.finger].key != key {
		n.finger = n.search(key)
	}
	return &n.slots[n.finger]
}

// FirstNamed returns the open order with that client ID and the lowest ID, if
// that is below limit.
func (a *Account) FirstNamed(name unit.ClientID, limit unit.ID) Handle {
	if id := a.names.get(name).order; id != 0 && id < limit {
		return a.Find(id)
	}
	return 0
}

// AllNamed yields the open orders with a client ID and an ID below limit, by ID. The book must not change meanwhile.
func (a *Account) AllNamed(name unit.ClientID, limit unit.ID) iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		if first := a.FirstNamed(name, limit); first == 0 || !yield(first) || a.names.namesakes == nil {
			return
		}
		a.names.namesakes.Ascend(naming{name: name}, func(n naming) bool {
			return n.name == name && n.id < limit && yield(a.Find(n.id))
		})
	}
}

// editName returns an entry for changing. One that is left empty goes when the table is next built anew.
func (b *Book) editName(a *Account, name unit.ClientID) *nameEntry {
	if a.names == nil {
		a.names = new(names)
	}
	n := a.names
	if n.isFull() {
		n.rebuild(b.safeHorizon(a.address))
	} else if n.isLent {
		n.slots, n.isLent = slices.Clone(n.slots), false
	}
	return n.fill(n.seek(keyOf(name)), keyOf(name))
}

// rebuild leaves out the marks below a horizon, and makes room for half as many entries again.
func (n *names) rebuild(horizon unit.ID) {
	n.keepOnly(func(e *nameEntry) bool { return e.order != 0 || e.mark != 0 && e.mark >= horizon })
	n.isLent = false
}

// addName lists an open order.
func (b *Book) addName(a *Account, name unit.ClientID, id unit.ID) {
	e := b.editName(a, name)
	if e.order == 0 {
		e.order = id
		return
	}
	if a.names.namesakes == nil {
		a.names.namesakes = btree.NewBTreeGOptions(naming.less, btree.Options{NoLocks: true})
	}
	a.names.namesakes.Set(naming{name, max(e.order, id)})
	e.order = min(e.order, id)
}

// removeName reverses addName.
func (b *Book) removeName(a *Account, name unit.ClientID, id unit.ID) {
	e, namesakes := b.editName(a, name), a.names.namesakes
	leaving := id
	if e.order == id {
		e.order = a.names.firstNamesake(name)
		leaving = e.order
	}
	if leaving != 0 {
		namesakes.Delete(naming{name, leaving})
	}
}

// firstNamesake returns zero if there is none.
func (n *names) firstNamesake(name unit.ClientID) (id unit.ID) {
	if n.namesakes != nil {
		n.namesakes.Ascend(naming{name: name}, func(first naming) bool {
			if first.name == name {
				id = first.id
			}
			return false
		})
	}
	return id
}

// swapNameMark sets a mark, or removes it if id is zero. It returns the one before.
func (b *Book) swapNameMark(a *Account, name unit.ClientID, id unit.ID) (before unit.ID) {
	e := b.editName(a, name)
	before, e.mark = e.mark, id
	a.names.lastMark = max(a.names.lastMark, id)
	return before
}

// nameSlots are those of an account's table.
type nameSlots []slot[nameKey, nameEntry]

// marks lists, in order, those that are not below a horizon.
func (slots nameSlots) marks(account unit.Address, horizon unit.ID) (marks []note) {
	var found nameSlots
	for _, s := range slots {
		if s.value.mark != 0 && s.value.mark >= horizon {
			found = append(found, s)
		}
	}
	slices.SortFunc(found, func(x, y slot[nameKey, nameEntry]) int { return slices.Compare(x.key[:], y.key[:]) })
	marks = make([]note, len(found))
	for i, s := range found {
		marks[i] = note{account, Named(nameOf(s.key)), s.value.mark}
	}
	return marks
}
