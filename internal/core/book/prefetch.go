package book

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A large book's time goes in waiting for memory: an action follows a handful of
// references, each to a cold cache line, and each only when the last has arrived.
// A processor can wait for a dozen lines at once if no load depends on another.
// So each function here asks for one link of a chain, some actions ahead of its use.
//
// They change nothing but speed. Within ByShard, their accounts and orders must all be of the caller's shard.

const (
	ordersAhead     = 64 // how many orders are fetched together, where that is done in batches
	editsAhead      = 16 // how far a loop over edits reads ahead
	runsAhead       = 2  // and one over runs of IDs
	levelsUnfetched = 3  // how many levels a walk passes before it reads ahead
	maxLevelsAhead  = 32
	mostRunsAhead   = 128 // of a list, whose first keys are fetched together
)

// A Hint is an order that the caller expects to remove soon. Any is safe.
// Call PrefetchEntries, then PrefetchOrder, and then Use, with other work in between.
type Hint struct {
	Account *Account
	ID      unit.ID

	spot spot
}

// PrefetchEntries asks for each order's entry in its account's list. The long searches go in step, so that their misses overlap.
func PrefetchEntries(hints []Hint) {
	type search struct {
		runSearch
		hint *Hint
		runs []run
	}
	var room [ordersAhead]search
	for some := range slices.Chunk(hints, len(room)) {
		long, longest := room[:0], 0
		for i := range some {
			h := &some[i]
			l := &h.Account.listed
			if l.endsBelow(uint64(h.ID)) {
				continue
			}
			s := l.searchFor(uint64(h.ID))
			if s.n > recentRuns {
				long, longest = append(long, search{s, h, l.runs}), max(longest, s.n)
				continue
			}
			for s.n > 1 {
				s = s.halved(l.runs, uint64(h.ID))
			}
			h.prefetchRun(s.low)
		}
		for ; longest > 1; longest -= longest >> 1 {
			for i := range long {
				s := &long[i]
				s.runSearch = s.halved(s.runs, uint64(s.hint.ID))
			}
		}
		for i := range long {
			long[i].hint.prefetchRun(long[i].low)
		}
	}
}

func (h *Hint) prefetchRun(i int) {
	h.spot.run = int32(i)
	h.Account.listed.prefetchRun(i)
}

// PrefetchOrder asks for all else that removing the order reads of its shard. It returns the order's market.
func (h *Hint) PrefetchOrder() (_ unit.Market, isOpen bool) {
	a := h.Account
	if a.listed.endsBelow(uint64(h.ID)) {
		return 0, false
	}
	var e *entry
	if h.spot, e = a.listed.locate(uint64(h.ID), h.spot); e == nil || e.value == 0 {
		return 0, false
	}
	prefetch.Line(a.orders.at(e.order()))
	a.PrefetchTotal(e.listing().Market)
	return e.listing().Market, true
}

// Use spares the account's next search, if that is for the hint's order.
func (h *Hint) Use() { h.Account.listed.finger = h.spot }

// PrefetchCancels is PrefetchEntries and PrefetchOrder for a batch of hints, whose accounts may be cold too.
func PrefetchCancels(hints []Hint) {
	prefetchColdEntries(hints)
	for i := range hints {
		hints[i].PrefetchOrder()
	}
}

func prefetchColdEntries(hints []Hint) {
	for i := range hints {
		prefetch.Of(hints[i].Account)
	}
	for i := range hints {
		if a := hints[i].Account; i == 0 || a != hints[i-1].Account {
			a.listed.prefetchEnd(1)
		}
	}
	PrefetchEntries(hints)
}

// hintsOf appends a hint for each of some orders, and asks for their entries.
func (b *Book) hintsOf(orders []ref, hints []Hint) []Hint {
	for _, r := range orders {
		b.prefetchRecord(r)
	}
	for _, r := range orders {
		rec := b.orders.at(r)
		hints = append(hints, Hint{Account: b.owner(rec.account), ID: rec.ID})
	}
	prefetchColdEntries(hints)
	return hints
}

// AppendKnown appends what Known gives for each of a few dozen addresses, and prepares for reading those accounts.
func (b *Book) AppendKnown(known []*Account, addresses []unit.Address) []*Account {
	for i := range addresses {
		b.sections[shard.Of(addresses[i])].byAddress.prefetch(addressKeyOf(&addresses[i]))
	}
	for _, address := range addresses {
		known = append(known, b.Known(address))
		prefetch.Of(known[len(known)-1])
	}
	return known
}

