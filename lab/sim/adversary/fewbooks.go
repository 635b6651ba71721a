package main

import (
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// runFewBooks has no liars. Up to f validators go down and stay down, and others lose their saved books, so that too
// few are left to trade. docs/internals/recovery.md then promises that one book is enough, so there is no reset.
func (w *world) runFewBooks() {
	const resumeWithin = 15 * time.Second
	w.count("losses of all but a few books")
	w.begin()
	time.Sleep(dice.Between(time.Second, dice.OneOf(10*time.Second, 90*time.Second))) // the longer may pass a snapshot

	machines := dice.Shuffled(w.machines)
	holders := 1
	for dice.Chance(0.5) && powerOf(machines[:holders+1]) <= w.f() {
		holders++
	}
	var down []*machine
	for _, m := range machines[holders:] {
		w.crash(m, false)
		m.loseBook()
		if dice.Chance(0.7) && powerOf(append(down, m)) <= w.f() {
			down = append(down, m)
		} else {
			time.AfterFunc(dice.Between(0, time.Second), m.start)
		}
	}
	time.Sleep(time.Second)

	struckAt := time.Now()
	if !poll(resumeWithin, func() bool { return w.judge.lastOpen.After(struckAt) }) {
		w.fail("trading has stopped for %v, though %d have the book and only %v are down", resumeWithin, holders, down)
	}
	for _, m := range down {
		m.start()
	}
	unwell := func(m *machine) bool { return !m.isBack() || !m.hasCurrentBook() }
	if !poll(rebuildWithin, func() bool { return len(w.those(unwell)) == 0 }) {
		w.fail("%v after the loss of their books, %v are not back", rebuildWithin, w.those(unwell))
	}
	w.judge.compareBooks()
	w.judge.requireWholePast()
}
