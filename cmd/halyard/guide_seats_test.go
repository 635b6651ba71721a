package main

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// While four founders trade, a fifth is added, one replaces its keys, one is retired and two move.
func TestTheGuideToChangingValidators(t *testing.T) {
	_, onValidators := decreesPage(t)
	g := newGuide(t, 8, onValidators, read(t, guideDir+"founding.md"), read(t, guideDir+"custody.md"))
	prices, machines := steadyPrices(t), 0
	enrol := func(name string) *machine {
		m := g.machine(name, fmt.Sprint("PORT=", g.apiPort+machines*portsEach), "PRICES="+prices)
		machines++
		m.enrol()
		return m
	}
	bank := g.machine("bank")
	bank.env = append(bank.env, "HALYARD_HOME="+bank.root)
	bank.follow("make a key")
	custodian, err := config.ReadKey(bank.path("keys/custodian.key"))
	must(t, err)
	clerk := g.machine("clerk", "CUSTODIANS="+signature.KeyOf(custodian).String())
	clerk.env = append(clerk.env, "HALYARD_HOME="+clerk.root)
	ana, ben, cy, di := enrol("ana"), enrol("ben"), enrol("cy"), enrol("di")
	clerk.do("mkdir cards; for name in ana ben cy di; do cp ../$name/home/card.json cards/$name.json; done")
	clerk.follow("assemble")
	hash := regexp.MustCompile("[0-9a-f]{64}").FindString(clerk.do(
		`sed -i 's/"rules": {/&"decree_notice_blocks": 16,/' halyard-net/genesis.json; halyard check --genesis halyard-net/genesis.json`))
	start := func(m *machine, step string) {
		m.env = append(m.env, "HASH="+hash)
		m.do("cp -r ../clerk/halyard-net .")
		m.follow(step)
	}
	var founders sync.WaitGroup
	for _, m := range []*machine{ana, ben, cy, di} {
		founders.Go(func() { start(m, "join") })
	}
	if founders.Wait(); t.Failed() {
		t.FailNow()
	}
	ana.follow("give the addresses")
	clerk.do("cp ../ana/home/upgrade.json ../ana/halyard-net/config.toml halyard-net; cp -r halyard-net ../bank")
	load := startTrading(g.user, clerk.path("halyard-net"), custodian)
	followTheCustodyGuide(bank)

	shows := func(text, want string) {
		t.Helper()
		if !strings.Contains(text, want) {
			t.Fatalf("%q is not in:\n%s", want, text)
		}
	}
	enact := func(step, says string, signers ...*machine) {
		t.Helper()
		clerk.do("rm -f decree.json")
		shows(clerk.follow(step), says)
		for _, m := range signers {
			clerk.env = append(clerk.env, "OPERATOR_KEY="+m.path("operator.key"))
			clerk.follow("sign for a seat")
		}
		g.await("the others to hear that all vote", func() bool {
			return strings.Contains(clerk.do("halyard decree show decree.json --network halyard-net"), "Sendable: yes")
		})
		shows(clerk.follow("send a change of seats"), "Enacted at height")
		g.await("the charter to begin", func() bool {
			return !strings.Contains(clerk.do("halyard decree list --network halyard-net"), "pending")
		})
	}
	eve, anaAgain := enrol("eve"), enrol("ana-2")
	load.through("a new seat", func() {
		start(eve, "start a newcomer")
		clerk.env = append(clerk.env, "CARD="+eve.path("home/card.json"))
		enact("add a validator", "There are then 5 validators with a power of 5, and a block needs 4.", ana, ben, cy)
		eve.follow("await the seat")
	})
	load.through("a new key", func() {
		start(anaAgain, "start a newcomer")
		clerk.env = append(clerk.env, "CARD="+anaAgain.path("home/card.json"), "LEAVER=ana")
		enact("replace a key", `Validator "ana" retires`, ben, cy, di, eve)
		anaAgain.follow("await the seat")
		ana.follow("destroy the keys")
	})
	load.through("a retirement", func() {
		clerk.env = append(clerk.env, "LEAVER=ben")
		enact("retire a validator", "There are then 4 validators", cy, di, eve, anaAgain)
		ben.follow("destroy the keys")
	})
	refusal, _ := clerk.shell("halyard decree sign decree.json --key ../ana/operator.key --genesis halyard-net/genesis.json")
	shows(refusal, "is not an operator's key")

	// Two move at once, so neither can dial the other until it has read the new address. With
	// a third stopped, each then needs the other for a quorum, without which it answers nothing.
	move := func() {
		for i, m := range []*machine{cy, di} {
			from, to := g.apiPort+(2+i)*portsEach, g.apiPort+(6+i)*portsEach
			for offset := 2; offset < portsEach; offset++ {
				m.do(fmt.Sprintf(`sed -i "s/:%d'/:%d'/" "$DIR/config.toml"`, from+offset, to+offset))
			}
			began := time.Now()
			shows(m.do(`systemctl stop halyard; systemctl start halyard; cat "$DIR/config.toml"`), fmt.Sprint(":", to+2))
			g.await("it to have read its config", func() bool { return strings.Count(read(t, m.path("log")), `msg="validator started"`) == 2 })
			if took := time.Since(began); m == di && took > longestGap {
				t.Errorf("the restart for which the chain waits took %v", took)
			}
		}
		for i, name := range []string{"cy", "di"} {
			for _, m := range []*machine{cy, di, eve, anaAgain} {
				m.env = append(m.env, "MOVER="+name, "NEW_HOST=127.0.0.1", fmt.Sprint("NEW_PORT=", g.apiPort+(6+i)*portsEach))
				m.follow("follow a move")
			}
		}
	}
	load.throughAHalt("two moves", func() {
		load.withoutAQuorum(move)
		anaAgain.do(`halyard status --home "$DIR" --wait spare; systemctl stop halyard`)
	})
	anaAgain.do("systemctl start halyard")
	// Each of these must prove every fill to a new client, which knows only the genesis.
	load.endpoints = append(load.endpoints[2:], fmt.Sprint("http://127.0.0.1:", g.apiPort+4*portsEach), fmt.Sprint("http://127.0.0.1:", g.apiPort+5*portsEach))
	load.finish()

	shows(bank.follow("verify"), "Withdrawal number 1: 25 USD")
	bank.do("mv receipt.json first.json")
	bank.follow("withdraw") // by which it sees that the first receipt's signers have retired
	refusal, _ = bank.shell("halyard receipt verify first.json --genesis halyard-net/genesis.json || echo refused")
	shows(refusal, "give one with --via URL\nrefused")
	shows(bank.do("halyard receipt verify first.json --genesis halyard-net/genesis.json --via "+load.endpoints[2]), "Withdrawal number 1: 25 USD")
	shows(bank.do("halyard receipt verify first.json --network halyard-net"), "Withdrawal number 1: 25 USD")
	bank.do("rm -r handovers") // so that it knows only the genesis
	shows(bank.follow("verify"), "Withdrawal number 2: 25 USD")
	g.checkEveryStepRan()
}
