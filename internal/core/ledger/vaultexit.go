package ledger

// A withdrawal that closes positions closes the same fraction of each, and redeems just that fraction of the vault's shares.
// So those who stay keep their value and their hedge. The leaver bears the cost, and keeps the rest of its shares. All of
// this happens in one block, so the leader cannot open the positions again in between, and no stranger is ever deleveraged for it.
//
// The fraction is the least that any market fills within the leaver's bound on the cost. Only trying can tell that, so the fills are
// tentative: if the markets have filled unequal fractions, they are rolled back, and the least is tried. A voter has no book,
// and sees only the last attempt. It comes to the same fraction, since that follows from the fills alone.
//
// A leader could keep every holder in with a speck of a position for which nobody bids. So the smallest positions do not limit the
// fraction: the leaver gives up the whole value of what the book leaves of its share of them. To leave a larger position
// that has no bids, it raises its bound, or bids for its share itself.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// closingRoom is a block's access to the book, for withdrawals.
type closingRoom struct {
	sweep  func(*Liquidation)
	settle func(stand bool) // as for Liquidate
	end    int              // as in a Liquidation
	used   []*Trader        // A voter could not tell apart two offers of one position, so a vault closes for one withdrawal in a block.
}

const (
	// leastClosingRoom is the room for fills without which a withdrawal waits, so that a crowded block does not cut it short.
	leastClosingRoom = maxLiquidationFills / 4

	// Fills that are rolled back use no room, so these bound them: the withdrawals that close positions in a block, and the attempts of each.
	// A second attempt can fall short only if a maker needs its fill in one market for its margin in another.
	maxClosings = 4
	maxAttempts = 3
)

// closeFor closes positions for r, at no more than the cost that q allows, and sets r's shares and cost to match.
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
	if d.protocol < genesis.Protocol5 {
		b.closeEachMarket(t, r, q, isCalm)
	} else if mustClose := q.alwaysCloses || !isCalm; mustClose {
		r.most = wide.Zero
		if !b.closeFraction(t, r, q.closingCost) {
			r.shares = wide.Zero
		}
	} else {
		b.closeFraction(t, r, q.closingCost)
	}
	v.lost = wide.Zero // The leaver bears the cost, so it uses none of the leader's limit.
	return true
}

// An exitPart is a withdrawal's share of one position.
type exitPart struct {
	market   unit.Market
	side     unit.Side // on which it closes
	held     unit.Lots // by the vault
	lots     unit.Lots // to close, rounded up
	lotValue unit.Micros
	isSpeck  bool
}

func (p *exitPart) value() wide.Int { return wide.Product(p.lots, p.lotValue) }

func (p *exitPart) lotsFor(shares, all wide.Int) unit.Lots {
	return unit.Lots(wide.Ceil(wide.Of(p.held), shares, all).Int64())
}

// exitParts leaves out the positions that have no price.
func (t *Trader) exitParts(shares wide.Int) (parts []exitPart) {
	for _, position := range t.account().positions {
		m := &t.draft.markets[position.Market]
		p := exitPart{market: position.Market, side: position.ClosingSide(), held: position.Lots(), lotValue: m.mark.Value}
		if p.lots = p.lotsFor(shares, t.vault.shares); p.lots > 0 && !m.stale {
			parts = append(parts, p)
		}
	}
	return parts
}

// markSpecks marks the smallest parts, as many as are together worth no more than an amount.
func markSpecks(parts []exitPart, amount wide.Int) {
	bySize := make([]*exitPart, len(parts))
	for i := range parts {
		bySize[i] = &parts[i]
	}
	slices.SortStableFunc(bySize, func(p, q *exitPart) int { return p.value().Cmp(q.value()) })
	for _, p := range bySize {
		amount = amount.Sub(p.value())
		p.isSpeck = !amount.Negative()
	}
}

// costPerLot is how many millionths of its value each lot may cost, so that the parts cost at most a share of some worth, even if no speck is sold.
func costPerLot(worth wide.Int, share unit.Decimal, parts []exitPart) wide.Int {
	var all, specks wide.Int
	for i := range parts {
		if all = all.Add(parts[i].value()); parts[i].isSpeck {
			specks = specks.Add(parts[i].value())
		}
	}
	if !all.Positive() {
		return wide.Zero
	}
	return wide.Floor(worth, wide.Of(share), all).Sub(wide.Ceil(specks, margin.Million, all))
}

