package book

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Account is one trader's part of the book. It is valid until the next commit.
//
// Its one sorted list of IDs finds an order, refuses a replay, measures the
// message rate and lists the open orders. IDs are clock readings, so a new one
// goes at or near the end, and the ones that are cancelled most are near the
// end too, however many deep orders come before them.
type Account struct {
	entries    []entry      // by ID: the open orders, and the other IDs used at or above the horizon
	lent       *atomic.Bool // if set, a checkpoint reads entries until this turns true
	hash       uint64
	lastChange uint64 // see journal.base
	slot       uint32
	open       int32
	names      *btree.BTreeG[naming] // of the open orders that have a client ID
	address    unit.Address
	prefix     prefix
	hasPrefix  bool
}

type entry struct {
	id     unit.ID
	order  ref // zero unless open
	market unit.Market
}

type naming struct {
	name unit.ClientID
	id   unit.ID
}

func (x naming) less(y naming) bool {
	return cmp.Or(bytes.Compare(x.name[:], y.name[:]), cmp.Compare(x.id, y.id)) < 0
}

// Address names the account.
func (a *Account) Address() unit.Address { return a.address }

// OpenCount is the number of the account's orders in the book.
func (a *Account) OpenCount() int { return int(a.open) }

// Find returns the account's open order with that ID, or zero.
func (a *Account) Find(id unit.ID) Handle {
	if i, ok := a.search(id); ok {
		return Handle(a.entries[i].order)
	}
	return 0
}

// Before yields the account's open orders with IDs below limit, lowest first,
// with their markets. The caller may remove orders meanwhile, and nothing else.
func (a *Account) Before(limit unit.ID) iter.Seq2[Handle, Listing] {
	return func(yield func(Handle, Listing) bool) {
		for _, e := range a.entries {
			if e.id >= limit || (e.order != 0 && !yield(Handle(e.order), Listing{e.id, e.market})) {
				return
			}
		}
	}
}

// Listing is what an account knows of an order without fetching its record.
type Listing struct {
	ID     unit.ID
	Market unit.Market
}

// FirstNamed returns the open order with that client ID and the lowest ID, if
// that is below limit.
func (a *Account) FirstNamed(name unit.ClientID, limit unit.ID) (h Handle) {
	if a.names != nil {
		a.names.Ascend(naming{name: name}, func(n naming) bool {
			if n.name == name && n.id < limit {
				h = a.Find(n.id)
			}
			return false
		})
	}
	return h
}

