package main

import (
	"bufio"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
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

	bid = u.says("order buy 1 SOL --price 140", `Order (\d+)`)
	u.fails("order buy 1 SOL --price 200 --or-keep-old --replace "+bid, "outside_band")
	u.says("orders", bid+` .* 140 `)
	u.says("order buy 2 SOL --price 141 --or-keep-old --replace "+bid, `is resting`)
	u.fails("cancel "+bid, "order_closed")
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

func TestWatchingAndExporting(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	bid := u.says("order buy 10 SOL --price 149", `Order (\d+)`)
	book, index, account := u.watch("book SOL --json"), u.watch("index SOL"), u.watch("account")
	book(`"snapshot":true.*"id":"` + bid + `".*"size":"10"`)
	index(`height \d+  SOL 1\d\d`)
	account(`margin used 0.00 .* actions left \d+ of 1200`)
	u.run("order sell 4 SOL --price 149 --key bob")
	book(`"snapshot":false.*"id":"` + bid + `".*"size":"6"`)
	account(`margin used [1-9]`)

	u.says("statement", `(?s),trade,SOL,buy,maker,4,149,.*,closing_balance,.*adds up`)
	u.says("statement --from 2020-01-01 --to 2020-01-01", `0 entries`)
	u.fails("statement --from 1h --to 2h", "bad_request")
	u.fails("statement --from 1h "+genesis.TreasuryAddress.String(), "bad_request")
}

// watch starts `halyard watch`. The function returned reads on to a line that matches.
func (u *user) watch(what string) (awaitLine func(pattern string)) {
	cmd := u.command("watch " + what)
	out, err := cmd.StdoutPipe()
	must(u.t, err)
	must(u.t, cmd.Start())
	timeout := time.AfterFunc(patience, func() { cmd.Process.Kill() })
	u.t.Cleanup(func() {
		defer timeout.Stop()
		cmd.Process.Signal(os.Interrupt)
		must(u.t, cmd.Wait())
	})
	lines := bufio.NewScanner(out)
	return func(pattern string) {
		u.t.Helper()
		for lines.Scan() {
			if regexp.MustCompile(pattern).Match(lines.Bytes()) {
				return
			}
		}
		u.t.Fatalf("halyard watch %s never printed %s", what, pattern)
	}
}
