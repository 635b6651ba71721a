package book

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A large book's time goes in waiting for memory: an action follows a handful of
// references, each to a cold cache line, and each only when the last has arrived.
// A processor can wait for a dozen lines at once if no load depends on another.
// So the functions here take a few dozen actions one reference at a time, in
// tight loops, and the actions then find their memory in the cache.
//
// They change nothing but speed.

// Hint is an order that the caller expects to cancel soon. Any is safe.
type Hint struct {
	Account *Account
	ID      unit.ID

	run []entry
}

// PrefetchCancels prepares for finding and removing orders. It uses hints as
// scratch space. Within ByShard they must all be of the caller's shard.
func (b *Book) PrefetchCancels(hints []Hint) {
	prefetchEntries(hints)
	for i := range hints {
		h := &hints[i]
		if at, ok := search(h.run, h.ID); ok && h.run[at].order != 0 {
			prefetch.Of(b.orders.at(h.run[at].order))
			prefetch.Line(b.slotOf(h.Account))
			h.Account.prefetchTotal(h.run[at].market)
		}
	}
}

// slotOf is where an order's record leads to its account.
func (b *Book) slotOf(a *Account) **Account { return &b.sectionOf(a.slot).slots[a.slot/shard.Count] }

// PrefetchAccounts prepares for finding accounts. Within ByShard they must all be of the caller's shard.
func (b *Book) PrefetchAccounts(addresses []unit.Address) {
	for _, address := range addresses {
		prefetch.Of(b.find(address))
	}
}

// PrefetchOrders prepares for going through the orders of accounts that have few.
func PrefetchOrders(accounts []*Account) {
	for _, a := range accounts {
		prefetch.Of(a)
	}
	for _, a := range accounts {
		prefetch.Slice(a.ids.tail)
	}
}

// prefetchOwners prepares for reading orders and their accounts.
func (b *Book) prefetchOwners(orders []Handle) {
	for _, h := range orders {
		prefetch.Of(b.orders.at(ref(h)))
	}
	for _, h := range orders {
		slot := b.orders.at(ref(h)).account
		prefetch.Line(&b.sectionOf(slot).slots[slot/shard.Count])
	}
	for _, h := range orders {
		prefetch.Of(b.owner(b.orders.at(ref(h)).account))
	}
}

// prefetchEntries prepares for finding each hint's ID in its account's list, and sets its run.
func prefetchEntries(hints []Hint) {
	for i := range hints {
		prefetch.Of(hints[i].Account)
	}
	for i := range hints {
		ids := &hints[i].Account.ids
		prefetch.Slice(lastOf(ids.older, recentRuns))
		prefetch.Slice(lastOf(ids.tail, 1))
	}
	for i := range hints {
		run, _ := hints[i].Account.ids.run(hints[i].ID)
		if hints[i].run = *run; len(*run) > 0 {
			prefetch.Line(&(*run)[0])
			prefetch.Slice(lastOf(*run, 1))
		}
	}
	for i := range hints {
		if run := hints[i].run; len(run) > 0 {
			at := guess(run, hints[i].ID)
			prefetch.Slice(run[max(at-2*searchStride, 0):min(at+2*searchStride, len(run))])
		}
	}
}

// recentRuns is how many of an account's older runs have most of the orders that end.
const recentRuns = 6

// lastOf is the last n items, or all if there are fewer.
func lastOf[T any](items []T, n int) []T { return items[max(len(items)-n, 0):] }

// ordersAhead is how many orders are fetched together, before they join or leave their queues.
const ordersAhead = 64

// prefetchLeavers prepares for taking orders off a ladder.
func (b *Book) prefetchLeavers(d *ladder, leavers []ref) {
	b.prefetchRecords(leavers)
	for _, r := range leavers {
		rec := b.orders.at(r)
		prefetch.Of(b.levels.at(rec.level))
		b.prefetchNeighbours(rec, byPrice)
	}
	for _, r := range leavers {
		if rec := b.orders.at(r); rec.links[byPrice] == (links{}) {
			prefetch.Of(d.levels.byKey[d.rank(rec.Price)>>shelfBits])
		}
	}
}

func (b *Book) prefetchRecords(orders []ref) {
	for _, r := range orders {
		prefetch.Of(b.orders.at(r))
	}
}

// prefetchLevels prepares for putting orders on a ladder.
func (b *Book) prefetchLevels(d *ladder, newcomers []newcomer) {
	var room [ordersAhead]*ref
	slots := room[:0]
	for _, n := range newcomers {
		prefetch.Of(b.orders.at(n.order))
		if slot := d.levels.slot(n.rank); slot != nil {
			prefetch.Line(slot)
			slots = append(slots, slot)
		}
	}
	for _, slot := range slots {
		prefetch.Of(b.levels.at(*slot))
	}
	for _, slot := range slots {
		if *slot != 0 {
			prefetch.Line(&b.orders.at(b.levels.at(*slot).tail).links[byPrice])
		}
	}
}

