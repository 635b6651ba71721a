package hlapi

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// anyQuery has the arguments of every type.
func anyQuery(kind string) string {
	return fmt.Sprintf(`{"type":%q,"user":"%v","vaultAddress":"%[2]v","coin":"M0","interval":"1m","oid":1,"id":20,"dex":"","unheard":[],"req":{"coin":"M0","interval":"1m"}}`, kind, ana.Address())
}

func TestMarketsAndBook(t *testing.T) {
	v := newChain(t).serve()
	v.info(`{"type":"metaAndAssetCtxs"}`).has("0.universe.#", 3, "0.universe.1.name", "M1", "0.universe.1.szDecimals", 2, "0.universe.1.maxLeverage", 20,
		"1.0.markPx", 1000, "1.0.midPx", "null", "1.0.prevDayPx", 1000, "1.0.dayNtlVlm", 0)
	v.rest(ana, sell(1, 1002), sell(2, 1003), sell(3, 1011), buy(4, 999), buy(5, 991), buy(6, 989))
	v.rest(ben, buy(1, 1002))
	v.info(`{"type":"metaAndAssetCtxs"}`).has("1.0.midPx", 1001, "1.0.impactPxs", `["999","1003"]`, "1.0.openInterest", 1, "1.0.prevDayPx", 1002, "1.0.dayNtlVlm", 1002)
	v.info(`{"type":"allMids"}`).has("M0", 1001, "M1", 1000)
	v.info(`{"type":"l2Book","coin":"M0","nSigFigs":null}`).has("levels.0.#", 3, "levels.0.0.px", 999, "levels.1.0.px", 1003, "levels.1.0.sz", 2)
	v.info(`{"type":"l2Book","coin":"M0","nSigFigs":2}`).has("levels", `[[{"n":2,"px":"990","sz":"9"},{"n":1,"px":"980","sz":"6"}],[{"n":2,"px":"1100","sz":"5"}]]`)
	v.rest(ben, buy(1, 999), buy(2, 999))
	v.info(`{"type":"l2Book","coin":"M0"}`).has("levels.0.0", `{"n":3,"px":"999","sz":"7"}`)
}

func TestTheBookIsReadOnceABlock(t *testing.T) {
	v := newChain(t).serve()
	for block := int64(1); block <= 2; block++ {
		for _, kind := range []string{"l2Book", "allMids", "metaAndAssetCtxs", "l2Book"} {
			v.post("/info", []byte(anyQuery(kind))).is(http.StatusOK)
		}
		if reads := v.DepthReads.Load(); reads != 3*block {
			t.Errorf("%d reads of 3 markets in %d blocks", reads, block)
		}
		v.commit()
	}
}

func TestPositionsAndFills(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ben, envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 10, Isolated: true}})
	asks := v.rest(ana, sell(1, 1001, named), sell(1, 1002))
	v.rest(ben, buy(2, 1002))
	v.about(ana, "clearinghouseState").has(
		"marginSummary.accountValue", "100002.7997", "marginSummary.totalNtlPos", 2000, "marginSummary.totalRawUsd", "102002.7997", "crossMarginSummary.totalMarginUsed", 100,
		"assetPositions.0.position.szi", -2, "assetPositions.0.position.entryPx", 1001.5, "assetPositions.0.position.unrealizedPnl", 3,
		"assetPositions.0.position.leverage", `{"type":"cross","value":20}`)
	v.about(ben, "clearinghouseState").has("marginSummary.totalMarginUsed", 200, "crossMarginSummary.totalMarginUsed", 0, "crossMarginSummary.totalNtlPos", 0,
		"assetPositions.0.position.leverage", `{"rawUsd":"-1800","type":"isolated","value":10}`)
	v.about(nobody, "clearinghouseState").has("marginSummary.accountValue", 0, "assetPositions", "[]")

	v.rest(ana, buy(4, 1000))
	v.rest(ben, sell(1, 1000), sell(3, 1000))
	v.about(ben, "userFills").has("#", 4, "0.dir", "Long > Short", "0.startPosition", 1, "1.dir", "Close Long", "1.closedPnl", -1.5, "3.dir", "Open Long", "3.crossed", true)
	theirs := v.about(ben, "userFills").at("3.tid")
	v.about(ana, "userFillsByTime", `,"startTime":1`).has("0.dir", "Open Short", "0.side", "A", "0.px", 1001, "0.fee", 0.1001, "0.crossed", false,
		"0.oid", asks.ID(0), "0.cloid", name, "0.tid", theirs)
	v.about(ana, "userFillsByTime", `,"startTime":1,"endTime":2`).has("", "[]")
	v.info(`{"type":"recentTrades","coin":"M0"}`).has("0.side", "A", "0.users.0", ana.Address(), "0.users.1", ben.Address())
	candles := v.info(`{"type":"candleSnapshot","req":{"coin":"M0","interval":"1M","startTime":0,"endTime":18446744073709551615}}`)
	candles.has("0.o", 1001, "0.h", 1002, "0.s", "M0", "0.i", "1M")
}