// closeFraction closes the largest fraction that it can, up to r's, if after its cost that pays at least r.most, which needs no closing.
// Otherwise it reports false, and changes nothing.
func (b *closingRoom) closeFraction(t *Trader, r *redemption, bound unit.Decimal) bool {
	d, v := t.draft, t.vault
	parts, shares, worth := t.exitParts(r.shares), r.shares, v.worth(r.shares, r.value)
	if shares != v.shares { // The last holder can leave nothing behind.
		markSpecks(parts, wide.Floor(worth, wide.Of(bound), margin.Million.Mul(2)))
	}
	rate, before := costPerLot(worth, bound, parts), t.cross.Equity
	for range maxAttempts {
		mark, wasForced := d.Mark(), t.wasForced
		var closed []unit.Lots
		shares, closed = b.attempt(t, parts, shares, rate)
		worth = v.worth(shares, r.value)
		unsold, isEven := valueLeft(parts, closed, shares, v.shares)
		cost := wide.Max(before.Sub(t.cross.Equity), wide.Zero).Add(unsold)
		isWorthwhile := shares == r.shares || r.most.Less(worth)
		paysEnough := !worth.Sub(cost).Less(r.most) // An uneven attempt has paid for too many lots, so this cannot rule out the next.
		if isEven && isWorthwhile && paysEnough && !margin.Share(worth, bound).Less(cost) {
			b.settle(true)
			r.shares, r.cost, r.most = shares, cost, worth
			return true
		}
		d.Rollback(mark)
		t.restoreForced(wasForced)
		b.settle(false)
		if isEven || !isWorthwhile {
			break
		}
	}
	return false
}

// attempt offers the book the lots of so many shares. It returns the most shares whose lots have all been closed, specks aside, and the lots of each part.
func (b *closingRoom) attempt(t *Trader, parts []exitPart, shares, rate wide.Int) (covered wide.Int, closed []unit.Lots) {
	all := t.vault.shares
	covered, closed = shares, make([]unit.Lots, len(parts))
	for i := 0; i < len(parts) && covered.Positive(); i++ {
		// Each has its part of the room, or many small orders in one market could leave another with nothing.
		p, made := &parts[i], len(t.draft.body.Matches)
		wanted := p.lotsFor(shares, all)
		left := wanted
		l := t.offerForExit(*p, &left, rate, made+(b.end-made)/(len(parts)-i))
		l.IsTentative = true
		b.sweep(l)
		if closed[i] = wanted - left; !p.isSpeck {
			covered = wide.Min(covered, wide.Floor(wide.Of(closed[i]), all, wide.Of(p.held)))
		}
	}
	return covered, closed
}

// valueLeft is that of the specks' lots which some shares stand for and which have not been closed.
// It reports false if any part has had more lots closed than those shares stand for.
func valueLeft(parts []exitPart, closed []unit.Lots, shares, all wide.Int) (value wide.Int, isEven bool) {
	for i := range parts {
		left := parts[i].lotsFor(shares, all) - closed[i]
		if left < 0 {
			return wide.Zero, false
		}
		value = value.Add(wide.Product(left, parts[i].lotValue))
	}
	return value, true
}

// offerForExit is for the lots that left points to, which each fill lowers.
func (t *Trader) offerForExit(p exitPart, left *unit.Lots, rate wide.Int, end int) *Liquidation {
	l := &Liquidation{Account: t.address, Market: p.market, Side: p.side, trader: t, end: end, exitLots: left}
	l.setExitLimit(rate)
	return l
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
	if l.IsTentative {
		d.noteUndo(resting.trader, l.trader, l.Market)
	}
	fee := taker.close(size, price, wide.Floor(wide.Product(size, margin.LotValue(m.spec, price)), wide.Of(taker.takerFee()), margin.Million))
	taker.store()
	*l.exitLots -= size
	d.recordLiquidation(l, &resting, size, fee)
	d.fills[len(d.fills)-1].Kind = block.Trade // Nobody has been liquidated.
	d.collect(m, fee)
	return size, refusal.None
}
