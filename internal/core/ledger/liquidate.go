package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxLiquidationFills bounds the liquidations that one block puts to the book,
// each of which costs every voter a signature check.
const maxLiquidationFills = block.MaxLiquidations

// A block's share of a mass liquidation is small enough to leave it time for trading. The rest waits for later blocks.
const (
	// MaxListed bounds the due pools that one block deals with.
	MaxListed = 16_384
	// MaxForcedFills bounds the fills that it makes for them, with the book and by deleveraging.
	MaxForcedFills = 2 * MaxListed
)

// liquidationShare is those two bounds. Protocol 1 has none but the block's own, and the next two have half.
func (d *Draft) liquidationShare() (pools, fills int) {
	switch {
	case d.protocol < genesis.Protocol2:
		return block.MaxMatches, block.MaxMatches
	case d.protocol < genesis.Protocol4:
		return MaxListed / 2, MaxForcedFills / 2
	}
	return MaxListed, MaxForcedFills
}

// Liquidate deals with the pools that are below their maintenance margin, worst
// first. It has sweep offer each position to the book, and then deleverages
// what cannot wait. A second call does nothing.
//
// The ledger alone decides who, in which order, how much and at what limit. A
// voter repeats those decisions, so the proposer has no say in them.
//
// The book must not change for an offer that IsTentative. After one or more of those, settle says whether all their fills stand.
// It may be nil for a book that has no state to change.
func (d *Draft) Liquidate(sweep func(*Liquidation), settle func(stand bool)) {
	if d.liquidated {
		return
	}
	d.liquidated = true
	d.endTrading()
	_, share := d.liquidationShare()
	end := min(len(d.body.Matches)+share, block.MaxMatches)
	d.liquidateIntoBook(sweep, settle)
	if d.closedBeforeDeleveraging = len(d.closed); !d.liquidationsWait() {
		d.deleverage(end)
	}
}

func (d *Draft) liquidateIntoBook(sweep func(*Liquidation), settle func(stand bool)) {
	confirm, endOffers := d.offerLiquidations()
	defer endOffers()
	if d.liquidationsWait() {
		return
	}
	offer := func(l *Liquidation) {
		l.trader.wasOffered = true
		if sweep(l); !l.IsTentative {
			confirm()
		}
	}
	settleAndConfirm := func(stand bool) {
		if settle != nil {
			settle(stand)
		}
		confirm()
	}
	// Half the room is kept for deleveraging.
	end := len(d.body.Matches) + min(maxLiquidationFills, (block.MaxMatches-len(d.body.Matches))/2)
	var positions []margin.Position
	for i := 0; i < len(d.due) && len(d.body.Matches) < end; i++ {
		p := d.listedAt(i)
		if !p.health().Due() {
			continue // it has been the maker to a worse pool
		}
		positions = p.liquidable(positions)
		for j := range positions {
			if l := newLiquidation(p.trader, &positions[j], end); l.Wants() {
				offer(l)
			}
		}
	}
	d.serveVaults(&closingRoom{sweep: offer, settle: settleAndConfirm, end: end})
	d.workOff(offer, end)
}

// endTrading lists the pools to liquidate, unless it has already. No trade may follow it.
func (d *Draft) endTrading() {
	if d.due == nil {
		d.offerAllTrades()
		d.shutOut = d.mayHaveShutOutTakers()
		d.due = d.listDue()
	}
}

// An Offer is a position that Liquidate is likely to offer to the book.
type Offer struct {
	Market unit.Market
	Side   unit.Side // on which it closes
	Lots   unit.Lots
}

// ListDue takes the first step of Liquidate, and returns the first Offers, so that the caller can fetch the orders that they
// will meet. No trade may follow it. It changes nothing but speed.
func (d *Draft) ListDue() (offers []Offer) {
	d.endTrading()
	if d.liquidationsWait() {
		return nil
	}
	var positions []margin.Position
	for i := 0; i < len(d.due) && len(offers) < maxLiquidationFills/2; i++ { // Most take several fills.
		positions = d.listedAt(i).liquidable(positions)
		for _, position := range positions {
			offers = append(offers, Offer{position.Market, position.ClosingSide(), position.Lots()})
		}
	}
	return d.appendWorkOffers(offers, maxLiquidationFills/2)
}

