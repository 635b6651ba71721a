package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Nobody knows what a position in a stale market is worth, except perhaps its owner. So no payment
// may leave its pool. Nor may money leave by fills in other markets, at prices that favour a friend,
// unless the pool could lose the whole value of its stale positions and still have its initial margin.

// noteStaleness must follow every change to the markets' staleness.
func (d *Draft) noteStaleness() {
	d.anyStale = slices.ContainsFunc(d.markets, func(m market) bool { return m.stale })
}

// staleValue is the value of the cross pool's positions in stale markets, at their standing indexes.
func (t *Trader) staleValue() (value wide.Int) {
	for i := range t.account().positions {
		p := &t.account().positions[i]
		if m := &t.draft.markets[p.Market]; m.stale && !p.Isolated {
			value = value.Add(wide.Product(p.Lots(), m.mark.Value))
		}
	}
	return value
}

// drainsStalePool reports whether the fill that has just been tried on s, with the given slippage, must be refused for that reason.
// A pool may always reduce a position at the index or better. It may do so within the position's maintenance margin of the index
// if it can still bear the loss of its stale positions, since a stop must work in a pool that has no margin to spare.
func (s *stake) drainsStalePool(reduces bool, slippage unit.Ticks) bool {
	if !s.trader.draft.anyStale || s.market.stale {
		return false
	}
	if reduces && (s.position.Isolated || slippage <= 0) {
		return false
	}
	cross := s.standing().cross
	cover := cross.Free()
	if reduces && slippage <= s.market.shareOfIndex(s.market.spec.MaintenanceMargin) {
		cover = cross.Equity
	}
	atRisk := s.trader.staleValue()
	return atRisk.Positive() && cover.Less(atRisk)
}
