package hlapi

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// docs/api/hyperliquid-answers.md: HTTP 200 with the status "err" and a refusal's code means "this request changed nothing".
func TestAModifyThatIsSaidToHaveChangedNothingLeavesTheOldOrder(t *testing.T) {
	for name, c := range map[string]struct {
		replacement envelope.Action
		target      func(old unit.ID) unit.ID
	}{
		"control: the old order is not named": {buy(1, 995), func(old unit.ID) unit.ID { return old - 2*3600e6 }},
		"a post-only order that would cross":  {buy(1, 1002, postOnly), func(old unit.ID) unit.ID { return old }},
		"too little margin":                   {buy(5000, 995), func(old unit.ID) unit.ID { return old }},
	} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t).serve()
			v.rest(ben, sell(1, 1001))
			old := v.rest(ana, buy(1, 990))
			v.about(ana, "openOrders").has("#", 1)

			order := c.replacement.Order
			order.Replaces = c.target(old.Nonce)
			m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), testkit.Place(order)))
			m.Type = eip712.Modify
			answer := v.trade(signed{json: hyperliquid.SignMessage(ana, m).JSON()})

			changedNothing := answer.status == 200 && answer.at("status") == "err" && answer.at("code") != "replayed"
			if open := v.about(ana, "openOrders"); changedNothing && open.at("#") != "1" {
				t.Errorf("the answer %s means that nothing changed, but the old order is gone: the open orders are %s", answer.text, open.text)
			}
		})
	}
}

func TestAModificationThatIsCarriedOutInPartNamesTheOrderThatItCanceled(t *testing.T) {
	for _, kind := range []eip712.Type{eip712.Modify, eip712.BatchModify} {
		v := newChain(t).serve()
		v.rest(ben, sell(1, 1001))
		old := v.rest(ana, buy(1, 990))
		crossing := buy(1, 1002, postOnly, func(o *envelope.Order) { o.Replaces = old.Nonce })
		m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), crossing))
		m.Type = kind
		v.trade(signed{json: hyperliquid.SignMessage(ana, m).JSON()}).
			has("status", "ok", "response.type", "order", first+".code", "would_cross", first+".canceled", old.Nonce)
	}
}

// docs/api/hyperliquid-answers.md: the status err with any code but replayed means "this request changed nothing".
func TestAModifyThatIsAnsweredErrLeavesTheOldOrder(t *testing.T) {
	for name, price := range map[string]int64{"the new quote rests": 991, "the new quote would cross": 1001} { // the first is the control
		t.Run(name, func(t *testing.T) {
			v := newChain(t).serve()
			v.rest(ben, sell(1, 1001))
			old := v.rest(ana, buy(1, 990, postOnly))
			edit := buy(1, price, postOnly, func(o *envelope.Order) { o.Replaces = old.ID(0) })
			m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(unit.Time(v.nonce.Add(1))*unit.Millisecond), edit))
			m.Type = eip712.Modify // and not batchModify, which answers item by item
			answer := v.trade(signed{json: hyperliquid.SignMessage(ana, m).JSON()})
			if open := v.about(ana, "openOrders").at("#"); answer.at("status") == "err" && open != "1" {
				t.Errorf("the old order is gone (%s are open), and the answer was %s", open, answer.text)
			}
		})
	}
}

// A cancel by cloid also reaches an order that is still on its way, so such a modify has changed something though it found no order.
func TestAModifyByCloidThatOvertakesItsOrderIsNotSaidToHaveChangedNothing(t *testing.T) {
	for when, sameBlock := range map[string]bool{"in the same block": true, "in a later block": false} {
		t.Run(when, func(t *testing.T) {
			v := newChain(t).serve()
			old := v.sign(ana, buy(1, 990, named))
			tooFar := buy(1, 2000, func(o *envelope.Order) { o.Replaces = old.Nonce })
			m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), tooFar))
			m.Type = eip712.Modify
			m.Items[0].Target, m.Items[0].TargetName = 0, old.Actions[0].Order.ClientID
			answered := v.send(signed{json: hyperliquid.SignMessage(ana, m).JSON()})
			if !sameBlock {
				v.commit()
			}
			v.commit(old.Envelope)

			v.about(ana, "openOrders").has("#", 0)
			answer := (<-answered).has("status", "ok")
			if sameBlock {
				answer.has(first+".code", "outside_band", first+".canceled", old.Nonce)
			} else {
				answer.has(first+".code", "order_closed")
			}
		})
	}
}

