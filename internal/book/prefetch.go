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

// leaversAhead is how many orders are fetched together, before they leave their queues.
const leaversAhead = 64

// prefetchLeavers prepares for taking orders off a ladder.
func (b *Book) prefetchLeavers(d *ladder, leavers []leaver) {
	var sum uint64
	for _, l := range leavers {
		sum += b.orders.at(l.order).touch()
	}
	for _, l := range leavers {
		rec := b.orders.at(l.order)
		sum += b.levels.at(rec.level).touched + b.touchNeighbours(rec, byPrice)
	}
	var emptied [leaversAhead]*shelf
	for i, l := range leavers {
		if rec := b.orders.at(l.order); rec.links[byPrice] == (links{}) {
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

// prefetchExpiries prepares for filing changes.
func (b *Book) prefetchExpiries(changes []change) {
	var sum uint64
	for i := range changes {
		rec := b.orders.at(changes[i].order)
		sum += uint64(rec.Expiry) + uint64(rec.links[byExpiry].next)
	}
	for i := range changes {
		if changes[i].kind == removed {
			sum += b.touchNeighbours(b.orders.at(changes[i].order), byExpiry)
		}
	}
	b.prefetched += sum
}

func (b *Book) touchNeighbours(rec *record, kind int) uint64 {
	at := rec.links[kind]
	return uint64(b.orders.at(at.prev).links[kind].next + b.orders.at(at.next).links[kind].prev)
}

// PrefetchAdds prepares for using IDs and adding orders. It uses hints as scratch space.
func (b *Book) PrefetchAdds(hints []Hint) {
	sum := prefetchAccounts(hints)
	// An ID needs a search if it is not the account's highest. That is common, since the
	// cancels that were sent after it have used theirs already.
	searches := 0
	for i := range hints {
		if hints[i].ID <= hints[i].Account.ids.last {
			hints[searches], hints[i] = hints[i], hints[searches]
			searches++
		}
	}
	sum += prefetchEntries(hints[:searches])
	found := hints[:0]
	for i := range hints {
		h := &hints[i]
		sum += uint64(h.Account.Resting(h.Market, unit.Side(h.Ladder)).Untied)
	}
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

// prefetchRecords prepares for storing orders.
func (b *Book) prefetchRecords() {
	for _, r := range dueAhead(b.levels.freed) {
		b.prefetched += b.levels.at(r).touched
	}
	for _, r := range dueAhead(b.orders.freed) {
		b.prefetched += b.orders.at(r).touch()
	}
}

// prefetchRooms prepares for storing strings of about that length.
func (s *section) prefetchRooms(rooms []ref, length uint16) {
	var sum uint64
	for _, r := range rooms {
		room := s.view.bytes(r, max(length, 1))
		for i := 0; i < len(room); i += 64 {
			sum += uint64(room[i])
		}
		sum += uint64(room[len(room)-1])
	}
	s.prefetched += sum
}
