package hlapi

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// signTogether signs two requests of ana's with one nonce, and tries later nonces until their IDs fit.
func (c *chain) signTogether(one, other func(at unit.Time) signed, fit func(one, other signed) bool) (signed, signed) {
	for {
		at := unit.Time(c.nonce.Add(1)) * unit.Millisecond
		if x, y := one(at), other(at); fit(x, y) {
			return x, y
		}
	}
}

func (c *chain) request(actions ...envelope.Action) func(unit.Time) signed {
	return func(at unit.Time) signed { return c.signAt(at, ana, actions...) }
}

// modify is a request of the type modify, and not batchModify. It moves an order to $991.
func (c *chain) modify(old unit.ID) func(unit.Time) signed {
	return func(at unit.Time) signed {
		m := must(hyperliquid.MessageOf(c.Genesis, unit.ID(at), buy(1, 991, func(o *envelope.Order) { o.Replaces = old })))
		m.Type = eip712.Modify
		r := hyperliquid.SignMessage(ana, m)
		state, _ := c.Ledger()
		return signed{r.JSON(), must(r.Envelope(c.Genesis, state.AccountOf))}
	}
}

// hasFirstID reports whether one of a request's IDs is the first of another's.
func hasFirstID(r, other signed) bool {
	return r.Nonce <= other.Nonce && other.Nonce <= r.ID(len(r.Actions)-1)
}

func bids(count int) []envelope.Action { return slices.Repeat([]envelope.Action{buy(1, 980)}, count) }

// Bug 201.
func TestTwoCancelsThatShareIDsBothCancel(t *testing.T) {
	const count = 30
	v := newChain(t).serve()
	quotes := v.rest(ana, bids(2*count)...)
	var cancels []envelope.Action
	for i := range quotes.Actions {
		cancels = append(cancels, cancel(quotes.ID(i)))
	}
	one, other := v.signTogether(v.request(cancels[:count]...), v.request(cancels[count:]...), hasFirstID)
	answers := []<-chan reading{v.send(one), v.send(other)}
	v.commit()
	for _, answer := range answers {
		(<-answer).has(statusesAt+"#", count, first, "success", statusesAt+"29", "success")
	}
	v.about(ana, "openOrders").has("#", 0)
	v.holdsNothing()
}

// Bug 201.
func TestARevocationIsNotStoppedByARequestThatWaitsOnItsID(t *testing.T) {
	v := newChain(t).serve()
	approve := func(wallet unit.Address) envelope.Action {
		return envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: wallet}}
	}
	v.rest(ana, approve(nobody.Address()))
	orders, revocation := v.signTogether(v.request(bids(64)...), v.request(approve(unit.Address{})), hasFirstID)
	ordering, revoking := v.send(orders), v.send(revocation)
	v.commit()
	<-ordering
	(<-revoking).has("status", "ok")
}

func TestARequestThatSharesAnIDWithOneThatWaitsIsNotAcknowledgedEarly(t *testing.T) {
	v := newChain(t).serve()
	one, other := v.signTogether(v.request(bids(64)...), v.request(buy(1, 990)), hasFirstID)
	v.post("/early/exchange", one.json).has("note", "Acknowledged early…")
	answer := make(chan reading, 1)
	go func() { answer <- v.post("/early/exchange", other.json) }()
	eventually(t, "it is gossiped or refused", func() bool { return v.Gossiped() == 2 || len(answer) > 0 })
	v.commit()
	(<-answer).has(first+".code", "replayed")
}

// Bug 202.
func TestARepeatIsReplayedThoughItsFirstOrderWasCancelledOnItsWay(t *testing.T) {
	v := newChain(t).serve()
	batch := v.sign(ana, buy(100, 990), buy(100, 1000, ioc))
	v.rest(ana, cancel(batch.ID(0)))
	v.commit(batch.Envelope)
	v.rest(ana, payment(ben.Address(), 99_900*unit.USD))
	v.post("/exchange", batch.json).is(http.StatusOK).has("code", "replayed") // not insufficient_margin
}

