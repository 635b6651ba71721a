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

// runWiped has a validator come back with an empty disk while all others are down, and take a cancel that nobody else has.
// The others have pruned the first blocks, so it must fetch a ledger before the pause after the halt is over.
func (w *world) runWiped() {
	const outage = 13300 * time.Millisecond
	w.settings.KeepBlocks = fewestKept
	w.begin()
	usual := w.judge.measurePace()
	for w.judge.Height() < 2*fewestKept {
		time.Sleep(time.Second)
	}
	machines := dice.Shuffled(w.machines)
	wiped, others := machines[0], machines[1:]
	quote := w.traders.Quote()
	w.submit(others[0], quote)
	time.Sleep(quoteEvery)

	wiped.crash()
	wiped.loseDisk(true, false)
	wiped.start()
	for _, m := range others {
		w.crash(m, false)
		time.AfterFunc(outage, m.start)
	}
	time.Sleep(time.Second)
	if !w.sendCancel(wiped, quote.Nonce, w.traders.CancelQuote(quote)) {
		w.fail("%v has refused a cancel in a halt", wiped)
	}
	w.judge.receipts[quote.Nonce] = append(w.judge.receipts[quote.Nonce], receipt{unit.TimeOf(time.Now()), wiped.process})
	time.Sleep(outage + 5*time.Second)
	w.judge.requireRecovery(usual)
}
