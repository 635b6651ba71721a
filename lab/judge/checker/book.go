package checker

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A book is the orders that committed outcomes say are resting. It matches nothing.
// A nil book is one that cannot be known.
type book struct {
	// By part, so that goroutines can change different parts at once. The best price has the least key.
	sides [parts]map[bookSide]*btree.Map[unit.Ticks, *level]
}

type bookSide struct {
	market unit.Market
	side   unit.Side
}

func (s bookSide) part() int { return (2*int(s.market) + int(s.side)) % parts }

// A level is the orders at one price, by the block in which they came to rest. Within
// a block, outcomes give the true order only among those of one account.
type level struct {
	queue   []*order // some may have left
	live    int
	started *order // the last to fill, which so showed itself to be first
}

func newBook() *book {
	b := new(book)
	for part := range b.sides {
		b.sides[part] = map[bookSide]*btree.Map[unit.Ticks, *level]{}
	}
	return b
}

// rank is least for the best price on a side.
func rank(side unit.Side, price unit.Ticks) unit.Ticks {
	if side == unit.Buy {
		return -price
	}
	return price
}

func (b *book) levels(m unit.Market, side unit.Side) *btree.Map[unit.Ticks, *level] {
	key := bookSide{m, side}
	sides := b.sides[key.part()]
	if sides[key] == nil {
		sides[key] = new(btree.Map[unit.Ticks, *level])
	}
	return sides[key]
}

func (o *order) booked() bool { return o.level != nil }

func (b *book) add(o *order) {
	levels, key := b.levels(o.market, o.side), rank(o.side, o.price)
	l, ok := levels.Get(key)
	if !ok {
		l = new(level)
		levels.Set(key, l)
	}
	l.queue, l.live, o.level = append(l.queue, o), l.live+1, l
}

func (b *book) remove(o *order) {
	if b == nil || !o.booked() {
		return
	}
	l := o.level
	o.level = nil
	if l.live--; l.live == 0 {
		b.levels(o.market, o.side).Delete(rank(o.side, o.price))
	} else if len(l.queue) > 2*l.live {
		l.queue = slices.DeleteFunc(l.queue, func(o *order) bool { return !o.booked() })
	}
}

// best is an order at the best price on one side, or nil.
func (b *book) best(m unit.Market, side unit.Side) *order {
	_, l, ok := b.levels(m, side).Min()
	if !ok {
		return nil
	}
	for !l.queue[0].booked() {
		l.queue = l.queue[1:]
	}
	return l.queue[0]
}

// hadBetterThan reports whether an order at a better price than o's has rested from before block h until now.
// No taker of that block can then have got as far as o.
func (b *book) hadBetterThan(o *order, h unit.Height) (found bool) {
	if b == nil {
		return false
	}
	b.levels(o.market, o.side).Scan(func(key unit.Ticks, l *level) bool {
		if key >= rank(o.side, o.price) {
			return false
		}
		found = slices.ContainsFunc(l.queue, func(other *order) bool { return other.booked() && other.rested < h })
		return !found
	})
	return found
}

// offers reports whether a taker on that side would find so many lots within its limit.
func (b *book) offers(m unit.Market, side unit.Side, limit unit.Ticks, lots unit.Lots) bool {
	b.levels(m, side.Opposite()).Scan(func(_ unit.Ticks, l *level) bool {
		for _, o := range l.queue {
			if o.booked() && side.Accepts(limit, o.price) {
				lots -= o.size - o.filled
			}
		}
		return lots > 0
	})
	return lots <= 0
}

// meet notes that maker fills, and returns an order that was surely ahead of it, or nil.
func (b *book) meet(maker *order) *order {
	key, l, ok := b.levels(maker.market, maker.side).Min()
	if !ok || key > rank(maker.side, maker.price) {
		return nil
	}
	if key < rank(maker.side, maker.price) {
		return b.best(maker.market, maker.side)
	}
	if l.started != nil && l.started.booked() && l.started != maker {
		return l.started
	}
	l.started = maker
	for _, o := range l.queue {
		if o == maker || o.rested > maker.rested {
			break
		}
		// A maker that is about to be dropped has left the queue, and with it its place.
		if o.booked() && (o.rested < maker.rested || o.owner == maker.owner && maker.booked()) {
			return o
		}
	}
	return nil
}