// prefetchTails prepares for adding orders to their queues by expiry.
func (b *Book) prefetchTails(s *section, additions []arrival) {
	var room [ordersAhead]*queue
	queues := room[:0]
	for _, a := range additions {
		if q := s.queues[b.orders.at(a.order).Expiry]; q != nil {
			prefetch.Line(q)
			queues = append(queues, q)
		}
	}
	for _, q := range queues {
		prefetch.Line(&b.orders.at(q.tail).links[byExpiry])
	}
}

// prefetchExpiries prepares for taking orders out of their queues by expiry.
func (b *Book) prefetchExpiries(removals []filing) {
	for _, f := range removals {
		prefetch.Line(&b.orders.at(f.order).links[byExpiry])
	}
	for _, f := range removals {
		b.prefetchNeighbours(b.orders.at(f.order), byExpiry)
	}
}

func (b *Book) prefetchNeighbours(rec *record, kind int) {
	at := rec.links[kind]
	prefetch.Line(&b.orders.at(at.prev).links[kind])
	prefetch.Line(&b.orders.at(at.next).links[kind])
}

// PrefetchStaging prepares for using a new ID, and for staging an order in that market.
func (a *Account) PrefetchStaging(market unit.Market) {
	tail := a.ids.tail
	prefetch.Slice(lastOf(tail[:min(len(tail)+1, cap(tail))], 2*searchStride))
	a.prefetchTotal(market)
}

func (a *Account) prefetchTotal(market unit.Market) {
	if i, found := a.totals.used.Find(market); found {
		prefetch.Line(&a.totals.sides[i])
	}
}

// PrefetchTotals prepares for calling Resting in every market.
func (a *Account) PrefetchTotals() { prefetch.Slice(a.totals.sides) }

// PrefetchEvidence prepares for reading the evidence of orders. Within ByShard they must all be
// of the caller's shard.
func (b *Book) PrefetchEvidence(orders []Handle) {
	b.prefetchOwners(orders)
	for _, h := range orders {
		rec := b.orders.at(ref(h))
		view := &b.sectionOf(rec.account).view
		prefetch.Slice(rec.evidence.own.in(view))
		if rec.evidence.common.length > 0 {
			prefetch.Slice(rec.evidence.common.in(view))
		}
	}
}

// prefetchSpareLevels prepares for making levels.
func (b *Book) prefetchSpareLevels(d *ladder) {
	for _, r := range d.spareLevels {
		prefetch.Of(b.levels.at(r))
	}
}

// prefetchCommon prepares for releasing evidence.
func (s *section) prefetchCommon(freed []garbage) {
	for i := range freed {
		if common := freed[i].evidence.common; common.length > 0 {
			prefetch.Line(&common.in(&s.view)[0])
		}
	}
}

// prefetchRooms prepares for storing strings of about that length.
func (s *section) prefetchRooms(rooms []ref, length uint16) {
	for _, r := range slices.Backward(rooms) { // The last is used first.
		prefetch.Slice(s.view.bytes(r, length))
	}
}

// PlanAccount adds to a plan what a new order in that market reads of its account.
func (b *Book) PlanAccount(plan *prefetch.Plan, a *Account, market unit.Market) {
	prefetch.Add(plan, b.slotOf(a))
	prefetch.Add(plan, a)
	if i, found := a.totals.used.Find(market); found {
		prefetch.Add(plan, &a.totals.sides[i])
	}
}

// PlanLadder adds to a plan what a taker reads of a ladder before its first order.
func (b *Book) PlanLadder(plan *prefetch.Plan, market unit.Market, kind Ladder) {
	d := b.ladder(market, kind)
	prefetch.Add(plan, d)
	if rank, found := d.levels.first(); found {
		prefetch.Add(plan, d.levels.byKey[rank>>shelfBits])
	}
}

// PlanRemoval adds to a plan what filling or removing an order reads. Within ByShard it must be of the caller's shard.
func (b *Book) PlanRemoval(plan *prefetch.Plan, h Handle) {
	rec := b.orders.at(ref(h))
	a := b.owner(rec.account)
	prefetch.Add(plan, rec)
	b.PlanAccount(plan, a, rec.Market)
	if rec.level != 0 {
		prefetch.Add(plan, b.levels.at(rec.level))
	}
	prefetch.AddSlice(plan, lastOf(a.ids.older, recentRuns))
	at, _ := a.ids.run(rec.ID)
	run := *at
	guessed := guess(run, rec.ID)
	found, _ := search(run, rec.ID)
	prefetch.Add(plan, &run[0])
	prefetch.Add(plan, &run[len(run)-1])
	prefetch.AddSlice(plan, run[max(min(guessed, found)-searchStride, 0):min(max(guessed, found)+searchStride+1, len(run))])
}