// The cancel in a modification runs even if its new order was cancelled on the way.
func TestAModifyWhoseNewOrderIsCancelledOnItsWayIsNotSaidToHaveChangedNothing(t *testing.T) {
	v := newChain(t).serve()
	old := v.rest(ana, buy(1, 990))
	m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), buy(1, 991, func(o *envelope.Order) { o.Replaces = old.Nonce })))
	m.Type = eip712.Modify
	answered := v.send(signed{json: hyperliquid.SignMessage(ana, m).JSON()})
	modify := v.TakeLane()[0]
	v.rest(ana, cancel(modify.ID(0)))
	(<-answered).has("status", "ok", first+".code", "order_closed")

	v.commit(modify)
	v.about(ana, "openOrders").has("#", 0)
}

// Any validator that has seen a modify can carry its cancel alone, a block or more before the whole request.
func TestAModifyWhoseCancelWentAheadIsNotSaidToHaveChangedNothing(t *testing.T) {
	for name, c := range map[string]struct {
		replacement envelope.Action
		delay       unit.Time
	}{
		"the new order would cross":        {buy(1, 1002, postOnly), 0},
		"the whole request comes too late": {buy(1, 991), hour / 2},
	} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t).serve()
			v.rest(ben, sell(1, 1001))
			old := v.rest(ana, buy(1, 990))
			order := c.replacement.Order
			order.Replaces = old.Nonce
			nonce := v.nonce.Add(1)
			m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(nonce*1000), testkit.Place(order)))
			m.Type = eip712.Modify
			m.ExpiresAfter = uint64(nonce + 1000)
			answered := v.send(signed{json: hyperliquid.SignMessage(ana, m).JSON()})
			modify := v.TakeLane()[0]
			v.commit(modify.WithoutPlacements())
			v.about(ana, "openOrders").has("#", 0)

			v.Pass(c.delay)
			v.commit(modify)
			v.about(ana, "openOrders").has("#", 0)
			(<-answered).has("status", "ok").says(first+".error", "canceled all the same")
		})
	}
}

func TestAModifyOfAnOrderThatHasEndedFailsAsAWhole(t *testing.T) {
	v := newChain(t).serve()
	old := v.rest(ana, buy(1, 990))
	v.rest(ana, cancel(old.Nonce))
	m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), buy(1, 991, func(o *envelope.Order) { o.Replaces = old.Nonce })))
	m.Type = eip712.Modify
	v.trade(signed{json: hyperliquid.SignMessage(ana, m).JSON()}).has("status", "err", "code", "order_closed")
}

// Such a modify is in time, so its cancel ends even a stop. The new stop must take its place.
func TestAModifyByCloidMovesAStopOfItsOwnBlock(t *testing.T) {
	v := newChain(t).serve()
	isStop := func(o *envelope.Order) { o.Trigger, o.TriggerPrice = envelope.Stop, o.Price }
	stop := v.sign(ana, buy(1, 1050, named, isStop))
	moved := buy(1, 1060, isStop, func(o *envelope.Order) { o.Replaces = stop.Nonce })
	m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), moved))
	m.Type = eip712.Modify
	m.Items[0].Target, m.Items[0].TargetName = 0, stop.Actions[0].Order.ClientID
	answered := v.send(signed{json: hyperliquid.SignMessage(ana, m).JSON()})
	v.commit(stop.Envelope)

	v.about(ana, "openOrders").has("#", 1, "0.triggerPx", 1060, "0.oid", (<-answered).at(first+".resting.oid"))
}

