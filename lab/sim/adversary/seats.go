package main

import (
	"maps"
	"time"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// runSeats is a storm in which one honest validator after another is replaced, so that crashes, lost disks and lies meet
// the handovers. A newcomer counts as faulty until it first votes.
func (w *world) runSeats() {
	w.settings.Addresses = map[string]config.Peer{}
	w.shortestStorm = 30 * time.Second
	go w.replaceSeats()
	w.runStorm()
	if w.counts["handovers"] == 0 {
		w.fail("no seat changed")
	}
}

// replaceSeats goes on until the storm has ended.
func (w *world) replaceSeats() {
	poll(beginWithin, func() bool { return w.machines[len(w.machines)-1].backup != "" })
	for !w.isCalm {
		w.changing.Add(1)
		leaver, newcomer := dice.OneOf(w.honest()...), w.addMachine()
		newcomer.power = leaver.power
		time.AfterFunc(dice.Between(0, dice.OneOf(time.Second, 5*time.Second)), newcomer.start)

		a := testkit.Replace(int(leaver.id), int(newcomer.id))
		a.Seats.Add[0].Power, a.Seats.Add[0].Contact = leaver.power, newcomer.contact()
		w.enact(a)

		w.note("%v has taken the seat of %v", newcomer, leaver)
		w.count("handovers")
		leaver.power = 0
		w.plot.forger.Reseat(w.judge.Top().State.Charters().Newest().Validators)
		w.changing.Done()
		poll(rebuildWithin, func() bool { return !newcomer.amnesiac })
		time.AfterFunc(rebuildWithin/2, leaver.crash)
	}
}

func (m *machine) contact() genesis.Contact {
	at := m.peer()
	return genesis.Contact{Consensus: at.Consensus, Control: at.Control, Orders: at.Orders}
}

// addMachine makes that of the next seat, and tells every operator its address.
func (w *world) addMachine() *machine {
	m := newMachine(w, unit.Validator(len(w.machines)), dice.OneOf(w.machines...).distance)
	m.amnesiac, m.backup = true, m.backUp()
	w.machines = append(w.machines, m)
	w.plot.meet(m)
	w.settings.Addresses = maps.Clone(w.settings.Addresses) // Running validators keep what they were given.
	w.settings.Addresses[m.String()] = m.peer()
	return m
}

// enact offers a decree until it has committed, and returns when its charter has begun.
func (w *world) enact(a charter.Amendment) {
	clerk, decree := testkit.Key("clerk"), testkit.Amend(w.judge.Top().State.Charters(), a)
	for ; ; time.Sleep(500 * time.Millisecond) {
		charters := w.judge.Top().State.Charters()
		if n, isEnacted := charters.MadeBy(decree); !isEnacted {
			e := testkit.SignFor(clerk, testkit.Address("clerk"), unit.ID(unit.TimeOf(time.Now())), testkit.Enact(decree))
			w.judge.Signed(e)
			w.submit(dice.OneOf(w.honest()...), e)
		} else if charters[n].Height <= w.judge.Height()+1 {
			return
		}
	}
}
