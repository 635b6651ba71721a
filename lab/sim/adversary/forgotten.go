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

// runForgottenSeats has no liars. Decrees add validators and may change the protocol. Then any number of founders go back to
// before them, or lose their disks, while others may have been down throughout. The rest may be out of reach for a long time.
// There must be no fork.
func (w *world) runForgottenSeats() {
	w.settings.Addresses = map[string]config.Peer{}
	w.begin()
	founders := dice.Shuffled(w.machines)
	snapshots, moveRate := map[*machine]string{}, dice.OneOf(0, 0.5, 1)
	for _, m := range founders {
		if dice.Chance(moveRate) {
			snapshots[m] = m.move()
		}
	}
	laggards := founders[:w.leaveBehind(founders)]
	if dice.Chance(0.5) {
		w.enact(charter.Amendment{Protocol: w.genesis.Upgrade.Protocol() + 1})
		w.count("upgrades")
	}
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
	strikeRate := dice.OneOf(0.7, 1, 1)
	for _, m := range founders {
		switch {
		case slices.Contains(laggards, m):
			w.startSoon(m)
		case !dice.Chance(strikeRate):
			w.putOutOfReach(m, outage)
		case snapshots[m] != "":
			m.rollBack(snapshots[m], dice.Chance(0.1))
			m.start()
		default:
			w.note("%v forgets the decrees", m)
			m.crash()
			m.loseDisk(dice.Chance(wipeRate), false)
			w.startSoon(m)
		}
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
