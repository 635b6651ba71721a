package ledger

// Nearly every order is small beside its account's money. This file tells so from the account's standing alone,
// which spares a cache miss on its position and the arithmetic of margin. It changes nothing but speed.

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// mostMarginPerLot bounds what each lot that is traded on one side adds to the initial margin of any position.
// No rate and no leverage asks for more than a lot's whole value, and the first lot may bring the least margin with it.
func (m *market) mostMarginPerLot(side unit.Side) unit.Micros {
	volatility := m.mark.LongVolatility
	if side == unit.Sell {
		volatility = m.mark.ShortVolatility
	}
	return max(m.mark.Value+2*m.spec.MinMargin, volatility)
}

// headroom is the free margin that would be left if every position needed its initial margin once more.
func (t *Trader) headroom() wide.Int { return t.cross.Equity.Sub(t.cross.Initial).Sub(t.cross.Initial) }

// coversEasily is a sufficient condition for coversOutright.
func (t *Trader) coversEasily(m *market, side unit.Side, size unit.Lots, cost wide.Int) bool {
	return t.isolatedPools == 0 && !t.headroom().Sub(cost).Less(wide.Product(size, m.mostMarginPerLot(side)))
}

// HeadroomPerLot is enough Headroom for each lot that rests at a price: with that much, SurelyBacks passes them at their MakerCost.
func (d *Draft) HeadroomPerLot(market unit.Market, side unit.Side, price unit.Ticks) unit.Micros {
	return d.markets[market].mostMarginPerLot(side) + d.MakerCost(market, side, price, 1).Micros()
}

// Headroom is money that t could put behind orders in any one market, whatever it holds there. It is often far below what t could really afford.
func (t *Trader) Headroom() unit.Micros {
	if t.isolatedPools > 0 || t.vault != nil { // A vault also has limits on what it may pay.
		return 0
	}
	return max(t.headroom().Micros(), 0)
}
