package hlapi

import (
	"net/http"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// A bot moves its quote with modify and keeps the cloid, so several orders have had that name. The last of them fills
// in a block that this validator's book skipped, as it does at every restart. It must not give an earlier one's end instead.
func TestAnOrderThatFilledInAGapIsNotCalledCanceled(t *testing.T) {
	for name, skipped := range map[string]bool{"control: the book followed the block": false, "the book skipped the block": true} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t).serve()
			first := v.rest(ana, buy(1, 990, named))
			moved := v.rest(ana, buy(1, 999, named, func(o *envelope.Order) { o.Replaces = first.Nonce }))
			ask := func() reading { return v.about(ana, "orderStatus", `,"oid":"0x00000000000000000000000000000007"`) }
			ask().has("order.status", "open", "order.order.oid", moved.Nonce)

			taker := v.sign(ben, sell(1, 999, ioc))
			if skipped {
				v.Decide(taker.Envelope)
			} else {
				v.commit(taker.Envelope)
			}
			v.commit()
			v.about(ana, "userFills").has("#", 1, "0.oid", moved.Nonce)

			if got := ask(); got.status == http.StatusOK && got.at("order.status") != "filled" {
				t.Errorf("order %d has filled, but its cloid's status is %q, with the oid %s and %s left of %s",
					moved.Nonce, got.at("order.status"), got.at("order.order.oid"), got.at("order.order.sz"), got.at("order.order.origSz"))
			}
		})
	}
}
