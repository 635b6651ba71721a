package book

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Account is one trader's part of the book. It is valid until the next commit.
type Account struct {
	// What every change to an order reads comes first.
	hash         uint64 // with which each mix of its orders and IDs begins
	lastChange   uint64 // see journal.base
	index        accountIndex
	open         int32
	bulk         int32 // the sum of its open orders'
	unlisted     int32 // how many of its entries still name orders that have ended: see unlist
	address      unit.Address
	isInUse      bool
	mayHaveMemos bool
	// Visit is the caller's to use. It lets a block find what it keeps about the account, without a search.
	Visit struct{ Block, Number uint32 }

	totals marketTotals

	listed list // the open orders, by ID
	used   usedIDs

	names                    *names  // nil until it has any
	markKinds, deadlineKinds kindSet // which spare most searches among the book's notes
	latest, active           unit.ID // its marks in those scopes: see ownmarks.go
	orders                   *store
	prefix                   prefix
	hasPrefix                bool

	extraPlaces int32                // see Places
	sources     map[unit.Hash]source // of the open orders with Bulk
	ties        *btree.BTreeG[tie]   // of those that are tied to a position or a bracket
}

// An accountIndex is an account's place in its section, times shard.Count, plus its shard.
type accountIndex uint32

func (i accountIndex) shard() int { return int(i % shard.Count) }

// Address names the account.
func (a *Account) Address() unit.Address { return a.address }

// Shard is the account's.
func (a *Account) Shard() int { return a.index.shard() }

// OpenCount is the number of the account's orders in the book.
func (a *Account) OpenCount() int { return int(a.open) }

// Weight is OpenCount, with each order counted once more for each unit of its Bulk.
func (a *Account) Weight() int { return int(a.open + a.bulk) }

// Find returns the account's open order with that ID, or zero.
func (a *Account) Find(id unit.ID) Handle { return a.ifOpen(ref(a.listed.get(uint64(id)))) }

// ifOpen is an order that the account lists, or zero if it has ended.
func (a *Account) ifOpen(r ref) Handle {
	if a.unlisted > 0 && r != 0 && !a.orders.at(r).isOpen {
		return 0
	}
	return Handle(r)
}

// AnyOpen reports whether the account has an open order with an ID from first to last.
func (b *Book) AnyOpen(address unit.Address, first, last unit.ID) bool {
	a := b.Known(address)
	if a == nil || a.open == 0 {
		return false
	}
	for e := range a.listed.from(uint64(first)) {
		if isBeyond := e.key > uint64(last); isBeyond || a.ifOpen(e.order()) != 0 {
			return !isBeyond
		}
	}
	return false
}

