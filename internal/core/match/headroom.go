package match

import (
	"math/bits"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A block asks a few hundred thousand times whether an account backs what it has resting on one side of a market.
// The answer is nearly always yes, by far. A tariff gives that answer with one multiplication. It changes nothing but speed.

// A tariff has ledger.Draft.HeadroomPerLot for each side of each market, at some price.
type tariff [][2]unit.Micros

// covers is true only if an account with that headroom surely backs so many lots, or if there are none.
func (t tariff) covers(headroom unit.Micros, market unit.Market, side unit.Side, lots unit.Lots) bool {
	if int(market) >= len(t) {
		return false
	}
	high, low := bits.Mul64(uint64(lots), uint64(t[market][side]))
	return high == 0 && low <= uint64(headroom)
}

// setTariff works one out at the given prices.
func (r *frame) setTariff(t *tariff, priceOf func(unit.Market, unit.Side) unit.Ticks) {
	*t = grow.Resize(*t, len(r.genesis.Markets))
	for market := range unit.Market(len(*t)) {
		for side := range unit.Side(2) {
			(*t)[market][side] = r.draft.HeadroomPerLot(market, side, priceOf(market, side))
		}
	}
}

// bestPrice is 0 for a side with no orders.
func (r *frame) bestPrice(market unit.Market, side unit.Side) unit.Ticks {
	best, _ := r.book.BestPrice(market, book.LadderOf(side))
	return best
}

// backsEasily is a sufficient condition for backsAmply.
func (r *frame) backsEasily(t *trader, market unit.Market, side unit.Side, lots unit.Lots) bool {
	return r.atBandEdges.covers(r.funds(t).Headroom(), market, side, lots)
}
