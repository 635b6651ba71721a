package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MaxTrades bounds a block's trades. The rest of block.MaxMatches is kept for
// liquidation, which no amount of trading can then crowd out.
const MaxTrades = block.MaxMatches * 3 / 4

// largestTrade is the most that one trade can add to the bytes of the body's orders.
const largestTrade = 2 * block.MaxOrderBytes

// maxTradeRoom is the TradeRoom of a block with no fills.
const maxTradeRoom = min(MaxTrades, block.MaxTradeBytes/largestTrade)

// TradeRoom is how many more trades the block is sure to have room for, however large their orders.
// A trade lowers it by one at most, and a typical trade by a quarter of that.
func (d *Draft) TradeRoom() int {
	if d.settlementStopsTrading() {
		return 0
	}
	byCount := MaxTrades - len(d.body.Matches)
	if d.settling() { // Liquidations wait, so the settlement has their room.
		byCount += min(d.openingFills-d.body.Unmatched(len(d.fills)), block.MaxMatches-MaxTrades)
	}
	byBytes := (block.MaxTradeBytes - d.orderBytes) / largestTrade
	return max(min(byCount, byBytes), 0)
}

// ExpectTrades makes room for the trades of about so many makers and takers, and for the forced fills after them. It changes nothing but speed.
func (d *Draft) ExpectTrades(makers, takers int) {
	withBook, without := d.expectedForced()
	if d.shadow != nil {
		without = 0 // Only the shadow makes those.
	}
	orders := min(makers+makers/4+takers, 2*MaxTrades) + withBook
	d.reserveTrades(min(orders+without, block.MaxMatches), orders) // Nearly every trade ends one of its orders.
}

func (d *Draft) reserveTrades(trades, orders int) {
	const worthwhile = 256
	if trades < worthwhile || len(d.records) > 0 {
		return
	}
	d.tradersPerShard = max(d.tradersPerShard, min(orders/4, d.parent.directory.len())/shard.Count)
	d.ticketsPerShard = max(d.ticketsPerShard, orders/shard.Count)
	d.records, d.orders = slices.Grow(d.records, orders), slices.Grow(d.orders, orders)
	d.body.Matches = slices.Grow(d.body.Matches, trades)
	d.fills, d.moves = slices.Grow(d.fills, trades), slices.Grow(d.moves, trades)
	d.closed = slices.Grow(d.closed, trades)
}

// A leg is one order's side of a fill that is being tried.
type leg struct {
	stake
	excerpt     *envelope.Excerpt
	orderRecord          // before this fill
	fee         wide.Int // the venue's
	toBuilder   builderFee
}

// Trade fills size between two orders at the maker's price, after every check
// that a voter makes. If it refuses, it changes nothing and blames exactly one
// side: a maker to be taken off the book, or a taker to go no further.
func (d *Draft) Trade(maker, taker *envelope.Excerpt, size unit.Lots) (makerCode, takerCode refusal.Code) {
	return d.TradeOrders(Order{Excerpt: new(cloneExcerpt(maker))}, Order{Excerpt: new(cloneExcerpt(taker))}, size)
}

