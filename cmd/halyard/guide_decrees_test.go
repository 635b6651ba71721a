package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// Every command goes through an observer, and knows only the genesis.
func TestTheGuideToChangingMarkets(t *testing.T) {
	onMarkets, _ := decreesPage(t)
	g := newGuide(t, 1, onMarkets)
	g.devnet("--validators 1 --observers 1 --no-bots --decree-notice 16")
	for _, name := range []string{"ana", "bob", "custodian"} {
		g.run("keys new %s", name)
	}
	custodian, err := config.ReadKey(filepath.Join(g.home, "keys", "custodian.key"))
	must(t, err)
	devnet, payee := filepath.Join(g.home, "devnet"), "0x"+strings.Repeat("12", 20)
	operator := g.machine("operator", "HALYARD_HOME="+g.home, "HALYARD_KEY=ana", "GENESIS="+filepath.Join(devnet, config.GenesisFile),
		"OPERATOR_KEY="+config.OperatorKeyOf(devnet, 0), "PRICE=2.001", "PAYEE="+payee, "NEW_CUSTODIANS="+signature.KeyOf(custodian).String())
	shows := func(text, want string) {
		t.Helper()
		if !strings.Contains(text, want) {
			t.Fatalf("%q is not in:\n%s", want, text)
		}
	}
	enact := func(step, says string) {
		t.Helper()
		operator.do("rm -f decree.json")
		shows(operator.follow(step), says)
		operator.follow("sign a decree")
		shows(operator.follow("send a decree"), "Enacted at height")
		g.await("the charter to begin", func() bool { return !strings.Contains(g.run("decree list"), "pending") })
	}
	g.run("faucet 10000 ana")
	g.run("faucet 10000 bob")

	g.fails("order buy 10 KITE --price 2 --key ana", "unknown_market")
	enact("list a market", "KITE is listed at $2, with a tick of $0.000001 and a lot of 1. Its margins are 20% initial and 10% maintenance")
	g.await("the new market's index", func() bool { return !strings.Contains(g.run("markets KITE"), "stale") })
	g.run("order sell 200 KITE --price 2 --key bob")
	g.run("order buy 100 KITE --price 2 --key ana")
	g.fails("decree send "+operator.path("decree.json"), "replayed")

	enact("change fees", "BTC's taker fee goes from 0.035% to 0.03%.")
	shows(g.run("markets ETH"), "-0.005%")
	enact("set fee tiers", "From $100000000 of volume in 14 days, a maker pays at most -0.003% and a taker 0.02%.")
	shows(g.run("markets"), "A withdrawal costs 1 USD.")
	g.run("withdraw 10 bank --key ana --out %s", operator.path("receipt.json"))
	shows(g.run("statement --key ana"), ",withdrawal_fee,,,,,,,0,0,0,1,0,-1,")
	enact("raise margins", "ETH's margins become 10% initial and 5% maintenance")
	shows(g.run("markets ETH"), "ETH's margins become 10% initial and 5% maintenance at ")

	enact("settle a market", "KITE is settled at $2.001")
	g.await("the position to close", func() bool { return strings.Contains(g.run("fills --key ana"), "2.001") })
	shows(g.run("markets KITE"), "2.001 (settled)")
	if orders := g.run("orders --key bob"); strings.Contains(orders, "KITE") {
		t.Errorf("bob still has:\n%s", orders)
	}

	for range 2 { // for the treasury
		for _, parties := range [][2]string{{"bob", "ana"}, {"ana", "bob"}} {
			g.run("order sell 200 SOL --price 150 --key %s", parties[0])
			g.run("order buy 200 SOL --price 150 --key %s", parties[1])
		}
	}
	enact("pay out", "The treasury pays $10 to the insurance fund.")
	fund := func() (dollars float64) {
		var markets struct{ InsuranceFund json.Number }
		must(t, json.Unmarshal([]byte(g.run("markets BTC --json")), &markets))
		dollars, _ = markets.InsuranceFund.Float64()
		return dollars
	}
	before := fund()
	operator.follow("pay into insurance")
	if gain := fmt.Sprintf("%.2f", fund()-before); gain != "25.00" {
		t.Errorf("the fund gains %s", gain)
	}

	enact("replace the custodians", "A deposit needs 1 of these custodians")
	operator.follow("attest after a decree")
	shows(g.run("account %s --json", payee), `"60"`)
	g.checkEveryStepRan()
}
