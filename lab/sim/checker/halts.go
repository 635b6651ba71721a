package checker

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file has the rules on which blocks are cancel-only, and on what those may do.

// The bounds of docs/trading/overload.md.
const (
	longestRespite = 20 * unit.Second // between two long gaps of one series
	longestSlowGap = 20 * unit.Second
	freshReportAge = 2 * unit.Second
)

// A LongGap is a time of over the halt gap between two cuts.
type LongGap struct {
	From, To unit.Time
	IsSlow   bool // the block after it was an ordinary one
}

// Protects reports whether a cancel that came at that time must beat every taker of the blocks after the gap.
func (g LongGap) Protects(came unit.Time) bool {
	if g.IsSlow {
		return g.From < came && came < g.To-freshReportAge
	}
	return g.From < came && came < g.To
}

// LongGaps is all that the chain has had, oldest first.
func (c *Checker) LongGaps() []LongGap { return c.longGaps }

// checkCancelOnly requires that such a block takes no quote. It may deleverage, which needs none.
func (c *Checker) checkCancelOnly(b *Block) {
	header := &b.Contents.Header
	if !header.CancelOnly {
		return
	}
	c.log.Note("block %d is cancel-only", header.Height)
	c.log.Count("blocks, cancel-only")
	for _, f := range b.Fills {
		if f.Kind != block.Deleverage {
			c.log.Fail("block %d is cancel-only, but has a %v", header.Height, f.Kind)
		}
	}
}

// checkGap requires the block after a long gap to be cancel-only, unless the chain is merely slow.
func (c *Checker) checkGap(b *block.Block, lastCut unit.Time) {
	header := &b.Header
	haltGap := c.genesis.Rules.HaltGap
	isFirstCut := lastCut == unit.TimeOf(c.genesis.Time)
	if haltGap == 0 || isFirstCut || header.Time-lastCut <= haltGap {
		return
	}
	gap := LongGap{From: lastCut, To: header.Time}
	isInSeries := len(c.longGaps) > 0 && lastCut-c.longGaps[len(c.longGaps)-1].To <= longestRespite
	switch {
	case header.CancelOnly || header.Reset:
		c.log.Count("halts")
	case isInSeries && gap.To-gap.From <= longestSlowGap && c.hasSettledQuorum(b):
		c.log.Note("block %d is ordinary after a gap of %v", header.Height, (header.Time - lastCut).Duration())
		c.log.Count("blocks, ordinary though slow")
		gap.IsSlow = true
	default:
		c.log.Fail("block %d follows a halt of %v, and is not cancel-only", header.Height, (header.Time - lastCut).Duration())
	}
	c.longGaps = append(c.longGaps, gap)
}

func (c *Checker) hasSettledQuorum(b *block.Block) bool {
	seats := c.Top().State.Charters().SeatsAt(b.Header.Height)
	var settled int64
	for _, report := range b.Body.Reports {
		if b.Header.Time-report.Time <= freshReportAge && !report.Load.Unsettled {
			settled += seats[report.Validator].Power
		}
	}
	return settled >= seats.Quorum()
}
