package hlapi

import (
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (v *validator) follow(key *signature.WalletKey, kind string) *client {
	return v.dial().subscribe(`{"type":%q,"user":"%v"}`, kind, key.Address())
}

func TestPaymentsComeOnceEachInTheSnapshotOrAfterIt(t *testing.T) {
	v := newChain(t).serve()
	pay := func(dollars unit.Micros) {
		v.rest(ana, envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: ben.Address(), Amount: dollars * unit.USD}})
	}
	pay(1)
	pay(2)
	payer, payee := v.follow(ana, "userNonFundingLedgerUpdates"), v.follow(ben, "userNonFundingLedgerUpdates")
	pay(3)
	const list = "data.nonFundingLedgerUpdates."
	for _, c := range []*client{payer, payee} {
		c.next().has("data.isSnapshot", true, list+"#", 2, list+"0.delta.usdc", 1, list+"1.delta.usdc", 2)
		c.next().has("data.isSnapshot", "<absent>", list+"#", 1, list+"0.delta.usdc", 3, list+"0.delta.destination", ben.Address())
	}
}

func TestFundingIsStreamed(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, sell(10, 1000))
	v.rest(ben, buy(10, 1000), buy(20, 1008))
	v.commit()    // The bid came among the takers, so it is not yet open to them all.
	for range 2 { // the first pays nothing: a price counts once two blocks have measured it
		v.Pass(hour)
		v.commit()
	}
	c := v.follow(ana, "userFundings")
	c.next().has("data.isSnapshot", true, "data.fundings.#", 1, "data.fundings.0.usdc", 10)
	v.Pass(hour)
	v.commit()
	c.next().has("data.isSnapshot", "<absent>", "data.fundings.#", 1, "data.fundings.0.szi", -10)
}

func TestTheHistoryOfOrdersStartsWithThoseEndedAndThoseOpen(t *testing.T) {
	v := newChain(t).serve()
	orders := v.rest(ana, sell(1, 1001), sell(1, 1002))
	v.rest(ana, cancel(orders.ID(1)))
	v.follow(ana, "userHistoricalOrders").next().has("data.isSnapshot", true, "data.orderHistory.#", 2,
		"data.orderHistory.0.status", "canceled", "data.orderHistory.1.order.oid", orders.ID(0), "data.orderHistory.1.order.cloid", "null")
	v.follow(ana, "openOrders").next().has("data.orders.#", 1, "data.orders.0.reduceOnly", false)
	v.about(ana, "openOrders").has("0.oid", orders.ID(0), "0.cloid", "<absent>", "0.reduceOnly", "<absent>")
}

func TestNotificationsTellWhatABlockDidUnasked(t *testing.T) {
	v := newChain(t).serve()
	c := v.follow(ben, "notification")
	v.rest(ben, buy(1, 990, ioc)) // the answer to its request says what became of this one
	ask := v.rest(ben, sell(1, 1001))
	v.rest(ben, buy(1, 1001, ioc))
	c.next().says("data.notification", fmt.Sprintf("M0 order %d was canceled: a newer order of the same account", ask.ID(0)))

	v.rest(ben, envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 20, Isolated: true}})
	v.rest(ana, sell(1, 1000), buy(1, 965))
	v.rest(ben, buy(1, 1000))
	v.SetPrices(97_000)
	v.commit()
	c.next().says("data.notification", "Liquidated: sold ", " M0 at 965.")
}

func TestFillsAreAggregatedOnlyOnRequest(t *testing.T) {
	v := newChain(t).serve()
	stream := v.dial().subscribe(`{"type":"userFills","user":"%v","aggregateByTime":true}`, ben.Address())
	stream.next()
	v.rest(ana, sell(1, 1001), sell(3, 1003), sell(1, 1005))
	v.rest(ben, buy(4, 1003), buy(1, 1005))
	const aggregate = `,"aggregateByTime":true`
	v.about(ben, "userFills").has("#", 3)
	v.about(ana, "userFills", aggregate).has("#", 3)
	v.about(ben, "userFills", aggregate).has("#", 2, "1.sz", 4, "1.px", 1002.5, "1.fee", 1.4035, "1.startPosition", 0, "0.startPosition", 4)
	stream.next().has("data.fills.#", 2, "data.fills.0.sz", 4, "data.fills.0.px", 1002.5, "data.fills.0.startPosition", 0)
}

func TestLimitsAndCapsCanBeAskedFor(t *testing.T) {
	v := newChain(t, func(g *genesis.Genesis) { g.Markets[0].OpenInterestCap = 2000 * unit.USD }).serve()
	v.info(`{"type":"perpsAtOpenInterestCap"}`).has("", "[]")
	v.rest(ana, sell(2, 1000))
	v.rest(ben, buy(2, 1000))
	v.info(`{"type":"perpsAtOpenInterestCap"}`).has("", `["M0"]`)
	v.about(ben, "portfolio") // which waits for the history
	v.about(ben, "userRateLimit").has("cumVlm", 2000, "actionsPerSecond", 1019, "nRequestsCap", 1019*86_400)
	v.about(nobody, "preTransferCheck").has("userExists", false, "minAmount", 10)
	v.info(`{"type":"marginTable","id":20}`).has("marginTiers.0.maxLeverage", 20)
	v.info(`{"type":"marginTable","id":19}`).has("code", "bad_request")
}

func TestASettlementIsNotCalledALiquidation(t *testing.T) {
	v := newChain(t, func(g *genesis.Genesis) { testkit.WithOperators(g) }).serve()
	v.rest(ana, sell(1, 1000))
	v.rest(ben, buy(1, 1000))
	short, long := v.follow(ana, "notification"), v.follow(ben, "notification")
	v.Enact(charter.Amendment{Settlements: charter.Settlements{{Name: "M0", Price: 1000 * unit.USD}}})
	v.commit()
	long.next().says("data.notification", "Settled: sold ")
	short.next().says("data.notification", "Settled: bought ")
}
