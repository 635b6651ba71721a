package hlapi

// These are things that Hyperliquid's clients and their bots take for granted.

import (
	"compress/flate"
	"encoding/base64"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnOrderBelowTheMinimumFailsAloneInItsBatch(t *testing.T) {
	v := newChain(t, func(g *genesis.Genesis) { g.Rules.MinOrderValue = 10 * unit.USD }).serve()
	old := v.rest(ana, buy(1, 990), buy(1, 991))
	moved := func(i int) func(*envelope.Order) { return func(o *envelope.Order) { o.Replaces = old.ID(i) } }
	tiny := func(o *envelope.Order) { o.Size = 1 }
	v.trade(v.sign(ana, buy(1, 980, moved(0), tiny), buy(1, 981, moved(1)))).
		has("response.data.statuses.0.code", "below_minimum", "response.data.statuses.1.error", "<absent>")
	v.about(ana, "openOrders").has("#", 1, "0.limitPx", 981)
	v.post("/exchange", v.sign(ana, buy(1, 980, tiny)).json).has("status", "err", "code", "below_minimum")
}

func TestASwitchSetToItsOwnNonceIsDisarmed(t *testing.T) {
	v := newChain(t).serve()
	now := unit.Time(time.Now().UnixMilli()) * unit.Millisecond
	v.commit(v.signAt(now, ana, buy(1, 990)).Envelope)
	v.commit(v.signAt(now+unit.Millisecond, ana, envelope.Action{Kind: envelope.CancelAfter, Deadline: now + minute}).Envelope)
	now += 2 * unit.Millisecond
	v.trade(v.signAt(now, ana, envelope.Action{Kind: envelope.CancelAfter, Deadline: now})).has("status", "ok")
	v.Pass(2 * minute)
	v.commit()
	v.about(ana, "openOrders").has("#", 1)
}

func TestAStrictStatusHasOneKey(t *testing.T) {
	v := newChain(t).serve()
	r := v.sign(ana, buy(1, 990), buy(1, 990, ioc))
	answer := make(chan reading)
	go func() { answer <- v.post("/strict/exchange", r.json) }()
	eventually(t, "the request", func() bool { return v.Gossiped() > 0 })
	v.commit()
	(<-answer).has("response.data.statuses.0.resting.oid", r.ID(0),
		"response.data.statuses.1.error", "Order could not immediately match…", "response.data.statuses.1.code", "<absent>")
}

func TestQuietIntervalsHaveFlatCandles(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, sell(1, 1001), sell(1, 1002))
	v.rest(ben, buy(1, 1001))
	v.Pass(3 * minute)
	v.commit()
	v.Pass(5 * unit.Second)
	v.rest(ben, buy(1, 1002))
	v.info(`{"type":"candleSnapshot","req":{"coin":"M0","interval":"1m","startTime":0}}`).
		has("0.n", 1, "1.n", 0, "1.o", 1001, "1.h", 1001, "2.l", 1001, "2.c", 1001, "2.v", 0)
}

func TestTheSubscriptionsWithShortNames(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, buy(1, 991), buy(2, 992), sell(1, 1002))
	v.dial().subscribe(`{"type":"l2","c":"M0","s":2}`).next().
		has("channel", "l2", "data.s.coin", "M0", "data.s.levels.0", `[{"n":2,"px":"990","sz":"3"}]`)

	packed := v.dial().subscribe(`{"type":"pac"}`).next().has("channel", "pac").at("data")
	text := must(io.ReadAll(flate.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(packed)))))
	reading{t: t, text: text}.has("0.0", "", "0.1.#", 3, "0.1.0.midPx", 997)
}

func TestTheStreamOfSpotBalancesIsEmpty(t *testing.T) {
	newChain(t).serve().follow(ana, "spotState").next().has("data.user", ana.Address(), "data.spotState.balances", "[]")
}

func TestUserEventsTellOnlyOfCancelsThatTheUserDidNotAskFor(t *testing.T) {
	v := newChain(t).serve()
	c := v.follow(ben, "userEvents")
	asks := v.rest(ben, sell(1, 1001), sell(1, 1002))
	v.rest(ben, cancel(asks.ID(1)))
	v.rest(ben, buy(1, 1001, ioc))
	c.next().has("channel", "user", "data.nonUserCancel.#", 1, "data.nonUserCancel.0.coin", "M0", "data.nonUserCancel.0.oid", asks.ID(0))
}