func TestOrderStatuses(t *testing.T) {
	v := newChain(t).serve()
	stop := func(o *envelope.Order) { o.Trigger, o.TriggerPrice = envelope.Stop, 95_000 }
	orders := v.rest(ana, sell(1, 1001), sell(3, 1002, named), sell(1, 1003), buy(1, 990, ioc), sell(1, 940, ioc, stop))
	v.rest(ben, buy(2, 1002))
	v.rest(ana, cancel(orders.ID(2)))
	for i, want := range []string{"filled", "open", "canceled", "rejected", "open"} {
		v.about(ana, "orderStatus", fmt.Sprintf(`,"oid":%d`, orders.ID(i))).has("status", "order", "order.status", want, "order.order.oid", orders.ID(i))
	}
	v.about(ana, "orderStatus", `,"oid":"`+name+`"`).has("order.order.sz", 2, "order.order.origSz", 3, "order.order.tif", "Gtc")
	v.about(ben, "orderStatus", `,"oid":"`+name+`"`).has("", `{"status":"unknownOid"}`)
	v.about(ana, "frontendOpenOrders").has("#", 2, "0.orderType", "Stop Market", "0.triggerPx", 950, "0.isTrigger", true, "1.cloid", name)
	v.about(ana, "historicalOrders").has("#", 5, "2.status", "canceled")
}

// To a bot, rejected says that an order was never taken.
func TestAStopThatFiredAndFoundNoLiquidityIsCanceled(t *testing.T) {
	v := newChain(t).serve()
	isStop := func(o *envelope.Order) { o.Trigger, o.TriggerPrice = envelope.Stop, 99_000 }
	stop := v.rest(ana, sell(1, 980, ioc, isStop))
	ask := func() reading { return v.about(ana, "orderStatus", fmt.Sprintf(`,"oid":%d`, stop.Nonce)) }
	ask().has("order.status", "open")
	v.moveIndex(989)
	v.commit()
	ask().has("order.status", "open") // It is held for 5 s.
	for range 5 {
		v.Pass(unit.Second)
		v.commit()
	}
	ask().has("order.status", "canceled", "order.reason", "no_liquidity")
}

// Bug 205. Only an order's first outcome names its envelope. A crumb is dropped with block_full after it has rested.
func TestOnlyAnOrderThatWasDroppedOnArrivalIsRejected(t *testing.T) {
	crumb := history.Order{Outcome: block.Outcome{Status: block.Dropped, Reason: refusal.BlockFull}}
	if got := statusName(&crumb); got != "canceled" {
		t.Errorf("an order that had rested is %s", got)
	}

	v := newChain(t).serve()
	unbacked := v.rest(ana, buy(5000, 990))
	v.about(ana, "orderStatus", fmt.Sprintf(`,"oid":%d`, unbacked.Nonce)).has("order.status", "rejected", "order.reason", "insufficient_margin")
}

// Bugs 206 and 225. Clients take origSz less sz for what has filled.
func TestAReduceOnlyOrderThatWasCutShowsWhatWasSignedFilledAndLeft(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ben, sell(10, 1000))
	v.rest(ana, buy(10, 1000))
	exit := v.rest(ana, sell(10, 1005, func(o *envelope.Order) { o.ReduceOnly = true }))
	v.rest(ben, buy(7, 1000))
	v.rest(ana, sell(7, 1000))
	v.rest(ben, buy(1, 1005))
	v.about(ana, "openOrders").has("#", 1, "0.sz", 2, "0.origSz", 3, "0.signedSz", 10)
	v.about(ana, "orderStatus", fmt.Sprintf(`,"oid":%d`, exit.Nonce)).
		has("order.order.sz", 2, "order.order.origSz", 3, "order.order.signedSz", 10)

	v.rest(ana, cancel(exit.Nonce))
	v.about(ana, "orderStatus", fmt.Sprintf(`,"oid":%d`, exit.Nonce)).has("order.order.sz", 9, "order.order.origSz", 10)
}

