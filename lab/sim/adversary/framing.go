package main

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// Liars that frame the honest waste no turn of their own.
const framing waste = "prevote only in each other's turns"

// runFraming has liars make honest turns slow, and may spoil them, so that the honest rest. They must not come to make
// half of the blocks. The hosts are uneven, and some blocks are slow for all.
func (w *world) runFraming() {
	const settle, watchFor = 30 * time.Second, 60 * time.Second
	w.corrupt(false)
	w.pardonsLiars = false
	w.row = &row{world: w, waste: framing}
	if dice.Chance(0.5) {
		w.row.spoilers = &spoilers{row: w.row, spoil: dice.OneOf(spoils...)}
	}
	costs := w.drawCosts(60 * time.Millisecond)
	w.slowness = func(m *machine, parent *ledger.State) time.Duration {
		return costs[m] * time.Duration(1+parent.Root()[0]%4)
	}
	go w.reportOften()
	w.begin()
	if w.row.spoilers != nil {
		w.row.spoilers.spoilFrom(0)
	}
	time.Sleep(settle)

	clear(w.judge.cutsBy)
	time.Sleep(watchFor)
	var all, byLiars int
	for m, cuts := range w.judge.cutsBy {
		all += cuts
		if m.liar {
			byLiars += cuts
		}
	}
	w.counts["blocks while liars frame the honest"] = all
	w.counts["blocks that those liars made"] = byLiars
	showsNothing := byLiars == 0 && w.row.spoilers == nil // Spoilers may block their own reports, and so lose their turns.
	if showsNothing || 2*byLiars >= all {
		w.fail("liars that frame the honest made %d of %d blocks", byLiars, all)
	}
}

func (w *world) isLiarsTurn() bool {
	return w.turn.Rota != nil && w.machines[w.turn.Rota.Proposer(w.turn.Round)].liar
}

// A turnWatcher lets the liars know whose turn it is.
type turnWatcher struct {
	engine.Monitor
	*world
}

func (p *process) tapMonitor(monitor engine.Monitor) engine.Monitor {
	return turnWatcher{monitor, p.world}
}

func (t turnWatcher) Expect(turn engine.Turn) {
	t.Monitor.Expect(turn)
	isNews := turn.Height > t.turn.Height || turn.Height == t.turn.Height && turn.Round > t.turn.Round
	if !isNews {
		return
	}
	t.turn = turn
	if t.row != nil && t.row.spoilers != nil {
		t.row.spoilers.awaiting(turn)
	}
}
