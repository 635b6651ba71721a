package match

// A replacement can overtake the order that it names. The book then knows nothing of that order: it may be in a bracket,
// or be a replacement itself, of an order that has filled or is still open. So from protocol 3 on, a replacement is placed
// only in the place of an order that the book has seen. However the links of a chain are lost or reordered, at most one is open.

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// isUnseen reports whether an order may be on its way, and nothing can take its place yet.
func (r *canceller) isUnseen(t *trader, id unit.ID) bool {
	return r.ids.pastClaim(t, id) == granted && !r.canBeReplacedAhead(t, id)
}

// canBeReplacedAhead reports whether a replacement may take the place of an order that has yet to use its ID.
func (r *canceller) canBeReplacedAhead(t *trader, id unit.ID) bool {
	if !r.hasProtocol3() {
		return true
	}
	a, isArriving := r.arrivalsAt(t.desk).byID[subject{t, id}]
	return isArriving && a.standsAlone()
}

// dropAsUnseen ends a replacement whose old order is unseen. As with one that comes too late, its cancel waits for that order
// and spares a guard. The mark lasts for as long as a copy of the replacement can come: see wasDroppedAsUnseen.
func (r *canceller) dropAsUnseen(p *placement, c claim) {
	t, target := p.trader, p.order.Replaces
	if r.mayAwait(t) {
		t.desk.noteUnheeded(p.Envelope)
		r.ids.mark(t, book.AwaitedLate(target), max(target+1, p.id))
	} else {
		r.cancelOrder(t, target, refusal.Replaced)
	}
	if c.fresh() {
		r.conclude(p, block.Dropped, refusal.OrderUnseen)
	}
}

// wasDroppedAsUnseen reports whether p is a copy of such a replacement. The guard that it spared may have come since.
func (r *canceller) wasDroppedAsUnseen(p *placement, c claim) bool {
	return c == repeated && r.hasProtocol3() && p.id <= r.book.Marked(p.trader.Account, book.AwaitedLate(p.order.Replaces))
}

// replaceInTurn is replace, except that the links of a chain that share a block run in the order in which they were signed.
// They may have come by different lanes. One that has waited meets the book straight after the link that it waited for.
func (r *canceller) replaceInTurn(p placement) {
	t, d := p.trader, p.trader.desk
	if r.isAheadOfItsLink(&p) {
		link := subject{t, p.order.Replaces}
		d.arrivals.waiting[link] = append(d.arrivals.waiting[link], p)
		return
	}
	r.replace(p)
	for due := d.takeWaiting(t, p.id); len(due) > 0; due = due[1:] {
		next := due[0]
		next.position = p.position
		r.replace(next)
		due = append(due, d.takeWaiting(t, next.id)...)
	}
}

// isAheadOfItsLink reports whether p names an earlier replacement that this block is sure to run, and has yet to.
func (r *canceller) isAheadOfItsLink(p *placement) bool {
	t, target := p.trader, p.order.Replaces
	if target >= p.id || !r.isUnseen(t, target) {
		return false
	}
	a, isArriving := r.arrivalsAt(t.desk).byID[subject{t, target}]
	return isArriving && a.in.Request == nil && a.in.Replaces(a.index) && !r.targetIsEarly(a.order.Replaces)
}

// takeWaiting returns the replacements that wait for the one with that ID.
func (d *desk) takeWaiting(t *trader, id unit.ID) []placement {
	if d.arrivals == nil {
		return nil
	}
	waiting := d.arrivals.waiting[subject{t, id}]
	delete(d.arrivals.waiting, subject{t, id})
	return waiting
}
