package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Better orders fill first, and a taker has room for only so many fills. So a shield of tiny orders could keep a large
// taker from the real quotes behind them, for $5 of equity each. Room must go by money here too.
//
// A taker that has used half its room therefore drops the crumbs that stand between it and a further order. To drop
// an order takes none of a block's bytes, and nothing then fills ahead of an order that stays. A crumb is small, in
// that the rest of the room would not fill the taker with orders of its size. And it is thinly backed, in that the
// orders to use up that room could be kept with less equity than the taker has. Any other shield takes more money than that.
//
// To drop an order is the last resort. A taker's steps are far fewer than the trades that a block holds,
// so it first fills crumbs beyond its steps, until it has used half of the block's room too.
//
// Nothing tells a shield from honest orders, and a rich trader can use half its room on a friend's orders at will.
// So a crumb must also be small and thinly backed by a fixed measure, or that trader could empty the book for nothing.
// And its owner must be no richer than the taker, so that it takes as much money to drop an order as to shield one.

// An order is no crumb if it is worth so many times the least order, or if its owner
// has so many times the equity that its open orders need. By default those are $1,000 and $250 each.
const (
	crumbValueFactor  = 1000
	crumbEquityFactor = 50
)

// room is how many more steps the taker is sure of, when it has met so many orders.
func (k *arrival) room(met int) int {
	r := k.walker
	if k.share != nil {
		return max(r.capacity.roomToFire()-r.capacity.ration.reserved, 0) + k.share.reserve
	}
	return min(r.capacity.unreservedForPlacements()+k.trader.tradeShare.reserve, r.room.steps-met)
}

// A treatment is how a taker deals with one resting order.
type treatment uint8

const (
	metAsUsual      treatment = iota
	metWithoutAStep           // a crumb for which the block has room to spare
	setAside                  // a crumb that is dropped, if it stands in the way of a real quote
)

// treat charges for the order if it is a crumb. In a block a taker may treat as many so as its account may
// have open orders, so that it takes as much money to use up the block's room for them as to place them.
func (k *arrival) treat(h book.Handle) treatment {
	r, t := k.walker, k.trader
	if !k.isPressed() || r.funds(t) == nil {
		return metAsUsual
	}
	mayClear := r.room.crumbs > 0 && t.crumbs < t.funds.MaxOpenOrders()
	if !mayClear || !k.isCrumb(h) {
		return metAsUsual
	}
	r.room.crumbs--
	t.crumbs++
	if k.hasRoomToSpare() {
		return metWithoutAStep
	}
	return setAside
}

// hasRoomToSpare reports whether the taker has used under half of the unreserved room. Before protocol 4 a trigger never has.
func (k *arrival) hasRoomToSpare() bool {
	return (k.share == nil || k.walker.hasProtocol4()) && k.unreserved() > k.firstUnreserved/2
}

// unreserved is the room for trades and requests that is kept for no taker of its kind, and for nothing later in the block.
func (k *arrival) unreserved() int {
	c := k.walker.capacity
	if k.share == nil {
		return c.unreservedForPlacements()
	}
	return max(min(c.unkeptTrades(), c.unkeptRequests())-c.ration.reserved, 0)
}

// isPressed reports whether the taker has used half its room. One that had little to begin with never is,
// or it would take real quotes for crumbs. Only more money than it has can leave it so little.
func (k *arrival) isPressed() bool {
	r := k.walker
	least := r.room.roomToClear
	if k.excerpt.Action.Order.IsTWAP() {
		least /= 2 // Slices are sure of less room.
	}
	return k.firstRoom >= least && k.room(r.met) <= k.firstRoom/2
}

// isWorthClearingTo reports whether a taker on that side drops crumbs to reach a price. It must be
// near the index, or a stranger's far order would get the taker whenever honest small ones had used half its room.
func (r *walker) isWorthClearingTo(market unit.Market, side unit.Side, price unit.Ticks) bool {
	return side.Accepts(r.draft.ReopeningLimit(market, side), price)
}

// isCrumb reports whether a resting order is both thinly backed and small.
func (k *arrival) isCrumb(h book.Handle) bool {
	r := k.walker
	o, account := r.book.Order(h)
	owner := r.traderOf(account)
	if r.funds(owner) == nil {
		return true
	}
	// A trade can take a step, the maker's request and the taker's own. So half the room holds this much weight of orders.
	fitting := int64(k.firstRoom / 2 / (2 + ledger.RequestCost(k.excerpt.Request)))
	rules := &r.genesis.Rules
	equity, orders := owner.funds.Equity(), int64(owner.Weight())
	isThinForTaker := wide.Product(equity, fitting).Less(wide.Product(k.trader.funds.Equity(), orders))
	isThin := wide.Of(equity).Less(wide.Product(rules.EquityPerOrder, crumbEquityFactor*orders))
	isRicher := equity > k.trader.funds.Equity()
	if isRicher || !isThinForTaker || !isThin {
		return false
	}
	size, weight := k.realSize(owner, h), 1+int64(o.Bulk)
	value := wide.Product(size, margin.LotValue(&r.genesis.Markets[o.Market], o.Price))
	isSmallForTaker := wide.Product(size, fitting).Less(wide.Product(k.left, weight))
	return isSmallForTaker && value.Less(wide.Product(rules.MinOrderValue, crumbValueFactor*weight))
}

// realSize is what a resting order offers, or 0 if it would fail when the taker met it.
// A shield could otherwise be of large orders that never fill.
func (k *arrival) realSize(owner *trader, h book.Handle) unit.Lots {
	r := k.walker
	o, _ := r.book.Order(h)
	terms := tagged(o.Tag)
	size := r.tradable(owner, &envelope.Order{Market: o.Market, Side: terms.Side, ReduceOnly: terms.ReduceOnly}, o.Left)
	if _, isOver := r.sweeper.endOf(owner, h); isOver || size == 0 {
		return 0
	}
	if !owner.funds.CouldMake(o.Market, terms.Side, o.Price, min(size, k.left)) {
		return 0
	}
	return size
}

// dropCrumbs adds a step for each to the present walk.
func (r *walker) dropCrumbs(crumbs []book.Handle) {
	for _, h := range crumbs {
		_, owner := r.book.Order(h)
		s := step{maker: h, owner: r.traderOf(owner), status: block.Dropped, reason: refusal.BlockFull}
		if cause, isOver := r.sweeper.endOf(s.owner, h); isOver {
			s.status, s.reason = cause.status, cause.reason
		}
		r.steps = append(r.steps, s)
	}
}
