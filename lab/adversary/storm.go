package main

import (
	"time"

	"github.com/halyard-exchange/halyard/lab/adversary/forge"
)

// runStorm crashes validators again and again, any number at once and often while they start, by kills and by power
// cuts. No disk is lost, so nothing excuses a reset, a second signature or a halt that outlasts the storm.
// Up to f others may lie meanwhile, or be down from the storm's beginning and never come back.
func (w *world) runStorm() {
	w.count("crash storms")
	w.settings.KeepBlocks = oneOf[uint64](0, 0, fewestKept)
	if chance(0.7) {
		w.corrupt(false)
	}
	w.begin()
	usual := w.judge.measurePace()
	time.Sleep(between(0, 6*time.Second))

	liarsLeave := chance(0.5)
	if liarsLeave {
		for _, m := range w.liars() {
			m.crash()
		}
	} else if len(w.liars()) > 0 {
		w.plot.subject = oneOf(forge.ConsensusKinds, forge.LaneKinds, forge.RecoveryKinds)
		w.plot.beginAct()
	}

	every := oneOf(300*time.Millisecond, time.Second, 3*time.Second)
	end := time.Now().Add(every * between[time.Duration](4, 10))
	for ; time.Now().Before(end); time.Sleep(between(0, 2*every)) {
		honest := shuffled(w.honest())
		struck := honest[:oneOf(1, 1, between(1, len(honest)), len(honest))]
		longest := min(oneOf(100*time.Millisecond, time.Second, 4*time.Second), time.Until(end))
		for _, m := range struck {
			w.crash(m, false)
			time.AfterFunc(between(0, longest), m.start)
		}
	}
	w.endLies()
	w.judge.requireTradingAfterHalt()
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
}
