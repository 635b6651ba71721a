package main

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

const (
	// beginWithin is how long a new network has to start.
	beginWithin = 15 * time.Second
	// rebuildWithin is how long a network has to trade again after more than f validators failed at once.
	rebuildWithin = 60 * time.Second
	// fewestKept is the least that keep_blocks may be.
	fewestKept = 64
)

// runLies is the usual seed: a quiet start, a few acts of lies with crashes among them, and the recovery.
func (w *world) runLies() {
	subject := dice.OneOf(forge.ConsensusKinds, forge.ConsensusKinds, forge.LaneKinds, forge.LaneKinds, forge.Kinds)
	crashRate, roomRate := 0.6, 0.15
	if dice.Chance(0.15) {
		subject = forge.RecoveryKinds
		crashRate, roomRate = 1, 0.7
	}
	w.corrupt(dice.Chance(roomRate))
	w.begin()
	w.plot.subject = subject
	usual := w.measureUsual()

	acts := dice.OneOf(1, 2, 2, 3)
	length := dice.Between(18*time.Second, 28*time.Second)
	if dice.Chance(crashRate) {
		go w.harass(time.Now().Add(length))
	}
	for range acts {
		w.plot.beginAct()
		time.Sleep(length / time.Duration(acts))
	}
	w.endLies()
	w.requireNoTraceOfLies(usual)
}

// measureUsual gives the pace before any lie, and shows the judge what a restart takes then.
func (w *world) measureUsual() pace {
	usual := w.judge.measurePace()
	sample := slices.MinFunc(dice.Shuffled(w.honest()), func(a, b *machine) int { return int(a.power - b.power) })
	w.judge.restart(sample)
	w.judge.usualStart = sample.process
	return usual
}

func (w *world) requireNoTraceOfLies(usual pace) {
	w.judge.requireUsualPace(usual, w.judge.requireRecovery(usual))
	w.judge.requireRestarts()
	w.judge.compareBooks()
	w.judge.requireWholePast()
}

// corrupt chooses as many liars as there may be, often with their turns to propose in a row. Or it chooses
// just one, which in a larger network leaves room for honest validators to lose their disks.
func (w *world) corrupt(justOne bool) {
	candidates := dice.Shuffled(w.machines)
	if dice.Chance(0.4) {
		turns := w.genesis.Turns()
		first := dice.Between(0, len(turns))
		for i := range candidates {
			candidates[i] = w.machines[turns[(first+i)%len(turns)]]
		}
	}
	w.corruptFirst(candidates, justOne)
}

func (w *world) corruptFirst(candidates []*machine, justOne bool) {
	room := w.f()
	for _, m := range candidates {
		if m.power <= room && !(justOne && len(w.liars()) > 0) {
			m.liar = true
			room -= m.power
		}
	}
}

// begin starts the network, and returns when every validator is up.
func (w *world) begin() {
	w.plot = newPlot(w)
	w.neverRest = w.pardoned()
	w.note("%d validators, with turns %v; the liars are %v", len(w.machines), w.genesis.Turns(), w.liars())
	for _, m := range w.machines {
		m.start()
	}
	w.startTraders()
	go w.judge.watchProgress()
	for _, m := range w.machines {
		if !poll(beginWithin, m.isBack) {
			w.fail("%v of a new network has not started", m)
		}
		m.backup = m.backUp()
	}
}

// endLies has the liars either vanish, or go on as honest validators would.
func (w *world) endLies() {
	w.plot.act = nil
	vanish := dice.Chance(0.65)
	w.note("the lies end; the liars vanish: %v", vanish)
	w.callOperatorsAfterAStall()
	for _, m := range w.machines {
		if m.liar && vanish {
			m.crash()
		} else if !m.liar {
			m.start()
		}
	}
}

// harass crashes and stalls honest validators until the end. It keeps within what docs/internals/recovery.md assumes:
// f+1 honest books remain, and the liars with those who have lost their disks are at most f.
func (w *world) harass(end time.Time) {
	every := dice.OneOf(2*time.Second, 6*time.Second, 12*time.Second)
	for {
		time.Sleep(dice.Between(0, 2*every))
		if time.Now().After(end) {
			return
		}
		m := dice.OneOf(w.honest()...)
		otherBooks := w.those(func(o *machine) bool { return o != m && !o.liar && o.isBack() && o.hasCurrentBook() })
		away := min(dice.Between(0, dice.OneOf(time.Second, 5*time.Second)), time.Until(end))
		switch {
		case m.process == nil || powerOf(otherBooks) < w.genesis.Validators.OneHonest():
		case dice.Chance(0.2):
			w.stall(m, away)
		default:
			untrusted := w.those(func(o *machine) bool { return o.isUntrusted() || o == m })
			w.crash(m, powerOf(untrusted) <= w.f() && dice.Chance(0.7))
			if dice.Chance(0.5) {
				m.loseBook()
			}
			time.AfterFunc(away, m.start)
		}
	}
}

func (w *world) stall(m *machine, length time.Duration) {
	w.note("%v's links stall for %v", m, length)
	w.count("stalls")
	m.process.host.StalledUntil = time.Now().Add(length)
}

// crash kills a validator or cuts its power, and may also take its disk.
func (w *world) crash(m *machine, losesDisk bool) {
	what := "crashes, with the same disk"
	if dice.Chance(0.5) {
		what = "crashes, in a power cut"
		m.cutPower()
	} else {
		m.crash()
	}
	if losesDisk {
		wiped := dice.Chance(0.6)
		keepsRecord := dice.Chance(0.3)
		m.loseDisk(wiped, keepsRecord)
		what = "crashes, with an old disk"
		if wiped {
			what = "crashes, with a wiped disk"
		}
		if keepsRecord {
			what += " but its record"
		}
	}
	w.note("%v %s", m, what)
	w.count(what)
}
