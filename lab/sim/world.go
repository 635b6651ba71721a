package main

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"math/rand/v2"
	"os"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/lab/sim/seeds"
	"github.com/halyard-exchange/halyard/lab/sim/traders"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A world is one seed's network: a storm of faults, and then a calm in which it must recover.
type world struct {
	genesis  *genesis.Genesis
	settings config.Config
	machines []*machine
	chain    *chain
	traders  *traders.Traders
	judge    *judge

	// If withinF, only the faulty and the liars ever fail, and trading must not stop.
	withinF bool
	faulty  []*machine

	calm    bool
	changed *watch.Value[struct{}] // stored whenever a machine, the network or the chain changes
	trace   hash.Hash
	counts  map[string]int
}

func newWorld() *world {
	if *wallets {
		time.Sleep(traders.RequestEra)
	}
	w := &world{changed: watch.New(struct{}{}), trace: sha256.New(), counts: map[string]int{}}
	w.genesis, w.settings = drawGenesis(), config.Default()
	w.settings.Gossip.RetainFor.Duration = dice.OneOf(4*time.Second, 10*time.Second, 2*time.Minute)
	*snapshotPeriod = dice.OneOf(16, 16, 32, *snapshotPeriod) // A seed ends before the first real one.
	w.chain, w.judge = newChain(w), newJudge(w)
	w.traders = traders.New(w.genesis, w.judge.Checker, now)
	reach := dice.OneOf(time.Millisecond, 30*time.Millisecond, 80*time.Millisecond)
	for v := range w.genesis.Validators {
		w.machines = append(w.machines, newMachine(w, unit.Validator(v), dice.Between(0, reach)))
	}
	if dice.Chance(0.5) {
		w.corrupt()
	}
	if w.withinF = dice.Chance(0.25); w.withinF {
		w.faulty, w.chain.mishaps = w.minority(), min(w.chain.mishaps, 0.05)
	}
	return w
}

func drawGenesis() *genesis.Genesis {
	n := dice.OneOf(1+rand.IntN(4), 4, 4, 4, 4+rand.IntN(4), 4+rand.IntN(4), 7, 5+rand.IntN(9))
	g := traders.Genesis(n, now())
	g.Rules.NonceBehind = dice.OneOf(5*unit.Second, g.Rules.NonceBehind)
	if *wallets {
		traders.GiveWallets(g)
	}
	if dice.Chance(0.4) {
		for v := range g.Validators {
			g.Validators[v].Power = 1 + rand.Int64N(5)
		}
	}
	return g
}

func (w *world) run() seeds.Result {
	for _, m := range w.machines {
		w.note("validator %d has power %d; liar: %v", m.id, m.power, m.liar != nil)
		m.start()
	}
	go w.trade()
	go w.traders.MovePrices(func() bool { return !w.calm })
	if w.withinF {
		go w.judge.watchProgress()
		go w.judge.watchTrading()
	}
	w.storm()
	w.judge.awaitRecovery()
	w.counts["simulated seconds"] = int(w.age().Seconds())
	w.count(fmt.Sprintf("networks of %2d", len(w.machines)))
	return seeds.Result{Trace: hex.EncodeToString(w.trace.Sum(nil)), Counts: w.counts}
}

// note adds an event to the trace.
func (w *world) note(format string, args ...any) {
	line := fmt.Sprintf("%9.4f %s\n", w.age().Seconds(), fmt.Sprintf(format, args...))
	w.trace.Write([]byte(line))
	if *seeds.Verbose {
		fmt.Fprint(os.Stderr, line)
	}
}

func (w *world) count(what string) { w.counts[what]++ }

// fail ends the run.
func (w *world) fail(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "at %.4f s, trace %.6x: %s\n", w.age().Seconds(), w.trace.Sum(nil), fmt.Sprintf(format, args...))
	os.Exit(1)
}

func (w *world) age() time.Duration { return now().Sub(w.genesis.Time) }

func (w *world) change() { w.changed.Store(struct{}{}) }

// await waits for a condition on what changed covers, and reports false if ctx ends first.
func (w *world) await(ctx context.Context, ready func() bool) bool {
	_, err := w.changed.Await(ctx, func(struct{}) bool { return ready() })
	return err == nil
}

// power is that of the machines that count.
func (w *world) power(counts func(*machine) bool) (power int64) {
	for _, m := range w.machines {
		if counts(m) {
			power += m.power
		}
	}
	return power
}

// minority draws machines whose power, with that of the liars, stays within f.
func (w *world) minority() (some []*machine) {
	room := w.genesis.Validators.OneHonest() - 1 - w.power(func(m *machine) bool { return m.liar != nil })
	for _, i := range rand.Perm(len(w.machines)) {
		if m := w.machines[i]; m.liar == nil && m.power <= room {
			some, room = append(some, m), room-m.power
		}
	}
	return some
}

// now is the true time, whichever machine asks.
func now() time.Time {
	own := swapClock(nil)
	t := time.Now()
	swapClock(own)
	return t
}
