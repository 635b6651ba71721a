package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// If the cap on open interest refuses a trade, the taker stops, since nothing may fill ahead of an order that stays.
// One lot could so shield all the orders behind it, which would then set the funding rate at no risk.
// Only prices that beat the index move that rate. So an order at such a price either trades or goes.

// givesWayAtCap reports whether a resting order that the cap has kept from a taker is dropped, so that the taker goes on.
func (r *walker) givesWayAtCap(o *envelope.Order) bool {
	beatsIndex := !o.Side.Accepts(r.draft.Price(o.Market), o.Price)
	return beatsIndex && r.draft.IsAtCap(o.Market) && !r.isProtocol1()
}

// noteIfCapped is protocol 1's rule: after the cap has turned a taker away, the next block takes no sample of that market.
func (r *walker) noteIfCapped(t *trader, market unit.Market, reason refusal.Code) {
	if reason == refusal.OpenInterestCap && r.draft.IsAtCap(market) && r.isProtocol1() {
		r.book.Defer(t.Account, book.Capped(market), 1)
	}
}