// TradeOrders is Trade for Orders, which is faster.
func (d *Draft) TradeOrders(maker, taker Order, size unit.Lots) (makerCode, takerCode refusal.Code) {
	if d.CancelOnly() {
		return refusal.None, refusal.CancelOnly
	}
	if d.TradeRoom() == 0 {
		return refusal.None, refusal.BlockFull
	}
	var resting, arriving leg
	if code := d.checkTaker(&arriving, taker, size); code != refusal.None {
		return refusal.None, code
	}
	t, price := &taker.Action.Order, maker.Action.Order.Price
	if code := d.checkMaker(&resting, maker, size, taker.Account, t.Market, t.Side); code != refusal.None {
		return code, refusal.None
	}
	if !t.Side.Accepts(t.Price, price) {
		return refusal.None, refusal.BadPrice
	}
	if t.IsTWAP() {
		if code := d.checkSlice(&arriving, size, price); code != refusal.None {
			return refusal.None, code
		}
	}
	if !d.requests.fit(tradesShare, maker.Request, taker.Request) {
		return refusal.None, refusal.BlockFull
	}
	m := arriving.market
	if m.slippage(t.Side, price) > m.band { // before the maker's margin, so that a sweep cannot evict the far book
		return refusal.None, refusal.OutsideBand
	}
	if code := resting.try(size, price, resting.makerFee()); code != refusal.None {
		return code, refusal.None
	}
	if code := arriving.try(size, price, arriving.takerFee()); code != refusal.None {
		return refusal.None, code
	}
	if !m.hasRoomFor(resting.longsAdded() + arriving.longsAdded()) {
		return refusal.None, refusal.OpenInterestCap
	}

	if d.marked { // nobody can roll back to before the first Mark
		d.noteUndo(resting.trader, arriving.trader, t.Market)
	}
	d.noteBuilderFee(&resting, false)
	d.noteBuilderFee(&arriving, true)
	d.record(
		block.Match{Kind: block.Trade, Size: size, Maker: d.settle(&resting, size), Taker: d.settle(&arriving, size)},
		block.Fill{Market: t.Market, TakerSide: t.Side, Price: price, Maker: resting.party(), Taker: arriving.party()},
	)
	d.collect(m, resting.fee.Add(arriving.fee))
	return refusal.None, refusal.None
}

// checkTaker is checkLeg for an order that meets the book in this block.
func (d *Draft) checkTaker(l *leg, x Order, size unit.Lots) refusal.Code {
	o := &x.Action.Order
	if code := d.checkLeg(l, x, size, o.Trigger == envelope.NoTrigger); code != refusal.None {
		return code
	}
	if o.Trigger == envelope.NoTrigger && x.Lapsed(d.time) {
		return refusal.Expired
	}
	if o.TimeInForce == envelope.PostOnly {
		return refusal.WouldCross
	}
	// An order takes in one block only, unless it is a TWAP, or a trigger that a full block cut short.
	filledEarlier := l.filled > 0 && l.ticket.index == notInBlock
	if filledEarlier && o.Trigger == envelope.NoTrigger {
		return refusal.Replayed
	}
	return refusal.None
}

// checkMaker is checkLeg for a resting order that such a taker meets.
func (d *Draft) checkMaker(l *leg, x Order, size unit.Lots, taker unit.Address, m unit.Market, takerSide unit.Side) refusal.Code {
	switch o := &x.Action.Order; {
	case o.Market != m || o.Side == takerSide || !o.TimeInForce.Rests():
		return refusal.Malformed
	case x.Account.Is(&taker):
		return refusal.SelfTrade
	}
	return d.checkLeg(l, x, size, false)
}

// checkLeg says whether x is a live order with size left to fill, and if so sets l.
func (d *Draft) checkLeg(l *leg, x Order, size unit.Lots, arriving bool) refusal.Code {
	t := d.ownerOf(x)
	if code := d.checkLive(t, x.Excerpt, arriving); code != refusal.None {
		return code
	}
	o := &x.Action.Order
	if x.Ticket == nil {
		x.Ticket = t.ticket(x.ID())
	}
	record, closed := x.Ticket.record(d.LatestExpiry(&x.Seal, o))
	l.excerpt, l.ticket, l.orderRecord = x.Excerpt, x.Ticket, record
	l.take(t, o.Market)
	switch {
	case closed || x.ID() < t.fields().since:
		return refusal.OrderClosed
	case size < 1 || size > o.Size-l.filled:
		return refusal.BadSize
	case o.ReduceOnly && !l.position.ReducedBy(o.Side.Signed(size)):
		return refusal.NothingToReduce
	case d.AwaitsHandover(x.Account):
		return refusal.Settling
	case !l.pricesAllow(o.Side.Signed(size)):
		return refusal.StalePrices
	}
	return refusal.None
}

// pricesAllow reports whether the index is good enough for that change of the position. A stale one is only
// for reducing. Whoever knows the true price could otherwise open a sure winner against a sure bankrupt.
func (s *stake) pricesAllow(change unit.Lots) bool {
	return s.market.opened && (!s.market.stale || s.position.ReducedBy(change))
}

