package book

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// NextExpiry returns the oldest of the orders with the lowest expiry height,
// if that height is below limit.
func (b *Book) NextExpiry(limit unit.Height) Handle {
	b.FileExpiries()
	if height, q, ok := b.expiries.Min(); ok && height < limit {
		return Handle(q.head)
	}
	return 0
}

// NextExpiryFrom is NextExpiry among the orders whose expiry is at least first.
func (b *Book) NextExpiryFrom(first, limit unit.Height) (h Handle) {
	b.FileExpiries()
	b.expiries.Ascend(first, func(expiry unit.Height, q *queue) bool {
		if expiry < limit {
			h = Handle(q.head)
		}
		return false
	})
	return h
}

// Expiring yields the orders whose expiry is at least first and below limit, soonest first.
// The book must not change meanwhile.
func (b *Book) Expiring(first, limit unit.Height) iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		b.FileExpiries()
		b.expiries.Ascend(first, func(expiry unit.Height, q *queue) bool {
			if expiry >= limit {
				return false
			}
			for r := q.head; r != 0; r = b.orders.at(r).links[byExpiry].next {
				if !yield(Handle(r)) {
					return false
				}
			}
			return true
		})
	}
}

// FileExpiries brings the queues by expiry up to date with the journal. A block
// reads them only at its start, so adding or removing an order leaves them alone,
// and whatever needs them calls this first. Calling it sooner changes nothing
// but who waits: it may run beside any call that reads something else.
func (b *Book) FileExpiries() {
	j := &b.journal
	for changes := range slices.Chunk(j.changes[j.filed:], leaversAhead) {
		b.prefetchExpiries(changes)
		for i := range changes {
			switch c := &changes[i]; c.kind {
			case added:
				b.pushExpiry(c.order)
			case removed:
				b.unlinkExpiry(c.order)
			}
		}
	}
	j.filed = len(j.changes)
}

// unfileExpiries takes the queues by expiry back to the first n changes.
func (b *Book) unfileExpiries(n int) {
	for j := &b.journal; j.filed > n; j.filed-- {
		switch c := &j.changes[j.filed-1]; c.kind {
		case added:
			b.unlinkExpiry(c.order)
		case removed:
			b.link(b.expiring(b.orders.at(c.order).Expiry), byExpiry, c.order)
		}
	}
}

func (b *Book) pushExpiry(r ref) { b.push(b.expiring(b.orders.at(r).Expiry), byExpiry, r) }

// expiring returns the queue for an expiry height, which the caller must leave
// with an order in it.
func (b *Book) expiring(height unit.Height) *queue {
	q, ok := b.expiries.Get(height)
	if !ok {
		q = new(queue)
		b.expiries.Set(height, q)
	}
	return q
}

func (b *Book) unlinkExpiry(r ref) {
	rec := b.orders.at(r)
	if at := rec.links[byExpiry]; at.prev != 0 && at.next != 0 {
		b.unlink(nil, byExpiry, r) // the usual case, which needs no search
		return
	}
	q := b.expiring(rec.Expiry)
	b.unlink(q, byExpiry, r)
	if q.head == 0 {
		b.expiries.Delete(rec.Expiry)
	}
}