// Before yields the account's open orders with IDs below limit, lowest first,
// with their markets. The caller may remove orders meanwhile, and nothing else.
func (a *Account) Before(limit unit.ID) iter.Seq2[Handle, Listing] {
	return func(yield func(Handle, Listing) bool) {
		for e := range a.listed.from(0) {
			if e.key >= uint64(limit) || (a.ifOpen(e.order()) != 0 && !yield(Handle(e.order()), e.listing())) {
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

// attach lists an order as open in its account.
func (b *Book) attach(a *Account, r ref, rec *record) {
	rec.isOpen = true
	b.orders.noteExpiry(r, rec.Expiry)
	a.list(r, rec)
	a.tally(rec, rec.Left)
	a.open++
	a.bulk += int32(rec.Bulk)
	if rec.Bulk > 0 {
		b.joinSource(a, r)
	}
	if rec.tied() {
		b.tie(a, r)
	}
	if rec.labels.named() {
		b.addName(a, b.ClientID(Handle(r)), rec.ID)
	}
}

// detach reverses attach, but for the order's entry.
func (b *Book) detach(a *Account, r ref, rec *record) {
	rec.isOpen = false
	a.tally(rec, -rec.Left)
	a.open--
	a.bulk -= int32(rec.Bulk)
	if rec.Bulk > 0 {
		b.leaveSource(a, r)
	}
	if rec.tied() {
		b.untie(a, r)
	}
	if rec.labels.named() {
		b.removeName(a, b.ClientID(Handle(r)), rec.ID)
	}
}

// unlist empties the entry of an order that has ended. To find it takes several cache misses, which
// would hold up the takers. So outside ByShard it is left for closeEntries.
func (b *Book) unlist(a *Account, r ref, id unit.ID) {
	if b.sharded {
		*a.listed.edit(uint64(id)) = 0
		return
	}
	s := b.sectionOf(a.index)
	s.unlisted = grow.Append(s.unlisted, r)
	a.unlisted++
}

// closeEntries does what unlist has left undone in a section.
func (b *Book) closeEntries(s *section) {
	if len(s.unlisted) == 0 {
		return
	}
	for some := range slices.Chunk(s.unlisted, ordersAhead) {
		var room [ordersAhead]Hint
		for i, hint := range b.hintsOf(some, room[:0]) {
			a := hint.Account
			a.unlisted--
			hint.Use()
			if ref(a.listed.get(uint64(hint.ID))) == some[i] { // or else the order has been added again
				*a.listed.edit(uint64(hint.ID)) = 0
			}
		}
	}
	s.unlisted = grow.Reuse(s.unlisted)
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

// heads yields the head as it is, and each to which an undo could take it.
func (b *Book) heads(yield func(*head) bool) {
	_ = yield(&b.head) && yield(&b.committed) && (b.lower == nil || yield(&b.lower.head))
}

// safeHorizon is an ID below which the account's history may be let go, whether or not the outstanding changes stand.
// They may have lowered its horizon, by a hold.
func (b *Book) safeHorizon(account unit.Address) unit.ID {
	horizon := b.horizon
	for h := range b.heads {
		horizon = min(horizon, h.horizonOf(account))
	}
	return horizon
}

// remember adds a fact about an account to the digest.
func (b *Book) remember(a *Account, hash uint64) { b.sumsOf(a).history += hash }

// accountsPerPage is the number of accounts by which a section grows.
const accountsPerPage = 32

// accounts is the table of a shard's accounts that have orders or recent IDs.
type accounts struct {
	byAddress table[addressKey, accountIndex]
	pages     [][]Account
	slots     int // how many of the pages' have ever been used
	vacant    []accountIndex
	cursor    int // where tidy goes on
	made      int // since the last tidy
}

// An addressKey is never zero.
type addressKey = [3]uint64

func addressKeyOf(address *unit.Address) addressKey {
	le := binary.LittleEndian
	return addressKey{le.Uint64(address[:]), le.Uint64(address[8:]), 1<<32 | uint64(le.Uint32(address[16:]))}
}

func (t *accounts) at(slot int) *Account {
	return &t.pages[uint(slot)/accountsPerPage][uint(slot)%accountsPerPage]
}

func (b *Book) owner(i accountIndex) *Account { return b.sectionOf(i).at(int(i / shard.Count)) }

// Known returns the account with that address, or nil if the book holds nothing for it.
func (b *Book) Known(address unit.Address) *Account {
	if i := b.sections[shard.Of(address)].byAddress.find(addressKeyOf(&address)); i != nil {
		return b.owner(*i)
	}
	return nil
}

// Account returns the account with that address, which is empty if it is new.
func (b *Book) Account(address unit.Address) *Account {
	if a := b.Known(address); a != nil {
		return a
	}
	t := &b.sections[shard.Of(address)].accounts
	i := accountIndex(t.slots*shard.Count + shard.Of(address))
	if n := len(t.vacant); n > 0 {
		i, t.vacant = t.vacant[n-1], t.vacant[:n-1]
	} else if t.slots++; t.slots > len(t.pages)*accountsPerPage {
		t.pages = append(t.pages, make([]Account, accountsPerPage))
	}
	a := b.owner(i)
	*a = Account{address: address, hash: mix(mixAddress(address)), index: i, isInUse: true, orders: &b.orders}
	for h := range b.heads {
		a.markKinds |= h.marks.kindsOf(address)
		a.deadlineKinds |= h.deadlines.kindsOf(address)
		a.mayHaveMemos = a.mayHaveMemos || h.memos.kindsOf(address) != 0
	}
	*t.byAddress.insert(addressKeyOf(&address)) = i
	t.made++
	return a
}

// tidyPerCommit is how many accounts each commit looks at in a shard, beyond two
// for each that it made. A busy account needs no such visit: its lists are cut down as they grow.
const tidyPerCommit = 256 / shard.Count

// tidy gives back the memory of accounts that have gone quiet. Nothing that a
// caller can observe depends on how far it has got.
func (b *Book) tidy(s *section) {
	for range min(s.slots, tidyPerCommit+2*s.made) {
		s.cursor = (s.cursor + 1) % s.slots
		a := s.at(s.cursor)
		if !a.isInUse || a.lastChange > s.base || a.lastHeard() >= b.committed.horizon {
			continue
		}
		switch horizon := b.safeHorizon(a.address); {
		case a.lastHeard() >= horizon:
		case a.open == 0 && a.active < b.committed.horizon:
			s.byAddress.delete(addressKeyOf(&a.address))
			s.vacant = append(s.vacant, a.index)
			*a = Account{}
		default:
			a.shrinkToFit(horizon)
		}
	}
	s.made = 0
}

// lastHeard is an ID above which the account has used none, and has no mark of its own but that of being active.
func (a *Account) lastHeard() unit.ID {
	if a.names == nil {
		return max(a.used.last(), a.latest)
	}
	return max(a.used.last(), a.latest, a.names.lastMark)
}

// shrinkToFit lets go of what is below a horizon, if that is most of what the account has.
func (a *Account) shrinkToFit(horizon unit.ID) {
	a.used.forget(horizon)
	if a.isLoose(0) {
		a.listed.pack()
	}
	if a.names != nil && a.names.len > 2*int(a.open) {
		a.names.rebuild(horizon)
	}
}
