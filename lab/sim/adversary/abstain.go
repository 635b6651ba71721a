package main

import (
	"slices"
	"time"
)

const abstain waste = "never vote"

// runAbstain has f liars report prices, and so seem ready, while they send no votes. They must soon get no turns, and no
// honest validator may lose its own. Once they vote again they must be ready again.
func (w *world) runAbstain() {
	const showsWithin = 10 * time.Second
	w.corrupt(false)
	w.pardonsLiars = false
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()
	passedOver := func() []*machine {
		return w.those(func(m *machine) bool { return w.turn.Rota.IsPassedOver(int(m.id)) })
	}
	w.row = &row{world: w, waste: abstain}
	if time.Sleep(showsWithin); !slices.Equal(passedOver(), w.liars()) {
		w.fail("%v have not voted for %v, and %v get no turns", w.liars(), showsWithin, passedOver())
	}
	w.row = nil
	if time.Sleep(showsWithin); len(passedOver()) > 0 {
		w.fail("%v get no turns, though all have voted for %v", passedOver(), showsWithin)
	}
	w.judge.requireRecovery(usual)
}
