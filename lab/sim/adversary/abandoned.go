package main

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Every book matches such a liar's cut, as it does that of an honest proposer whose host then stalls.
const abandon waste = "name a true cut, and propose nothing"

// runAbandoned has the load of a crash in prices, in which a match takes a share of the time that its cut covers. So a
// failed round makes the next cut heavier. One liar that never rests abandons its cuts, and some must commit all the same.
// Others are too light or too old for that.
func (w *world) runAbandoned() {
	const settle, watchFor = 10 * time.Second, 60 * time.Second
	w.corrupt(true)
	for _, m := range w.machines {
		m.distance = farthest
	}
	w.row = &row{world: w, waste: abandon}
	w.begin()
	go w.reportOften()
	costs := w.drawCosts(dice.Between(350*time.Millisecond, 500*time.Millisecond)) // of each second's orders
	w.slowness = func(m *machine, parent *ledger.State) time.Duration {
		return time.Duration(float64(costs[m]) * w.spanAfter(parent.Time()).Seconds())
	}
	time.Sleep(settle)

	var abandoned, adopted int
	for end := time.Now().Add(watchFor); time.Now().Before(end); {
		before, committed := w.judge.Top().State.Time(), w.judge.lastCut
		var givenUp time.Time
		for ; w.judge.Top().State.Time() == before; time.Sleep(10 * time.Millisecond) { // The judge ends a wait that is too long.
			isOpen := w.turn.Height == uint64(w.judge.Height()+1)
			if isOpen && w.turn.Round > 0 && w.machines[w.turn.Rota.Opener(0)].liar && givenUp.IsZero() {
				givenUp = time.Now()
			}
		}
		if givenUp.IsZero() {
			continue
		}
		if abandoned++; givenUp.Sub(w.judge.Top().State.Time().Clock()) > farthest {
			adopted++
		}
		w.counts["milliseconds between the commits around abandoned cuts"] += int(w.judge.lastCut.Sub(committed).Milliseconds())
		w.counts["milliseconds that the oldest orders of abandoned cuts waited"] += int(w.judge.lastCut.Sub(before.Clock()).Milliseconds())
	}
	w.counts["abandoned cuts"], w.counts["abandoned cuts that committed"] = abandoned, adopted
	if 5*adopted <= abandoned {
		w.fail("only %d of %d abandoned cuts committed", adopted, abandoned)
	}
}

// spanAfter is about how much time the cut after another covers. A book that trails matches one that has committed.
func (w *world) spanAfter(cut unit.Time) time.Duration {
	for _, b := range w.judge.Since(0) {
		if next := b.State.Time(); next > cut {
			return (next - cut).Duration()
		}
	}
	return time.Since(cut.Clock())
}
