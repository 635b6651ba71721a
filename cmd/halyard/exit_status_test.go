package main

import (
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestAnOrderThatRemovedItsOwnersQuoteDoesNotExitWithOne(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	u.run("subaccount open 1 5000")
	quote := u.says("order buy 0.01 BTC --price 64900 --json", `"id": "(\d+)"`)
	for _, c := range []struct {
		price, status int
		says          string
	}{{64_901, 1, "no_liquidity"}, {64_900, 4, "your order " + quote + " was removed"}} {
		cmd := u.command("order sell 0.01 BTC --ioc --across-owner --account alice/1 --price " + strconv.Itoa(c.price))
		out, _ := cmd.CombinedOutput()
		if status := cmd.ProcessState.ExitCode(); status != c.status || !strings.Contains(string(out), c.says) {
			t.Errorf("a sale at %d exited with %d, want %d and the words %q: %s", c.price, status, c.status, c.says, out)
		}
	}
}

func TestAHistoryUpToADateIncludesThatDay(t *testing.T) {
	u, _ := newTraders(t)
	u.run("subaccount open 1 5000")
	u.says("history transfers --to "+time.Now().Format(time.DateOnly), `(open_subaccount)`)
}
