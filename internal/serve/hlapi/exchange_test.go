package hlapi

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	statusesAt = "response.data.statuses."
	first      = statusesAt + "0"
	neverOpen  = "Order was never placed, already canceled, or filled.…"
)

func TestAnOrderIsAnsweredByItsBlock(t *testing.T) {
	v := newChain(t).serve()
	asks := v.sign(ana, sell(1, 1001, named), sell(2, 1004))
	answer := v.send(asks)
	if len(answer) > 0 {
		t.Fatalf("answered before any block: %s", (<-answer).text)
	}
	v.commit()
	(<-answer).is(http.StatusOK).has("status", "ok", "response.type", "order", "height", 2,
		first+".resting.oid", asks.ID(0), first+".resting.cloid", name, statusesAt+"1.resting.oid", asks.ID(1))

	batch := v.sign(ben, buy(1, 1001, postOnly), buy(1, 990, ioc), buy(2, 1010), buy(5, 1004, ioc), buy(1, 999))
	v.trade(batch).has(
		first+".error", "Post only order would have immediately matched,…",
		statusesAt+"1.error", "Order could not immediately match against any resting orders.…",
		statusesAt+"2.filled.totalSz", 2, statusesAt+"2.filled.avgPx", 1002.5, statusesAt+"2.filled.oid", batch.ID(2),
		statusesAt+"3.filled.totalSz", 1, statusesAt+"3.filled.avgPx", 1004,
		statusesAt+"4.resting.oid", batch.ID(4))
}

func TestTheAnswerIsTheOrdersLastWordInItsBlock(t *testing.T) {
	v := newChain(t).serve()
	answer := v.send(v.sign(ana, sell(1, 1001), sell(2, 1002)))
	v.commit(v.sign(ben, buy(2, 1002)).Envelope)
	(<-answer).has(first+".filled.totalSz", 1, statusesAt+"1.resting.oid", "…")

	order := v.sign(ana, sell(1, 1050))
	answer = v.send(order)
	v.commit(v.sign(ana, cancel(order.ID(0))).Envelope)
	(<-answer).has(first+".code", "order_closed")
}

func TestACancelSucceedsOnlyIfItEndedAnOrder(t *testing.T) {
	v := newChain(t).serve()
	asks := v.rest(ana, sell(1, 1001), sell(1, 1002), sell(1, 1003, named))
	v.rest(ben, buy(1, 1001))
	v.trade(v.sign(ana, cancel(asks.ID(0)), cancel(asks.ID(1)))).has("response.type", "cancel", first+".error", neverOpen, statusesAt+"1", "success")
	v.trade(v.sign(ana, cancelNamed)).has(first, "success")
	v.trade(v.sign(ana, cancelNamed)).has(first+".error", neverOpen)
}

func TestAnOrderThatWasReplacedIsNotCalledCancelled(t *testing.T) {
	v := newChain(t).serve()
	old := v.rest(ana, sell(1, 1001))
	replaces := func(o *envelope.Order) { o.Replaces = old.ID(0) }
	late := v.sign(ana, cancel(old.ID(0)))
	answer := v.send(late)
	v.TakeLane() // the cancel is slow

	edit := v.sign(ana, sell(1, 1002, replaces))
	v.trade(edit).has(first+".resting.oid", edit.ID(0))
	v.commit(late.Envelope)
	(<-answer).has(first+".error", neverOpen)
}

func TestAccountActionsSucceedOrFailWhole(t *testing.T) {
	v := newChain(t).serve()
	withdraw := func(dollars unit.Micros) envelope.Action {
		return envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: dollars * unit.USD, Destination: ana.Address().String()}}
	}
	v.trade(v.sign(ana, withdraw(50))).has("status", "ok", "response", `{"type":"default"}`)
	v.trade(v.sign(ana, withdraw(200_000))).is(http.StatusOK).has("status", "err", "response", "Insufficient balance for withdrawal…")
	v.about(ana, "userNonFundingLedgerUpdates").has("#", 1, "0.delta.type", "withdraw", "0.delta.usdc", 50)
}

