package book

import (
	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Every order is in two structures: the section of its account's shard, and a ladder. Each section and
// each ladder keeps its own journal. So the sections can be changed, committed and undone side by side,
// and so can the ladders.

// A section is what the book holds for the accounts of one shard.
type section struct {
	accounts
	locker
	journal
	expiries     btree.Map[unit.Height, *queue] // see FileExpiries
	queues       map[unit.Height]*queue         // the same, and quicker to search
	spareRecords []ref
	held         []garbage // kept from reuse while a checkpoint may read it

	// What the shard has done within ByShard, until that merges it.
	sums    sums
	leavers []leaver

	_ shard.Padding
}

// A leaver is an order that its account has let go, and that its ladder still holds.
type leaver struct {
	order  ref
	ladder uint32 // see ladderIndex
}

// sectionOf is the section of the account in that slot.
func (b *Book) sectionOf(slot uint32) *section { return &b.sections[slot%shard.Count] }

func (b *Book) owner(slot uint32) *Account { return b.sectionOf(slot).slots[slot/shard.Count] }

// sumsOf is where a change to an account is counted.
func (b *Book) sumsOf(a *Account) *sums {
	if b.sharded {
		return &b.sectionOf(a.slot).sums
	}
	return &b.sums
}

// Reserve lets the next ByShard stage that many orders. The storage of records cannot grow while
// several goroutines read it.
func (b *Book) Reserve(orders int) { b.orders.reserve(orders + shard.Count*sparesAtOnce) }

// ByShard calls work for each shard, side by side. The book ends up as if they
// had been called in turn.
//
// Each call may find the accounts of its shard, read their orders and remove them, use their
// IDs, read and set their marks, deadlines and deferred work, and Keep evidence and Stage orders for them. It may
// also call BestPrice. It may do nothing else: the ladders, which shards have in common, still hold
// the removed orders until ByShard returns.
func (b *Book) ByShard(work func(shard int)) {
	b.LinkPostponed()
	b.sharded = true
	b.Crew.Each(shard.Count, work)
	b.sharded = false
	for i := range b.sections {
		b.merge(&b.sections[i])
	}
	b.byLadder(func(d *ladder) int { return len(d.leaving) }, b.dequeueLeaving)
}

// merge adds a shard's sums to the book's, and tells the ladders which orders it has removed.
func (b *Book) merge(s *section) {
	b.count += s.sums.count
	b.digest += s.sums.digest
	b.history += s.sums.history
	s.sums = sums{}
	for _, l := range s.leavers {
		d := b.ladders[l.ladder]
		d.leaving = grow.Append(d.leaving, l.order)
	}
	s.leavers = grow.Reuse(s.leavers)
}

// byLadder does work, side by side, on each ladder that has a load. The work may write only
// that ladder, its levels, and its orders' sizes and links by price.
func (b *Book) byLadder(load func(*ladder) int, work func(*ladder)) {
	var busy []*ladder
	for _, d := range b.ladders {
		if load(d) > 0 {
			busy = append(busy, d)
		}
	}
	b.Crew.Each(len(busy), func(i int) { work(busy[i]) })
}

func (b *Book) dequeueLeaving(d *ladder) {
	for i, r := range d.leaving {
		if i%ordersAhead == 0 {
			b.prefetchLeavers(d, d.leaving[i:min(i+ordersAhead, len(d.leaving))])
		}
		b.leave(d, r)
	}
	d.leaving = grow.Reuse(d.leaving)
}
