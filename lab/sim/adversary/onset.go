package main

// This file has the scenarios that test the timeouts: a network that becomes slow all at once, and liars that try to make it seem so.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// mostTurnsLost is how many honest turns a height may lose when the network becomes slow: the one that is under way, and
// one whose timeout was set before the validators' own votes had met the change.
const mostTurnsLost = 2

// runOnset makes every disk, link or match slow at once, while up to f are down or silent in their turns.
// The honest turns that are lost must not depend on the number of validators.
func (w *world) runOnset() {
	if dice.Chance(0.6) {
		w.corrupt(false)
	}
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()
	if dice.Chance(0.5) {
		for _, m := range w.liars() {
			m.crash()
		}
	} else {
		w.plot.act = &act{mutes: true}
	}
	time.Sleep(dice.Between(0, 3*time.Second))

	w.judge.mostTurnsLost = 0
	slowDowns := []func() (undo func()){w.slowDisks, w.slowMatches, w.slowLinks}
	undo := slowDowns[w.seed%uint64(len(slowDowns))]()
	w.judge.mayHalt = true // One block may take so long that it counts as a halt. So this counts turns, and not seconds.
	for first := w.judge.Height(); w.judge.Height() < first+8; time.Sleep(100 * time.Millisecond) {
		if time.Since(w.judge.lastBlock) > 2*checker.LongestStall {
			w.fail("live: no block for %v on a slow network", 2*checker.LongestStall)
		}
	}
	if w.judge.mostTurnsLost > mostTurnsLost {
		w.fail("live: one height lost %d honest turns when the network became slow", w.judge.mostTurnsLost)
	}
	w.counts["honest turns lost in the worst height of an onset"] = w.judge.mostTurnsLost
	undo()
	time.Sleep(10 * time.Second)
	w.judge.mayHalt = false
	w.endLies()
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
}

func (w *world) slowDisks() (undo func()) {
	w.syncTime = dice.Between(150*time.Millisecond, 500*time.Millisecond)
	w.note("every sync takes about %v", w.syncTime)
	return func() { w.syncTime = 0 }
}

// slowMatches has a proposer take nearly twice as long as its witnesses, since it also makes and sends the block.
func (w *world) slowMatches() (undo func()) {
	usual := dice.Between(time.Second, 4*time.Second)
	w.note("every match takes %v", usual)
	w.slowness = func(m *machine, _ *ledger.State) time.Duration {
		if w.turn.Rota.Proposer(w.turn.Round) == int(m.id) {
			return usual * 19 / 10
		}
		return usual
	}
	return func() { w.slowness = nil }
}

func (w *world) slowLinks() (undo func()) {
	farthest := dice.Between(100*time.Millisecond, 400*time.Millisecond)
	w.note("hosts are up to %v away", farthest)
	running := w.those(func(m *machine) bool { return m.process != nil })
	for _, m := range running {
		m.process.host.MoveTo(dice.Between(farthest/2, farthest))
	}
	return func() {
		for _, m := range running {
			m.process.host.MoveTo(m.distance)
		}
	}
}

// noteLostTurns counts the turns of running honest validators before the round that has decided a height.
func (j *judge) noteLostTurns(height uint64, decidedIn int32) {
	if j.turn.Rota == nil || j.turn.Height != height {
		return
	}
	lost := 0
	for round := range decidedIn {
		if m := j.machines[j.turn.Rota.Proposer(round)]; !m.liar && m.process != nil {
			lost++
		}
	}
	j.mostTurnsLost = max(j.mostTurnsLost, lost)
}

// runLiesOnSlowDisks has random liars among validators whose syncs are slow, so that it is the measures that set the timeouts.
func (w *world) runLiesOnSlowDisks() {
	w.corrupt(false)
	w.begin()
	go w.reportOften()
	w.plot.subject = forge.ConsensusKinds
	usual := w.judge.measurePace()
	w.syncTime = dice.Between(50*time.Millisecond, 150*time.Millisecond)
	w.note("every sync takes about %v", w.syncTime)
	for range 3 {
		w.plot.beginAct()
		time.Sleep(10 * time.Second)
	}
	w.syncTime = 0
	w.endLies()
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
}

// These liars aim at the measures from which a validator sets its timeout. They run only in runStretch.
const (
	// A validator that has a quorum's nil prevotes before the others leaves the round first, and so measures a long crossing.
	drawAhead waste = "propose nothing, and show their votes only to a few"
	// Every book matches the cut, and gives its proposer as long again.
	heavyCut waste = "name a heavy cut at the last moment, and propose nothing"
)

// heavyMatch is how long a liar's heavy cut takes to match.
const heavyMatch = 300 * time.Millisecond

// runStretch has as many liars as there can be waste the rounds of one height, and try to lengthen each timeout by the last.
// No round may cost more than the least timeout, four crossings of the network, and twice the match of its cut.
func (w *world) runStretch() {
	const leastTimeout, crossing = 350 * time.Millisecond, 2 * farthest
	waste, allowed := drawAhead, leastTimeout+4*crossing
	if w.seed%2 == 0 {
		waste, allowed = heavyCut, allowed+2*heavyMatch
	}
	const first = 3
	liars := w.turnsFrom(first+1, idle)
	candidates := make([]*machine, len(liars))
	for i, v := range liars {
		candidates[i] = w.machines[v]
	}
	w.corruptFirst(candidates, false)
	for _, m := range w.machines {
		m.distance = farthest
	}
	w.pardonsLiars = false
	honest := w.honest()
	w.row = &row{world: w, waste: waste, first: candidates[0], few: honest[:dice.Between(1, len(honest)-1)], proposer: -1}
	if waste == heavyCut {
		w.slowness = func(*machine, *ledger.State) time.Duration {
			if w.isLiarsTurn() {
				return heavyMatch
			}
			return 0
		}
	}
	w.begin()
	go w.reportOften()
	longest := w.longestStall(func() bool { return w.judge.Height() > first+2 })
	if limit := time.Duration(len(w.liars())+2) * allowed; longest > limit { // An honest turn may come on either side of theirs.
		w.fail("trading: %d liars %s, and no block read an honest lane for %v, which is over %v", len(w.liars()), waste, longest, limit)
	}
	w.counts["milliseconds of stall, if liars in a row "+string(waste)] = int(longest.Milliseconds())
}

// drawUnevenPowers gives a few validators most of the power, but none a third of it.
func drawUnevenPowers(validators genesis.Validators) {
	for isDrawn := false; !isDrawn; {
		for v := range validators {
			validators[v].Power = dice.OneOf[int64](1, 2, 2, 10, 12)
		}
		isUneven := slices.ContainsFunc(validators, func(v genesis.Validator) bool { return v.Power != validators[0].Power })
		isDrawn = isUneven && validators.Largest() < validators.OneHonest()
	}
}