func TestBadRequestsAreRefusedAndNotGossiped(t *testing.T) {
	v := newChain(t).serve()
	good := v.sign(ana, buy(1, 990)).json
	for body, want := range map[string]string{
		`{`:                                    "malformed…",
		strings.Repeat(" ", maxRequestBytes+1): "too_large…",
		string(bytes.Replace(good, []byte("order"), []byte("twap"), 1)):         "…",
		string(bytes.Replace(good, []byte(`"990"`), []byte(`"991"`), 1)):        "User or API Wallet 0x…",
		string(v.sign(nobody, buy(1, 990)).json):                                "User or API Wallet " + nobody.Address().String() + " does not exist.…",
		string(v.signAt(unit.TimeOf(time.Now())-2*hour, ana, buy(1, 990)).json): "Invalid nonce: it must be the time in milliseconds…",
	} {
		v.post("/exchange", []byte(body)).is(http.StatusOK).has("status", "err", "response", want)
	}
	v.post("/exchange", v.sign(ana, buy(100_000, 990)).json).is(http.StatusOK).has("response.data.statuses.0.error", "Insufficient margin to place order.…")
	if n := v.Gossiped(); n != 0 {
		t.Errorf("%d were gossiped", n)
	}
	v.holdsNothing()
}

func (v *validator) holdsNothing() {
	v.t.Helper()
	eventually(v.t, "no ticket or subscription is left", func() bool {
		a, f := v.server.answers, v.server.feed
		a.mu.Lock()
		defer a.mu.Unlock()
		f.mu.Lock()
		defer f.mu.Unlock()
		return a.waiting == 0 && len(a.tickets) == 0 && len(a.claims) == 0 && f.subscriptions == 0 && len(f.audiences) == 0
	})
}

func TestAMissedBlockMakesACancelsOutcomeUnknown(t *testing.T) {
	v := newChain(t).serve()
	answer := v.send(v.sign(ana, cancel(v.rest(ana, buy(1, 990)).Nonce)))
	v.Decide()
	v.commit()
	(<-answer).is(http.StatusGatewayTimeout).has("code", "unknown_outcome")
}

func TestAReplayIsCalledOne(t *testing.T) {
	c := newChain(t)
	here, there := c.serve(), c.serve(func(s *Server) { s.times.suspect = time.Millisecond })
	c.rest(ana, sell(5, 1001))
	transfer := envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: ana.Address(), Amount: 20 * unit.USD}}
	for _, r := range []signed{c.sign(ben, buy(1, 1001)), c.sign(ben, buy(1, 990)), c.sign(ben, transfer)} {
		answer := here.send(r)
		here.post("/exchange", r.json).has("code", "replayed") // while it waits
		c.commit()
		(<-answer).has("status", "ok")
		here.post("/exchange", r.json).has("code", "replayed")
		there.post("/exchange", r.json).has("status", "err", "code", "replayed")
		c.commit()
	}
	here.about(ben, "userFills").has("#", 1)
	here.about(ben, "userNonFundingLedgerUpdates").has("#", 1)
}

func TestARequestThatIsOnlySlowIsNoReplay(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.suspect = 0 })
	for range 20 {
		v.trade(v.sign(ana, buy(1, 990))).has(first+".resting.oid", "…", first+".error", "<absent>")
	}
}

func TestARequestThatACancelOvertookIsNoReplay(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.suspect, s.times.answer = 0, 200*time.Millisecond })
	orders := v.sign(ana, buy(1, 990), buy(1, 991))
	v.rest(ana, cancel(orders.ID(0)))
	answer := v.send(orders)
	v.stall()
	v.commit()
	(<-answer).has(statusesAt+"1.resting.oid", orders.ID(1)) // not "this copy changed nothing"
	v.about(ana, "openOrders").has("#", 1, "0.oid", orders.ID(1))
}

func TestAReplayIsNotToldOfItsOrdersLaterLife(t *testing.T) {
	v := newChain(t).serve()
	ask := v.rest(ana, sell(3, 1001))
	v.rest(ben, buy(1, 1001))
	answer := v.send(ask)
	v.commit(v.sign(ben, buy(2, 1001)).Envelope)
	(<-answer).has(first+".code", "replayed") // not "filled 2"
}

