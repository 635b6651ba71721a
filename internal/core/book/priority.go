package book

// This file shows a market's bids and asks order by order, for whoever keeps a copy of them.
// It only reads the ladders and their journals, so it costs nothing until it is called.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Queued order is a bid or an ask, with its place in the queue at its price.
type Queued struct {
	ID       unit.ID
	Arrival  uint64 // no other order of the book has had it, and the lowest at a price fills first
	Price    unit.Ticks
	Left     unit.Lots // 0 if the order is not in the depth
	Expiry   unit.Height
	ClientID unit.ClientID
	Account  unit.Address
	Tag      uint16
	Side     unit.Side
}

// ComparePriority orders bids before asks, and each side as it would fill.
func ComparePriority(x, y Queued) int {
	switch {
	case x.Side != y.Side:
		return cmp.Compare(LadderOf(x.Side), LadderOf(y.Side))
	case x.Price == y.Price:
		return cmp.Compare(x.Arrival, y.Arrival)
	case x.Side == unit.Buy:
		return cmp.Compare(y.Price, x.Price)
	}
	return cmp.Compare(x.Price, y.Price)
}

// NextInQueue lists one side of the committed book, in priority, a piece at a time. It returns about limit orders
// that follow the previous piece, and none at the end. It may run beside Depth.
//
// The book may change between two pieces. Every order that is committed throughout is then still in one of them.
func (b *Book) NextInQueue(market unit.Market, side unit.Side, previous []Queued, limit int) []Queued {
	d := b.findLadder(market, LadderOf(side))
	if d == nil {
		return nil
	}
	committed := b.sizesBefore(d.changes)
	isDue := func(r ref) bool {
		isListed := len(previous) > 0 && ComparePriority(b.standing(r), previous[len(previous)-1]) <= 0
		return b.orders.place(r).arrival <= b.committed.arrivals && !isListed
	}
	var piece []Queued
	b.walkAfter(d, previous, func(r ref) bool {
		if isDue(r) {
			piece = append(piece, b.queued(r, committed))
		}
		return len(piece) < limit
	})

	// An order that a speculation has removed is in no level, and is still committed.
	isLast := len(piece) < limit
	for _, c := range d.changes {
		if c.kind != removed {
			continue
		}
		if isDue(c.order) && (isLast || ComparePriority(b.standing(c.order), piece[limit-1]) < 0) {
			piece = append(piece, b.queued(c.order, committed))
		}
	}
	slices.SortFunc(piece, ComparePriority)
	return piece
}

// walkAfter visits a ladder's linked orders in priority. It passes over none that follows the previous piece.
func (b *Book) walkAfter(d *ladder, previous []Queued, visit func(ref) bool) {
	from := d.lowest
	if len(previous) > 0 {
		from = d.kind.rank(previous[len(previous)-1].Price)
	}
	for at := d.ranks.next(from); at != noRank; at = d.ranks.next(at + 1) {
		r := d.levels.find(at.key()).head
		if at == from {
			r = cmp.Or(b.lastSurvivor(previous), r) // one price may have a million orders
		}
		for ; r != 0; r = b.orders.place(r).next {
			if !visit(r) {
				return
			}
		}
	}
}

// lastSurvivor is the last of a piece's orders at its last price that is still in its level, or zero.
func (b *Book) lastSurvivor(piece []Queued) ref {
	for _, q := range slices.Backward(piece) {
		if q.Price != piece[len(piece)-1].Price {
			break
		}
		if a := b.Known(q.Account); a != nil {
			if h := a.Find(q.ID); h != 0 && b.orders.place(ref(h)).arrival == q.Arrival {
				return ref(h)
			}
		}
	}
	return 0
}

// QueueChanges lists, for each of the markets, the bids and asks that the next Commit will change, as it will leave them.
// An order may be listed more than once, and its last entry then counts.
func (b *Book) QueueChanges(markets []unit.Market) [][]Queued {
	b.LinkPostponed()
	changed := make([][]Queued, len(markets))
	b.Crew.Each(len(markets), func(i int) {
		for _, kind := range []Ladder{Bids, Asks} {
			if d := b.findLadder(markets[i], kind); d != nil {
				changed[i] = b.appendQueueChanges(changed[i], d)
			}
		}
	})
	return changed
}

func (b *Book) appendQueueChanges(changed []Queued, d *ladder) []Queued {
	end := len(d.changes)
	if b.lower != nil {
		end = d.lower
	}
	atEnd := b.sizesBefore(d.changes[end:])
	changed = slices.Grow(changed, end)
	for _, c := range d.changes[:end] {
		q := b.queued(c.order, atEnd)
		if c.kind == removed {
			q.Left = 0
		}
		changed = append(changed, q)
	}
	return changed
}

// sizesBefore gives what was left of each order, and whether it was shown, before a ladder's latest changes altered those.
func (b *Book) sizesBefore(latest []ladderChange) map[ref]sizes {
	before := map[ref]sizes{}
	for _, c := range slices.Backward(latest) {
		if c.kind == added || c.kind == removed {
			continue
		}
		was, seen := before[c.order]
		if !seen {
			was = b.orders.at(c.order).sizes()
		}
		switch {
		case c.kind.shrinks():
			was.left += c.lots
		case c.sign > 0:
			was.visibility = Hidden
		case c.sign < 0:
			was.visibility = Shown
		}
		before[c.order] = was
	}
	return before
}

// standing has only what ComparePriority reads.
func (b *Book) standing(r ref) Queued {
	rec := b.orders.at(r)
	return Queued{Side: unit.Side(rec.Ladder), Price: rec.Price, Arrival: b.orders.place(r).arrival}
}

// queued describes an order, with its earlier sizes if those are given.
func (b *Book) queued(r ref, earlier map[ref]sizes) Queued {
	rec := b.orders.at(r)
	was, hasChanged := earlier[r]
	if !hasChanged {
		was = rec.sizes()
	}
	q := b.standing(r)
	q.ID, q.Expiry, q.Tag = rec.ID, rec.Expiry, rec.Tag
	q.Account = b.owner(rec.account).address
	q.ClientID = b.ClientID(Handle(r))
	if was.visibility == Shown {
		q.Left = was.left
	}
	return q
}