// expectedForced is about how many fills Liquidate will make with the book, and how many without.
func (d *Draft) expectedForced() (withBook, without int) {
	const fillsPerPool = 4
	suspects := d.survey().suspects
	withBook = min(fillsPerPool*len(suspects), maxLiquidationFills)
	if b, isActive := d.backstop(); isActive && b.cross.Maintenance.Positive() {
		withBook = maxLiquidationFills
	}
	if d.parent.usesUpGrace(d.survey().longestOverdue) {
		without = min(fillsPerPool*len(suspects), MaxForcedFills-withBook)
	}
	return withBook, without
}

// liquidationsWait reports whether the block offers no pool to the book. In a cancel-only
// block, a liquidation would take the very quotes whose cancels are held up.
func (d *Draft) liquidationsWait() bool { return d.settling() || d.CancelOnly() }

// A Liquidation is one position on offer to the book, much like an IOC order.
// It is valid only during the call that it is passed to.
type Liquidation struct {
	Account unit.Address
	Market  unit.Market
	Side    unit.Side  // on which the account trades
	Limit   unit.Ticks // the worst price that it takes; each fill sets it anew

	IsTentative bool // its fills may yet be rolled back

	trader *Trader
	end    int // the block's count of matches at which to stop

	exitLots *unit.Lots        // nil, or those left to close for a withdrawal from a vault; see vaultexit.go
	worksOff *genesis.Backstop // nil, or the terms on which the backstop sells all of it, for no fee
}

func newLiquidation(t *Trader, p *margin.Position, end int) *Liquidation {
	l := &Liquidation{Account: t.address, Market: p.Market, Side: p.ClosingSide(), trader: t, end: end}
	l.setLimit()
	return l
}

// setLimit lets each lot lose, against the index, no more than its share of the pool's
// spare equity. So a liquidation stops at the bankruptcy price, and never costs the fund anything.
func (l *Liquidation) setLimit() {
	s := l.trader.stake(l.Market)
	m, health := s.market, s.health()
	reach := m.shareOfIndex(m.spec.MaintenanceMargin)
	if spare := s.spareEquity(); spare.Less(health.Maintenance) {
		reach = unit.Ticks(wide.Floor(wide.Of(reach), spare, health.Maintenance).Int64())
	}
	reach = min(reach, m.band)
	if l.worksOff != nil {
		reach = min(reach, m.shareOfIndex(l.worksOff.Slippage))
	}
	if l.Side == unit.Sell {
		reach = -reach
	}
	l.limitTo(m.index + reach)
}

// limitTo sets the limit, but no further from the index than a forced order may go. The grace runs on meanwhile,
// so a pool that finds no bid so near is closed no later than at other times.
func (l *Liquidation) limitTo(own unit.Ticks) {
	if l.Limit = own; l.trader.draft.protocol >= genesis.Protocol5 {
		l.Limit = l.trader.draft.ForcedLimit(l.Market, l.Side, own)
	}
}

// spareEquity is what a liquidation may cost the pool by its prices. The maker may be the owner's
// friend, so it leaves out what stale positions could lose, and the last of the account's money.
func (s *stake) spareEquity() wide.Int {
	spare := s.health().Equity
	if !s.position.Isolated && s.trader.draft.anyStale {
		spare = spare.Sub(s.trader.staleValue())
	}
	if v := s.trader.vault; v != nil {
		spare = wide.Min(spare, v.costRoom(s.trader.draft.time, s.equity(), true))
	}
	return wide.Max(wide.Min(spare, s.aboveDust()), wide.Zero)
}

// Wants reports whether more is to be closed.
func (l *Liquidation) Wants() bool {
	if l.exitLots != nil {
		return len(l.trader.draft.body.Matches) < l.end && *l.exitLots > 0
	}
	s := l.trader.stake(l.Market)
	return len(l.trader.draft.body.Matches) < l.end && s.position.Size != 0 && (l.worksOff != nil || s.health().Shortfall().Remains())
}

