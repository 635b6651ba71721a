package ledger

// A withdrawal that needs margin offers its share of each of the vault's positions to the book, once, and bears what that costs.
// It is then paid as far as the closing has freed money, and keeps the rest of its shares. All of this happens in one block,
// so the leader cannot open the positions again in between, and no stranger is ever deleveraged for it.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// closingRoom is a block's access to the book, for withdrawals.
type closingRoom struct {
	sweep func(*Liquidation)
	end   int       // as in a Liquidation
	used  []*Trader // A voter could not tell apart two offers of one position, so a vault closes for one withdrawal in a block.
}

// leastClosingRoom is the room for fills without which a withdrawal waits, so that a crowded block does not cut it short.
const leastClosingRoom = maxLiquidationFills / 4

// closeFor closes r's share of those of t's positions that have a price, at no more than the cost that q allows, and sets r.cost and r.most.
// It reports false if r must wait for another block.
func (b *closingRoom) closeFor(t *Trader, r *redemption, q request, isCalm bool) bool {
	d, v := t.draft, t.editVault()
	if v.oldestExit != 0 && v.oldestExit < q.asked { // The leader's friends could otherwise take every turn.
		return false
	}
	if b.end-len(d.body.Matches) < leastClosingRoom || slices.Contains(b.used, t) {
		v.oldestExit = q.asked
		return false
	}
	b.used = append(b.used, t)
	var offers []*Liquidation
	var notional wide.Int
	for i := range t.account().positions {
		p := &t.account().positions[i]
		if lots := unit.Lots(wide.Ceil(wide.Of(p.Lots()), r.shares, v.shares).Int64()); lots > 0 && !d.markets[p.Market].stale {
			offers = append(offers, &Liquidation{Account: t.address, Market: p.Market, Side: p.ClosingSide(), trader: t, end: b.end, exitLots: &lots})
			notional = notional.Add(wide.Product(lots, d.markets[p.Market].mark.Value))
		}
	}
	worth, before := v.worth(r.shares, r.value), t.cross
	closedAll, swing := true, wide.Zero // The swing is what the lots that are left would lose if their index went back.
	for _, l := range offers {
		l.setExitLimit(wide.Floor(worth, wide.Of(q.closingCost), notional))
		b.sweep(l)
		closedAll = closedAll && *l.exitLots == 0
		swing = swing.Add(wide.Product(*l.exitLots, d.markets[l.Market].moveBeyondCalm(l.Side == unit.Sell)))
	}
	v.lost = wide.Zero // The leaver bears the cost, so it uses none of the leader's limit.
	r.cost = wide.Max(before.Equity.Sub(t.cross.Equity), wide.Zero)
	r.most = wide.Max(payableAfter(before, t.cross, closedAll), t.spare())
	if !isCalm && margin.Share(worth, calmMove).Less(swing) {
		r.most = wide.Zero
	}
	return true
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

// setExitLimit lets each lot cost, with its fee, at most so many millionths of its value at the index. It goes no further than a liquidation could.
func (l *Liquidation) setExitLimit(rate wide.Int) {
	s := l.trader.stake(l.Market)
	m := s.market
	// A buyer pays its fee on a price above the index, by at most the band.
	fee := s.takerFee() + unit.Decimal(margin.Share(wide.Of(s.takerFee()), m.spec.Band).Int64())
	slippage := min(unit.Decimal(wide.Min(rate, margin.Million).Int64())-fee, m.spec.MaintenanceMargin-fee, m.spec.Band)
	l.limitTo(m.index + unit.Ticks(l.Side.Signed(unit.Lots(m.shareOfIndex(slippage)))))
}

// fillExit is the rest of FillOrder for a withdrawal. The vault pays a taker's fee, and no charge for a liquidation.
func (l *Liquidation) fillExit(maker Order, available unit.Lots) (unit.Lots, refusal.Code) {
	d, price, size := l.trader.draft, maker.Action.Order.Price, min(available, *l.exitLots)
	var resting leg
	if code := d.tryLiquidationsMaker(&resting, l, maker, size); code != refusal.None {
		return 0, code
	}
	taker := l.trader.stake(l.Market)
	m := taker.market
	fee := taker.close(size, price, wide.Floor(wide.Product(size, margin.LotValue(m.spec, price)), wide.Of(taker.takerFee()), margin.Million))
	taker.store()
	*l.exitLots -= size
	d.recordLiquidation(l, &resting, size, fee)
	d.fills[len(d.fills)-1].Kind = block.Trade // Nobody has been liquidated.
	d.collect(m, fee)
	return size, refusal.None
}
