package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The ledger knows no resting orders. This file answers the matcher's questions about whether
// an account's orders on one side of a market could fill. No answer changes the Draft.

// SurelyBacks reports whether t could fill orders for that many lots and that cost in all,
// however they are divided and whichever of them a taker meets first.
//
// That is stricter than CouldFill only on a side that reduces a position. There CouldFill lets
// the margin that the last lots free pay for the first ones, and a taker's fills do not.
func (t *Trader) SurelyBacks(market unit.Market, side unit.Side, lots unit.Lots, cost wide.Int) bool {
	if t.vault != nil && t.checkVault(cost, false) != refusal.None {
		return false
	}
	if t.coversOutright(market, side, lots, cost) {
		return true
	}
	if held := -side.Signed(t.Position(market)); held > 0 {
		s := t.stake(market)
		needsFreedMargin := s.health().Free().Less(cost)
		mayChangePools := s.position.Isolated && lots > held // closing it gives its margin back
		if needsFreedMargin || mayChangePools {
			return false
		}
	}
	return t.CouldFill(market, side, lots, cost)
}

// CouldMake reports whether t could now fill that many lots as a maker at that price, by every rule that looks at its account.
func (t *Trader) CouldMake(market unit.Market, side unit.Side, price unit.Ticks, lots unit.Lots) bool {
	s := t.stake(market)
	if !s.pricesAllow(side.Signed(lots)) {
		return false
	}
	_, code := s.tryAsOrder(side, lots, price, s.market.spec.MakerFee)
	return code == refusal.None
}

// BandEdge is the worst price at which that side may trade.
func (d *Draft) BandEdge(market unit.Market, side unit.Side) unit.Ticks {
	m := &d.markets[market]
	if side == unit.Sell {
		return max(m.index-m.band, 1)
	}
	return min(m.index+m.band, m.maxPrice)
}

// A Sweep follows an account through the fills of a taker that takes all its orders on one side.
type Sweep struct {
	stake stake
	side  unit.Side
}

// Sweep starts one, from the account as it is now.
func (t *Trader) Sweep(market unit.Market, side unit.Side) Sweep {
	return Sweep{stake: t.stake(market), side: side}
}

// Fill tries the next order, as a fill at the index with its MakerCost for a fee. It says
// whether margin and a vault's limits allow that. An order that fails is left out, as a taker would leave it.
func (w *Sweep) Fill(price unit.Ticks, lots unit.Lots) refusal.Code {
	s := w.stake
	reduces := s.position.ReducedBy(w.side.Signed(lots))
	cost := s.trader.draft.MakerCost(s.position.Market, w.side, price, lots)
	allowed := s.tryFill(w.side.Signed(lots), s.market.index, cost)
	if !allowed || s.givesAwayItsLast(s.market.slippage(w.side, price), wide.Zero) {
		return refusal.InsufficientMargin
	}
	if code := s.checkVault(reduces); code != refusal.None {
		return code
	}
	if s.position.Size == 0 {
		s.isolate(s.position.Margin.Neg())
	}
	w.stake = s
	return refusal.None
}
