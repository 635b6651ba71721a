package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// deleverage closes, at the index, those of the due pools that have no equity or have
// waited too long for the book. They are solvent, so their counterparties pay nothing.
// It stops when the block has end fills.
func (d *Draft) deleverage(due []pool, end int) {
	due = slices.DeleteFunc(due, func(p pool) bool {
		h := p.health()
		waited := max(p.trader.account.overdue, d.listOverdue)
		mayWait := h.Equity.Positive() && waited <= d.rules.LiquidationGrace
		return !h.Due() || mayWait
	})
	if len(due) == 0 {
		return
	}
	others := d.rankCounterparties(due)
	expected := max(min(2*len(due), end-len(d.fills)), 0) // Most fills close one of their two positions.
	d.fills, d.body.Matches = slices.Grow(d.fills, expected), slices.Grow(d.body.Matches, expected)
	for i, p := range due {
		if len(d.fills) >= end {
			return
		}
		prefetchTraders(due[i:], pool.owner)
		if !p.health().Due() {
			continue // it has been the counterparty to a worse pool
		}
		for _, position := range p.liquidable() {
			d.deleveragePosition(p, &position, others, end)
		}
	}
}

// deleveragePosition closes as much of one position as its pool's shortfall calls for.
func (d *Draft) deleveragePosition(p pool, position *margin.Position, others *counterparties, end int) {
	shortfall := p.health().Shortfall()
	if !shortfall.Remains() {
		return
	}
	m := &d.markets[position.Market]
	side := position.ClosingSide()
	feePerLot := d.liquidationFee(m)
	left := shortfall.Close(&m.mark, feePerLot, position.Lots())
	for left > 0 && len(d.fills) < end {
		to, lots := others.next(position.Market, side, left)
		taker, maker := p.trader.stake(position.Market), to.stake(position.Market)
		fee := taker.close(lots, m.index, wide.Product(lots, feePerLot))
		maker.close(lots, m.index, wide.Zero)
		taker.store()
		maker.store()
		d.collectCharge(m, fee)
		d.recordDeleveraging(position.Market, side, lots,
			block.Party{Account: p.trader.address, Fee: fee.Micros()}, block.Party{Account: to.address})
		left -= lots
	}
}

func (d *Draft) recordDeleveraging(m unit.Market, side unit.Side, lots unit.Lots, taker, maker block.Party) {
	d.record(
		block.Match{Kind: block.Deleverage, Size: lots, Account: taker.Account, Counterparty: maker.Account, Market: m},
		block.Fill{Market: m, TakerSide: side, Price: d.markets[m].index, Maker: maker, Taker: taker},
	)
}
