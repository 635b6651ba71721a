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
// They change nothing but speed. Go has no prefetch instruction, so they load
// from each line and add what they read to a sum that nobody uses.

// Hint is an order that the caller expects to add or to cancel soon. Any is safe.
type Hint struct {
	Account *Account
	ID      unit.ID
	Market  unit.Market // of an order to add

	run []entry
	ref ref
}

// PrefetchCancels prepares for finding and removing orders. It uses hints as
// scratch space. Within ByShard they must all be of the caller's shard.
func (b *Book) PrefetchCancels(hints []Hint) {
	if len(hints) == 0 {
		return
	}
	home := b.sectionOf(hints[0].Account.slot)
	sum := prefetchAccounts(hints) + prefetchEntries(hints)
	found := hints[:0]
	for i := range hints {
		if at, ok := search(hints[i].run, hints[i].ID); ok && hints[i].run[at].order != 0 {
			found = append(found, Hint{Account: hints[i].Account, Market: hints[i].run[at].market, ref: hints[i].run[at].order})
		}
	}
	for i := range found {
		sum += b.orders.at(found[i].ref).touch()
		sum += uint64(found[i].Account.Resting(found[i].Market, unit.Buy).Untied) // the other side is beside it
	}
	home.prefetched += sum
}

// PrefetchAccounts prepares for finding accounts. Within ByShard they must all be of the caller's shard.
func (b *Book) PrefetchAccounts(addresses []unit.Address) {
	for some := range slices.Chunk(addresses, ordersAhead) {
		var accounts [ordersAhead]*Account
		for i, address := range some {
			accounts[i] = b.find(address)
		}
		var sum uint64
		for _, a := range accounts[:len(some)] {
			if a != nil {
				sum += uint64(a.ids.last) + a.hash + uint64(a.address[0]) + a.totals.used[0]
			}
		}
		b.sections[shard.Of(some[0])].prefetched += sum
	}
}

// prefetchEntries prepares for finding each hint's ID in its account's list, and sets its run.
func prefetchEntries(hints []Hint) (sum uint64) {
	for i := range hints {
		if older := hints[i].Account.ids.older; len(older) > 0 {
			sum += uint64(older[len(older)-1].bound + older[max(len(older)-3, 0)].bound)
		}
	}
	for i := range hints {
		run, _ := hints[i].Account.ids.run(hints[i].ID)
		hints[i].run = *run
	}
	for i := range hints {
		if run := hints[i].run; len(run) > 0 {
			sum += uint64(run[0].id + run[len(run)-1].id)
		}
	}
	for i := range hints {
		if run := hints[i].run; len(run) > 0 {
			at := guess(run, hints[i].ID)
			for _, near := range [...]int{-8, -4, 0, 4, 8} { // four entries to a line
				sum += uint64(run[min(max(at+near, 0), len(run)-1)].id)
			}
		}
	}
	return sum
}

// ordersAhead is how many orders are fetched together, before they join or leave their queues.
const ordersAhead = 64

// prefetchLeavers prepares for taking orders off a ladder.
func (b *Book) prefetchLeavers(d *ladder, leavers []ref) {
	var sum uint64
	for _, r := range leavers {
		sum += b.orders.at(r).touch()
	}
	for _, r := range leavers {
		rec := b.orders.at(r)
		sum += b.levels.at(rec.level).touched + b.touchNeighbours(rec, byPrice)
	}
	var emptied [ordersAhead]*shelf
	for i, r := range leavers {
		if rec := b.orders.at(r); rec.links[byPrice] == (links{}) {
			emptied[i] = d.levels.byKey[d.rank(rec.Price)>>shelfBits]
		}
	}
	for _, sh := range emptied {
		if sh != nil {
			sum += uint64(sh[0] + sh[shelfWidth-1])
		}
	}
	d.prefetched += sum
}

// prefetchLevels prepares for putting orders on a ladder.
func (b *Book) prefetchLevels(d *ladder, newcomers []newcomer) {
	var slots [ordersAhead]*ref
	var refs [ordersAhead]ref
	for i, n := range newcomers {
		slots[i] = d.levels.slot(n.rank)
	}
	for i, slot := range slots[:len(newcomers)] {
		if slot != nil {
			refs[i] = *slot
		}
	}
	for i, level := range refs[:len(newcomers)] {
		if level != 0 {
			refs[i] = b.levels.at(level).tail
		}
	}
	var sum uint64
	for i, tail := range refs[:len(newcomers)] {
		sum += uint64(b.orders.at(tail).links[byPrice].next + b.orders.at(newcomers[i].order).level)
	}
	d.prefetched += sum
}

// prefetchTails prepares for adding orders to their queues by expiry.
func (b *Book) prefetchTails(s *section, additions []arrival) {
	var queues [ordersAhead]*queue
	for i, a := range additions {
		queues[i] = s.queues[b.orders.at(a.order).Expiry]
	}
	var tails [ordersAhead]ref
	for i, q := range queues[:len(additions)] {
		if q != nil {
			tails[i] = q.tail
		}
	}
	var sum uint64
	for i, tail := range tails[:len(additions)] {
		sum += uint64(b.orders.at(tail).links[byExpiry].next + b.orders.at(additions[i].order).links[byExpiry].next)
	}
	s.prefetched += sum
}

