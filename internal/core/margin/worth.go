package margin

import (
	"math/bits"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Whatever the index, the funding and the market's margins, a position's Excess is at least
//
//	lots × Worth(its Class) + its Fixed part
//
// Only the Worth changes while the position stays as it is. So one comparison with a level, worked out
// beforehand, tells that a position has not lost more than its pool could spare.

// A Class is a side, and the sizes that have one number of digits in base 4.
type Class uint8

// Class is that of a position which has a size.
func (p *Position) Class() Class {
	class := Class((bits.Len64(uint64(p.Lots()))-1)/2) << 1
	if p.Size < 0 {
		class |= 1
	}
	return class
}

// Worth is no more than what any lot of a class adds to its pool's equity, less the maintenance margin that it needs.
func (m *Mark) Worth(c Class) wide.Int {
	value := wide.Of(m.Value).Sub(m.Funding)
	if c&1 == 1 {
		value = value.Neg()
	}
	fewest := unit.Lots(1) << (c &^ 1)
	most := 4*fewest - 1
	if m.plain(fewest) && m.plain(most) {
		return value.Sub(wide.Of(m.Maintenance))
	}
	// A lot's share of the least margin is greatest in the smallest position, and of the tiers' in the largest.
	one := wide.Of[int64](1)
	least := wide.Ceil(wide.Of(m.market.MinMargin), one, wide.Of(fewest))
	return value.Sub(wide.Max(least, wide.Ceil(m.tieredMaintenance(most), one, wide.Of(most))))
}

// Fixed is the part of Excess that no mark changes.
func (p *Position) Fixed() wide.Int { return p.Funding.Mul(int64(p.Size)).Sub(p.Cost).Add(p.Margin) }
