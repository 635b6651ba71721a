package main

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Seven validators take a release with a new protocol, one by one, while two traders trade. One goes back to the old
// release before the protocol begins, and another validator and an observer never had the new one. Those three stop
// at the height, and the other five carry on.
func TestANewProtocolIsRolledOutWhileTradingGoesOn(t *testing.T) {
	const longestGap = 2 * time.Second
	oldRelease, newRelease := self(t), buildNextRelease(t)
	r := newRollout(t, oldRelease)
	rolledBack, leftBehind := r.validators[5], r.validators[6]
	r.run("order buy 0.001 BTC --price 64000 --key alice")
	resting := r.run("orders alice")
	stopTrading := r.trade()

	decree := filepath.Join(r.home, "decree.json")
	r.fails("decree draft "+decree+" --protocol 7", "bad_request")
	r.run("decree draft %s --protocol 6", decree)
	for seat := range 5 {
		r.fails("decree send "+decree, "bad_signature")
		r.run("decree sign %s --key %s --genesis %s", decree, config.OperatorKeyOf(r.dir, seat), r.genesisFile())
	}
	if shown := r.run("decree show %s --genesis %s", decree, r.genesisFile()); !strings.Contains(shown, "a power of 5, and it needs 5") {
		t.Errorf("offline, the decree shows as\n%s", shown)
	}
	r.fails("decree send --without-margin "+decree, "not_ready: the chain would halt")
	for _, v := range r.validators[:6] {
		r.fails("decree send "+decree, "not_ready")
		v.restart(newRelease)
	}
	r.await("six to be seen as ready", func() bool {
		return strings.Contains(r.run("decree show %s", decree), "Sendable: yes")
	})
	r.await("the status to name the seventh", func() bool {
		return strings.Contains(r.run("status"), "Not ready: "+r.genesis.Validators[6].Name+".")
	})

	var sent struct {
		Begins unit.Height `json:"beginsAt,string"`
	}
	must(t, json.Unmarshal([]byte(r.run("decree send %s --json", decree)), &sent))
	lacking := []*rolloutNode{rolledBack, leftBehind, r.observer}
	rolledBack.restart(oldRelease)
	r.fails("decree send "+decree, "replayed")
	for _, n := range lacking {
		n.expectWarnings(sent.Begins)
	}
	t.Logf("\n%s\n%s\n%s", r.run("decree show %s", decree), r.run("decree list"), r.run("status"))

	beginsAt := fmt.Sprintf("protocol 6 begins at height %d", sent.Begins)
	for _, n := range lacking {
		n.expectUpgradeNeeded(beginsAt)
		n.expectLogged("this binary lacks the next protocol")
		n.start(oldRelease)
		n.expectUpgradeNeeded(beginsAt)
	}
	r.awaitStatus(r.validators[0].dir, "blocks of protocol 6", func(s *health.Report) bool { return s.Ledger.Height > sent.Begins+40 })
	for _, n := range lacking {
		n.start(newRelease)
	}
	for _, n := range lacking {
		n.awaitReady()
	}

	// The old release also stops on data that is past the height, and on a ledger that it fetches.
	rolledBack.stop()
	rolledBack.start(oldRelease)
	rolledBack.expectUpgradeNeeded("the ledger is of protocol 6")
	rolledBack.start(newRelease)
	rolledBack.awaitReady()
	for _, n := range []*rolloutNode{leftBehind, r.observer} {
		n.stop()
		must(t, os.RemoveAll(filepath.Join(n.dir, "data")))
		n.start(oldRelease)
		n.expectUpgradeNeeded(beginsAt)
		t.Log(n.log())
		n.start(newRelease)
		n.awaitReady()
	}

	tape := stopTrading()
	t.Logf("%d blocks had fills, and the longest gap between two was %v, before height %d; protocol 6 began at %d",
		len(tape.blocks), tape.gap, tape.gapEnd, sent.Begins)
	if tape.gap > longestGap {
		t.Errorf("trading stopped for over %v", longestGap)
	}
	tape.checkFees(t, &r.genesis.Markets[0], sent.Begins)
	for i, v := range r.validators {
		status := r.awaitStatus(v.dir, "a validator to witness", (*health.Report).Witnessing)
		if status.Protocol != 6 || status.Network.Liars+status.Network.BooksDiffer+status.Machine.DamagedFolders > 0 {
			t.Errorf("at the end, %v", &status)
		}
		if orders := r.run("orders alice --via %d", i); orders != resting || !strings.Contains(orders, "64000") {
			t.Errorf("validator %d has the orders\n%s\nin place of\n%s", i, orders, resting)
		}
	}
	if status := r.run("status --json"); !strings.Contains(status, "\n  \"protocol\": 6,") {
		t.Errorf("the status is %s", status)
	}
}

