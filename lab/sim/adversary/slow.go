package main

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A slowness says how long a machine takes to match a block on top of that state.
type slowness func(m *machine, parent *ledger.State) time.Duration

// matching is called by every validator as it matches a block, which would otherwise take no time.
func (w *world) matching(parent *ledger.State) {
	if w.slowness == nil {
		return
	}
	if takes := w.slowness(w.processes[currentMeter()].machine, parent); takes > 0 {
		w.count("slow matches")
		time.Sleep(takes)
	}
}

// runSlowMatches has matches take longer than a turn usually lasts. Slow blocks are no validator's fault, so up to f
// may be down beside them, and trading must still go on.
func (w *world) runSlowMatches() {
	w.count("seeds with slow matches")
	if dice.Chance(0.5) {
		w.corrupt(false)
	}
	w.begin()
	usual := w.judge.measurePace()
	for _, m := range w.liars() {
		m.crash()
	}
	for range dice.Between(1, 3) {
		dice.OneOf(w.matchOneHeavyBlock, w.matchOneHeavyBlock, w.matchAllBlocksSlowly, w.slowDownSomeMachines)()
		w.slowness = nil
		time.Sleep(dice.Between(0, 5*time.Second))
	}
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
	w.judge.requireWholePast()
}

// drawCosts draws for each machine a time near the one given, since no two are equally fast.
func (w *world) drawCosts(about time.Duration) map[*machine]time.Duration {
	costs := map[*machine]time.Duration{}
	for _, m := range w.machines {
		costs[m] = dice.Between(about*3/4, about*5/4)
	}
	return costs
}

// matchOneHeavyBlock gives one block work that no smaller cut lessens, as when many orders expire together. Whoever
// matches that block pays for it, however often it is tried, until it has committed.
func (w *world) matchOneHeavyBlock() {
	about := dice.Between(time.Second, 5*time.Second)
	w.note("the next block takes about %v to match", about)
	costs := w.drawCosts(about)
	var heavyAfter unit.Time // the time of its parent's cut
	w.slowness = func(m *machine, parent *ledger.State) time.Duration {
		if heavyAfter == 0 && parent.Time() >= w.judge.Top().State.Time() {
			heavyAfter = parent.Time()
		}
		if parent.Time() != heavyAfter {
			return 0
		}
		return costs[m]
	}
	for heavyAfter == 0 || w.judge.Top().State.Time() <= heavyAfter {
		time.Sleep(50 * time.Millisecond) // The judge ends a wait that is too long.
	}
}

func (w *world) matchAllBlocksSlowly() {
	about := dice.Between(200*time.Millisecond, 1500*time.Millisecond)
	w.note("every block takes about %v to match", about)
	costs := w.drawCosts(about)
	w.slowness = func(m *machine, _ *ledger.State) time.Duration { return costs[m] }
	time.Sleep(dice.Between(5*time.Second, 20*time.Second))
}

// slowDownSomeMachines has the books of up to f running validators fall behind.
func (w *world) slowDownSomeMachines() {
	costs := map[*machine]time.Duration{}
	room := w.f() - powerOf(w.liars())
	for _, m := range dice.Shuffled(w.honest()) {
		if m.power <= room {
			room -= m.power
			costs[m] = dice.Between(300*time.Millisecond, 4*time.Second)
			w.note("%v takes %v to match each block", m, costs[m])
		}
	}
	w.slowness = func(m *machine, _ *ledger.State) time.Duration { return costs[m] }
	time.Sleep(dice.Between(5*time.Second, 30*time.Second))
}

// runAbsence has every match take most of a block's interval, as at the peak. One validator is away for a while,
// and must then have its book again as soon as a restart promises.
func (w *world) runAbsence() {
	const away, backWithin = 80 * time.Second, 16 * time.Second
	w.begin()
	takes := w.genesis.Rules.BlockInterval.Duration() * 4 / 5
	w.slowness = func(*machine, *ledger.State) time.Duration { return takes }
	time.Sleep(5 * time.Second)
	m := dice.OneOf(w.machines...)
	w.note("every block takes %v to match, and %v is away for %v", takes, m, away)
	m.crash()
	time.Sleep(away)
	m.start()
	if !poll(backWithin, m.hasCurrentBook) {
		w.fail("recovers: %v has no current book %v after a restart at the peak", m, backWithin)
	}
	w.counts["milliseconds without a book after an absence"] = int(time.Since(m.process.startedAt).Milliseconds())
}