// PrefetchNames prepares for PrefetchName.
func (a *Account) PrefetchNames() { prefetch.Line(a.names) }

// PrefetchName prepares for finding a client ID, and for listing an order under it.
func (a *Account) PrefetchName(name unit.ClientID) {
	if a.names != nil && name != (unit.ClientID{}) {
		a.names.prefetch(keyOf(name))
	}
}

// HintByName is for the first order with a client ID, if there is one.
func (a *Account) HintByName(name unit.ClientID) Hint {
	return Hint{Account: a, ID: a.names.get(name).order}
}

// PrefetchClientID prepares for reading that of the hint's order, after PrefetchOrder.
func (b *Book) PrefetchClientID(h *Hint) {
	h.Use()
	if order := h.Account.Find(h.ID); order != 0 {
		prefetch.Line(&b.sectionOf(h.Account.index).view.from(b.orders.at(ref(order)).own)[0])
	}
}

// HasNames is false for an account that has never used a client ID.
func (a *Account) HasNames() bool { return a.names != nil }

// PrefetchIDs prepares for using new IDs, and for about so many searches among the account's orders.
func (a *Account) PrefetchIDs(searches int) {
	a.listed.prefetchEnd(searches)
	a.used.prefetchEnd(0)
}

// prefetchEnd prepares for adding keys to a list, and for about so many searches. Most are for recent keys.
func (l *list) prefetchEnd(searches int) {
	prefetch.Slice(l.tail[:min(len(l.tail)+1+searches, cap(l.tail))])
	prefetch.Slice(lastOf(l.runs, min(1+8*searches, mostRunsAhead)))
}

// PrefetchOrders prepares for going through the orders of accounts that have few.
func PrefetchOrders(accounts []*Account) {
	for _, a := range accounts {
		prefetch.Of(a)
	}
	for _, a := range accounts {
		a.listed.prefetchEnd(0)
	}
}

// lastOf is the last n items, or all if there are fewer.
func lastOf[T any](items []T, n int) []T { return items[max(len(items)-n, 0):] }

// prefetchRun passes over the tail, and any number beyond it.
func (l *list) prefetchRun(i int) {
	if i < len(l.runs) {
		prefetch.Of(l.runs[i].entries)
	}
}

func (b *Book) prefetchRecord(r ref) { prefetch.Line(b.orders.at(r)) }

// readingAhead yields the entries of a list of orders. It first fetches a few dozen of the orders, and then has more fetched
// for each of them, so that their cache misses overlap.
func (s *store) readingAhead(orders *list, fetchMore func(ref)) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		var room [ordersAhead]entry
		some := room[:0]
		yieldSome := func() bool {
			for _, e := range some {
				fetchMore(e.order())
			}
			isStopped := slices.ContainsFunc(some, func(e entry) bool { return !yield(e) })
			some = some[:0]
			return !isStopped
		}
		for e := range orders.from(0) {
			prefetch.Line(s.at(e.order()))
			prefetch.Line(s.place(e.order()))
			if some = append(some, e); len(some) == len(room) && !yieldSome() {
				return
			}
		}
		yieldSome()
	}
}

// PrefetchOrder prepares for reading an order.
func (b *Book) PrefetchOrder(h Handle) { b.prefetchRecord(ref(h)) }

// PrefetchPriorities prepares for reading orders and their arrival numbers.
func (b *Book) PrefetchPriorities(orders []Handle) {
	for _, h := range orders {
		b.prefetchRecord(ref(h))
		prefetch.Line(b.orders.place(ref(h)))
	}
}

// PrefetchOwners prepares for reading orders and their accounts.
func (b *Book) PrefetchOwners(orders []Handle) {
	for _, h := range orders {
		b.prefetchRecord(ref(h))
	}
	for _, h := range orders {
		prefetch.Of(b.owner(b.orders.at(ref(h)).account))
	}
}

// prefetchEdits prepares for making the first of some batches of edits, and begins to for the second.
func (b *Book) prefetchEdits(first, second []edit) {
	for i := range first {
		b.prefetchNeighbours(&first[i].shift)
	}
	for i := range second {
		b.prefetchShift(&second[i].shift)
	}
}

func (b *Book) prefetchShift(s *shift) {
	d := b.ladders[s.ladder]
	d.levels.prefetch(s.rank.key())
	if s.kind != added && s.kind != removed {
		return
	}
	prefetch.Line(d.ranks.words.first(wordKey(0, uint64(s.rank))))
	prefetch.Line(b.orders.place(s.order))
}

