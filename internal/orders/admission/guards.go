package admission

// This file finds out whether a block would carry out every replacement of an envelope that is carried as cancels only.
// It would not if the old order or the new one is a guard; see match.Terms.IsGuard.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// fallsShort reports whether e has been split, and may end fewer orders for that.
func (o *openOrders) fallsShort(e *envelope.Envelope) bool {
	return e.CancelsOnly && !o.survivesSplit(e)
}

// survivesSplit reports whether e is known to end the same orders without its placements as with them.
func (o *openOrders) survivesSplit(e *envelope.Envelope) bool {
	if !e.HasReplacement() {
		return true
	}
	account := accountKey(e.Account)
	for i := range e.Actions {
		if !e.Replaces(i) {
			continue
		}
		if !e.Cancels(i) || !o.knowsOrdersOf(o.targetOf(account, e, i)) || o.replacesGuard(account, e, i) {
			return false
		}
	}
	return true
}

// knowsOrdersOf reports whether this summary has seen what t names. An order that it has not seen may be a guard.
func (o *openOrders) knowsOrdersOf(t target) bool {
	if t.isWide() {
		return (o.keys.has(t.orders) || o.openUnder(t) > 0) && !o.mayHaveMissed(t)
	}
	return o.keys.has(t.orders)
}

// replacesGuard reports whether action i of e replaces an order that has been noted as a guard.
func (o *openOrders) replacesGuard(account key, e *envelope.Envelope, i int) bool {
	isGuard := func(id unit.ID) bool { return id != 0 && o.guards.has(orderKey(account, id)) }
	clientID, byName := e.ReplacedName(i)
	if !byName {
		return isGuard(e.Actions[i].Order.Replaces)
	}
	name := o.nameKey(account, clientID)
	if o.guards.has(name) {
		return true
	}
	if ids := o.namesakes[name]; ids != nil {
		return len(*ids) > spareIDs || slices.ContainsFunc(*ids, isGuard) // Traders would wait for a long search.
	}
	return isGuard(o.named[name])
}

// hearGuard notes the keys of the order that action i of e places, if it may be a guard.
// A replacement may inherit its old order's place in a bracket.
func (o *openOrders) hearGuard(account key, e *envelope.Envelope, i int, keys []key, until lease) {
	if match.TermsOf(&e.Actions[i].Order).IsGuard() || o.replacesGuard(account, e, i) {
		for _, k := range keys {
			o.guards.put(k, until)
		}
	}
}

// noteGuard records whether an order in the book may be a guard.
func (o *openOrders) noteGuard(order key, mayBeGuard bool) {
	if mayBeGuard {
		o.guards.put(order, forever)
	} else {
		o.guards.remove(order)
	}
}
