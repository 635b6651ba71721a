package admission

// This file tells a cancel that has been long on its way from the replay of one that has done its work.

import "github.com/halyard-exchange/halyard/protocol/envelope"

// An Effect is what the cancels of an envelope would do to the book.
type Effect uint8

const (
	// EndsNothing is the effect of cancels whose orders have ended.
	EndsNothing Effect = iota
	// MayEndOrders is that of a cancel for which the validator has no book to judge by, and that
	// of a wide one that reaches no order in the book while the account has others on their way.
	MayEndOrders
	// MayEndUnseenOrders is that of a cancel of orders from a time that the book has yet to reach.
	MayEndUnseenOrders
	// EndsAnOrder is that of a cancel that reaches an open order.
	EndsAnOrder
)

// Appraise returns the greatest effect of any cancel in e.
func (q *Queue) Appraise(e *envelope.Envelope) Effect {
	effect := EndsNothing
	for t := range q.orders.targetsOf(e) {
		effect = max(effect, q.orders.effectOf(t))
	}
	return effect
}

func (o *openOrders) effectOf(t target) Effect {
	switch {
	case !o.mayBeOpen(t):
		return EndsNothing
	case t.isWide():
		return o.effectOfWide(t)
	case o.isRemembered(t):
		return EndsAnOrder
	case o.hasBook:
		return MayEndUnseenOrders
	}
	return MayEndOrders // With no book, every order that there ever was may be open.
}

// effectOfWide is effectOf for a wide cancel whose orders may be open.
func (o *openOrders) effectOfWide(t target) Effect {
	bookTrails := o.hasBook && o.mayHaveMissed(t)
	bookMayLackOrders := !o.hasBook || o.fetchedTime > o.bookTime || o.isRemembered(t)
	switch {
	case bookTrails && !o.hasAllOrdersBefore(t.signed):
		return MayEndUnseenOrders
	case o.hasOlderOrder(t):
		return EndsAnOrder
	case bookMayLackOrders:
		return MayEndOrders
	}
	return EndsNothing
}
