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
	index := ladderIndex(market, LadderOf(side))
	if index >= len(b.ladders) {
		return nil
	}
	d := b.ladders[index]
	committed := b.sizesBefore(d.changes)
	isDue := func(rec *record) bool {
		isListed := len(previous) > 0 && ComparePriority(rec.place(), previous[len(previous)-1]) <= 0
		return rec.arrival <= b.committed.arrivals && !isListed
	}
	var piece []Queued
	b.walkAfter(d, previous, func(r ref) bool {
		if isDue(b.orders.at(r)) {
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
		rec := b.orders.at(c.order)
		if isDue(rec) && (isLast || ComparePriority(rec.place(), piece[limit-1]) < 0) {
			piece = append(piece, b.queued(c.order, committed))
		}
	}
	slices.SortFunc(piece, ComparePriority)
	return piece
}

// walkAfter visits a ladder's linked orders in priority. It passes over none that follows the previous piece.
func (b *Book) walkAfter(d *ladder, previous []Queued, visit func(ref) bool) {
	from, _ := d.levels.first()
	if len(previous) > 0 {
		from = d.rank(previous[len(previous)-1].Price)
	}
	for rank, l := range d.levels.from(from) {
		r := b.levels.at(l).head
		if rank == from {
			r = cmp.Or(b.lastSurvivor(previous), r) // one price may have a million orders
		}
		for ; r != 0; r = b.orders.at(r).links[byPrice].next {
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
		if a := b.find(q.Account); a != nil {
			if h := a.Find(q.ID); h != 0 && b.orders.at(ref(h)).arrival == q.Arrival {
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
			if index := ladderIndex(markets[i], kind); index < len(b.ladders) {
				changed[i] = b.appendQueueChanges(changed[i], b.ladders[index])
			}
		}
	})
	return changed
}

func (b *Book) appendQueueChanges(changed []Queued, d *ladder) []Queued {
	end := len(d.changes)
	if b.lower != nil {
		end = b.lower.on(d).changes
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

// sizesBefore gives what was left of each order, and its visibility, before a ladder's latest changes altered those.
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
		was.left += c.by
		if c.kind == marked {
			was.visibility = c.was
		}
		before[c.order] = was
	}
	return before
}

// place has only what ComparePriority reads.
func (r *record) place() Queued {
	return Queued{Side: unit.Side(r.Ladder), Price: r.Price, Arrival: r.arrival}
}

// queued describes an order, with its earlier sizes if those are given.
func (b *Book) queued(r ref, earlier map[ref]sizes) Queued {
	rec := b.orders.at(r)
	was, hasChanged := earlier[r]
	if !hasChanged {
		was = rec.sizes()
	}
	q := rec.place()
	q.ID, q.Expiry, q.Tag = rec.ID, rec.Expiry, rec.Tag
	q.Account = b.owner(rec.account).address
	q.ClientID = b.ClientID(Handle(r))
	if was.visibility == Shown {
		q.Left = was.left
	}
	return q
}