// checkLive takes the order's account, which is nil if there is none.
func (d *Draft) checkLive(t *Trader, x *envelope.Excerpt, arriving bool) refusal.Code {
	o := &x.Action.Order
	switch {
	case x.Action.Kind != envelope.Place:
		return refusal.Malformed
	case t == nil:
		return refusal.UnknownAccount
	case !t.Heeds(&x.Seal):
		return refusal.KeyNotAllowed
	}
	if code := d.checkID(&x.Seal, x.ID(), d.time, arriving, d.MayBeLate); code != refusal.None {
		return code
	}
	if code := d.checkForm(d.withLatestExpiry(&x.Seal, o, d.MayBeLate), d.height, d.time); code != refusal.None {
		return code
	}
	if o.HasTriggerPrice() && !d.markets[o.Market].mayHaveTriggered(o, x.ID().Time()-d.rules.NonceAhead) {
		return refusal.NotTriggered
	}
	return refusal.None
}

// try works the fill out on the leg's stake.
func (l *leg) try(size unit.Lots, price unit.Ticks, feeRate unit.Decimal) (code refusal.Code) {
	l.fee, code = l.tryAsOrder(l.excerpt.Action.Order.Side, size, price, feeRate)
	if code == refusal.None {
		l.chargeBuilder(size, price)
	}
	return code
}

// tryAsOrder works out an order's fill, and returns its fee. A price outside the band is the
// fault of the side that it cheats.
func (s *stake) tryAsOrder(
	side unit.Side, size unit.Lots, price unit.Ticks, feeRate unit.Decimal,
) (wide.Int, refusal.Code) {
	slippage := s.market.slippage(side, price)
	if slippage > s.market.band {
		return wide.Zero, refusal.OutsideBand
	}
	fee := margin.Share(wide.Product(size, margin.LotValue(s.market.spec, price)), feeRate)
	reduces := s.position.ReducedBy(side.Signed(size))
	allowed := s.tryFill(side.Signed(size), price, fee)
	if !allowed {
		return wide.Zero, refusal.InsufficientMargin
	}
	if s.givesAwayItsLast(slippage, fee) {
		return wide.Zero, refusal.InsufficientMargin
	}
	if s.drainsStalePool(reduces, slippage) {
		return wide.Zero, refusal.StalePrices
	}
	return fee, s.checkVault(reduces)
}

func (l *leg) party() block.Party {
	return block.Party{Account: l.excerpt.Account, Order: l.excerpt.ID(), Fee: l.fee.Micros() + l.toBuilder.amount}
}

// settle stores a leg that has passed, and returns its order's index in the body.
func (d *Draft) settle(l *leg, size unit.Lots) uint32 {
	x := l.excerpt
	l.store()
	index := l.ticket.index
	if index == notInBlock {
		index = uint32(len(d.orders))
		l.ticket.index = index
		d.addOrder(x)
		d.records = grow.Append(d.records, filledOrder{Ticket: l.ticket, key: orderKey{x.Account, x.ID()}})
		d.requests.add(x.Request)
		d.orderBytes += block.OrderBytes(x, &d.orderScratch)
	}
	d.records[index].orderRecord = l.orderRecord
	d.records[index].filled += size
	return index
}

// addOrder lists an order for the body. A voter's come from a body already, and in an honest block in its order, so those are never copied.
func (d *Draft) addOrder(x *envelope.Excerpt) {
	if next := len(d.orders); next == d.ordersShared && next < len(d.replayedOrders) && x == &d.replayedOrders[next] {
		d.ordersShared++
	}
	d.orders = grow.Append(d.orders, x)
}

// bodyOrders are those of a block that will have no more.
func (d *Draft) bodyOrders() []envelope.Excerpt {
	if len(d.orders) > 0 && d.ordersShared == len(d.orders) {
		return slices.Clip(d.replayedOrders[:d.ordersShared])
	}
	var copies orderCopies
	return copies.catchUp(d.orders)
}

