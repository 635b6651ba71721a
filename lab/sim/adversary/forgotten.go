package main

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/charter"
)

// runForgottenSeats has no liars. Decrees add validators, and then every founder goes back to before them, or loses its
// disk. The later validators may be out of reach for a long time. There must be no fork.
func (w *world) runForgottenSeats() {
	w.settings.Addresses = map[string]config.Peer{}
	w.begin()
	founders := slices.Clone(w.machines)
	for range dice.OneOf(1, 1, 2) {
		w.addSeat()
	}
	w.settings.Addresses = nil // A founder's backup names nobody else.
	time.Sleep(dice.Between(time.Second, 5*time.Second))

	later := w.machines[len(founders):]
	if !poll(checker.LongestStall, func() bool { return later[0].running().Head.Load().Height == w.judge.Height() }) {
		w.fail("%v does not keep up with the chain", later[0])
	}
	w.judge.lostBeyondF, w.judge.mayReset = true, true
	wipeRate, outage := dice.OneOf(0, 0.5, 1), dice.OneOf(0, dice.Between(5*time.Second, 20*time.Second))
	for _, m := range founders {
		w.note("%v forgets the decrees", m)
		m.crash()
		m.loseDisk(dice.Chance(wipeRate), false)
		w.startSoon(m)
	}
	for _, m := range later {
		w.putOutOfReach(m, outage)
	}
	w.requireRebuilding(outage)
}

// addSeat returns once the newcomer votes.
func (w *world) addSeat() {
	newcomer := w.addMachine()
	newcomer.power = 1
	newcomer.start()
	seat := testkit.Seat(int(newcomer.id))
	seat.Contact = newcomer.contact()
	w.enact(charter.Amendment{Seats: charter.SeatChanges{Add: []charter.Seat{seat}}})
	w.count("handovers")
	if !poll(rebuildWithin, newcomer.isBack) {
		w.fail("the newcomer %v has not started", newcomer)
	}
}