// Bug 202. The request is too old by the validator's clock, as it is after a long halt.
func TestARepeatOfAModificationWhoseCancelRanAloneIsNotRefused(t *testing.T) {
	v := newChain(t).serve()
	old := v.rest(ana, buy(1, 990))
	modify := v.modify(old.Nonce)(unit.TimeOf(time.Now()) - 2*hour)
	v.commit(modify.WithoutPlacements())
	v.about(ana, "openOrders").has("#", 0)
	v.post("/exchange", modify.json).is(http.StatusGatewayTimeout).says("response", "Invalid nonce")
}

// Bug 224. Such a modification is never carried in part, but its cancel still runs if the new order was cancelled on its way.
func TestARepeatOfAModificationOfAnExitIsNotRefused(t *testing.T) {
	v := newChain(t).serve()
	old := v.rest(ana, buy(1, 990))
	exit := buy(1, 991, func(o *envelope.Order) { o.Replaces, o.ReduceOnly = old.Nonce, true })
	modify := v.signAt(unit.TimeOf(time.Now())-2*hour, ana, exit)
	v.rest(ana, cancel(modify.ID(0)))
	v.commit(modify.Envelope)
	v.commit()
	v.about(ana, "openOrders").has("#", 0)
	v.post("/exchange", modify.json).is(http.StatusGatewayTimeout).says("response", "Invalid nonce")
}

// Bug 203.
func TestAModifyUnderAUsedIDIsNotSaidToHaveChangedNothing(t *testing.T) {
	t.Run("used while it waits", func(t *testing.T) {
		v := newChain(t).serve()
		old := v.rest(ana, buy(1, 990))
		rival, modify := v.signTogether(v.request(bids(64)...), v.modify(old.Nonce), hasFirstID)
		answer := v.send(modify)
		v.TakeLane()
		v.commit(rival.Envelope) // and the modify comes a block later
		v.commit(modify.Envelope)
		(<-answer).has("status", "ok", first+".code", "replayed").says(first+".error", "canceled all the same")
	})
	t.Run("used before it was sent", func(t *testing.T) {
		v := newChain(t).serve(func(s *Server) { s.times.suspect = 0 })
		old := v.rest(ana, buy(1, 990))
		rival, modify := v.signTogether(v.request(bids(64)...), v.modify(old.Nonce), hasFirstID)
		v.commit(rival.Envelope)
		v.post("/exchange", modify.json).has("code", "replayed").says("response", "canceled all the same")
		v.commit()
		v.about(ana, "openOrders").has("#", 64)
	})
}

// Bug 203. The batch is slow, and its other orders will yet be placed.
func TestABatchThatLostOnlyItsFirstIDIsNotSaidToHaveChangedNothing(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.suspect, s.times.answer = 0, 200*time.Millisecond })
	endsAtItsFirstID := func(r, other signed) bool { return r.ID(len(r.Actions)-1) == other.Nonce }
	rival, batch := v.signTogether(v.request(buy(1, 980)), v.request(buy(1, 990), buy(1, 991)), endsAtItsFirstID)
	v.commit(rival.Envelope)
	v.post("/exchange", batch.json).has("code", "unknown_outcome")
	v.commit()
	v.about(ana, "openOrders").has("#", 2, "0.oid", batch.ID(1))
}

func TestARepeatOfABatchIsReplayedAtAnotherValidator(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.suspect = 0 })
	batch := v.sign(ana, buy(1, 990), buy(1, 991), buy(1, 992, ioc))
	v.rest(ana, cancel(batch.ID(0)))
	v.commit(batch.Envelope)
	v.post("/exchange", batch.json).has("code", "replayed")
}

// Bug 204.
func TestAnOrderThatACancelOvertookIsNotCalledReplayedInABatch(t *testing.T) {
	v := newChain(t).serve()
	batch := v.sign(ana, buy(1, 990), buy(1, 991))
	v.rest(ana, cancel(batch.ID(0)))
	v.trade(batch).has(first+".code", "unknown_outcome", statusesAt+"1.resting.oid", batch.ID(1))
}
