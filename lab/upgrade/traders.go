package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/lab/upgrade/answers"
)

// This file leaves one of everything on the exchange, and later sees that each still works. It uses only the old release's command.

// quietTraders do nothing between leaveBelongings and useBelongings.
var quietTraders = []string{"ana", "ben", "cy", "dee", "eve"}

// trade runs a command of the old release.
func (n *network) trade(line string) string {
	return must(n.try(n.oldBinary(), strings.Fields(line)...))
}

func (n *network) address(trader string) string { return n.trade("keys show " + trader) }

// makeTraders returns the flags that fund them.
func (n *network) makeTraders() (flags []string) {
	for _, name := range append([]string{"tom", "una", "sam", "maker", "taker"}, quietTraders...) {
		n.trade("keys new " + name)
		flags = append(flags, "--fund", n.address(name)+"=1000000")
	}
	n.trade("keys new bot")
	return flags
}

func (n *network) leaveBelongings() {
	await("prices", func() error {
		if strings.Contains(n.trade("markets --json"), `"stale":true`) {
			return errors.New("some are stale")
		}
		return nil
	})
	for _, line := range []string{
		"withdraw 20 bank --key ana --out receipt.json",
		"transfer 30 ben --key ana",
		"apikey grant bot --key dee",
		// A queue at one price, whose first order is half filled.
		"order sell 1 ETH --price 3200 --key ben",
		"order sell 2 ETH --price 3200 --key cy",
		"order sell 1 ETH --price 3200 --key ana",
		"order sell 1 ETH --price 3200 --key ben",
		"order buy 2 ETH --price 3200 --key dee",
		// A stop, and an order for it to meet.
		"order buy 1 SOL --stop 160 --key eve",
		"order sell 1 SOL --price 160 --key una",
	} {
		n.trade(line)
	}
}

// switchDelay is long enough for an upgrade, so that the switch fires after it.
const switchDelay = "45s"

// startClocks leaves the belongings that act by themselves.
func (n *network) startClocks() {
	n.trade("order buy 600 SOL --price 150 --key una")
	n.trade("twap sell 600 SOL --over 20m --every 2s --key tom")
	n.trade("order buy 1 ETH --price 3100 --key sam")
	n.trade("deadman " + switchDelay + " --key sam")
}

func record(endpoint, method, field, request string, args ...any) answers.Answer {
	a := answers.Answer{Method: method, Field: field, Request: fmt.Sprintf(request, args...)}
	a.Grows = strings.Contains(request, "oldestFirst")
	await(method, func() error { return a.Record(endpoint) })
	return a
}

// recordAnswers asks a node about the belongings and about the past. None of that is pruned within history.keep.
func (n *network) recordAnswers(endpoint string) (recorded []answers.Answer) {
	height := (&node{api: endpoint}).status().Height
	add := func(method, field, request string, args ...any) {
		recorded = append(recorded, record(endpoint, method, field, request, args...))
	}
	for _, trader := range []string{"ana", "ben", "cy", "eve"} {
		add("GetOpenOrders", "orders", `{"account":%q}`, n.address(trader))
	}
	for _, trader := range []string{"ben", "dee"} {
		add("ListAccountFills", "fills", `{"account":%q}`, n.address(trader))
		add("ListOrders", "orders", `{"account":%q}`, n.address(trader))
	}
	add("GetAccount", "keys", `{"account":%q}`, n.address("dee"))
	add("GetAccount", "balance", `{"account":%q}`, n.address("ana"))
	add("ListTransfers", "transfers", `{"account":%q}`, n.address("ana"))
	add("ListTrades", "trades", `{"market":"ETH"}`)
	add("ListCandles", "candles", `{"market":"ETH","intervalSeconds":60}`)
	add("ListFunding", "funding", `{"market":"ETH","range":{"oldestFirst":true}}`)
	for _, field := range []string{"withdrawal", "leaf", "block"} {
		add("GetWithdrawal", field, `{"number":1}`)
	}
	for h := range height {
		add("GetBlock", "block", `{"height":%d}`, h+1)
	}
	return recorded
}

// recordLoad asks a node about the fills, outcomes and history of the load so far, and about the quiet traders' outcomes.
func (n *network) recordLoad(endpoint string) []answers.Answer {
	history := fmt.Sprintf(`{"account":%q,"range":{"oldestFirst":true}}`, n.address("maker"))
	recorded := []answers.Answer{
		{Method: "ListAccountFills", Field: "fills", Request: history},
		{Method: "ListOrders", Field: "orders", Request: history},
		{Method: "ListFills", Field: "pages", Request: `{"from":{"height":1}}`},
	}
	for _, trader := range append([]string{"maker", "taker"}, quietTraders...) {
		request := fmt.Sprintf(`{"from":{"height":1},"accounts":[%q]}`, n.address(trader))
		recorded = append(recorded, answers.Answer{Method: "ListOutcomes", Field: "pages", Request: request})
	}
	for i := range recorded {
		recorded[i].Grows = true
		check(recorded[i].Record(endpoint))
	}
	return recorded
}

type fill struct {
	Height       uint64 `json:",string"`
	Maker, Taker struct{ Account string }
}

// provedFills lists a trader's fills, oldest first.
func (n *network) provedFills(trader string) []fill {
	var page struct{ Fills []fill }
	check(json.Unmarshal([]byte(n.trade("fills --json "+trader)), &page))
	return page.Fills
}

// useBelongings requires that each works as it was left, in the blocks from a height on.
func (n *network) useBelongings(from uint64) {
	awaitFill := func(what, trader string) {
		await(what, func() error {
			if !slices.ContainsFunc(n.provedFills(trader), func(f fill) bool { return f.Height >= from }) {
				return errors.New("it has not traded")
			}
			return nil
		})
	}
	awaitFill("the TWAP", "tom")
	n.moveIndex("SOL", "160")
	awaitFill("the stop", "eve")

	for _, next := range []string{"cy", "ana", "ben"} {
		n.trade("order buy 1 ETH --price 3200 --key bot --account dee")
		await("the queue to go on with "+next, func() error {
			if fills := n.provedFills("dee"); len(fills) == 0 || fills[len(fills)-1].Maker.Account != n.address(next) {
				return fmt.Errorf("the fills are %+v", fills)
			}
			return nil
		})
	}

	n.trade("withdraw 25 bank --key ana --out later-receipt.json")
	for _, binary := range []string{n.oldBinary(), *newBinary} {
		for _, receipt := range []string{"receipt.json", "later-receipt.json"} {
			must(n.try(binary, "receipt", "verify", receipt, "--genesis", n.genesisFile()))
		}
	}
	for _, line := range []string{
		"status", "markets", "book ETH", "account dee", "orders una", "cancel --all --key una", "leverage ETH 5 --key tom", "subaccount open 1 50 --key ben",
		"history fills dee", "history orders dee", "history trades ETH", "history candles ETH", "history rates ETH", "history funding dee", "history transfers ana",
	} {
		n.trade(line)
	}
	await("the dead-man switch", func() error {
		if ended := n.trade("history orders sam --json"); !strings.Contains(ended, "dead_man") {
			return fmt.Errorf("the finished orders are %s", ended)
		}
		return nil
	})
}
