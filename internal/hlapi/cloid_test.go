package hlapi

import (
	"net/http"
	"strings"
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

// The cancel finds no order, but it stays in force. Clients choose their exception by the stock text, so that must remain.
func TestACancelByCloidThatOvertakesItsOrderSaysThatItStillCancels(t *testing.T) {
	v := newChain(t).serve()
	order := v.sign(ana, buy(1, 990, named))
	answer := v.trade(v.sign(ana, cancelNamed))
	v.commit(order.Envelope)
	v.about(ana, "openOrders").has("#", 0)

	answer.has("status", "ok", first+".code", "order_closed", first+".error", neverOpen, first+".inForce", true)
	answer.says(first+".error", "is still on its way will be canceled when it arrives")

	tooLate := v.trade(v.sign(ana, cancel(order.Nonce))).has(first+".code", "order_closed")
	if strings.Contains(string(tooLate.text), "inForce") {
		t.Errorf("a cancel by oid that came too late can do nothing more, but its answer is %s", tooLate.text)
	}
}
