package margin

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Range is all the marks of a market from one index to another, at one total of funding.
type Range struct{ low, high Mark }

// RangeAround returns the marks whose index is within reach of the given one.
func RangeAround(m *genesis.Market, index, reach unit.Ticks, funding wide.Int) Range {
	return Range{
		low:  NewMark(m, max(index-reach, 1), funding),
		high: NewMark(m, min(index+reach, m.MaxPrice()), funding),
	}
}

// Contains reports whether a mark of the same market is in the range.
func (r *Range) Contains(m *Mark) bool {
	return m.Funding == r.low.Funding && r.low.Value <= m.Value && m.Value <= r.high.Value
}

// LeastExcess is no more than the position's Excess at any mark in the range.
//
// A position is worth least at one end of the range. Its maintenance margin is greatest
// at the top, since each lot then needs more and each tier begins sooner.
func (p *Position) LeastExcess(r *Range) wide.Int {
	excess := p.Excess(&r.high)
	if p.Size > 0 {
		return excess.Sub(wide.Product(p.Size, r.high.Value-r.low.Value))
	}
	return excess
}