func TestAnOrderThatItsCancelOvertookIsCanceled(t *testing.T) {
	v := newChain(t).serve()
	slow := v.sign(ana, buy(1, 990))
	id := slow.ID(0)
	v.commit(v.sign(ana, cancel(id)).Envelope, slow.Envelope)
	oid := fmt.Sprintf(`,"oid":%d`, id)
	v.about(ana, "orderStatus", oid).has("status", "order", "order.status", "canceled", "order.order.oid", id,
		"order.order.coin", "", "order.order.side", "B", "order.order.sz", 0, "order.order.origSz", 0)
	v.about(ben, "orderStatus", oid).has("", `{"status":"unknownOid"}`)
}

func TestFunding(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, sell(10, 1000))
	v.rest(ben, buy(10, 1000), buy(20, 1008))
	v.commit() // The bid came among the takers, so it is not yet open to them all.
	v.Pass(hour)
	v.commit() // this pays nothing: a price counts once two blocks have measured it
	v.Pass(hour)
	events := v.dial().subscribe(`{"type":"user","user":"%v"}`, ana.Address())
	v.commit()
	events.next().has("channel", "user", "data.funding.usdc", 10, "data.funding.szi", -10)
	v.about(ben, "userFunding").has("#", 1, "0.delta.coin", "M0", "0.delta.usdc", -10, "0.delta.fundingRate", 0.001)
	since := millis(unit.TimeOf(time.Now()) + 3*hour/2)
	v.info(`{"type":"fundingHistory","coin":"M0","startTime":%d}`, since).has("#", 1, "0.premium", 0.008)
}

func TestBadQueriesFailWithAnHTTPStatus(t *testing.T) {
	v := newChain(t).serve()
	for body, code := range map[string]string{
		``:                               "malformed",
		`[]`:                             "malformed",
		`{"type":"l2Book","coin":7}`:     "malformed",
		`{"type":"vaultDetails"}`:        "bad_request",
		`{"type":"meta","dex":"xyz"}`:    "bad_request",
		`{"type":"l2Book","coin":"BTC"}`: "unknown_market",
		`{"type":"userFills"}`:           "bad_request",
		`{"type":"l2Book","coin":"M0","nSigFigs":9}`:                    "bad_request",
		`{"type":"candleSnapshot","req":{"coin":"M0","interval":"7m"}}`: "bad_request",
	} {
		v.post("/info", []byte(body)).is(http.StatusUnprocessableEntity).has("status", "err", "code", code,
			"msg", code+": …") // without which the Python SDK fails on its way to raising the error
	}
}

func TestAValidatorThatIsBehindSaysSo(t *testing.T) {
	c := newChain(t)
	v, cutOff := c.serve(), c.serve(func(s *Server) { s.times.silence = 0 })
	for kind := range replies {
		v.post("/info", []byte(anyQuery(kind))).is(http.StatusOK)
		cutOff.post("/info", []byte(anyQuery(kind))).is(http.StatusServiceUnavailable).has("code", "catching_up")
	}
	c.Lag.Store(int64(time.Hour)) // and what is cached must not be served
	for _, kind := range []string{"l2Book", "allMids", "metaAndAssetCtxs", "openOrders", "orderStatus", "historicalOrders"} {
		v.post("/info", []byte(anyQuery(kind))).is(http.StatusServiceUnavailable).has("code", "catching_up")
	}
	c.Behind.Store(true)
	v.about(ana, "clearinghouseState").is(http.StatusServiceUnavailable)
}

func TestAnOrderInAGapIsNotCalledUnknown(t *testing.T) {
	v := newChain(t).serve()
	order := v.sign(ana, buy(1, 990, ioc))
	v.Decide(order.Envelope)
	v.commit()
	v.about(ana, "orderStatus", fmt.Sprintf(`,"oid":%d`, order.ID(0))).is(http.StatusServiceUnavailable).has("code", "not_kept")
}
