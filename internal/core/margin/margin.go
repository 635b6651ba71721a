package margin

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Million is the scale of a unit.Decimal.
var Million = wide.Of[int64](unit.Million)

// Share is rate × amount, rounded up.
func Share(amount wide.Int, rate unit.Decimal) wide.Int {
	return wide.Ceil(amount, wide.Of(rate), Million)
}

// A Mark values one lot of a market. Requirements are rounded once per lot, so
// that within a tier they are exactly proportional to size and need no division.
type Mark struct {
	Value       unit.Micros // at the index
	Initial     unit.Micros // below the first tier
	Maintenance unit.Micros // below the first tier
	Funding     wide.Int    // all that one long lot has had to pay since genesis

	// Each long or each short lot needs at least so much initial margin: what it would
	// lose if the index went back to where it has lately been. NewMark leaves them at 0.
	LongVolatility, ShortVolatility unit.Micros

	// A position of plainFrom to plainTo lots is above the least margin and below the
	// first tier. Nearly all are, and their margins take one multiplication.
	plainFrom, plainTo unit.Lots
	market             *genesis.Market
	isWaived           bool
}

// NewMark values a lot at an index between 1 and m.MaxPrice().
func NewMark(m *genesis.Market, index unit.Ticks, funding wide.Int) Mark {
	mark := Mark{Value: LotValue(m, index), Funding: funding, market: m, plainTo: genesis.MaxOpenInterest}
	mark.Initial = mark.perLot(m.InitialMargin)
	mark.Maintenance = mark.perLot(m.MaintenanceMargin)
	mark.plainFrom = unit.Lots(2*m.MinMargin/mark.Maintenance) + 1
	if len(m.Tiers) > 0 {
		mark.plainTo = mark.lotsBelow(m.Tiers[0])
	}
	return mark
}

// Waive makes InitialOf and MaintenanceOf give 0, for a price that can never move again.
func (m *Mark) Waive() { m.isWaived, m.plainTo = true, 0 }

func (m *Mark) perLot(rate unit.Decimal) unit.Micros { return Share(wide.Of(m.Value), rate).Micros() }

// VolatilityOf is the volatility margin of a position of that size.
func (m *Mark) VolatilityOf(size unit.Lots) wide.Int {
	return wide.Product(max(size, -size), m.volatilityFor(size))
}

// volatilityFor is that of each of its lots.
func (m *Mark) volatilityFor(size unit.Lots) unit.Micros {
	perLot := m.ShortVolatility
	if size > 0 {
		perLot = m.LongVolatility
	}
	return perLot
}

// LotValue is the value of one lot at a price of at most m.MaxPrice().
func LotValue(m *genesis.Market, price unit.Ticks) unit.Micros {
	return unit.Micros(price) * m.StepValue()
}

// Health describes a pool: the money and the positions that stand or fall
// together. An account has one cross pool, and one for each isolated position.
type Health struct {
	Equity      wide.Int
	Unrealised  wide.Int // the part of Equity that is open profit or loss
	Initial     wide.Int
	Maintenance wide.Int
}

// Add joins two parts of a pool.
func (h Health) Add(o Health) Health {
	return Health{h.Equity.Add(o.Equity), h.Unrealised.Add(o.Unrealised), h.Initial.Add(o.Initial), h.Maintenance.Add(o.Maintenance)}
}

// Sub takes a part out of a pool.
func (h Health) Sub(o Health) Health {
	return Health{h.Equity.Sub(o.Equity), h.Unrealised.Sub(o.Unrealised), h.Initial.Sub(o.Initial), h.Maintenance.Sub(o.Maintenance)}
}

// Free is the equity beyond initial margin, and negative if that is not met.
func (h Health) Free() wide.Int { return h.Equity.Sub(h.Initial) }

// Withdrawable is what may leave the pool. Open profit does not count, so the
// pool is still margined if that profit vanishes.
func (h Health) Withdrawable() wide.Int {
	return wide.Max(h.Free().Sub(wide.Max(h.Unrealised, wide.Zero)), wide.Zero)
}

// Due reports whether the pool is below its maintenance margin.
func (h Health) Due() bool { return h.Equity.Less(h.Maintenance) }

// Allows reports whether a fill may take the pool from h to after. One that
// only reduces a position may leave it short of initial margin, so long as it is no
// further short, and the ratio of equity to maintenance margin does not fall.
func (h Health) Allows(after Health, reduces bool) bool {
	switch {
	case after.Equity.Negative():
		return false
	case !after.Free().Negative():
		return true
	case !reduces || after.Free().Less(h.Free()):
		return false
	}
	return !after.Equity.Less(wide.Ceil(h.Equity, after.Maintenance, h.Maintenance))
}

// A Shortfall is how far a pool is from one and a half times its maintenance
// margin, which is where a liquidation stops. It is in halves of a micro.
type Shortfall struct{ halves wide.Int }

// Shortfall is that of the pool.
func (h Health) Shortfall() Shortfall {
	return Shortfall{h.Maintenance.Mul(3).Sub(h.Equity.Mul(2))}
}

// Remains reports whether the pool has yet to reach its target.
func (s Shortfall) Remains() bool { return s.halves.Positive() }

// Close gives the fewest lots of a position of held lots whose closing makes up s,
// when each costs the pool so much. That is all of them if fewer will not do, or if
// what stayed would be held to the least margin.
func (s Shortfall) Close(m *Mark, cost unit.Micros, held unit.Lots) unit.Lots {
	left := held
	for p := range m.portionsOf(held) {
		lots := p.lots
		gain := 3*p.maintenance - 2*cost
		if gain > 0 {
			needed := wide.Ceil(s.halves, wide.Of[int64](1), wide.Of(gain))
			lots = min(lots, unit.Lots(needed.Int64()))
		}
		left -= lots
		s.halves = s.halves.Sub(wide.Product(lots, gain))
		if !s.Remains() {
			break
		}
	}
	if m.tieredMaintenance(left).Less(wide.Of(m.market.MinMargin)) {
		return held
	}
	return held - left
}
