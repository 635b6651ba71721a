package main

// This file has the judge's rules for cancel-only blocks, and a scenario of one halt after another.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The bounds of docs/trading.md#overload-and-cancel-only-blocks.
const (
	longestRespite = 20 * unit.Second // between two long gaps of one series
	longestSlowGap = 20 * unit.Second
	freshReportAge = 2 * unit.Second
)

// A longGap is a time of over the halt gap between two cuts.
type longGap struct {
	from, to unit.Time
	isSlow   bool // the block after it was an ordinary one
}

// protects reports whether a cancel that came at that time must beat every taker of the blocks after the gap.
func (g longGap) protects(came unit.Time) bool {
	if g.isSlow {
		return g.from < came && came < g.to-freshReportAge
	}
	return g.from < came && came < g.to
}

// A receipt says that an honest validator took the cancel of a quote.
type receipt struct {
	at    unit.Time
	taker *process
}

// checkKind holds a block with a cut to the rules on which blocks are cancel-only, and on what those may do.
func (j *judge) checkKind(b *block.Block, lastCut unit.Time, fills []block.Fill) {
	header := &b.Header
	if header.CancelOnly {
		j.note("block %d is cancel-only", header.Height)
		j.count("blocks, cancel-only")
	}
	if header.CancelOnly && len(fills) > 0 {
		j.fail("block %d is cancel-only, but has %d fills", header.Height, len(fills))
	}
	haltGap := j.genesis.Rules.HaltGap
	isFirstCut := lastCut == unit.TimeOf(j.genesis.Time)
	if haltGap == 0 || isFirstCut || header.Time-lastCut <= haltGap {
		return
	}
	gap := longGap{from: lastCut, to: header.Time}
	isInSeries := len(j.longGaps) > 0 && lastCut-j.longGaps[len(j.longGaps)-1].to <= longestRespite
	switch {
	case header.CancelOnly || header.Reset:
		j.count("halts")
	case isInSeries && gap.to-gap.from <= longestSlowGap && j.hasSettledQuorum(b):
		j.note("block %d is ordinary after a gap of %v", header.Height, (header.Time - lastCut).Duration())
		j.count("blocks, ordinary though slow")
		gap.isSlow = true
	default:
		j.fail("block %d follows a halt of %v, and is not cancel-only", header.Height, (header.Time - lastCut).Duration())
	}
	j.longGaps = append(j.longGaps, gap)
}

func (j *judge) hasSettledQuorum(b *block.Block) bool {
	var settled int64
	for _, report := range b.Body.Reports {
		if b.Header.Time-report.Time <= freshReportAge && !report.Load.Unsettled {
			settled += j.genesis.Validators[report.Validator].Power
		}
	}
	return settled >= j.genesis.Validators.Quorum()
}

// checkHaltsCancels requires that a fill takes no quote whose cancel an honest validator received
// during a halt, if that validator has run ever since, and was connected when the halt ended.
func (j *judge) checkHaltsCancels(height unit.Height, fill block.Fill) {
	for _, r := range j.receipts[fill.Maker.Order] {
		protects := func(gap longGap) bool {
			return gap.protects(r.at) && r.taker.host.StalledUntil.Before(gap.to.Clock())
		}
		if r.taker.alive() && slices.ContainsFunc(j.longGaps, protects) {
			j.fail("block %d fills a quote whose cancel %v received during a halt, %v ago", height, r.taker, time.Since(r.at.Clock()))
		}
	}
}

// runHalts has over f validators crash or stall, several times and with little trading in between.
func (w *world) runHalts() {
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()
	for range between(2, 4) {
		length := between(4*time.Second, oneOf(8*time.Second, 25*time.Second))
		var away []*machine
		for _, m := range shuffled(w.honest()) {
			if powerOf(away) > w.f() {
				break
			}
			away = append(away, m)
			if m.process != nil && chance(0.5) {
				w.stall(m, length)
			} else {
				w.crash(m, false)
				time.AfterFunc(length, m.start)
			}
		}
		time.Sleep(length + between(time.Second, 10*time.Second))
	}
	w.judge.requireRecovery(usual)
	if i := slices.IndexFunc(w.judge.longGaps, func(gap longGap) bool { return gap.isSlow }); i >= 0 {
		gap := w.judge.longGaps[i]
		w.fail("a halt of %v passed for a slow block, and no block after it was cancel-only", (gap.to - gap.from).Duration())
	}
	w.judge.compareBooks()
}
