package main

// This file has the judge's rule for cancels that come during a halt, and a scenario of one halt after another.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A receipt says that an honest validator took the cancel of a quote.
type receipt struct {
	at    unit.Time
	taker *process
}

// checkHaltsCancels requires that a fill takes no quote whose cancel an honest validator received
// during a halt, if that validator has run ever since, and was connected when the halt ended.
func (j *judge) checkHaltsCancels(height unit.Height, fill block.Fill) {
	for _, r := range j.receipts[fill.Maker.Order] {
		protects := func(gap checker.LongGap) bool {
			return gap.Protects(r.at) && r.taker.host.StalledUntil.Before(gap.To.Clock())
		}
		if r.taker.alive() && slices.ContainsFunc(j.LongGaps(), protects) {
			j.fail("block %d fills a quote whose cancel %v received during a halt, %v ago", height, r.taker, time.Since(r.at.Clock()))
		}
	}
}

// runHalts has over f validators crash or stall, several times and with little trading in between.
func (w *world) runHalts() {
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()
	for range dice.Between(2, 4) {
		length := dice.Between(4*time.Second, dice.OneOf(8*time.Second, 25*time.Second))
		var away []*machine
		for _, m := range dice.Shuffled(w.honest()) {
			if powerOf(away) > w.f() {
				break
			}
			away = append(away, m)
			if m.process != nil && dice.Chance(0.5) {
				w.stall(m, length)
			} else {
				w.crash(m, false)
				time.AfterFunc(length, m.start)
			}
		}
		time.Sleep(length + dice.Between(time.Second, 10*time.Second))
	}
	w.judge.requireRecovery(usual)
	if i := slices.IndexFunc(w.judge.LongGaps(), func(gap checker.LongGap) bool { return gap.IsSlow }); i >= 0 {
		gap := w.judge.LongGaps()[i]
		w.fail("a halt of %v passed for a slow block, and no block after it was cancel-only", (gap.To - gap.From).Duration())
	}
	w.judge.compareBooks()
}