// A rollout is a network whose nodes can each run either of two releases.
type rollout struct {
	*user
	dir        string
	genesis    *genesis.Genesis
	endpoints  []string
	validators []*rolloutNode
	observer   *rolloutNode
}

func newRollout(t *testing.T, binary string) *rollout {
	const validators, observerPorts = 7, 3
	r := &rollout{user: newUser(t, validators*portsEach+observerPorts)}
	r.dir = filepath.Join(r.home, "devnet") // where commands look for a network
	r.run("keys new alice")
	r.run("init --dir %s --hosts 127.0.0.1%s --port %d --prices %s --fund %s=1000 --fund %v=1000000 --fund %v=1000000",
		r.dir, strings.Repeat(",127.0.0.1", validators-1), r.apiPort, steadyPrices(t),
		r.run("keys show alice"), testkit.Address("maker"), testkit.Address("taker"))
	var err error
	r.genesis, err = config.ReadGenesis(r.genesisFile())
	must(t, err)

	spare := func(i int) string { return fmt.Sprint("127.0.0.1:", r.apiPort+validators*portsEach+i) }
	settings, err := config.ReadConfig(config.HomeOf(r.dir, 0))
	must(t, err)
	settings.Listen.Follow, settings.Follow.Strangers = spare(0), 1
	must(t, config.WriteConfig(config.HomeOf(r.dir, 0), settings))
	for i := range validators {
		r.endpoints = append(r.endpoints, fmt.Sprint("http://127.0.0.1:", r.apiPort+i*portsEach))
		r.validators = append(r.validators, &rolloutNode{user: r.user, dir: config.HomeOf(r.dir, i)})
		r.validators[i].start(binary)
	}
	for _, v := range r.validators {
		v.awaitReady()
	}
	r.observer = &rolloutNode{user: r.user, dir: filepath.Join(r.dir, "observer")}
	r.observer.flags = fmt.Sprintf("--genesis %s --upstream %s --api %s --admin %s", r.genesisFile(), spare(0), spare(1), spare(2))
	r.observer.start(binary)
	r.awaitStatus(r.observer.dir, "the observer to serve", func(s *health.Report) bool { return s.WhyNotReady() == "" })
	r.awaitStatus(r.validators[0].dir, "prices", func(s *health.Report) bool { return s.Started && s.Ledger.StaleMarkets == 0 })
	return r
}

func (r *rollout) genesisFile() string {
	return filepath.Join(config.HomeOf(r.dir, 0), config.GenesisFile)
}

// A tape is the trading that a client has seen.
type tape struct {
	blocks []*client.Fills // those with fills
	last   time.Time
	gap    time.Duration // the longest wait for one
	gapEnd unit.Height
}

func (p *tape) noteGap(height unit.Height) {
	if waited := time.Since(p.last); waited > p.gap {
		p.gap, p.gapEnd = waited, height
	}
	p.last = time.Now()
}

// trade sends 1,000 orders a second, which make up to 500 fills, and follows the fills with their proofs.
func (r *rollout) trade() (stop func() *tape) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var work sync.WaitGroup
	connect := func(name string) *client.Client {
		c, err := client.New(client.Config{Genesis: r.genesis, Endpoints: r.endpoints, Key: testkit.Key(name), Lifetime: 10 * time.Second})
		must(r.t, err)
		r.t.Cleanup(func() { c.Close() })
		return c
	}
	market := &r.genesis.Markets[0]
	size, err := market.ParseSize("0.0002")
	must(r.t, err)
	send := func(c *client.Client, timeInForce envelope.TimeInForce, edge unit.Ticks) {
		var orders []envelope.Action
		for i := range 20 {
			side := unit.Side(i % 2)
			price := market.StartPrice() + edge*unit.Ticks(side.Signed(1))
			orders = append(orders, client.Place(envelope.Order{Side: side, Price: price, Size: size, TimeInForce: timeInForce}))
		}
		for ticks := time.Tick(40 * time.Millisecond); ctx.Err() == nil; <-ticks {
			c.Send(ctx, orders...) // If orders are lost, the tape shows a gap.
		}
	}
	maker, taker, watcher := connect("maker"), connect("taker"), connect("watcher")
	work.Go(func() { send(maker, envelope.Limit, -1) })
	work.Go(func() { send(taker, envelope.IOC, 1) })
	seen := &tape{last: time.Now()}
	work.Go(func() {
		var height unit.Height
		for b, err := range watcher.Fills(ctx, client.Subscription{}) {
			if err != nil {
				break
			}
			if height = b.Height; len(b.Fills) > 0 {
				seen.blocks = append(seen.blocks, b)
				seen.noteGap(height)
			}
		}
		<-ctx.Done()
		seen.noteGap(height + 1)
	})
	r.t.Cleanup(work.Wait)
	return func() *tape {
		cancel()
		work.Wait()
		return seen
	}
}

