package main

// This file has the seeds in which nobody lies, but something comes late.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// voterLag is how late cuts and proposals reach a late voter. It is well over the grace that a voter gives its floors.
const voterLag = 1500 * time.Millisecond

// runLateVoter has f validators down, so that every vote is needed. One of the rest hears of cuts late and of claims
// promptly, so its floors are always ahead of the cut that it judges. It must not veto every block.
func (w *world) runLateVoter() {
	w.corrupt(false)
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()
	for _, m := range w.liars() {
		m.crash()
	}
	w.lateVoter = dice.OneOf(w.honest()...)
	w.note("cuts and proposals reach %v late", w.lateVoter)
	first := w.judge.Height()
	time.Sleep(40 * time.Second) // The judge requires trading meanwhile.
	w.counts["blocks with a late voter"] = int(w.judge.Height() - first)
	w.lateVoter = nil
	w.judge.requireRecovery(usual)
}

// runOldReports has every block take 2 s, and every price report be as old when it is sent. Orders trade all the same,
// and so must a TWAP's slices.
func (w *world) runOldReports() {
	const blockTime, watchFor = 2 * time.Second, 30 * time.Second
	w.reportAge = blockTime
	w.begin()
	w.judge.measurePace()
	w.startTWAP()
	w.slowness = func(*machine, *ledger.State) time.Duration { return blockTime }
	time.Sleep(3 * blockTime)
	first := w.judge.Height()
	var trading, slicing int
	for end := time.Now().Add(watchFor); time.Now().Before(end); time.Sleep(blockTime) {
		w.submit(dice.OneOf(w.machines...), w.traders.Quote())
	}
	for height := first + 1; height <= w.judge.Height(); height++ {
		fills := w.judge.At(height).Fills
		trading += min(len(fills), 1)
		if slices.ContainsFunc(fills, func(f block.Fill) bool { return slices.Contains(w.judge.twaps, f.Taker.Order) }) {
			slicing++
		}
	}
	if trading == 0 || 2*slicing < trading {
		w.fail("SLICES WAIT: %d blocks had fills, and %d had a slice of a TWAP that was always due", trading, slicing)
	}
}
