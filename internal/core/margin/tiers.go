package margin

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A portion is the lots of a position that fall in one tier, and the margins of
// each. Tiers work like an income tax: a higher rate applies only
// to the lots above its threshold, so margin never jumps as a position grows.
type portion struct {
	lots                 unit.Lots
	initial, maintenance unit.Micros
}

// portionsOf splits a position into portions, from the highest tier down.
func (m *Mark) portionsOf(lots unit.Lots) iter.Seq[portion] {
	return func(yield func(portion) bool) {
		left := lots
		for _, tier := range slices.Backward(m.market.Tiers) {
			above := left - m.lotsBelow(tier)
			if above <= 0 {
				continue
			}
			if !yield(portion{above, m.perLot(tier.InitialMargin), m.perLot(tier.MaintenanceMargin)}) {
				return
			}
			left -= above
		}
		yield(portion{left, m.Initial, m.Maintenance})
	}
}

// lotsBelow is the largest position that a tier does not touch.
func (m *Mark) lotsBelow(tier genesis.Tier) unit.Lots { return unit.Lots(tier.Above / m.Value) }

func (m *Mark) plain(lots unit.Lots) bool { return m.plainFrom <= lots && lots <= m.plainTo }

// MaintenanceOf is the maintenance margin of a position of so many lots.
func (m *Mark) MaintenanceOf(lots unit.Lots) wide.Int {
	if m.plain(lots) || lots == 0 {
		return wide.Product(lots, m.Maintenance)
	}
	if m.isWaived {
		return wide.Zero
	}
	return wide.Max(m.tieredMaintenance(lots), wide.Of(m.market.MinMargin))
}

func (m *Mark) tieredMaintenance(lots unit.Lots) (sum wide.Int) {
	for p := range m.portionsOf(lots) {
		sum = sum.Add(wide.Product(p.lots, p.maintenance))
	}
	return sum
}

// initialAt is the initial margin of one lot below the first tier.
func (m *Mark) initialAt(leverage uint16) unit.Micros {
	if leverage == 0 {
		return m.Initial
	}
	return max(m.Initial, (m.Value+unit.Micros(leverage)-1)/unit.Micros(leverage))
}

// InitialOf is the initial margin of a position of so many lots, at a chosen
// leverage and without its volatility margin. A leverage of 0 means the most that the market allows.
func (m *Mark) InitialOf(lots unit.Lots, leverage uint16) wide.Int {
	chosen := m.initialAt(leverage)
	if m.plain(lots) || lots == 0 {
		return wide.Product(lots, chosen)
	}
	if m.isWaived {
		return wide.Zero
	}
	var sum wide.Int
	for p := range m.portionsOf(lots) {
		sum = sum.Add(wide.Product(p.lots, max(p.initial, chosen)))
	}
	return wide.Max(sum, wide.Of(2*m.market.MinMargin))
}
