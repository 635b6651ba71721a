package match

// A native client chooses its orders' IDs, so its cancel of an ID that no block has had has simply overtaken the order.
// Hyperliquid's clients learn an ID from an answer. If a request names one that its account has never used, the order
// is more likely to be another account's, or the ID mistyped. Such a cancel must not be said to have ended an order,
// and such a modification must not place one.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// cancelUnknown reports whether e is a request whose target neither this block nor an earlier one has had.
// It then uses that ID up, in case the order is on its way after all. The outcome's reason says that no order was found.
func (r *canceller) cancelUnknown(t *trader, e *envelope.Envelope, target unit.ID) bool {
	if e.Request == nil || r.isProtocol1() {
		return false
	}
	isKnown := t.Find(target) != 0 || r.book.Used(t.Account, target) || r.isInBlock(t, target)
	if isKnown || !r.ids.claimTarget(t, target).fresh() {
		return false
	}
	r.report(t, block.Outcome{ID: target, Status: block.Cancelled, Reason: refusal.OrderClosed}, Terms{})
	return true
}
