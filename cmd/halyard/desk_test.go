package main

import (
	"strings"
	"testing"
)

func TestAmendmentsAndSelfTrades(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	bid := u.says("order buy 10 SOL --price 149", `Order (\d+)`)
	u.run("order buy 10 SOL --price 149 --key bob")
	u.fails("shrink "+bid+" 5 ETH", "bad_request")
	u.says("shrink "+bid+" 5 SOL", `at most 5 SOL`)
	u.says("orders", bid+` .* 5 `)

	u.fails("order sell 1 SOL --price 149 --self-trade cancel-taker", "self_trade")
	u.run("cancel --all --key bob")
	u.says("order sell 4 SOL --price 149 --key bob", `is filled`)
	u.says("order buy 10 SOL --price 148 --only-what-is-left --replace "+bid, `is resting`)
	u.says("order sell 10 SOL --price 148 --ioc --key bob", `with 1 of 10 filled`)
	u.fails("shrink "+bid+" 1 SOL", "order_closed")
}

func TestQuotesAndWhatPullsThem(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	limit := u.says("order buy 1 SOL --price 140", `Order (\d+)`)
	onlyTheLimitOrder := func() bool { return strings.Count(u.run("orders"), "SOL") == 1 }
	u.says("quote SOL --bid 1@149 --bid 2@148 --ask 1@151", `(?s)cancelled.*resting.*resting.*resting`)
	u.says("quote SOL --bid 1@147 --ask 1@152", `(?s)resting.*resting`)
	u.says("orders", limit+` .*\n.* 147 .*\n.* 152 [^\n]*$`)
	u.says("deadman 1s --quotes", `All your quotes`)
	u.await("the switch for quotes", onlyTheLimitOrder)

	u.says("protect 100 --window 10s", `fill 100 USD within 10s`)
	u.run("quote SOL --bid 1@149 --ask 1@151")
	u.says("order buy 1 SOL --price 151 --key bob", `is filled`)
	u.await("protection", onlyTheLimitOrder)
	u.says("protect off", `is off`)
}
