package margin

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Range is the marks of one market from a lowest price to a highest, with the same terms and funding. It fills one cache line.
//
// No maintenance margin falls as the price rises. So a position's Excess is nowhere in the range
// less than its equity at the worse end, less its margin at the higher end.
type Range struct {
	perLot    [2]wide.Int // what each long and each short lot adds to that, in a plain position
	from, to  unit.Lots   // the sizes that are plain
	low, high *Mark
}

// NewRange keeps the marks, which must not change. They may be the same.
func NewRange(low, high *Mark) Range {
	maintenance := wide.Of(high.Maintenance)
	long, short := wide.Of(low.Value).Sub(low.Funding), high.Funding.Sub(wide.Of(high.Value))
	return Range{[2]wide.Int{long.Sub(maintenance), short.Sub(maintenance)}, high.plainFrom, high.plainTo, low, high}
}

// Holds reports whether m is one of the range's marks.
func (r *Range) Holds(m *Mark) bool {
	hasSameTerms := m.market == r.low.market && m.isWaived == r.low.isWaived && m.Funding == r.low.Funding
	return hasSameTerms && r.low.Value <= m.Value && m.Value <= r.high.Value
}

// MayBeDue is false only if none of an account's pools is Due at any marks within the ranges, which are by market.
// If each range has one mark, it is true only if one is.
func MayBeDue(ranges []Range, balance wide.Int, positions []Position) bool {
	for i := range positions {
		p := &positions[i]
		r, lots := &ranges[p.Market], p.Lots()
		var least wide.Int
		if r.from <= lots && lots <= r.to { // as nearly all are
			fixed := p.Funding.Mul(int64(p.Size)).Sub(p.Cost).Add(p.Margin)
			least = fixed.Add(r.perLot[uint64(p.Size)>>63].Mul(int64(lots)))
		} else {
			least = wide.Min(p.Equity(r.low), p.Equity(r.high)).Sub(r.high.MaintenanceOf(lots))
		}
		if !p.Isolated {
			balance = balance.Add(least)
		} else if least.Negative() {
			return true
		}
	}
	return balance.Negative()
}
