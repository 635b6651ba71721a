package main

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// runOverdrawn has a liar put the floors of its lane far beyond its credit, so that no cut within the credit can reach them.
//
// It claims the spare budget, and fills its large quota in a halt. The cancel-only blocks that follow are all liars',
// and read none of that while the credit fades. It then begins a new run as well. Trading must resume at once.
func (w *world) runOverdrawn() {
	const halt, patience = 40 * time.Second, 3 * time.Minute
	w.siege, w.pardonsLiars = new(siege), true
	w.corrupt(false)
	w.settings.Gossip.Capacity = 300_000
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()

	s := &spender{w.liars()[0], block.Tip{Incarnation: ownRun}, map[block.Tip]lane.Work{}}
	w.plot.act = &act{muted: s.machine}
	for range 4 {
		s.claimDemand()
		time.Sleep(time.Second)
	}
	*w.siege = siege{origin: s.machine, halts: true}
	w.plot.act.censors, w.judge.mayHalt = &censorship{lanes: []*machine{s.machine}}, true
	time.Sleep(time.Second)
	owed := floor.Quota(w.judge.Top().State.Budget(), s.id, len(w.machines)) - lane.MaxBatchWork
	s.fillUpTo(s.sealed[s.last]+owed, filler(1900))
	filled := s.last
	time.Sleep(halt)

	w.siege.halts = false
	if !poll(patience, func() bool { return w.judge.Top().State.Budget().LaneOf(s.id).Credit < owed/2 }) {
		w.fail("the seed could not be set up: the liar's credit has not faded")
	}
	w.note("%v has floors of %d and a credit of %d", s, owed, w.judge.Top().State.Budget().LaneOf(s.id).Credit)
	s.last = block.Tip{Incarnation: s.last.Incarnation + 1}
	s.extend(new(lane.Contents))
	*w.siege = siege{}
	w.judge.mayHalt = false
	w.endLies()
	ended := time.Now()
	if !poll(checker.LongestStall, func() bool { return w.judge.lastOpen.After(ended) }) {
		w.fail("trading: no order could fill for %v after floors had outgrown a credit", checker.LongestStall)
	}
	if w.judge.Top().State.Cut()[s.id].Before(filled) {
		w.fail("the seed could not be set up: trading has resumed, and no floor had reached the liar's last batch")
	}
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
}