// search finds where id is or belongs, looking back from the end in growing strides.
func (a *Account) search(id unit.ID) (int, bool) {
	entries := a.entries
	low, high := len(entries)-1, len(entries)
	for stride := 4; low >= 0 && entries[low].id > id; stride *= 4 {
		low, high = low-stride, low
	}
	for low = max(low, 0); low < high; {
		if mid := (low + high) / 2; entries[mid].id < id {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low, low < len(entries) && entries[low].id == id
}

// own makes the entries safe to write.
func (a *Account) own() {
	if a.lent != nil && !a.lent.Load() {
		a.entries = append(make([]entry, 0, cap(a.entries)), a.entries...)
	}
	a.lent = nil
}

// set writes an entry, making room if its ID is new.
func (a *Account) set(e entry) {
	a.own()
	if i, ok := a.search(e.id); ok {
		a.entries[i] = e
	} else {
		a.entries = slices.Insert(a.entries, i, e)
	}
}

// compact forgets closed IDs below horizon, and leaves spare room in proportion
// to what remains, so that its cost per ID used is constant.
func (a *Account) compact(horizon unit.ID) {
	a.own()
	kept := a.entries[:0]
	for _, e := range a.entries {
		if e.order != 0 || e.id >= horizon {
			kept = append(kept, e)
		}
	}
	const least = 8
	if n, spare := len(kept), cap(kept)-len(kept); spare <= n/8 || spare > n+2*least {
		kept = append(make([]entry, 0, n+n/4+least), kept...)
	}
	a.entries = kept
}

// attach lists an order as open in its account.
func (b *Book) attach(r ref) {
	rec := b.orders.at(r)
	a := b.accounts.slots[rec.account]
	a.set(entry{id: rec.ID, order: r, market: rec.Market})
	a.open++
	if rec.evidence.named {
		if a.names == nil {
			a.names = btree.NewBTreeGOptions(naming.less, btree.Options{NoLocks: true})
		}
		a.names.Set(naming{rec.evidence.name(&b.evidence), rec.ID})
	}
}

// detach reverses attach, but leaves the ID used.
func (b *Book) detach(r ref) {
	rec := b.orders.at(r)
	a := b.accounts.slots[rec.account]
	a.set(entry{id: rec.ID})
	a.open--
	if rec.evidence.named {
		a.names.Delete(naming{rec.evidence.name(&b.evidence), rec.ID})
	}
}

// Forget raises the horizon. IDs below it count as used from now on, so their
// records and the marks that only they could meet are let go.
func (b *Book) Forget(horizon unit.ID) {
	b.horizon = max(b.horizon, horizon)
	for n, ok := b.marks.earliest(); ok && n.id < b.horizon; n, ok = b.marks.earliest() {
		b.marks.set(note{account: n.account, scope: n.scope})
	}
}

// Horizon is the lowest ID of which the book knows whether it was used.
func (b *Book) Horizon() unit.ID { return b.horizon }

// Used reports whether the account has used id, or may have.
func (b *Book) Used(a *Account, id unit.ID) bool {
	if id < b.horizon {
		return true
	}
	_, found := a.search(id)
	return found
}

// UsedAtLeast reports whether the account has used n IDs at or above the horizon.
func (b *Book) UsedAtLeast(a *Account, n int) bool {
	return n <= 0 || (n <= len(a.entries) && a.entries[len(a.entries)-n].id >= b.horizon)
}

// Use records an ID that is not yet Used.
func (b *Book) Use(a *Account, id unit.ID) {
	if len(a.entries) == cap(a.entries) {
		a.compact(b.committed.horizon)
	}
	a.set(entry{id: id})
	b.history += mix(a.hash, uint64(id))
	b.journal.uses = append(b.journal.uses, use{id, a.slot})
}

// accounts is the table of accounts that have orders or recent IDs.
type accounts struct {
	byAddress map[unit.Address]*Account
	slots     []*Account // nil where vacant
	vacant    []uint32
	cursor    int // where tidy goes on
	made      int // since the last tidy
}

// Account returns the account with that address, which is empty if it is new.
func (b *Book) Account(address unit.Address) *Account {
	t := &b.accounts
	a := t.byAddress[address]
	if a != nil {
		return a
	}
	a = &Account{address: address, hash: mixAddress(address), slot: uint32(len(t.slots))}
	if n := len(t.vacant); n > 0 {
		a.slot, t.vacant = t.vacant[n-1], t.vacant[:n-1]
		t.slots[a.slot] = a
	} else {
		t.slots = append(t.slots, a)
	}
	t.byAddress[address] = a
	t.made++
	return a
}

// tidyPerCommit is how many accounts each commit looks at, beyond two for each
// that it made. A busy account needs no such visit: Use compacts it.
const tidyPerCommit = 256

// tidy gives back the memory of accounts that have gone quiet. Nothing that a
// caller can observe depends on how far it has got.
func (t *accounts) tidy(horizon unit.ID) {
	for range min(len(t.slots), tidyPerCommit+2*t.made) {
		t.cursor = (t.cursor + 1) % len(t.slots)
		a := t.slots[t.cursor]
		switch {
		case a == nil || (len(a.entries) > 0 && a.entries[len(a.entries)-1].id >= horizon):
		case a.open == 0:
			delete(t.byAddress, a.address)
			t.slots[a.slot], t.vacant = nil, append(t.vacant, a.slot)
		case len(a.entries) > 2*int(a.open):
			a.compact(horizon)
		}
	}
	t.made = 0
}