// checkFees requires the takers' fee to have doubled at exactly that height.
func (p *tape) checkFees(t *testing.T, market *genesis.Market, begins unit.Height) {
	fills := map[unit.Micros]int{}
	for _, b := range p.blocks {
		factor := unit.Micros(1)
		if b.Height >= begins {
			factor = 2
		}
		for _, f := range b.Fills {
			value, _ := market.Notional(f.Price, f.Size)
			want := (factor*value*unit.Micros(market.TakerFee) + unit.Million - 1) / unit.Million
			if f.Kind != block.Trade || f.Taker.Fee != want {
				t.Fatalf("at height %d a taker paid %v, not %v", b.Height, f.Taker.Fee, want)
			}
			fills[factor]++
		}
	}
	t.Logf("%d fills paid the old fee, and %d the new", fills[1], fills[2])
	if min(fills[1], fills[2]) < 1000 {
		t.Error("there was too little trading")
	}
}

// A rolloutNode is a validator or an observer.
type rolloutNode struct {
	*user
	dir, flags string
	process    *exec.Cmd
	exited     chan struct{}
	logStart   int // where the newest process began to write
}

func (n *rolloutNode) logFile() string { return filepath.Join(n.dir, "node.log") }

func (n *rolloutNode) log() string { return read(n.t, n.logFile())[n.logStart:] }

func (n *rolloutNode) start(binary string) {
	must(n.t, os.MkdirAll(n.dir, 0o700))
	log, err := os.OpenFile(n.logFile(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(n.t, err)
	defer log.Close()
	n.logStart = len(read(n.t, n.logFile()))
	process, exited := n.command("node --home "+n.dir+" "+n.flags), make(chan struct{})
	process.Path, process.Stderr = binary, log
	must(n.t, process.Start())
	go func() { process.Wait(); close(exited) }()
	n.t.Cleanup(func() { process.Process.Kill(); <-exited })
	n.process, n.exited = process, exited
}

func (n *rolloutNode) expectExit(status int) {
	n.t.Helper()
	select {
	case <-n.exited:
	case <-time.After(patience):
		n.t.Fatalf("%s does not stop", n.dir)
	}
	if got := n.process.ProcessState.ExitCode(); got != status {
		n.t.Fatalf("%s exits with the status %d, not %d", n.dir, got, status)
	}
}

func (n *rolloutNode) awaitReady() {
	n.run("status --home %s --wait ready --timeout %v", n.dir, patience)
}

// stop and restart do as the operator's guide says.
func (n *rolloutNode) stop() {
	n.run("status --home %s --wait spare --timeout %v", n.dir, patience)
	must(n.t, n.process.Process.Signal(syscall.SIGTERM))
	n.expectExit(0)
}

func (n *rolloutNode) restart(binary string) {
	n.stop()
	n.start(binary)
	n.awaitReady()
}

func (n *rolloutNode) expectLogged(text string) {
	n.t.Helper()
	if !strings.Contains(n.log(), text) {
		n.t.Errorf("%s did not say %q", n.dir, text)
	}
}

func (n *rolloutNode) expectWarnings(begins unit.Height) {
	n.t.Helper()
	warning := fmt.Sprint("upgrade_needed: protocol 6 begins at block ", begins)
	n.awaitStatus(n.dir, "a warning", func(s *health.Report) bool { return strings.Contains(s.String(), warning) })
	settings, err := config.ReadConfig(n.dir)
	must(n.t, err)
	metrics := get("http://"+settings.Listen.Admin+"/metrics", new(x509.Certificate))
	if !strings.Contains(metrics, "\nhalyard_upgrade_needed 1\n") {
		n.t.Errorf("the metrics of %s do not warn", n.dir)
	}
}

func (n *rolloutNode) expectUpgradeNeeded(why string) {
	n.t.Helper()
	n.expectExit(5)
	n.expectLogged("error: upgrade_needed: " + why)
	if log := n.log(); strings.Contains(log, "damaged") || strings.Contains(log, "level=ERROR") {
		n.t.Errorf("%s did not stop cleanly", n.dir)
	}
}
