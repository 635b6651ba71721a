package book

import "github.com/halyard-exchange/halyard/protocol/unit"

// NextExpiry returns the oldest of the orders with the lowest expiry height,
// if that height is below limit.
func (b *Book) NextExpiry(limit unit.Height) Handle {
	if height, q, ok := b.expiries.Min(); ok && height < limit {
		return Handle(q.head)
	}
	return 0
}

// NextExpiryFrom is NextExpiry among the orders whose expiry is at least first.
func (b *Book) NextExpiryFrom(first, limit unit.Height) (h Handle) {
	b.expiries.Ascend(first, func(expiry unit.Height, q *queue) bool {
		if expiry < limit {
			h = Handle(q.head)
		}
		return false
	})
	return h
}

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
