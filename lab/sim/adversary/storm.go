package main

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// runStorm crashes validators again and again, any number at once and often while they start, by kills and by power
// cuts. Some are only cut off for a while. Disks and books are lost only within f, so nothing excuses a reset, or a
// halt that outlasts the storm.
// Up to f others may lie meanwhile, or be down from the storm's beginning and never come back.
func (w *world) runStorm() {
	w.count("crash storms")
	w.settings.KeepBlocks = dice.OneOf[uint64](0, 0, fewestKept)
	lossRate := dice.OneOf(0, 0.5)
	if dice.Chance(0.7 - lossRate) {
		w.corrupt(lossRate > 0)
	}
	w.begin()
	usual := w.judge.measurePace()
	time.Sleep(dice.Between(0, dice.OneOf(6*time.Second, 20*time.Second)))

	liarsLeave := dice.Chance(0.5)
	if liarsLeave {
		for _, m := range w.liars() {
			m.crash()
		}
	} else if len(w.liars()) > 0 {
		w.plot.subject = dice.OneOf(forge.ConsensusKinds, forge.LaneKinds, forge.RecoveryKinds)
		w.plot.beginAct()
	}

	every := dice.OneOf(300*time.Millisecond, time.Second, 3*time.Second)
	end := time.Now().Add(max(every*dice.Between[time.Duration](4, 10), w.shortestStorm))
	if dice.Chance(0.7) {
		w.oldBlocksFrom = end
	}
	for ; time.Now().Before(end); time.Sleep(dice.Between(0, 2*every)) {
		honest := dice.Shuffled(w.honest())
		struck := honest[:dice.OneOf(1, 1, dice.Between(1, len(honest)), len(honest))]
		longest := min(dice.OneOf(100*time.Millisecond, time.Second, 4*time.Second), time.Until(end))
		for _, m := range struck {
			w.strike(m, dice.Between(0, longest), lossRate)
		}
	}
	w.endLies()
	w.isCalm = true
	calm := time.Now()
	if !poll(rebuildWithin, func() bool { return w.judge.lastOpen.After(calm) }) {
		w.fail("%v after a storm of crashes, no order can fill", rebuildWithin)
	}
	w.changing.Wait()
	w.awaitJumpsOverPrunedBlocks()
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
	w.judge.requireWholePast()
}

// strike takes one validator away for a time.
func (w *world) strike(m *machine, away time.Duration, lossRate float64) {
	if m.process != nil && dice.Chance(0.15) {
		w.stall(m, away)
		return
	}
	untrusted := w.those(func(o *machine) bool { return o.isUntrusted() || o == m })
	losesDisk := powerOf(untrusted) <= w.f() && dice.Chance(lossRate)
	w.crash(m, losesDisk)
	time.AfterFunc(away, m.start)
}

// awaitJumpsOverPrunedBlocks gives a validator on an old disk the minute of docs/internals/recovery.md. For so long it keeps its
// book and asks for its next block, if the peers that it can hear have pruned that block and another is down.
func (w *world) awaitJumpsOverPrunedBlocks() {
	isDown := func(m *machine) bool { return m.process == nil }
	if w.settings.KeepBlocks == 0 || len(w.those(isDown)) == 0 {
		return
	}
	waits := func(m *machine) bool {
		parts := m.running()
		return m.amnesiac && parts != nil && parts.Replica.Position.Load().Book.Orders > 0
	}
	poll(time.Minute, func() bool { return len(w.those(waits)) == 0 })
}

// runReplay cuts the power of all. Each book then takes so long to replay its blocks that no cut can be witnessed for 12 s.
// Blocks need no witness, and must not wait for that.
func (w *world) runReplay() {
	const replayTakes, blockWithin = 12 * time.Second, 10 * time.Second
	w.begin()
	go w.reportOften()
	time.Sleep(10 * time.Second)
	lastCut, cut := w.judge.Top().State.Time(), time.Now()
	w.slowness = func(_ *machine, parent *ledger.State) time.Duration {
		if parent.Time() < lastCut {
			return time.Until(cut.Add(replayTakes))
		}
		return 0
	}
	for _, m := range w.machines {
		m.cutPower()
		m.distance = 200 * time.Millisecond // so that a declined round takes as long as on hosts that are busy replaying
		m.start()
	}
	open := w.judge.Height() + 1 // Its block may have been on its way.
	if !poll(rebuildWithin, func() bool { return w.judge.Height() > open }) || time.Since(cut) > blockWithin {
		w.fail("live: after a power cut of all, no block came for %v", time.Since(cut))
	}
	w.counts["milliseconds of stall after a power cut of all"] = int(time.Since(cut).Milliseconds())
	if !poll(rebuildWithin, func() bool { return w.judge.lastOpen.After(cut.Add(replayTakes)) }) {
		w.fail("trading: no order can fill %v after a power cut of all", rebuildWithin)
	}
	w.counts["milliseconds of stall in trading after a power cut of all"] = int(time.Since(cut).Milliseconds())
}
