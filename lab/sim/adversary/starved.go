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

// These leave no evidence, so nobody shuns them.
const dawdle waste = "vote, and offer an empty block at the last moment"

// gossipLag is how late orders reach a laggard.
const gossipLag = 3 * time.Second

// runStarved has f liars propose false blocks while a third of the validators lag, on hosts so slow that a failed round
// takes over a second. The liars never rest. Each honest turn that follows theirs must still trade.
func (w *world) runStarved() { w.starve(&row{world: w, waste: falsify}) }

// runDeserted is runStarved with liars that vote only in a height's first round, so that proposers count on them in vain.
func (w *world) runDeserted() { w.starve(&row{world: w, waste: falsify, deserts: true}) }

// runUncaught is runDeserted with liars that are never caught, and whose turns are adjacent.
func (w *world) runUncaught() {
	var lastFirst []*machine
	for _, v := range slices.Backward(w.genesis.Turns()) {
		lastFirst = append(lastFirst, w.machines[v])
	}
	w.corruptFirst(lastFirst, false)
	w.starve(&row{world: w, waste: dawdle, deserts: true})
}

// runStruck has nobody lie. As a height begins, f of its first proposers crash and the next third begin to lag.
func (w *world) runStruck() {
	w.starveHosts()
	for _, m := range w.machines {
		m.distance = 200 * time.Millisecond
	}
	go w.reportOften()
	w.begin()
	time.Sleep(10 * time.Second)
	for height := w.turn.Height; w.turn.Height == height; {
		time.Sleep(time.Millisecond)
	}
	var crashed []*machine
	for _, v := range w.turn.Rota.Proposers() {
		if m := w.machines[v]; powerOf(crashed)+m.power <= w.f() {
			crashed = append(crashed, m)
			m.crash()
		} else if len(w.laggards) < len(w.machines)/3 {
			w.laggards = append(w.laggards, m)
		}
	}
	end := time.Now().Add(15 * time.Second)
	longest := w.longestStall(func() bool { return time.Now().After(end) })
	w.counts["milliseconds of stall as a third crash and a third lag"] = int(longest.Milliseconds())
}

// starveHosts puts them far apart, and has every match take time.
func (w *world) starveHosts() {
	for _, m := range w.machines {
		m.distance = dice.Between(50*time.Millisecond, 200*time.Millisecond)
	}
	costs := w.drawCosts(300 * time.Millisecond)
	w.slowness = func(m *machine, _ *ledger.State) time.Duration { return costs[m] }
}

func (w *world) starve(liars *row) {
	const settle, watchFor = 20 * time.Second, 60 * time.Second
	if len(w.liars()) == 0 {
		w.corrupt(false)
	}
	w.starveHosts()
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
	if empty > 1 && liars.waste != dawdle { // The lag may cost one, before reports show who lags.
		w.fail("trading: among liars and laggards on slow hosts, %d honest turns gave empty blocks", empty)
	}
	w.counts["milliseconds of stall on starved hosts"] = int(longest.Milliseconds())
}

// lags reports whether orders reach a machine late.
func (m *machine) lags() bool { return slices.Contains(m.laggards, m) }
