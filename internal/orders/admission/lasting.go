package admission

// Nobody knows which block will take a cancel: a revocation may commit first, or a halt may last an hour. So a cancel
// is called received before its commit only if it is lasting: its orders end whatever happens meanwhile.
//
// A request that can lapse is not lasting, and nor is the replacement of a guard, which stays if the new order comes too late.
// Nor is a replacement by a guard, which a lane drops if it must carry its cancels again without their placements.
// A trading key may end first, and then takes only its own orders with it.

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// isLasting reports whether e is known to be so.
func (o *openOrders) isLasting(e *envelope.Envelope) bool {
	if e.Lapsed(math.MaxInt64) || !o.survivesSplit(e) {
		return false
	}
	for i := range e.Actions {
		if e.Cancels(i) && !o.actsInAnyBlock(e, &e.Actions[i]) {
			return false
		}
	}
	signer := tradingKeyOf(e)
	if signer == noTradingKey {
		return true
	}
	for t := range o.targetsOf(e) {
		if t.isWide() || o.signerOf(t.account, t.order) != signer {
			return false
		}
	}
	return true
}

// actsInAnyBlock lists the cancels that no block refuses or finds too old, so long as it heeds their signer.
// The setting of a safeguard is not among them, and nor is a noop.
func (o *openOrders) actsInAnyBlock(e *envelope.Envelope, a *envelope.Action) bool {
	switch a.Kind {
	case envelope.Cancel, envelope.CancelByClientID, envelope.CancelMarket, envelope.CancelAll, envelope.Quote:
		return true
	case envelope.Place:
		return e.Request == nil // A noop can void a request's modification.
	case envelope.Shrink:
		order := orderKey(accountKey(e.Account), a.Target)
		return o.keys.has(order) && !o.guards.has(order)
	}
	return false
}
