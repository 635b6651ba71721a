package hlapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

const neverPlaced = "Order was never placed…"

func TestACancelOfAnOidThatTheAccountNeverHadIsAnError(t *testing.T) {
	v := newChain(t).serve()
	bens := v.rest(ben, buy(1, 990))
	answer := v.trade(v.sign(ana, cancel(bens.Nonce))).has(first+".error", neverPlaced, first+".inForce", true)
	if strings.Contains(answer.at(first+".error"), "old order") {
		t.Errorf("a cancel is answered as a modification: %s", answer.text)
	}
	v.about(ben, "openOrders").has("#", 1)
	v.about(ana, "orderStatus", fmt.Sprintf(`,"oid":%d`, bens.Nonce)).has("status", "unknownOid", "order", "<absent>", "inForce", true)
}

func TestAModificationOfAnOidThatTheAccountNeverHadPlacesNothing(t *testing.T) {
	for _, cancelGoesAhead := range []bool{false, true} {
		v := newChain(t).serve()
		bens := v.rest(ben, buy(1, 990))
		modify := v.sign(ana, buy(1, 991, func(o *envelope.Order) { o.Replaces = bens.Nonce }))
		if cancelGoesAhead {
			v.commit(modify.WithoutPlacements())
		}
		v.trade(modify).has(first+".error", neverPlaced, first+".inForce", true, first+".canceled", "<absent>")
		v.about(ana, "openOrders").has("#", 0)
	}
}

func TestACancelThatFindsNoOrderStillEndsOneThatIsOnItsWay(t *testing.T) {
	v := newChain(t).serve()
	slow := v.sign(ana, buy(1, 990))
	v.trade(v.sign(ana, cancel(slow.Nonce))).has(first+".inForce", true)
	v.commit(slow.Envelope)
	v.about(ana, "openOrders").has("#", 0)
}

// With early acknowledgements a bot knows an oid before any block has had the order.
func TestAnOrderCanBeCancelledOrModifiedByItsOidInItsOwnBlock(t *testing.T) {
	v := newChain(t).serve()
	quotes := v.sign(ana, buy(1, 990), buy(1, 980))
	cancelled := v.send(v.sign(ana, cancel(quotes.ID(0))))
	modified := v.send(v.sign(ana, buy(1, 981, func(o *envelope.Order) { o.Replaces = quotes.ID(1) })))
	v.commit(append(v.TakeLane(), quotes.Envelope)...)
	(<-cancelled).has(first, "success")
	v.about(ana, "openOrders").has("#", 1, "0.oid", (<-modified).at(first+".resting.oid"))
}
