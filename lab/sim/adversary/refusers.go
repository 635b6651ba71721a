package main

// This file has the seeds in which some operators refuse a rollback, and one then offers a node the blocks that were given up.

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// runRefusers has no liars. All go back to a backup, and at first too few operators give go-aheads.
func (w *world) runRefusers() {
	w.settings.StateSyncAfter = 8
	w.begin()
	w.judge.lostBeyondF, w.judge.mayReset = true, true
	time.Sleep(dice.Between(time.Second, 4*time.Second))
	for _, m := range w.machines {
		m.crash()
		m.backup = m.backUp()
		m.start()
	}
	kept, givenUp := w.judge.Height(), ""
	if !poll(rebuildWithin, func() bool {
		if w.judge.Height() > kept+30 {
			givenUp = dice.OneOf(w.machines...).takeBackup()
		}
		return givenUp != ""
	}) {
		w.fail("no validator has given a backup of the blocks after %d", kept)
	}

	last := w.judge.Height()
	w.rollBackTo(kept, w.requireRefusalsToHold)
	if !poll(rebuildWithin, func() bool { return w.judge.Height() > last+40 }) {
		w.fail("the chain has not gone on past block %d", last)
	}
	victim := dice.OneOf(w.machines...)
	victim.crash()
	victim.loseDisk(true, true)
	victim.restore(givenUp, node.OnlyPast)
	w.oldBlocksFrom = time.Now().Add(15 * time.Second) // So it jumps, and seeks those heights.
	victim.start()
	w.requireRebuilding(0)
}

// requireRefusalsToHold has as many operators give go-aheads as are still no quorum. The others' validators may send
// again what they have on record, which can decide the block that was open. They must sign nothing new.
func (w *world) requireRefusalsToHold() {
	var willing []*machine
	for _, m := range dice.Shuffled(w.machines) {
		if powerOf(willing)+m.power < w.genesis.Validators.Quorum() {
			willing = append(willing, m)
		}
	}
	w.count("rollbacks that some refuse")
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		for _, m := range willing {
			m.takesGoAhead()
		}
		if w.judge.Height() > w.judge.kept+1 {
			w.fail("block %d has been made again, though only %v have had go-aheads", w.judge.Height(), willing)
		}
	}
}