// Fill takes up to available lots from a resting order, and returns how many. A
// refusal is the maker's fault. No lots and no refusal mean that the
// liquidation goes no further: it is done, or the price is past its limit, or
// the block has no room for the maker's request.
func (l *Liquidation) Fill(maker *envelope.Excerpt, available unit.Lots) (unit.Lots, refusal.Code) {
	return l.FillOrder(Order{Excerpt: new(cloneExcerpt(maker))}, available)
}

// FillOrder is Fill for an Order, which is faster.
func (l *Liquidation) FillOrder(maker Order, available unit.Lots) (unit.Lots, refusal.Code) {
	d, price := l.trader.draft, maker.Action.Order.Price
	if !l.Wants() || !l.Side.Accepts(l.Limit, price) || !d.requests.fit(wholeBlock, maker.Request) {
		return 0, refusal.None
	}
	if code := d.checkLive(d.ownerOf(maker), maker.Excerpt, false); code != refusal.None {
		return 0, code
	}
	if l.exitLots != nil {
		return l.fillExit(maker, available)
	}
	taker := l.trader.stake(l.Market)
	m := taker.market
	size, feePerLot := min(available, taker.position.Lots()), unit.Micros(0)
	if l.worksOff == nil {
		feePerLot = d.liquidationFee(m)
		cost := margin.LotValue(m.spec, m.slippage(l.Side, min(price, m.maxPrice))) + feePerLot
		size = min(size, taker.health().Shortfall().Close(&m.mark, cost, taker.position.Lots()))
	}

	var resting leg
	if code := d.tryLiquidationsMaker(&resting, l, maker, size); code != refusal.None {
		return 0, code
	}
	fee := taker.close(size, price, wide.Product(size, feePerLot))
	taker.store()
	l.setLimit()
	d.collectCharge(m, fee)
	d.recordLiquidation(l, &resting, size, fee)
	return size, refusal.None
}

// tryLiquidationsMaker works out the resting order's side of a fill. It gets no rebate.
func (d *Draft) tryLiquidationsMaker(resting *leg, l *Liquidation, maker Order, size unit.Lots) refusal.Code {
	if code := d.checkMaker(resting, maker, size, l.Account, l.Market, l.Side); code != refusal.None {
		return code
	}
	return resting.try(size, maker.Action.Order.Price, max(resting.makerFee(), 0))
}

// recordLiquidation stores that side, once the other has been stored and charged that fee.
func (d *Draft) recordLiquidation(l *Liquidation, resting *leg, size unit.Lots, fee wide.Int) {
	price := resting.excerpt.Action.Order.Price
	d.noteBuilderFee(resting, false)
	d.record(
		block.Match{Kind: block.Liquidation, Size: size, Maker: d.settle(resting, size), Account: l.Account},
		block.Fill{Market: l.Market, TakerSide: l.Side, Price: price, Maker: resting.party(), Taker: block.Party{Account: l.Account, Fee: fee.Micros()}},
	)
	d.collect(resting.market, resting.fee)
}

// collectCharge gives the fund what a pool has paid for being closed by force.
func (d *Draft) collectCharge(m *market, charge wide.Int) {
	m.paidIn = m.paidIn.Add(charge)
	d.insurance = d.insurance.Add(charge)
}

// liquidationFee is the fee on one lot.
func (d *Draft) liquidationFee(m *market) unit.Micros {
	return margin.Share(wide.Of(m.mark.Value), d.rules.LiquidationFee).Micros()
}

// close reduces the position by force and charges the pool, but no more than its
// equity. So if that is negative the charge is too, and makes the pool whole. It
// returns what it charged.
func (s *stake) close(size unit.Lots, price unit.Ticks, charge wide.Int) wide.Int {
	s.trade(s.position.ClosingSide().Signed(size), price)
	charge = wide.Min(charge, s.health().Equity)
	s.credit(charge.Neg())
	return charge
}
