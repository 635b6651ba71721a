package match

// After a move of the index, many of a block's post-only orders cross the book and are dropped. Only that verdict needs
// the order's turn. Taking the order out of its account reads memory that is in another core's cache, so it waits until
// the makers' passes are over, and the desks then do it side by side.
//
// No result depends on that, because nothing reads the account meanwhile. An approved order's turn does not. An account
// with any other order in those passes does not wait. And a turn that removes a resting order catches up first.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// crossings is what the makers' passes know of the post-only orders that they drop.
type crossings struct {
	liveFronts []liveFront // by demandIndex
	removals   int         // how often catchUp has been called
	waiting    int         // the orders in the desks' lists
}

// A liveFront says that the first order at a price was not over, after so many removals. It stays first until the next.
type liveFront struct {
	price    unit.Ticks
	removals int
}

// takeMakersTurn is takeTurn before the block's first trade. An approved order would pass its checks again,
// so a post-only one that meets a live order is dropped without them.
func (r *placer) takeMakersTurn(t *turn) {
	if wouldCross := t.approved() && t.firstPass == postOnlyPass && r.needsItsPlacement(t); !wouldCross {
		r.takeTurn(t)
		return
	}
	if r.protector.hasPulled || !r.meetsLiveOrder(&t.staged) {
		r.catchUp()
		r.takeTurn(t)
		return
	}
	d := &r.desks[t.desk]
	d.rested = append(d.rested, restedOrder{t.placement, t.trader, true})
	if t.mayWait {
		d.crossed = append(d.crossed, t.staged.Handle)
		r.crossings.waiting++
	} else {
		r.book.Unstage(t.staged.Handle)
	}
}

// meetsLiveOrder reports whether the first order that a staged one crosses is not over.
func (r *placer) meetsLiveOrder(o *book.Staged) bool {
	c, side := &r.crossings, unit.Side(o.Ladder)
	if c.liveFronts == nil {
		c.liveFronts = make([]liveFront, len(r.forecasts))
	}
	opposite := book.LadderOf(side.Opposite())
	best, _ := r.book.BestPrice(o.Market, opposite)
	known, now := &c.liveFronts[demandIndex(o.Market, side)], liveFront{best, c.removals}
	if *known != now {
		if r.walker.isOver(r.book.First(o.Market, opposite)) {
			return false
		}
		*known = now
	}
	return true
}

// letDropsWait marks the turns of one account, unless the makers' passes will test one of its orders against the others.
func letDropsWait(turns []turn) {
	mayWait := !slices.ContainsFunc(turns, func(t turn) bool { return !t.approved() && t.firstPass != takersPass })
	for i := range turns {
		turns[i].mayWait = mayWait
	}
}

// catchUp comes before a turn removes a resting order, which reads its owner's other orders and changes a ladder's front.
func (r *frame) catchUp() {
	if r.crossings.removals++; r.crossings.waiting > 0 {
		for i := range r.desks {
			r.unstageCrossedAt(&r.desks[i])
		}
		r.crossings.waiting = 0
	}
}

// unstageCrossed ends the makers' passes.
func (r *frame) unstageCrossed() {
	if r.crossings.waiting > 0 {
		r.byShard(r.unstageCrossedAt)
		r.crossings.waiting = 0
	}
}

func (r *frame) unstageCrossedAt(d *desk) {
	for some := range slices.Chunk(d.crossed, dropsAhead) {
		r.prefetchCrossing(some)
		for _, h := range some {
			r.book.Unstage(h)
		}
	}
	d.crossed = d.crossed[:0]
}
