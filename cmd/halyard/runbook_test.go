package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// disasterSteps are those of the runbook that TestTheRunbook runs. TestTheOperatingGuide runs all the others.
var disasterSteps = []string{"ask what is needed", "go ahead", "restore the keys", "forget"}

func TestTheRunbookIsShort(t *testing.T) {
	require.LessOrEqual(t, len(read(t, guideDir+"runbook.md")), 12_000)
}

// Four operators have a power cut of all. They then lose every disk but for one backup, then only their newest blocks,
// and at last they all restore one archive.
func TestTheRunbook(t *testing.T) {
	g := newGuide(t, 4)
	custodian := config.NewKey()
	organiser := g.machine("organiser", "CUSTODIANS="+signature.KeyOf(custodian).String())
	var operators []*machine
	for i, name := range []string{"ana", "ben", "cy", "di"} {
		m := g.machine(name, fmt.Sprint("PORT=", g.apiPort+i*portsEach), "PRICES="+steadyPrices(t))
		m.enrol()
		organiser.do(fmt.Sprintf("mkdir -p cards; cp '%s' cards/%s.json", m.path("home/card.json"), name))
		operators = append(operators, m)
	}
	hash := regexp.MustCompile("[0-9a-f]{64}").FindString(organiser.follow("assemble"))
	each := func(some []*machine, do func(*machine)) {
		var all sync.WaitGroup
		for _, m := range some {
			all.Go(func() { do(m) })
		}
		if all.Wait(); t.Failed() {
			t.FailNow()
		}
	}
	each(operators, func(m *machine) {
		m.env = append(m.env, "HASH="+hash)
		m.do(fmt.Sprintf("cp -r '%s' .", organiser.path("halyard-net")))
		m.follow("join")
		m.follow("back up")
	})
	ana, trader := operators[0], g.machine("trader", "HALYARD_HOME=.", "HALYARD_NETWORK="+organiser.path("halyard-net"))
	kill := func(m *machine) { m.do("systemctl kill halyard") }
	start := func(m *machine) { m.do("systemctl start halyard") }
	restart := func(timelines int) {
		each(operators[:3], (*machine).goAheadWhenAdvised)
		each(operators, func(m *machine) { m.do(fmt.Sprint(`halyard status --home "$DIR" --wait ready --timeout `, patience)) })
		require.EqualValues(t, timelines, operators[3].ledger().Timelines.Count)
	}
	isToldOfARollback := func() bool {
		out, _ := trader.shell("halyard markets")
		require.NotContains(t, trader.do("halyard decree list"), "rolled_back") // This proves a block, too.
		return strings.Contains(out, "rolled_back")
	}
	goOn := func() {
		for from := ana.ledger().Height; ana.ledger().Height < from+8 && !t.Failed(); {
			ana.do("sleep 0.2")
		}
		require.False(t, isToldOfARollback())
	}

	goOn()
	each(operators, kill)
	each(operators, func(m *machine) { m.do(`rm -r "$DIR"/` + localmarks.Folder) })
	each(operators, start)
	restart(1)
	require.False(t, isToldOfARollback())

	ana.follow("copy the data")
	goOn()
	must(t, config.WriteKey(trader.path("own.key"), custodian))
	trader.do(`export HALYARD_KEY=own.key; own=$(halyard keys show)
		halyard deposit send 1 "$own" 500 "$(halyard deposit sign 1 "$own" 500)"; halyard withdraw 10 bank --out receipt.json`)
	const verify = "HALYARD_HOME=$(mktemp -d -p .) halyard receipt verify receipt.json"
	require.NotContains(t, trader.do(verify), "warning")
	each(operators, kill)
	require.Contains(t, trader.do(verify), "warning: no node")
	each(operators, func(m *machine) {
		m.do(`rm -r "$DIR"`)
		m.follow("restore the keys")
	})
	ana.follow("restore a whole copy")
	each(operators[1:], start)
	restart(2)
	require.True(t, isToldOfARollback())
	for _, command := range []string{verify + fmt.Sprint(" --via http://127.0.0.1:", g.apiPort), verify} {
		out, err := trader.shell(command)
		require.Error(t, err, "bug 2728: a custodian who can ask a node is told to pay a given-up withdrawal: %s", out)
		require.Regexp(t, "given up|rolled_back", out)
	}

	ana.do(`rm "$DATA_BACKUP"`)
	ana.follow("copy the data")
	goOn()
	each(operators, kill)
	each(operators, func(m *machine) { m.do(`rm -r "$DIR/data"`) })
	ana.follow("restore a whole copy")
	each(operators[1:], start)
	ana.awaitAdvice("--forget")
	each(operators, kill)
	each(operators, func(m *machine) { m.follow("forget") })
	each(operators, start)
	restart(3)
	require.True(t, isToldOfARollback())

	ana.do(`rm "$DATA_BACKUP"`)
	ana.follow("copy the data")
	goOn()
	each(operators, kill)
	each(operators, func(m *machine) {
		m.env = append(m.env, "DATA_BACKUP="+ana.path("data.tar"))
		m.do(`rm -r "$DIR"`)
		m.follow("restore the keys")
		m.follow("restore an archive") // Bug 2321
	})
	restart(4)
	require.True(t, isToldOfARollback())

	for _, step := range disasterSteps {
		_, ran := g.ran.Load(step)
		require.True(t, ran, step)
	}
}

func (m *machine) ledger() health.Ledger {
	var r health.Report
	out, _ := m.shell(`halyard status --json --home "$DIR" 2>/dev/null`) // It fails unless the validator is ready.
	_ = json.Unmarshal([]byte(out), &r)
	return r.Ledger
}

// awaitAdvice runs `halyard recover` until it prints a command with those flags, and returns what they match.
func (m *machine) awaitAdvice(flags string) []string {
	m.do(fmt.Sprintf(`timeout %v bash -c 'until halyard recover --home "$DIR" 2>&1 | grep -qE -e "%s"; do sleep 0.2; done'`, patience.Seconds(), flags))
	return regexp.MustCompile(flags).FindStringSubmatch(m.follow("ask what is needed"))
}

func (m *machine) goAheadWhenAdvised() {
	m.do(fmt.Sprintf(`timeout %v bash -c 'until halyard status --json --home "$DIR" 2>&1 | grep -q all_in_doubt; do sleep 0.2; done'`, patience.Seconds()))
	advised := m.awaitAdvice(`--height ([1-9][0-9]*) --root ([0-9a-f]{64})( --give-up [0-9]+)?`)
	if advised == nil {
		return
	}
	m.env = append(m.env, "HEIGHT="+advised[1], "LEDGER="+advised[2])
	if advised[3] == "" {
		m.follow("go ahead")
		return
	}
	// Only an archive that was restored alone may trail the engine of its backup.
	m.do(`test -d "$DIR"/data/restored-*/engine; ` + strings.TrimSpace(m.steps["go ahead"]) + advised[3])
}