// orderCopies share no memory with the orders that they were made from.
type orderCopies struct {
	list  []envelope.Excerpt
	paths grow.Pile[unit.Hash]
}

// catchUp copies those of a growing list that it lacks, and returns all its copies.
func (c *orderCopies) catchUp(orders []*envelope.Excerpt) []envelope.Excerpt {
	const pathsAhead = 4
	if cap(c.list) < len(orders) {
		c.list = slices.Grow(c.list, cap(orders)-len(c.list))
	}
	for i := len(c.list); i < len(orders); i++ {
		prefetch.Of(orders[min(i+2*pathsAhead, len(orders)-1)])
		prefetch.Slice(orders[min(i+pathsAhead, len(orders)-1)].Path)
		added := grow.Extend(&c.list)
		if *added = *orders[i]; len(added.Path) == 0 {
			added.Path = nil
		} else {
			added.Path = append(c.paths.Take(len(added.Path))[:0], added.Path...)
		}
	}
	return c.list
}

func cloneExcerpt(x *envelope.Excerpt) envelope.Excerpt {
	c := *x
	c.Path = slices.Clone(x.Path)
	return c
}

// record adds a match and its fill, which has the same kind and size. Both parties' stakes must have been stored.
func (d *Draft) record(match block.Match, fill block.Fill) {
	fill.Kind, fill.Size = match.Kind, match.Size
	d.body.Matches, d.fills = grow.Append(d.body.Matches, match), grow.Append(d.fills, fill)
	d.moves = grow.Append(d.moves, fillMoves{d.takeMove(&fill.Maker.Account), d.takeMove(&fill.Taker.Account)})
}

// collect splits trading fees between the insurance fund and the treasury.
func (d *Draft) collect(m *market, fees wide.Int) {
	m.paidIn = m.paidIn.Add(fees)
	share := margin.Share(fees, d.rules.InsuranceShare)
	d.insurance, d.treasury = d.insurance.Add(share), d.treasury.Add(fees.Sub(share))
}

// A Mark is a point among a Draft's trades.
type Mark int

// tradeUndo is what a trade overwrote.
type tradeUndo struct {
	stakes [2]stake
	funds  funds
	orders int // len(orders)
	closed int // len(closed)

	orderBytes int
}

// noteUndo comes before either side of a fill is stored.
func (d *Draft) noteUndo(maker, taker *Trader, m unit.Market) {
	d.undo = grow.Append(d.undo, tradeUndo{[2]stake{maker.stake(m), taker.stake(m)}, d.funds, len(d.orders), len(d.closed), d.orderBytes})
}

// Mark returns the present point, for a fill-or-kill order or a withdrawal from a vault to roll back to.
func (d *Draft) Mark() Mark {
	d.marked = true
	return Mark(len(d.undo))
}

// Rollback undoes the trades since mark. There must have been no other step since.
func (d *Draft) Rollback(mark Mark) {
	for i := len(d.undo) - 1; i >= int(mark); i-- {
		last, lastMatch := len(d.fills)-1, len(d.body.Matches)-1
		u, match := &d.undo[i], d.body.Matches[lastMatch]
		m, fill := u.stakes[0].market, &d.fills[last]
		m.paidIn = m.paidIn.Sub(wide.Of(fill.Maker.Fee + fill.Taker.Fee - d.undoBuilderFees()))
		u.stakes[0].store()
		u.stakes[1].store()
		d.records[match.Maker].filled -= match.Size
		if match.Kind == block.Trade {
			d.records[match.Taker].filled -= match.Size
		}
		for added := u.orders; added < len(d.records); added++ {
			d.records[added].index = notInBlock
			d.requests.remove(d.orders[added].Request)
		}
		d.records = d.records[:u.orders]
		d.closed = d.closed[:u.closed]
		d.orderBytes, d.moves = u.orderBytes, d.moves[:last]
		d.funds, d.orders = u.funds, d.orders[:u.orders]
		d.undo, d.body.Matches, d.fills = d.undo[:i], d.body.Matches[:lastMatch], d.fills[:last]
	}
}