func TestAReplayIsNotBlamedOnTheAccount(t *testing.T) {
	v := newChain(t).serve()
	bid := v.signAt(unit.TimeOf(time.Now())-unit.Second, ben, buy(1000, 1000))
	v.commit(bid.Envelope)
	v.rest(ben, envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: ana.Address(), Amount: 90_000 * unit.USD}})
	v.post("/exchange", bid.json).has("code", "replayed") // not insufficient_margin
}

func TestARequestIsNotToldTheOutcomeOfAnotherWithItsID(t *testing.T) {
	v := newChain(t).serve()
	at := unit.TimeOf(time.Now())
	byID := map[unit.ID]signed{}
	var one, other signed
	for size := int64(1); one.Envelope == nil; size++ {
		other = v.signAt(at, ana, buy(size, 990))
		one, byID[other.Nonce] = byID[other.Nonce], other
	}
	answer := v.send(one)
	othersAnswer := v.send(other)
	v.TakeLane() // the other reaches a block first, by another validator
	v.commit(other.Envelope, one.Envelope)
	(<-answer).has(first+".code", "replayed")
	(<-othersAnswer).has(first+".resting.oid", other.ID(0))
}

func TestABatchIsToldWhichOfItsOrdersLostTheirIDs(t *testing.T) {
	v := newChain(t).serve()
	at := unit.TimeOf(time.Now())
	batch := v.signAt(at, ana, buy(1, 980), buy(1, 981), buy(1, 982))
	rival := v.signAt(at, ana, buy(1, 990))
	for size := int64(2); rival.Nonce != batch.ID(1); size++ {
		rival = v.signAt(at, ana, buy(1+size%100, 900+size/100%90))
	}
	v.commit(rival.Envelope)
	const statuses = "response.data.statuses."
	v.trade(batch).has(statuses+"0.resting.oid", batch.ID(0), statuses+"1.code", "replayed", statuses+"2.resting.oid", batch.ID(2))
}

func TestANoopUsesUpItsNonce(t *testing.T) {
	v := newChain(t).serve()
	at := unit.TimeOf(time.Now())
	v.trade(v.signAt(at, ana, envelope.Action{Kind: envelope.Noop})).has("status", "ok", "response.type", "default")
	v.trade(v.signAt(at, ana, buy(1, 990))).has(first+".code", "replayed")
	v.about(ana, "openOrders").has("#", 0)

	v.trade(v.signAt(at+unit.Millisecond, ana, buy(1, 990))).has(first+".resting.oid", "…")
	v.trade(v.signAt(at+unit.Millisecond, ana, envelope.Action{Kind: envelope.Noop})).has("status", "err", "code", "replayed")
}

func TestEarlyAcknowledgementIsOnlyForOrdersThatWouldRest(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, sell(1, 1001))
	bid := v.sign(ben, buy(1, 1000))
	v.post("/early/exchange", bid.json).has(first+".resting.oid", bid.ID(0), "height", "<absent>", "note", "Acknowledged early…")
	v.commit()

	for _, r := range []signed{
		v.sign(ben, buy(1, 999), buy(1, 1001)), v.sign(ben, buy(1, 999, ioc)), v.sign(ben, cancel(bid.ID(0))),
		v.signAt(unit.TimeOf(time.Now())-minute, ben, buy(1, 999)),
	} {
		answer := make(chan reading)
		go func() { answer <- v.post("/early/exchange", r.json) }()
		eventually(t, "it is gossiped", func() bool { return v.Gossiped() > 0 })
		v.commit()
		(<-answer).has("height", v.Archive.Height())
	}
}