func TestALateModifyDoesNotHideTheOrderThatFilled(t *testing.T) {
	v := newChain(t).serve()
	const byCloid = `,"oid":"` + name + `"`
	unnamed := v.rest(ana, buy(1, 999))
	v.rest(ben, sell(1, 999))
	replacing := func(old signed) envelope.Action {
		return buy(1, 998, named, func(o *envelope.Order) { o.Replaces = old.ID(0) })
	}
	alone := v.rest(ana, replacing(unnamed))
	v.about(ana, "orderStatus", byCloid).has("order.order.oid", alone.ID(0), "order.status", "rejected")

	quote := v.rest(ana, buy(1, 999, named))
	v.rest(ben, sell(1, 999))
	for range 2 {
		v.trade(v.sign(ana, replacing(quote)))
		v.about(ana, "orderStatus", byCloid).has("order.order.oid", quote.ID(0), "order.status", "filled")
	}

	rejected := v.rest(ana, buy(1, 990, named, ioc)) // an order in its own right is the last of its name, however it ended
	v.about(ana, "orderStatus", byCloid).has("order.order.oid", rejected.ID(0))
}

// An oid that is ahead of the block's time is no sign of a used nonce.
func TestAModificationOfAnOidInTheFutureIsNotCalledAReplay(t *testing.T) {
	v := newChain(t).serve()
	old := v.rest(ana, buy(1, 990))
	early := old.Nonce + unit.ID(v.Genesis.Rules.NonceAhead+60*unit.Second)
	move := func(oid unit.ID) envelope.Action { return buy(1, 991, func(o *envelope.Order) { o.Replaces = oid }) }
	m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), move(early), move(old.Nonce)))
	m.Type = eip712.BatchModify
	v.trade(signed{json: hyperliquid.SignMessage(ana, m).JSON()}).has("status", "ok", first+".code", "order_closed", first+".inForce", true)
}

func TestACancelOfAnOidFarInTheFutureIsRefusedForThatOid(t *testing.T) {
	v := newChain(t).serve()
	far := v.rest(ana, buy(1, 990)).Nonce + unit.ID(4*v.Genesis.Rules.NonceAhead)
	v.nonce.Add(2000) // The bot's clock is ahead too, but not by too much.
	v.trade(v.sign(ana, cancel(far))).has("status", "err", "code", "nonce_too_new", "response", "nonce_too_new: action 0 names the order…")
}

func TestAModifyThatExpiredOnItsWayDoesNotHideTheOrderThatFilled(t *testing.T) {
	const byCloid = `,"oid":"` + name + `"`
	for how, byName := range map[string]bool{"by oid": false, "by cloid": true} {
		t.Run(how, func(t *testing.T) {
			v := newChain(t).serve()
			quote := v.rest(ana, buy(1, 999, named))
			v.rest(ben, sell(1, 999))
			commitExpired := func(action envelope.Action, change func(*eip712.Message)) unit.ID {
				nonce := v.nonce.Add(1)
				m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(nonce*1000), action))
				m.ExpiresAfter = uint64(nonce + 1000)
				change(m)
				answered := v.send(signed{json: hyperliquid.SignMessage(ana, m).JSON()})
				request := v.TakeLane()[0]
				v.Pass(hour / 2)
				v.commit(request)
				<-answered
				v.nonce.Add(int64(hour / 2 / unit.Millisecond))
				return request.ID(0)
			}
			commitExpired(buy(1, 998, named, func(o *envelope.Order) { o.Replaces = quote.ID(0) }), func(m *eip712.Message) {
				if byName {
					m.Items[0].Target, m.Items[0].TargetName = 0, quote.Actions[0].Order.ClientID
				}
			})
			v.about(ana, "historicalOrders").has("#", 2, "0.status", "canceled")
			v.about(ana, "orderStatus", byCloid).has("order.order.oid", quote.ID(0), "order.status", "filled")

			inItsOwnRight := commitExpired(buy(1, 998, named), func(*eip712.Message) {})
			v.about(ana, "orderStatus", byCloid).has("order.order.oid", inItsOwnRight, "order.status", "canceled")
		})
	}
}
