package checker

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The bounds of docs/trading/overload.md.
const (
	longestAfterHalt = 20 * unit.Second
	longestSpell     = 20 * unit.Second
	longestRespite   = 20 * unit.Second // between two long gaps of one series
	longestSlowGap   = 20 * unit.Second
	freshReportAge   = 2 * unit.Second
	spellShare       = 10                      // spells may take one part in so many of all time
	reopeningTime    = 5 * unit.Second         // for which triggers wait for quotes, from the first ordinary block
	reopeningGap     = 1500 * unit.Millisecond // a longer gap between cuts has the book reopen too
)

// cancelOnlyTime follows how long blocks have been cancel-only. The other rules excuse such a block from
// liquidating and from firing triggers. This bounds their share of all time, as checkProgress bounds each spell.
type cancelOnlyTime struct {
	lastCut unit.Time
	resumed unit.Time // the time of the first cut after the last halt
	lastGap unit.Time // the time of the first cut after the last long gap, whether or not that was a halt
	isSlow  bool      // the block at hand follows a long gap that was no halt
	// spent is the cancel-only time that no halt explains, less the share of time that has passed since.
	spent unit.Time

	wasCancelOnly  bool // the last block was
	reopeningUntil unit.Time
}

// followReopening takes the header of each block that has a cut, in order. It reports whether
// the block is an ordinary one in which triggers wait for quotes. It must come before checkCancelOnly.
func (t *cancelOnlyTime) followReopening(header *block.Header, haltGap unit.Time) bool {
	if header.Reset {
		return false // it matches nothing, and so does not end cancel-only blocks
	}
	followsGap := haltGap > 0 && t.lastCut != 0 && header.Time-t.lastCut > reopeningGap
	if (t.wasCancelOnly || followsGap) && !header.CancelOnly {
		t.reopeningUntil = header.Time + reopeningTime
	}
	t.wasCancelOnly = header.CancelOnly
	return !header.CancelOnly && header.Time < t.reopeningUntil
}

// checkLongGap requires a block after a long gap to be cancel-only, unless it is one of a series
// and shows that cancels have flowed. It must come before checkCancelOnly.
func (r *replay) checkLongGap(b *block.Block, validators genesis.Validators) {
	t := &r.cancelOnly
	t.isSlow = false
	haltGap := r.Genesis.Rules.HaltGap
	if haltGap == 0 || t.lastCut == 0 || b.Header.Time-t.lastCut <= haltGap {
		return
	}
	var settled int64
	for _, report := range b.Body.Reports {
		isFresh := b.Header.Time-report.Time <= min(freshReportAge, haltGap/2)
		if isFresh && !report.Load.Unsettled {
			settled += validators.PowerOf(report.Validator)
		}
	}
	isInSeries := t.lastGap != 0 && t.lastCut-t.lastGap <= longestRespite
	t.isSlow = isInSeries && b.Header.Time-t.lastCut <= longestSlowGap && settled >= validators.Quorum()
	t.lastGap = b.Header.Time
	r.expect(CancelsFirst, b.Header.CancelOnly || b.Header.Reset || r.excused(SlowBlock, t.isSlow), b.Header.Height,
		"it follows a halt of %v, and is not cancel-only", (b.Header.Time - t.lastCut).Duration())
}

// lacksFreshReports reports whether a block, if the book is reopening, must leave the slices of TWAPs to a later one.
func (r *replay) lacksFreshReports(b *contents) bool {
	validators := r.money.charters.TermsAt(b.height).Validators
	var power int64
	for v, report := range r.money.reports {
		if b.Header.Time-report.Time <= unit.Second {
			power += validators.PowerOf(unit.Validator(v))
		}
	}
	return power < validators.OneHonest()
}

// checkCancelOnly takes the header of each block that has a cut, in order.
func (r *replay) checkCancelOnly(header *block.Header) {
	t := &r.cancelOnly
	var gap unit.Time
	if t.lastCut != 0 {
		gap = header.Time - t.lastCut
	}
	t.lastCut = header.Time
	if haltGap := r.Genesis.Rules.HaltGap; haltGap > 0 && gap > haltGap && !t.isSlow {
		t.resumed = header.Time
	}
	t.spent = max(0, t.spent-gap/spellShare)

	followsHalt := header.Time-t.resumed <= longestAfterHalt
	if !header.CancelOnly || r.excused(CancelOnlyAfterHalt, followsHalt) {
		return
	}
	wasWithinBound := t.spent <= longestSpell
	t.spent += gap
	r.expect(Trading, wasWithinBound, header.Height,
		"blocks have been cancel-only for %v more than their share of time, with no halt to explain it",
		t.spent.Duration())
}
