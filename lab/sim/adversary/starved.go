package main

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// These liars take a true cut, so that every book matches it in vain.
const falsify waste = "vote, and propose false blocks"

// gossipLag is how late orders reach a laggard.
const gossipLag = 3 * time.Second

// runStarved has f liars propose false blocks while a third of the validators lag, on hosts so slow that a failed round
// takes over a second. The liars never rest. Each honest turn that follows theirs must still trade.
func (w *world) runStarved() { w.starve(&row{world: w, waste: falsify}) }

// runDeserted is runStarved with liars that vote only in a height's first round, so that proposers count on them in vain.
func (w *world) runDeserted() { w.starve(&row{world: w, waste: falsify, deserts: true}) }

func (w *world) starve(liars *row) {
	const settle, watchFor = 20 * time.Second, 60 * time.Second
	w.corrupt(false)
	for _, m := range w.machines {
		m.distance = dice.Between(50*time.Millisecond, 200*time.Millisecond)
	}
	costs := w.drawCosts(300 * time.Millisecond)
	w.slowness = func(m *machine, _ *ledger.State) time.Duration { return costs[m] }
	w.row = liars
	go w.reportOften()
	w.begin()
	time.Sleep(settle)

	w.laggards = dice.Shuffled(w.honest())[:len(w.machines)/3]
	w.note("orders reach %v late", w.laggards)
	clear(w.judge.cutsBy)
	first := w.judge.Height()
	end := time.Now().Add(watchFor)
	longest := w.longestStall(func() bool { return time.Now().After(end) })
	if longest > checker.LongestStall {
		w.fail("trading: among liars and laggards on slow hosts, no block has read an honest lane for %v", checker.LongestStall)
	}
	empty := int(w.judge.Height() - first)
	for _, cuts := range w.judge.cutsBy {
		empty -= cuts
	}
	if empty > 1 { // The lag may cost one, before reports show who lags.
		w.fail("trading: among liars and laggards on slow hosts, %d honest turns gave empty blocks", empty)
	}
	w.counts["milliseconds of stall on starved hosts"] = int(longest.Milliseconds())
}

// lags reports whether orders reach a machine late.
func (m *machine) lags() bool { return slices.Contains(m.laggards, m) }
