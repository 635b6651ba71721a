package book

import (
	"cmp"
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Expiring yields the orders whose expiry is at least first and below limit: soonest first, and
// then in order of arrival. No order may be added or removed meanwhile.
func (b *Book) Expiring(first, limit unit.Height) iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		b.FileExpiries()
		var heads [shard.Count]ref // the next order of each section, or zero
		for i := range heads {
			heads[i] = b.sections[i].firstExpiring(first, limit)
		}
		for {
			i := b.soonest(&heads)
			if heads[i] == 0 || !yield(Handle(heads[i])) {
				return
			}
			rec := b.orders.at(heads[i])
			heads[i] = rec.links[byExpiry].next
			if heads[i] == 0 {
				heads[i] = b.sections[i].firstExpiring(rec.Expiry+1, limit)
			}
			prefetch.Of(b.orders.at(b.orders.at(heads[i]).links[byExpiry].next))
		}
	}
}

// MarkExpired marks as dead the orders that expire before a height, or before a deadline. Expiries from
// firstDeadline on are deadlines. No order may come later that expires so soon, unless it is marked already.
func (b *Book) MarkExpired(height, firstDeadline, deadline unit.Height) {
	for h := range b.Expiring(b.markedHeight, height) {
		b.MarkDead(h)
	}
	for h := range b.Expiring(max(b.markedDeadline, firstDeadline), deadline) {
		b.MarkDead(h)
	}
	b.markedHeight = height
	b.markedDeadline = deadline
}

// MarkedBelow is a height such that every order which expires before it is marked as dead.
func (b *Book) MarkedBelow() unit.Height { return b.markedHeight }

// firstExpiring is the first of the section's orders that Expiring would yield, or zero.
func (s *section) firstExpiring(first, limit unit.Height) (r ref) {
	s.expiries.Ascend(first, func(expiry unit.Height, q *queue) bool {
		if expiry < limit {
			r = q.head
		}
		return false
	})
	return r
}

// soonest is the index of the order that comes first, if there is any.
func (b *Book) soonest(orders *[shard.Count]ref) (index int) {
	var best *record
	for i, r := range orders {
		if r == 0 {
			continue
		}
		rec := b.orders.at(r)
		if best == nil || rec.Expiry < best.Expiry || rec.Expiry == best.Expiry && rec.arrival < best.arrival {
			best = rec
			index = i
		}
	}
	return index
}

// A filing is a change to a section's queues by expiry.
type filing struct {
	order   ref
	removed bool
}

// FileExpiries brings the queues by expiry up to date with the journals. A block
// reads them only at its start, so adding or removing an order leaves them alone,
// and whatever needs them calls this first. Calling it sooner changes nothing
// but who waits: it may run beside any call that reads something else.
//
// Every staged order must have arrived, or been unstaged.
func (b *Book) FileExpiries() {
	b.LinkPostponed() // which gives them their arrival numbers
	var behind []*section
	for i := range b.sections {
		if s := &b.sections[i]; s.filed < len(s.changes) {
			behind = append(behind, s)
		}
	}
	b.Crew.Each(len(behind), func(i int) { b.fileExpiries(behind[i]) })
}

// fileExpiries files the additions first, and by arrival, which is not the order in which they were staged.
func (b *Book) fileExpiries(s *section) {
	changes := s.changes[s.filed:]
	s.filed = len(s.changes)
	for i := range changes {
		if c := &changes[i]; c.kind == added {
			s.additions = grow.Append(s.additions, arrival{order: c.order})
		}
	}
	for i := range s.additions {
		a := &s.additions[i]
		a.number = b.orders.at(a.order).arrival
	}
	// Those that were unstaged are about to be unlinked again. If they keep their places, the list is nearly in order.
	for i := 1; i < len(s.additions); i++ {
		if s.additions[i].number == notArrived {
			s.additions[i].number = s.additions[i-1].number
		}
	}
	slices.SortStableFunc(s.additions, byArrival)
	for additions := range slices.Chunk(s.additions, ordersAhead) {
		b.prefetchTails(s, additions)
		for _, a := range additions {
			b.pushExpiry(s, a.order)
			s.filings = grow.Append(s.filings, filing{order: a.order})
		}
	}
	s.additions = grow.Reuse(s.additions)

	firstRemoval := len(s.filings)
	for i := range changes {
		if c := &changes[i]; c.kind == removed {
			s.filings = grow.Append(s.filings, filing{order: c.order, removed: true})
		}
	}
	for removals := range slices.Chunk(s.filings[firstRemoval:], ordersAhead) {
		b.prefetchExpiries(removals)
		for _, f := range removals {
			b.unlinkExpiry(s, f.order)
		}
	}
}

// An arrival is an order and its number.
type arrival struct {
	number uint64
	order  ref
}

func byArrival(x, y arrival) int { return cmp.Compare(x.number, y.number) }

// unfileExpiries takes a section's queues by expiry back to a boundary.
func (b *Book) unfileExpiries(s *section, to sectionLengths) {
	for _, f := range slices.Backward(s.filings[to.filings:]) {
		if f.removed {
			b.link(s.expiring(b.orders.at(f.order).Expiry), byExpiry, f.order)
		} else {
			b.unlinkExpiry(s, f.order)
		}
	}
	s.filings = s.filings[:to.filings]
	s.filed = to.changes
}

func (b *Book) pushExpiry(s *section, r ref) { b.push(s.expiring(b.orders.at(r).Expiry), byExpiry, r) }

// expiring returns the queue for an expiry height, which the caller must leave
// with an order in it.
func (s *section) expiring(height unit.Height) *queue {
	q := s.queues[height]
	if q == nil {
		q = new(queue)
		s.queues[height] = q
		s.expiries.Set(height, q)
	}
	return q
}

func (b *Book) unlinkExpiry(s *section, r ref) {
	rec := b.orders.at(r)
	if at := rec.links[byExpiry]; at.prev != 0 && at.next != 0 {
		b.unlink(nil, byExpiry, r) // the usual case, which needs no search
		return
	}
	q := s.expiring(rec.Expiry)
	b.unlink(q, byExpiry, r)
	if q.head == 0 {
		delete(s.queues, rec.Expiry)
		s.expiries.Delete(rec.Expiry)
	}
}
