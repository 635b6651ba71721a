package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// The promise recovers: soon after the last lie, the network is as it was before the first.
//
// Computing takes no time on a simulated clock. So a lasting cost is looked for in the bytes that a validator
// allocates, which grow with almost any work that Go does.
const (
	recoverWithin = 10 * time.Second
	paceWindow    = 4 * time.Second
	// Blocks must always come at this percentage of their usual pace. Liars that have left no longer propose, and
	// each block then waits for the vote of the most distant honest validator.
	leastPacePercent = 75
	// A validator may do this many times its usual work for each second, and for a restart.
	extraWorkAllowed = 4
	// Loading a disk while the liars are at work may include replaying a full block, or a height's flood.
	extraLoadAllowed = 40
	// restartWithin allows for a restart that the chain must wait for, the liars having left.
	restartWithin = 10 * time.Second
)

// A pace is what the network did in one paceWindow.
type pace struct {
	open, fills int
	mostWork    uint64 // of any honest validator
}

func (p pace) String() string {
	return fmt.Sprintf("%d blocks that could trade and %d fills, for %d MB of work", p.open, p.fills, p.mostWork>>20)
}

func (j *judge) measurePace() (p pace) {
	from := j.Height()
	workBefore := map[*process]uint64{}
	for _, m := range j.honest() {
		workBefore[m.process] = m.process.work
	}
	time.Sleep(paceWindow)
	for _, b := range j.Since(from) {
		p.fills += len(b.Fills)
		if b.IsOpen() {
			p.open++
		}
	}
	for process, before := range workBefore {
		p.mostWork = max(p.mostWork, process.work-before)
	}
	j.note("the pace: %v", p)
	return p
}

// requireRecovery begins at the last lie, with every honest validator started. It returns the pace that it found.
func (j *judge) requireRecovery(usual pace) pace {
	time.Sleep(recoverWithin)
	cutBefore := j.Top().State.Cut()
	now := j.measurePace()
	if 100*now.open < leastPacePercent*usual.open || now.fills == 0 || now.mostWork > extraWorkAllowed*usual.mostWork {
		j.fail("recovers: %v after the last lie, %v brought %v; before the first, %v",
			recoverWithin, paceWindow, now, usual)
	}
	for _, m := range j.honest() {
		if !m.isBack() || !m.hasCurrentBook() {
			j.fail("recovers: %v after the last lie, %v does not vote or has no current book",
				recoverWithin+paceWindow, m)
		}
		if j.Top().State.Cut()[m.id] == cutBefore[m.id] {
			j.fail("recovers: %v after the last lie, no block reads %v's lane", recoverWithin, m)
		}
	}
	return now
}

// requireUsualPace allows only for where the edges of the two windows fall. Liars that have left are a fault still in force.
func (j *judge) requireUsualPace(usual, now pace) {
	if slices.ContainsFunc(j.liars(), func(m *machine) bool { return m.process == nil }) {
		j.count("paces that were allowed to be slower, since the liars had left")
		return
	}
	j.count("paces that were held to the usual one")
	fastest := int(paceWindow / j.genesis.Rules.BlockInterval.Duration())
	if now.open < min(usual.open, fastest)-1 {
		j.fail("recovers: %v after the last lie, with no fault left, %v brought %v; before the first, %v",
			recoverWithin, paceWindow, now, usual)
	}
}

// loaded hears that a validator has read its disk.
func (j *judge) loaded(p *process) {
	usual := j.usualStart
	if !p.liar && usual != nil && p.loadWork > extraLoadAllowed*usual.loadWork {
		j.fail("%v did %d MB of work to load its disk; before the lies it took %d MB",
			p, p.loadWork>>20, usual.loadWork>>20)
	}
}

// restart crashes some validators, starts them on the same disks, and waits until they are back.
// They fetch their books from peers. The work of replaying a saved one grows with the blocks since, lies or no lies.
func (j *judge) restart(machines ...*machine) {
	for _, m := range machines {
		j.note("%v restarts", m)
		m.crash()
		m.loseBook()
		m.start()
	}
	for _, m := range machines {
		if !poll(restartWithin-time.Since(m.process.startedAt), m.isBack) {
			j.fail("recovers: %v is not back %v after a restart", m, restartWithin)
		}
		usual := j.usualStart
		if usual != nil && m.process.backWork > extraWorkAllowed*usual.backWork {
			j.fail("recovers: %v did %d MB of work to restart; before the lies it took %d MB",
				m, m.process.backWork>>20, usual.backWork>>20)
		}
	}
}

// requireRestarts restarts every honest validator, as many at a time as leaves f+1 with their books.
func (j *judge) requireRestarts() {
	spare := powerOf(j.honest()) - j.genesis.Validators.OneHonest()
	var group []*machine
	for _, m := range dice.Shuffled(j.honest()) {
		if powerOf(group)+m.power > min(spare, j.f()) {
			j.restart(group...)
			group = nil
		}
		if m.power <= spare {
			group = append(group, m)
		}
	}
	j.restart(group...)
}
