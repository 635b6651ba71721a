package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An index that has lately moved a long way may be wrong, and may come back. A holder could
// pass its gain to a friend meanwhile, or sell to a friend who has only the usual margin, and
// leave a bankrupt pool for others to pay for. So initial margin is at least all that a
// position would lose on the way back. Nobody feels that until the move exceeds the usual
// margin. Maintenance margin does not change, so the rule liquidates nobody.
//
// "Lately" is this period of WithdrawalPause and the one before it, counted from genesis.

// A priceRange is the lowest and the highest index of a period.
type priceRange struct{ low, high unit.Ticks }

func rangeAt(index unit.Ticks) priceRange { return priceRange{index, index} }

func (r priceRange) join(o priceRange) priceRange {
	return priceRange{min(r.low, o.low), max(r.high, o.high)}
}

// trackRange brings a market's ranges up to date with its new index.
func (d *Draft) trackRange(m, before *market) {
	period := d.rules.WithdrawalPause
	if period == 0 || !before.opened { // the genesis's price is only a guess
		m.lastRange = rangeAt(m.index)
		m.thisRange = rangeAt(m.index)
	} else {
		for range min(d.spansBegun(period), 2) {
			m.lastRange = m.thisRange
			m.thisRange = rangeAt(before.index) // which stood until this block
		}
		m.thisRange = m.thisRange.join(rangeAt(m.index))
	}
	m.setVolatilityMargins()
}

// setVolatilityMargins derives them from the index and the ranges.
func (m *market) setVolatilityMargins() {
	recent := m.lastRange.join(m.thisRange)
	if m.isRiskless {
		recent = rangeAt(m.index)
	}
	m.mark.LongVolatility = margin.LotValue(m.spec, m.index-recent.low)
	m.mark.ShortVolatility = margin.LotValue(m.spec, recent.high-m.index)
}

func (r *priceRange) append(b []byte) []byte { return wire.AppendInt(wire.AppendInt(b, r.low), r.high) }

// read requires the range to be of prices from one tick to highest.
func (r *priceRange) read(from *wire.Reader, highest unit.Ticks) {
	r.low = wire.Int[unit.Ticks](from)
	r.high = wire.Int[unit.Ticks](from)
	if r.low < 1 || r.low > r.high || r.high > highest {
		from.Fail("%d to %d is not a range of indexes", r.low, r.high)
	}
}
