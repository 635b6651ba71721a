package book

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Account is one trader's part of the book. It is valid until the next commit.
type Account struct {
	ids        idList
	hash       uint64
	lastChange uint64 // see journal.base
	slot       uint32 // its place in its section, times shard.Count, plus its shard
	open       int32
	bulk       int32 // the sum of its open orders'
	prefix     prefix
	hasPrefix  bool
	address    unit.Address
	totals     marketTotals
	names      *btree.BTreeG[naming] // of the open orders that have a client ID
	ties       *btree.BTreeG[tie]    // of those that are tied to a position or a bracket

	sources     map[unit.Hash]source // of those with Bulk
	extraPlaces int32                // see Places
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

// Weight is OpenCount, with each order counted once more for each unit of its Bulk.
func (a *Account) Weight() int { return int(a.open + a.bulk) }

// Find returns the account's open order with that ID, or zero.
func (a *Account) Find(id unit.ID) Handle {
	e, _ := a.ids.get(id)
	return Handle(e.order)
}

// Before yields the account's open orders with IDs below limit, lowest first,
// with their markets. The caller may remove orders meanwhile, and nothing else.
func (a *Account) Before(limit unit.ID) iter.Seq2[Handle, Listing] {
	return func(yield func(Handle, Listing) bool) {
		for e := range a.ids.all() {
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

// AllNamed yields the open orders with a client ID and an ID below limit, by ID. The book must not change meanwhile.
func (a *Account) AllNamed(name unit.ClientID, limit unit.ID) iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		if a.names != nil {
			a.names.Ascend(naming{name: name}, func(n naming) bool {
				return n.name == name && n.id < limit && yield(a.Find(n.id))
			})
		}
	}
}

// attach lists an order as open in its account.
func (b *Book) attach(r ref) {
	rec := b.orders.at(r)
	a := b.owner(rec.account)
	a.ids.set(entry{id: rec.ID, order: r, market: rec.Market})
	a.open++
	a.bulk += int32(rec.Bulk)
	if rec.Bulk > 0 {
		b.joinSource(a, r)
	}
	if rec.tied() {
		b.tie(a, r)
	}
	if rec.evidence.named() {
		if a.names == nil {
			a.names = btree.NewBTreeGOptions(naming.less, btree.Options{NoLocks: true})
		}
		a.names.Set(naming{b.ClientID(Handle(r)), rec.ID})
	}
}

// detach reverses attach, but leaves the ID used.
func (b *Book) detach(r ref) {
	rec := b.orders.at(r)
	a := b.owner(rec.account)
	a.ids.set(entry{id: rec.ID})
	a.open--
	a.bulk -= int32(rec.Bulk)
	if rec.Bulk > 0 {
		b.leaveSource(a, r)
	}
	if rec.tied() {
		b.untie(a, r)
	}
	if rec.evidence.named() {
		a.names.Delete(naming{b.ClientID(Handle(r)), rec.ID})
	}
}

// Forget raises the common horizon. Unless a hold keeps them, IDs below it count as used from now on, so their
// records and the marks that only they could meet are let go.
func (b *Book) Forget(horizon unit.ID) {
	last := b.horizon
	b.horizon = max(b.horizon, horizon)
	b.Crew.Each(shard.Count, func(i int) { b.forgetNotes(i, last) })
}

// Horizon is the lowest ID of which the book knows, for every account, whether it was used. See also HorizonOf.
func (b *Book) Horizon() unit.ID { return b.horizon }

// Used reports whether the account has used id, or may have.
func (b *Book) Used(a *Account, id unit.ID) bool {
	if b.isForgotten(a.address, id) {
		return true
	}
	_, found := a.ids.get(id)
	return found
}

// UsedAtLeast reports whether the account has used n IDs at or above the horizon.
func (b *Book) UsedAtLeast(a *Account, n int) bool {
	return n <= a.ids.len && n <= a.ids.countFrom(b.horizon)
}

// MayHaveUsed is false if the book remembers fewer than n IDs of the account. It only spares a count.
func (a *Account) MayHaveUsed(n int) bool { return n <= a.ids.len }

// UsedBetween counts the IDs from first to last that the account has used.
// The first must be at or above its horizon.
func (b *Book) UsedBetween(a *Account, first, last unit.ID) int {
	return a.ids.countFrom(first) - a.ids.countFrom(last+1)
}

// Use records an ID that is not yet Used.
func (b *Book) Use(a *Account, id unit.ID) {
	if a.ids.len >= a.ids.compactAt {
		a.ids.compact(b.committed.horizonOf(a.address))
	}
	a.ids.set(entry{id: id})
	b.remember(a, mix(a.hash, uint64(id)))
	s := b.sectionOf(a.slot)
	s.uses = grow.Append(s.uses, use{id, a.slot})
}

// remember adds a fact about an account to the digest.
func (b *Book) remember(a *Account, hash uint64) { b.sumsOf(a).history += hash }

// accounts is the table of a shard's accounts that have orders or recent IDs.
type accounts struct {
	byAddress map[unit.Address]*Account
	slots     []*Account // nil where vacant
	vacant    []uint32
	cursor    int // where tidy goes on
	made      int // since the last tidy
}

// find returns the account with that address, or nil if the book holds nothing for it.
func (b *Book) find(address unit.Address) *Account {
	return b.sections[shard.Of(address)].byAddress[address]
}

// Account returns the account with that address, which is empty if it is new.
func (b *Book) Account(address unit.Address) *Account {
	t := &b.sections[shard.Of(address)].accounts
	a := t.byAddress[address]
	if a != nil {
		return a
	}
	a = &Account{address: address, hash: mixAddress(address), slot: uint32(len(t.slots)*shard.Count + shard.Of(address))}
	if n := len(t.vacant); n > 0 {
		a.slot, t.vacant = t.vacant[n-1], t.vacant[:n-1]
		t.slots[a.slot/shard.Count] = a
	} else {
		t.slots = append(t.slots, a)
	}
	t.byAddress[address] = a
	t.made++
	return a
}

// tidyPerCommit is how many accounts each commit looks at in a shard, beyond two
// for each that it made. A busy account needs no such visit: Use compacts it.
const tidyPerCommit = 256 / shard.Count

// tidy gives back the memory of accounts that have gone quiet. Nothing that a
// caller can observe depends on how far it has got.
func (t *accounts) tidy(committed *head, committedChanges uint64) {
	for range min(len(t.slots), tidyPerCommit+2*t.made) {
		t.cursor = (t.cursor + 1) % len(t.slots)
		a := t.slots[t.cursor]
		switch {
		case a == nil || a.lastChange > committedChanges || !committed.isForgotten(a.address, a.ids.last):
		case a.open == 0:
			delete(t.byAddress, a.address)
			t.slots[a.slot/shard.Count], t.vacant = nil, append(t.vacant, a.slot)
		case a.ids.len > 2*int(a.open):
			a.ids.compact(committed.horizonOf(a.address))
		}
	}
	t.made = 0
}
