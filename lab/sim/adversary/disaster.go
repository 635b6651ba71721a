package main

// This file has the seeds in which more than f validators fail at once.

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// runDisaster has no liars. Any number of validators crash at once, and all but one may lose their disks. The one
// that is left may be out of reach for a long time. docs/internals/recovery.md then promises no fork, and that trading resumes
// once all are back. That takes operators only if over f have lost their records.
func (w *world) runDisaster() {
	w.count("disasters")
	w.settings.KeepBlocks = dice.OneOf[uint64](0, fewestKept)
	w.begin()
	time.Sleep(dice.Between(time.Second, 35*time.Second))

	machines := dice.Shuffled(w.machines)
	survivor, others := machines[0], machines[1:]
	laggards := w.leaveBehind(others)
	holdsTheChain := func() bool { return survivor.running().Head.Load().Height == w.judge.Height() }
	if !poll(checker.LongestStall, holdsTheChain) {
		w.fail("%v does not keep up with the chain", survivor)
	}

	lossRate := dice.OneOf(0, 0.5, 1, 1)
	losesBooks := dice.Chance(0.5)
	w.judge.lostBeyondF = lossRate > 0
	w.judge.mayReset = lossRate > 0 || losesBooks
	outage := dice.OneOf(0, dice.Between(time.Second, 20*time.Second))
	w.oldBlocksFrom = time.Now().Add(dice.OneOf(0, outage+10*time.Second))
	struck := dice.Between(len(others)/2, len(others)+1)
	for i, m := range others {
		switch {
		case i < laggards:
			w.startSoon(m)
		case i < struck:
			w.crash(m, dice.Chance(lossRate))
			if losesBooks {
				m.loseBook()
			}
			w.startSoon(m)
		default:
			w.putOutOfReach(m, outage)
		}
	}
	allAreStruck := struck > len(others)
	if allAreStruck {
		w.count("disasters that strike all")
		w.crash(survivor, false)
		if losesBooks {
			survivor.loseBook()
		}
		w.inflictAfter(outage, func() { w.startSoon(survivor) })
	} else {
		w.putOutOfReach(survivor, outage)
	}
	w.requireRebuilding(outage)
}

// requireRebuilding follows a disaster whose survivors are out of reach for a time.
func (w *world) requireRebuilding(outage time.Duration) {
	w.callOperators(w.machines)
	w.judge.mayHalt = w.mayHaltAfterDisaster()
	time.Sleep(outage)
	if w.judge.mayHalt {
		w.count("disasters after which a halt is allowed")
		time.Sleep(rebuildWithin / 2)
		return
	}

	deadline := time.Now().Add(rebuildWithin)
	w.faultsToCome.Wait()
	struckAt := time.Now()
	rebuilt := func() bool {
		unwell := w.those(func(m *machine) bool { return !m.isBack() || !m.hasCurrentBook() })
		return len(unwell) == 0 && len(w.judge.Top().Fills) > 0 && w.judge.lastBlock.After(struckAt.Add(paceWindow))
	}
	if !poll(time.Until(deadline), rebuilt) {
		w.fail("%v after a disaster, not every validator is back and trading", rebuildWithin)
	}
	w.judge.compareBooks()
	w.judge.requireWholePast()
}

// leaveBehind may crash the first few machines, with up to f of the power, and let the chain go on without them.
// It returns how many. Their disks are intact, and yet they know as little as those that are lost.
func (w *world) leaveBehind(machines []*machine) (crashed int) {
	if dice.Chance(0.5) {
		return 0
	}
	for powerOf(machines[:crashed+1]) <= w.f() {
		w.crash(machines[crashed], false)
		crashed++
	}
	time.Sleep(dice.Between(time.Second, 5*time.Second))
	return crashed
}

// startSoon starts a machine, and may crash it once more while it is starting.
func (w *world) startSoon(m *machine) {
	wait := dice.Between(0, dice.OneOf(100*time.Millisecond, 3*time.Second))
	time.AfterFunc(wait, m.start)
	if dice.Chance(0.3) {
		w.count("second crashes during a start")
		w.inflictAfter(wait+dice.Between(time.Millisecond, dice.OneOf(100*time.Millisecond, 2*time.Second)), func() {
			w.crash(m, false)
			m.start()
		})
	}
}

// inflictAfter calls a function later, which may crash a machine. The judge waits for that before it looks for a recovery.
func (w *world) inflictAfter(wait time.Duration, fault func()) {
	w.faultsToCome.Go(func() {
		time.Sleep(wait)
		fault()
	})
}

// putOutOfReach stalls a machine's links for a time, or has it down for that time with its disk intact.
func (w *world) putOutOfReach(m *machine, outage time.Duration) {
	if outage == 0 {
		return
	}
	w.note("%v is out of reach for %v", m, outage)
	w.count("survivors out of reach")
	if dice.Chance(0.5) {
		m.process.host.StalledUntil = time.Now().Add(outage)
		return
	}
	w.crash(m, false)
	time.AfterFunc(outage, m.start)
}

// mayHaltAfterDisaster reports whether a validator remembers a lock on a block that has gone with the disks. That
// block may have been decided, so a halt is allowed, and another block in its place is not.
func (w *world) mayHaltAfterDisaster() bool {
	locked := w.those(w.judge.isLocked)
	holds := func(m *machine) bool { return !m.amnesiac }
	remembers := func(m *machine) bool { return !m.mayHaveForgotten(w.judge.locks[m].height) }
	return slices.ContainsFunc(locked, remembers) && !slices.ContainsFunc(locked, holds)
}

// runBlackout has liars, who make rounds fail. As soon as a validator has voted on after taking a lock, all crash and
// lose their write-ahead logs, as they do when one height outgrows the log. Nobody can then hand a lock back, and
// yet each must be kept. The chain may halt, since the locked block may be gone with the logs.
func (w *world) runBlackout() {
	w.count("blackouts")
	w.corrupt(false)
	w.begin()
	w.plot.subject = forge.ConsensusKinds
	const acts, actLength = 8, 5 * time.Second
	for range acts {
		w.plot.beginAct()
		for end := time.Now().Add(actLength); time.Now().Before(end); time.Sleep(time.Millisecond) {
			if len(w.those(w.judge.hasVotedPastItsLock)) > 0 {
				w.blackOut()
				return
			}
		}
	}
}

func (w *world) blackOut() {
	w.note("all crash, and lose their write-ahead logs")
	w.count("blackouts that struck a lock")
	w.plot.act = nil
	w.judge.mayHalt = true
	for _, m := range w.machines {
		m.crash()
		if err := os.RemoveAll(filepath.Join(m.disk, "engine", "wal")); err != nil {
			w.fail("removing %v's log: %v", m, err)
		}
		w.startSoon(m)
	}
	time.Sleep(checker.LongestStall)
}