func (b *Book) prefetchNeighbours(s *shift) {
	switch s.kind {
	case added:
		if l := b.ladders[s.ladder].levels.find(s.rank.key()); l != nil {
			prefetch.Line(b.orders.place(l.tail))
		}
	case removed:
		at := b.orders.place(s.order)
		prefetch.Line(b.orders.place(at.prev))
		prefetch.Line(b.orders.place(at.next))
	}
}

// prefetchLevels prepares for reading the first orders of about so many levels, from a rank on. It returns how many.
func (b *Book) prefetchLevels(d *ladder, first rank, levels int) int {
	var room [maxLevelsAhead]rank
	ranks := room[:0]
	for r := first; r != noRank && len(ranks) < min(levels, len(room)); r = d.ranks.next(r + 1) {
		d.levels.prefetch(r.key())
		ranks = append(ranks, r)
	}
	for _, r := range ranks {
		head := d.levels.find(r.key()).head
		b.prefetchRecord(head)
		prefetch.Line(b.orders.place(head))
	}
	return len(ranks)
}

// PrefetchTotal prepares for staging an order in that market, or for calling Resting.
func (a *Account) PrefetchTotal(market unit.Market) { prefetch.Line(a.totalIn(market)) }

// PrefetchTotals prepares for calling Resting in every market.
func (a *Account) PrefetchTotals() { prefetch.Slice(a.totals.sides) }

// PrefetchEvidence prepares for reading the evidence of orders.
func (b *Book) PrefetchEvidence(orders []Handle) {
	b.PrefetchOwners(orders)
	for _, h := range orders {
		rec := b.orders.at(ref(h))
		rec.evidence().prefetch(&b.sectionOf(rec.account).view)
	}
}

func (s Evidence) prefetch(from *arena) {
	prefetch.Slice(s.ownIn(from))
	if s.common != 0 {
		const usualLength = 160
		c := from.from(s.common)
		prefetch.Slice(c[:min(len(c), usualLength)])
	}
}

// prefetchSpares prepares for storing orders.
func (s *store) prefetchSpares(spares []ref) {
	for _, r := range slices.Backward(spares) { // The last is used first.
		prefetch.Line(s.at(r))
		prefetch.Line(s.place(r))
		prefetch.Line(s.boundsOf(r))
	}
}

// prefetchRooms prepares for storing strings of about that length.
func (l *locker) prefetchRooms(rooms []ref, length uint16) {
	for _, r := range slices.Backward(rooms) {
		prefetch.Slice(l.view.bytes(r, length))
	}
}

// prefetchUsers prepares for releasing evidence.
func (l *locker) prefetchUsers(e Evidence) {
	if e.common != 0 {
		prefetch.Line(commonString(l.view.from(e.common)).users())
	}
}

// PlanAccount adds to a plan what a change to an order in that market reads of its account.
func (b *Book) PlanAccount(plan *prefetch.Plan, a *Account, market unit.Market) {
	prefetch.Add(plan, &b.sectionOf(a.index).pages[a.index/shard.Count/accountsPerPage])
	prefetch.AddBetween(plan, a, &a.listed)
	prefetch.Add(plan, a.totalIn(market))
}

// PlanLadder adds to a plan what a taker reads of a ladder that has orders, before it comes to the first.
func (b *Book) PlanLadder(plan *prefetch.Plan, market unit.Market, kind Ladder) {
	d := b.findLadder(market, kind)
	prefetch.Add(plan, d)
	prefetch.Add(plan, d.ranks.words.first(wordKey(0, uint64(d.lowest))))
	prefetch.AddSlice(plan, d.changes[len(d.changes):min(len(d.changes)+4, cap(d.changes))])
}

// PlanOrder adds to a plan what a change to an order reads of its shard.
func (b *Book) PlanOrder(plan *prefetch.Plan, h Handle) {
	rec := b.orders.at(ref(h))
	prefetch.Add(plan, rec)
	b.PlanAccount(plan, b.owner(rec.account), rec.Market)
}

// PlanRemoval adds to a plan what filling or removing an order reads.
func (b *Book) PlanRemoval(plan *prefetch.Plan, h Handle) {
	b.PlanOrder(plan, h)
	rec := b.orders.at(ref(h))
	prefetch.Add(plan, b.orders.place(ref(h)))
	if d := b.findLadder(rec.Market, rec.Ladder); d != nil {
		prefetch.AddSlice(plan, d.levels.near(rec.Ladder.rank(rec.Price).key()))
	}
}
