package book

import "github.com/halyard-exchange/halyard/protocol/unit"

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

	// For an order to add.
	Market unit.Market
	Ladder Ladder
	Price  unit.Ticks

	run   []entry
	shelf *shelf
	ref   ref
}

// PrefetchCancels prepares for finding and removing orders. It uses hints as scratch space.
func (b *Book) PrefetchCancels(hints []Hint) {
	sum := prefetchAccounts(hints)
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
	found := hints[:0]
	for i := range hints {
		if at, ok := search(hints[i].run, hints[i].ID); ok && hints[i].run[at].order != 0 {
			found = append(found, Hint{ref: hints[i].run[at].order})
		}
	}
	for i := range found {
		sum += b.orders.at(found[i].ref).touch()
	}
	for i := range found {
		rec := b.orders.at(found[i].ref)
		sum += b.levels.at(rec.level).touched
		for kind, l := range rec.links { // in half of all records, the two kinds are on different lines
			sum += uint64(b.orders.at(l.prev).links[kind].next + b.orders.at(l.next).links[kind].prev)
		}
	}
	b.prefetched += sum + b.prefetchShelves(found)
}

// prefetchShelves prepares for removing the levels of orders that are alone at their price.
func (b *Book) prefetchShelves(orders []Hint) (sum uint64) {
	for i := range orders {
		if rec := b.orders.at(orders[i].ref); rec.links[byPrice] == (links{}) {
			d := b.ladders[ladderIndex(rec.Market, rec.Ladder)]
			orders[i].shelf = d.levels.byKey[d.rank(rec.Price)>>shelfBits]
		}
	}
	for i := range orders {
		if sh := orders[i].shelf; sh != nil {
			sum += uint64(sh[0] + sh[shelfWidth-1])
		}
	}
	return sum
}

// PrefetchAdds prepares for using IDs and adding orders. It uses hints as scratch space.
func (b *Book) PrefetchAdds(hints []Hint) {
	sum, found := prefetchAccounts(hints), hints[:0]
	for i := range hints {
		if h := &hints[i]; ladderIndex(h.Market, h.Ladder) < len(b.ladders) {
			d := b.ladders[ladderIndex(h.Market, h.Ladder)]
			rank := d.rank(h.Price)
			if sh, ok := d.levels.byKey[rank>>shelfBits]; ok {
				found = append(found, Hint{shelf: sh, ref: ref(rank & (shelfWidth - 1))})
			}
		}
	}
	for i := range found {
		found[i].ref = found[i].shelf[found[i].ref]
	}
	for i := range found {
		found[i].ref = b.levels.at(found[i].ref).tail
	}
	for i := range found {
		sum += uint64(b.orders.at(found[i].ref).links[byPrice].next)
	}
	b.prefetched += sum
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

// reuseAhead is how many freed records or strings are fetched together, before
// they are reused.
const reuseAhead = 16

// dueAhead returns the freed refs to fetch before the next is taken: usually none.
func dueAhead(freed []ref) []ref {
	if n := len(freed); n > 0 && n%reuseAhead == 0 {
		return freed[n-reuseAhead:]
	}
	return nil
}

// prefetchRoom prepares for storing orders with evidence of about that length.
func (b *Book) prefetchRoom(length uint16) {
	var sum uint64
	for _, r := range dueAhead(b.levels.freed) {
		sum += b.levels.at(r).touched
	}
	for _, r := range dueAhead(b.orders.freed) {
		sum += b.orders.at(r).touch()
	}
	class, _ := sizeClass(length)
	for _, r := range dueAhead(b.evidence.freed[class]) {
		room := b.evidence.bytes(r, max(length, 1))
		for i := 0; i < len(room); i += 64 {
			sum += uint64(room[i])
		}
		sum += uint64(room[len(room)-1])
	}
	b.prefetched += sum
}
