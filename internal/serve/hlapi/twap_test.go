package hlapi

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var twapChannels = []string{"twapStates", "userTwapHistory", "userTwapSliceFills"}

// buyOverFiveMinutes has eleven slices.
func buyOverFiveMinutes(size int64) envelope.Action {
	twap := buy(size, 1)
	twap.Order.Price = envelope.NoLimit(unit.Buy)
	twap.Order.SetSchedule(envelope.ScheduleOf(&eip712.Message{Minutes: 5}))
	return twap
}

func TestATWAPIsFollowedFromItsStartToItsCancel(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ben, sell(1, 1001), sell(5, 1002))
	subscribe := func(kind string) *client { return v.dial().subscribe(`{"type":%q,"user":"%v"}`, kind, ana.Address()) }
	states, events, fills := subscribe("twapStates"), subscribe("userTwapHistory"), subscribe("userTwapSliceFills")
	states.next().has("data.states", "[]")
	events.next().has("data.isSnapshot", true, "data.history", "[]")
	fills.next().has("data.isSnapshot", true, "data.twapSliceFills", "[]")

	twap := v.signAt(unit.TimeOf(time.Now())-unit.Second, ana, buyOverFiveMinutes(11))
	v.trade(twap).has("response.type", "twapOrder", "response.data.status.running.twapId", twap.ID(0))
	events.next().has("data.history.#", 1, "data.history.0.status.status", "activated", "data.history.0.state.minutes", 5)
	fills.next().has("data.twapSliceFills.0.twapId", twap.ID(0), "data.twapSliceFills.0.fill.twapId", twap.ID(0))
	states.next().has("data.states.0.0", twap.ID(0), "data.states.0.1.executedSz", 1, "data.states.0.1.executedNtl", 1001)
	v.about(ana, "openOrders").has("", "[]")

	v.Pass(30 * unit.Second)
	v.commit()
	fills.next().has("data.twapSliceFills.0.fill.px", 1002)

	v.rest(ana, cancel(twap.ID(0)))
	events.next().has("data.history.0.status.status", "terminated", "data.history.0.state.executedNtl", 2003)
	v.about(ana, "twapHistory").
		has("#", 2, "0.status.status", "terminated", "0.state.executedSz", 2, "1.status.status", "activated")
	v.about(ana, "userTwapSliceFills").has("#", 2)
	v.about(ben, "userTwapSliceFills").has("", "[]")
}

func TestATWAPThatIsRefusedSaysSoInItsStatus(t *testing.T) {
	v := newChain(t).serve()
	v.post("/exchange", v.sign(ana, buyOverFiveMinutes(1e6)).json).has("response.data.status.code", "insufficient_margin")
}

func TestATWAPThatEndsInItsFirstBlockIsNotCalledRunning(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ben, buy(1, 1000), sell(5, 1001))
	v.rest(ana, sell(1, 1000))
	closing := buyOverFiveMinutes(22)
	closing.Order.ReduceOnly = true
	twap := v.signAt(unit.TimeOf(time.Now())-unit.Second, ana, closing)
	answer := v.trade(twap).has("response.data.status.running", "<absent>", "response.data.status.code", "position_closed")
	answer.says("response.data.status.error", " filled 1.0 at 1001.0 ")
}
