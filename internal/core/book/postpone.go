package book

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Orders arrive one at a time, on one goroutine. Most of them rest far from the best price, where
// their levels are not in the cache and no taker of the same block will reach them. So a ladder only
// lists such orders, and links them to their levels later, side by side with the other ladders.
// Whatever does reach that far links them first. So postponing changes nothing but speed.

// A backlog is a ladder's postponed orders, in order of arrival.
type backlog struct {
	reach         unit.Ticks // orders up to this rank are linked at once
	postponed     []newcomer
	bestPostponed unit.Ticks // the lowest rank among them
}

// A newcomer is what it takes to link an order to its level, without reading its record.
type newcomer struct {
	rank    unit.Ticks
	left    unit.Lots
	arrival uint64
	order   ref
}

// ExpectTakersUpTo says how far along a ladder the next takers will probably go. It may be called for
// different ladders side by side, if they have orders.
func (b *Book) ExpectTakersUpTo(market unit.Market, kind Ladder, price unit.Ticks) {
	d := b.ladder(market, kind)
	d.reach = d.rank(price)
}

// hides reports whether a postponed order may have priority over one that comes now with that rank.
func (l *backlog) hides(rank unit.Ticks) bool {
	return len(l.postponed) > 0 && rank >= l.bestPostponed
}

// receive links an order to its level, or postpones that.
func (b *Book) receive(d *ladder, n newcomer) {
	if !d.hides(n.rank) {
		if n.rank <= d.reach {
			b.levels.reserve(sparesAtOnce)
			b.enqueue(d, n)
			return
		}
		d.bestPostponed = n.rank
	}
	d.postponed = grow.Append(d.postponed, n)
}

// bestRank is that of the ladder's first order, postponed or not, if it has any.
func (d *ladder) bestRank() (unit.Ticks, bool) {
	rank, found := d.levels.first()
	if len(d.postponed) > 0 && (!found || d.bestPostponed < rank) {
		return d.bestPostponed, true
	}
	return rank, found
}

// linkPostponed empties one ladder's backlog.
func (b *Book) linkPostponed(d *ladder) {
	if len(d.postponed) > 0 {
		b.levels.reserve(len(d.postponed) + sparesAtOnce)
		b.enqueuePostponed(d)
	}
}

// LinkPostponed empties every backlog. Whatever needs that calls it, so calling it sooner
// changes nothing but speed. If all are empty, it writes nothing.
func (b *Book) LinkPostponed() {
	levels := 0
	for _, d := range b.ladders {
		if len(d.postponed) > 0 {
			levels += len(d.postponed) + sparesAtOnce
		}
	}
	if levels > 0 {
		b.levels.reserve(levels)
		b.byLadder(func(d *ladder) int { return len(d.postponed) }, b.enqueuePostponed)
	}
}

func (b *Book) enqueuePostponed(d *ladder) {
	for newcomers := range slices.Chunk(d.postponed, ordersAhead) {
		b.prefetchLevels(d, newcomers)
		for _, n := range newcomers {
			b.enqueue(d, n)
		}
	}
	d.postponed = grow.Reuse(d.postponed)
}