func TestAValidatorThatCannotAnswerTakesOnlyCancels(t *testing.T) {
	v := newChain(t).serve()
	ask := v.rest(ana, sell(1, 1001))
	v.Lag.Store(int64(time.Hour))
	v.post("/exchange", v.sign(ana, buy(1, 990)).json).is(http.StatusServiceUnavailable).has("status", "unavailable", "code", "catching_up")
	v.trade(v.sign(ana, cancel(ask.ID(0)))).has(first, "success")
	v.about(ana, "clearinghouseState").has("marginSummary.accountValue", 100000)

	v.Lag.Store(0)
	v.about(ana, "openOrders").has("#", 0)
	v.Behind.Store(true)
	v.post("/exchange", v.sign(ana, buy(1, 990)).json).is(http.StatusServiceUnavailable)
	v.post("/exchange", v.sign(ana, cancel(ask.ID(0))).json).is(http.StatusGatewayTimeout).has("code", "unknown_outcome")
	if taken := v.Gossiped(); taken != 1 {
		t.Errorf("while it was behind, the validator took %d requests, and not just the cancel", taken)
	}
}

func TestACancelIsAnsweredFromAPeersStatementsAndAnOrderOnlyFromTheBook(t *testing.T) {
	v := newChain(t).serve()
	ask := v.rest(ana, sell(1, 1001))
	ordering, cancelling := v.send(v.sign(ana, buy(1, 990))), v.send(v.sign(ana, cancel(ask.ID(0))))
	r := v.Decide()
	height := r.Header.Height
	if err := v.Archive.PublishFetched(must(v.Archive.Block(height)), wire.AppendList(wire.AppendUint(nil, height), r.Statements)); err != nil {
		t.Fatal(err)
	}
	v.Archive.Seek(func(unit.Height) bool { return false })
	(<-cancelling).has(first, "success", "height", height)
	if len(ordering) > 0 {
		t.Fatal("an order was answered without its terms")
	}
	v.Archive.PublishBook(height, r.Statements, r.Terms, r.Depth)
	(<-ordering).has("height", height)
	v.holdsNothing()
}

func TestWaitingRequestsAreBoundedAndCancelsAreNeverShed(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.answers.limit = 2 })
	bids := v.sign(ana, buy(1, 990), buy(1, 991))
	waiting := v.send(bids)
	v.post("/exchange", v.sign(ben, buy(1, 990)).json).is(http.StatusServiceUnavailable).has("code", "overloaded")
	cancelling := v.send(v.sign(ana, cancel(bids.ID(0)), cancel(bids.ID(1))))
	sent := v.Gossiped()
	v.post("/exchange", v.sign(ana, cancelNamed).json).is(http.StatusGatewayTimeout).has("code", "unknown_outcome")
	if v.Gossiped() != sent+1 {
		t.Error("a cancel that could not wait was not sent on")
	}
	v.commit()
	<-waiting
	(<-cancelling).has(first, "success")
	v.holdsNothing()
}

func TestTheCancelOfAModificationIsSentOnInAHalt(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.silence = -time.Hour })
	old := v.rest(ana, sell(1, 1001))
	edit := v.sign(ana, sell(1, 1002, func(o *envelope.Order) { o.Replaces = old.ID(0) }))
	v.post("/exchange", edit.json).is(http.StatusGatewayTimeout).
		has("code", "unknown_outcome", "response", "Outcome unknown: this validator can take no new orders…")
	v.commit()
	v.serve().about(ana, "openOrders").has("#", 0)
}

func TestAnOrderInACancelOnlyBlockIsToldWhy(t *testing.T) {
	v := newChain(t, func(g *genesis.Genesis) { g.Rules.HaltGap = g.Rules.BlockInterval * 2 }).serve()
	v.rest(ana, sell(1, 1001))
	time.Sleep(3 * v.Genesis.Rules.BlockInterval.Duration())
	bid := v.sign(ben, buy(1, 1001))
	v.trade(bid).has(first+".code", "cancel_only", first+".error", fmt.Sprintf("Order %d would have traded…", bid.ID(0)))
}

func TestAKeyWithNoAccountCanLeaveTheStrangerWhoApprovedIt(t *testing.T) {
	v := newChain(t).serve()
	approval := envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: nobody.Address()}}
	v.trade(v.sign(ana, approval)).has("status", "ok")
	v.trade(v.sign(nobody, approval)).has("status", "ok")
	v.post("/exchange", v.sign(nobody, buy(1, 990)).json).has("status", "err", "response", "User or API Wallet 0x…")
}
