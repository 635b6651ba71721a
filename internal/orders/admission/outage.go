package admission

// This file is for a validator that starts in a halt, as all do after a loss of power.
//
// It doubts every order that was signed before its start. But nine in ten of the cancels that have piled up name orders
// which no lane took. If all of those went first, every validator would verify them while it replays its book, and
// blocks would then take seconds to reach the few that matter. So a cancel whose order is merely in doubt is kept:
//
//   - until the book has caught up or a cut has ended the halt, since nothing can be taken before that;
//   - and after that too, if its order was signed in the halt. Only a later block can place such an order, and this
//     validator hears of those.
//
// Like any early cancel, it goes first as soon as its order appears. None of this is for a validator that has lost its
// book or missed blocks, which may learn of the order too late.

import (
	"cmp"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An outage is the gap between two cuts in which the validator started.
type outage struct {
	lastCut  unit.Time
	firstCut unit.Time // or 0 until one has committed
}

// noteCut is told of each committed cut. Started is 0 before the first tick.
func (o *outage) noteCut(cut, started unit.Time) {
	switch {
	case o.firstCut != 0:
	case started == 0 || cut < started:
		o.lastCut = cut
	default:
		o.firstCut = cut
	}
}

// doubtMayWait reports whether a cancel is better kept than carried, although its order may be open.
func (q *Queue) doubtMayWait(t target) bool {
	o := q.outage
	hasEnded := o.firstCut != 0
	isAHalt := q.isLongAgo(o.lastCut, cmp.Or(o.firstCut, q.lastTick))
	mayHaveForgotten := hasEnded && q.terms.CutTime > o.firstCut+maxBookLag // what it heard of the orders from the halt
	if !isAHalt || !q.terms.IsLevel || mayHaveForgotten || t.isWide() || q.orders.isRemembered(t) {
		return false
	}
	signed := t.order.Time()
	isFromTheHalt := signed > o.lastCut+clockSlack && (!hasEnded || signed < o.firstCut)
	awaitsBook := !hasEnded && q.orders.bookTime < o.lastCut && !q.early.isFull() // With no room to keep it, it would be refused.
	return isFromTheHalt || awaitsBook
}

// goesFirst reports whether one cancel is urgent now.
func (q *Queue) goesFirst(t target) bool { return q.orders.isUrgent(t) && !q.doubtMayWait(t) }

// isWorthCarrying is isUseful, without the doubts that may wait.
func (q *Queue) isWorthCarrying(e *envelope.Envelope) bool {
	for t := range q.orders.targetsOf(e) {
		if q.orders.mayBeOpen(t) && !q.doubtMayWait(t) {
			return true
		}
	}
	return q.setsSafeguard(e)
}

// waitsOutOutage reports whether e is kept although the lane has room for it, as it may have once it has a book.
func (q *Queue) waitsOutOutage(e *envelope.Envelope) bool {
	return q.outage.firstCut == 0 && e.OnlyCancels() && q.isUseful(e) && !q.isWorthCarrying(e)
}