// prefetchExpiries prepares for taking orders out of their queues by expiry.
func (b *Book) prefetchExpiries(s *section, removals []filing) {
	var sum uint64
	for _, f := range removals {
		sum += uint64(b.orders.at(f.order).links[byExpiry].next)
	}
	for _, f := range removals {
		sum += b.touchNeighbours(b.orders.at(f.order), byExpiry)
	}
	s.prefetched += sum
}

func (b *Book) touchNeighbours(rec *record, kind int) uint64 {
	at := rec.links[kind]
	return uint64(b.orders.at(at.prev).links[kind].next + b.orders.at(at.next).links[kind].prev)
}

// PrefetchStaging prepares for using IDs and staging orders. It uses hints as scratch space.
// Within ByShard they must all be of the caller's shard.
func (b *Book) PrefetchStaging(hints []Hint) {
	if len(hints) == 0 {
		return
	}
	sum := prefetchAccounts(hints)
	for i := range hints {
		sum += uint64(hints[i].Account.Resting(hints[i].Market, unit.Buy).Untied) // the other side is beside it
	}
	b.sectionOf(hints[0].Account.slot).prefetched += sum
}

// PrefetchEvidence prepares for reading the evidence of orders. Within ByShard they must all be
// of the caller's shard.
func (b *Book) PrefetchEvidence(orders []Handle) {
	if len(orders) == 0 {
		return
	}
	var sum uint64
	for _, h := range orders {
		sum += b.orders.at(ref(h)).touch()
	}
	for _, h := range orders {
		rec := b.orders.at(ref(h))
		view := &b.sectionOf(rec.account).view
		sum += b.owner(rec.account).hash + touchBytes(rec.evidence.own.in(view))
		if rec.evidence.common.length > 0 {
			sum += touchBytes(rec.evidence.common.in(view))
		}
	}
	b.sections[b.ShardOf(orders[0])].prefetched += sum
}

// touchBytes reads from each cache line of a string.
func touchBytes(s []byte) (sum uint64) {
	for i := 0; i < len(s); i += 64 {
		sum += uint64(s[i])
	}
	if len(s) > 0 {
		sum += uint64(s[len(s)-1])
	}
	return sum
}

func prefetchAccounts(hints []Hint) (sum uint64) {
	for i := range hints {
		a := hints[i].Account
		sum += uint64(a.ids.last) + a.hash + uint64(a.address[0])
	}
	for i := range hints {
		if tail := hints[i].Account.ids.tail; len(tail) > 0 {
			sum += uint64(tail[len(tail)-1].id)
		}
	}
	return sum
}

func (r *record) touch() uint64 { return uint64(r.ID) + r.arrival + uint64(r.evidence.front) }

// prefetchSpareRecords prepares for storing orders.
func (b *Book) prefetchSpareRecords(s *section) {
	var sum uint64
	for _, r := range s.spareRecords {
		sum += b.orders.at(r).touch()
	}
	s.prefetched += sum
}

// prefetchSpareLevels prepares for making levels.
func (b *Book) prefetchSpareLevels(d *ladder) {
	var sum uint64
	for _, r := range d.spareLevels {
		sum += b.levels.at(r).touched
	}
	d.prefetched += sum
}

// prefetchCommon prepares for releasing evidence.
func (s *section) prefetchCommon(freed []garbage) {
	var sum uint64
	for i := range freed {
		if common := freed[i].evidence.common; common.length > 0 {
			sum += uint64(common.in(&s.view)[0])
		}
	}
	s.prefetched += sum
}

// prefetchRooms prepares for storing strings of about that length.
func (s *section) prefetchRooms(rooms []ref, length uint16) {
	var sum uint64
	for _, r := range rooms {
		sum += touchBytes(s.view.bytes(r, length))
	}
	s.prefetched += sum
}

// PlanAccount adds to a plan what a new order in that market reads of its account.
func (b *Book) PlanAccount(plan *prefetch.Plan, a *Account, market unit.Market) {
	prefetch.Add(plan, &b.sectionOf(a.slot).slots[a.slot/shard.Count])
	prefetch.Add(plan, a)
	if i, found := a.totals.find(market); found {
		prefetch.Add(plan, &a.totals.sides[i])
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
	const recentRuns = 2
	prefetch.AddSlice(plan, a.ids.older[max(len(a.ids.older)-recentRuns, 0):])
	at, _ := a.ids.run(rec.ID)
	run := *at
	guessed := guess(run, rec.ID)
	found, _ := search(run, rec.ID)
	prefetch.Add(plan, &run[0])
	prefetch.Add(plan, &run[len(run)-1])
	prefetch.AddSlice(plan, run[max(min(guessed, found)-searchStride, 0):min(max(guessed, found)+searchStride+1, len(run))])
}
