package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The ledger keeps nothing for a TWAP but the record that every order gets with its first fill.
// That record, the signed order, the block's time and the index are enough to check a slice.

// checkSlice says whether a TWAP may take size more, at that price, in this block.
func (d *Draft) checkSlice(l *leg, size unit.Lots, price unit.Ticks) refusal.Code {
	o := &l.excerpt.Action.Order
	switch {
	case o.Schedule().Over(l.excerpt.ID(), d.time):
		return refusal.Expired
	case l.market.stale: // the slippage would be measured from a price that may be far out
		return refusal.StalePrices
	case l.filled+size > o.Allowed(l.excerpt.ID(), d.time):
		return refusal.NotTriggered
	case !o.Side.Accepts(o.SliceLimit(l.market.index), price):
		return refusal.BadPrice
	}
	return refusal.None
}

// slicesAreTooSmall reports whether a TWAP's slices are worth less at the index than an order must be.
// It is asked only when the TWAP arrives, so that a fall of the index does not end it.
func (h *head) slicesAreTooSmall(o *envelope.Order) bool {
	slice := o.Size / unit.Lots(o.Schedule().Slices)
	value := wide.Product(slice, h.markets[o.Market].mark.Value)
	return slice == 0 || !o.ReduceOnly && value.Less(wide.Of(h.genesis.Rules.MinOrderValue))
}

// Stale reports whether a market lacks an index that a quorum has reported of late.
func (d *Draft) Stale(m unit.Market) bool { return d.markets[m].stale }
