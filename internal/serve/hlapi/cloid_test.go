package hlapi

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/unit"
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

// Promise P86. A maker requotes under one cloid, and then pulls the new quote. That second cancel misses the block.
func TestACancelByCloidIsNotAnsweredByAnEarlierCancelsEffect(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, buy(1, 990, named))
	earlier, quote := v.sign(ana, cancelNamed), v.sign(ana, buy(1, 991, named))
	answered := v.send(v.sign(ana, cancelNamed))
	pull := v.TakeLane()[0]
	v.commit(earlier.Envelope, quote.Envelope)
	v.rest(ben, sell(1, 991))
	v.commit(pull)
	(<-answered).has(first+".code", "order_closed")
}

// Promise P86. The order's clock is ahead of the cancel's, so the cancel does not reach it.
func TestACancelByCloidNamesAnOpenOrderThatItsNonceDoesNotReach(t *testing.T) {
	for _, hasOlderNamesake := range []bool{false, true} {
		v := newChain(t).serve()
		if hasOlderNamesake {
			v.rest(ana, buy(1, 989, named))
		}
		slowCancel := v.sign(ana, cancelNamed)
		order := v.rest(ana, buy(1, 990, named))
		v.commit()

		answer := v.trade(slowCancel).has(first+".code", "nonce_too_old")
		answer.says(first+".error", fmt.Sprintf("Order %d has this cloid and is still open", order.Nonce))
		if strings.Contains(string(answer.text), "already canceled") {
			t.Errorf("the order rests, and the answer is %s", answer.text)
		}
		v.trade(v.sign(ana, cancelNamed)).has(first, "success")
	}
}

func TestAModifyByCloidNamesAnOpenOrderThatItsNonceDoesNotReach(t *testing.T) {
	v := newChain(t).serve()
	m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), buy(1, 991, func(o *envelope.Order) { o.Replaces = 1 })))
	order := v.rest(ana, buy(1, 990, named))
	m.Type = eip712.Modify
	m.Items[0].Target, m.Items[0].TargetName = 0, order.Actions[0].Order.ClientID
	v.trade(signed{json: hyperliquid.SignMessage(ana, m).JSON()}).says(first+".error", "is still open")
}

// A later order that has ended, or that follows the cancel as a new quote does, is no reason to send the cancel again.
func TestACancelByCloidIsNotFaultedForSparingANewQuote(t *testing.T) {
	v := newChain(t).serve()
	slowCancel := v.sign(ana, cancelNamed)
	v.rest(ana, buy(1, 990, named))
	v.rest(ben, sell(1, 990))
	answered := v.send(slowCancel)
	v.commit(v.sign(ana, buy(1, 991, named)).Envelope)
	(<-answered).has(first+".error", neverOpen)

	answered = v.send(v.sign(ana, cancelNamed))
	delayed := v.TakeLane()[0]
	v.rest(ana, buy(1, 992, named))
	v.commit(delayed)
	(<-answered).has(first, "success")
}

func TestACancelByCloidIsNotCalledTooLateByAValidatorThatMissedItsOrder(t *testing.T) {
	v := newChain(t).serve()
	slowCancel := v.sign(ana, cancelNamed)
	v.Decide(v.sign(ana, buy(1, 990, named)).Envelope)
	v.commit()
	v.trade(slowCancel).has(first+".code", "unknown_outcome")
}

// A slowBook makes each search for an order wait.
type slowBook struct {
	Node
	asked   chan struct{}
	release chan struct{}
}

func (b slowBook) BookLag() time.Duration {
	signal(b.asked)
	<-b.release
	return 0
}

func TestSearchesForOrdersHoldUpNoOtherQuery(t *testing.T) {
	c := newChain(t)
	book := slowBook{c, make(chan struct{}, 40), make(chan struct{})}
	v := c.serve(func(s *Server) { s.Node = book })
	var searches sync.WaitGroup
	for range cap(book.asked) {
		searches.Go(func() { v.about(ana, "orderStatus", `,"oid":"`+name+`"`) })
	}
	<-book.asked
	for range cap(book.asked) {
		if v.about(ana, "clearinghouseState").is(http.StatusOK); t.Failed() {
			break
		}
	}
	close(book.release)
	searches.Wait()
}
