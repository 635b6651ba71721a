package admission

// This file tells a cancel that has been long on its way from the replay of one that has done its work.

import "github.com/halyard-exchange/halyard/protocol/envelope"

// An Effect is what the cancels of an old envelope would do to the book.
type Effect uint8

const (
	// EndsNothing is the effect of cancels whose orders have ended.
	EndsNothing Effect = iota
	// MayEndOrders is that of a cancel that cannot be told from a replay. Such is any cancel of a market or of
	// everything while its account has orders, since the summary does not know their markets or their age.
	MayEndOrders
	// EndsAnOrder is that of a cancel that names an open order, by its ID or its client ID.
	EndsAnOrder
)

// Appraise returns the greatest effect of any cancel in e, which is older than the nonce window.
func (q *Queue) Appraise(e *envelope.Envelope) Effect {
	effect := EndsNothing
	for t := range q.orders.targetsOf(e) {
		effect = max(effect, q.orders.effectOf(t, e))
	}
	return effect
}

func (o *openOrders) effectOf(t target, e *envelope.Envelope) Effect {
	if !o.mayBeOpen(t) {
		return EndsNothing
	}
	// With no book, every order that there ever was may be open.
	isKnown := o.hasBook || o.keys.has(t.orders)
	if !t.isWide() && isKnown {
		return EndsAnOrder
	}
	since, isNameInUse := o.namedSince[t.orders]
	switch {
	case !isNameInUse:
		return MayEndOrders
	case since < e.ID(0):
		return EndsAnOrder
	}
	// The client ID has been used again since, and a cancel never reaches an order that was signed after it.
	return EndsNothing
}
