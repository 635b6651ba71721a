package main

// This file has two scenarios with no liars, about the pace of slow networks.

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// runCrawl has every match take longer than the halt gap, for a minute and a half. Orders must fill all the same.
func (w *world) runCrawl() {
	const fillsWithin = 30 * time.Second
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()
	takes := dice.Between(5200*time.Millisecond, 6*time.Second)
	w.slowness = func(*machine, *ledger.State) time.Duration { return takes }
	for range 3 {
		if _, fills := w.judge.watch(fillsWithin); fills == 0 {
			w.fail("trading: with matches of %v, nothing filled for %v", takes, fillsWithin)
		}
	}
	w.slowness = nil
	time.Sleep(2 * takes)
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
}

// reportOften has every validator report as often as it does by default. Other seeds save that work.
func (w *world) reportOften() {
	for range time.Tick(w.settings.Prices.Interval.Duration) {
		for _, m := range w.machines {
			if parts := m.running(); parts != nil && !m.malingers() {
				restore := useClock(m.clockError)
				parts.Gossip.Report(w.traders.Prices())
				restore()
			}
		}
	}
}

// runRelapse restarts all validators of a wide, lossy network of slow hosts. The usual pace must return, and last.
func (w *world) runRelapse() {
	const window, settleWithin, watchFor = 10 * time.Second, 60 * time.Second, 120 * time.Second
	w.network.Loss = 0.005
	for _, m := range w.machines {
		m.distance = dice.Between(5*time.Millisecond, 60*time.Millisecond)
	}
	costs := w.drawCosts(200 * time.Millisecond)
	w.slowness = func(m *machine, _ *ledger.State) time.Duration { return costs[m] }
	w.begin()
	usual, _ := w.judge.watch(window)
	for _, m := range w.machines {
		w.crash(m, false)
		time.AfterFunc(dice.Between(time.Second, 5*time.Second), m.start)
	}
	for since := time.Duration(0); since < watchFor; since += window {
		open, fills := w.judge.watch(window)
		if since >= settleWithin && (100*open < leastPacePercent*usual || fills == 0) {
			w.fail("recovers: %v after all restarted, %v brought %d blocks that could trade and %d fills; before, %d blocks",
				since, window, open, fills, usual)
		}
	}
	w.judge.compareBooks()
}

// watch lets time pass, and counts the blocks in which an order could fill and their fills.
func (j *judge) watch(length time.Duration) (open, fills int) {
	from := j.Height()
	time.Sleep(length)
	for _, b := range j.Since(from) {
		fills += len(b.Fills)
		if b.IsOpen() {
			open++
		}
	}
	j.note("%v brought %d blocks that could trade, and %d fills", length, open, fills)
	return open, fills
}
