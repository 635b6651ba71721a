package book

import (
	"github.com/halyard-exchange/halyard/internal/grow"
	"github.com/halyard-exchange/halyard/internal/shard"
)

// A section is what the book holds for the accounts of one shard.
type section struct {
	accounts
	locker

	// What the shard has done within ByShard, until that merges it.
	uses     []use
	removals []removal
	history  uint64

	prefetched uint64 // see prefetch.go
	_          shard.Padding
}

// A removal is an order that its account has let go, on its way into the journal.
type removal struct {
	change
	owner  *Account
	ladder *ladder
	mix    uint64
}

// sectionOf is the section of the account in that slot.
func (b *Book) sectionOf(slot uint32) *section { return &b.sections[slot%shard.Count] }

func (b *Book) owner(slot uint32) *Account { return b.sectionOf(slot).slots[slot/shard.Count] }

// ByShard calls work for each shard, side by side. The book ends up as if they
// had been called in turn.
//
// Each call may find the accounts of its shard, read their orders and remove
// them, use their IDs, read and set their marks and deadlines, and Keep evidence
// for them. It may do nothing else: the ladders and the expiries, which shards
// have in common, still hold the removed orders until ByShard returns.
func (b *Book) ByShard(work func(shard int)) {
	b.apart = true
	b.Crew.Each(shard.Count, work)
	b.apart = false
	for i := range b.sections {
		b.merge(&b.sections[i])
	}
	var busy []*ladder
	for _, d := range b.ladders {
		if len(d.leaving) > 0 {
			busy = append(busy, d)
		}
	}
	b.Crew.Each(len(busy), func(i int) { b.dequeueLeaving(busy[i]) })
	for _, d := range busy {
		for _, l := range d.leaving {
			b.journal.changes[l.change].emptied = l.emptied
		}
		d.leaving = grow.Reuse(d.leaving)
	}
}

// A leaver is an order that the journal has as removed, and its ladder still holds.
type leaver struct {
	change         uint32 // its index in the journal
	order, emptied ref
}

// merge enters what a shard has done in the journal.
func (b *Book) merge(s *section) {
	b.journal.uses = append(b.journal.uses, s.uses...)
	b.history += s.history
	for i := range s.removals {
		r := &s.removals[i]
		r.ladder.leaving = grow.Append(r.ladder.leaving, leaver{change: uint32(len(b.journal.changes)), order: r.order})
		b.logRemoval(r)
	}
	clear(s.removals)
	s.uses, s.removals, s.history = grow.Reuse(s.uses), grow.Reuse(s.removals), 0
}

// dequeueLeaving writes only the ladder, its levels and its orders' links by
// price. It goes in the journal's order, which an undo depends on.
func (b *Book) dequeueLeaving(d *ladder) {
	for i := range d.leaving {
		if i%leaversAhead == 0 {
			b.prefetchLeavers(d, d.leaving[i:min(i+leaversAhead, len(d.leaving))])
		}
		d.leaving[i].emptied = b.dequeue(d.leaving[i].order)
	}
}
