package ledger

// This file has the rules of vaults that only protocol 4 follows.

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// closeEachMarket offers r's share of each position to the book apart, and then works out how much that lets the vault pay.
func (b *closingRoom) closeEachMarket(t *Trader, r *redemption, q request, isCalm bool) {
	d, v := t.draft, t.vault
	parts := t.exitParts(r.shares)
	worth, before := v.worth(r.shares, r.value), t.cross
	closedAll, swing := true, wide.Zero // The swing is what the lots that are left would lose if their index went back.
	rate := costPerLot(worth, q.closingCost, parts)
	for _, p := range parts {
		left := p.lots
		l := t.offerForExit(p, &left, rate, b.end)
		b.sweep(l)
		closedAll = closedAll && left == 0
		swing = swing.Add(wide.Product(left, d.markets[l.Market].moveBeyondCalm(l.Side == unit.Sell)))
	}
	r.cost = wide.Max(before.Equity.Sub(t.cross.Equity), wide.Zero)
	r.most = wide.Max(payableAfter(before, t.cross, closedAll), t.spare())
	if !isCalm && margin.Share(worth, calmMove).Less(swing) {
		r.most = wide.Zero
	}
}

// payableAfter is what the closing of some of a pool's positions lets a withdrawal take. It may be negative. If the book has
// not taken the whole share, what stays must be as well backed as it was, with its open profit and without.
func payableAfter(before, after margin.Health, closedAll bool) wide.Int {
	if closedAll {
		return after.Equity.Sub(after.Maintenance)
	}
	cover := func(h margin.Health) wide.Int { return h.Equity.Sub(wide.Max(h.Unrealised, wide.Zero)) }
	inProportion := func(amount wide.Int) wide.Int { return wide.Ceil(amount, after.Maintenance, before.Maintenance) }
	return wide.Min(after.Equity.Sub(inProportion(before.Equity)), cover(after).Sub(inProportion(wide.Max(cover(before), wide.Zero))))
}
