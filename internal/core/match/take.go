package match

import (
	"cmp"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A taker trades against resting orders: it is an order or a liquidation.
type taker interface {
	// wants reports whether it would go on to meet an order at this price.
	wants(price unit.Ticks) bool
	// step pays for meeting one more order. It reports false if the block has no room for that.
	step() bool
	// paysForSteps reports whether step bounds its walk, so that the limit on one taker's steps need not.
	paysForSteps() bool
	// treat says how it deals with a resting order, which may be a crumb: see shield.go.
	treat(h book.Handle) treatment
	// fill takes up to offered lots from a maker. A refusal is the maker's fault.
	// No lots and no refusal mean that the taker can go no further.
	fill(maker *envelope.Excerpt, offered unit.Lots) (unit.Lots, refusal.Code)
}

// A step is what a taker does to one resting order. The book is changed only
// after the walk, so that a fill-or-kill has only the ledger to roll back.
type step struct {
	maker  book.Handle
	owner  *trader
	size   unit.Lots    // filled
	status block.Status // Resting if the maker stays
	reason refusal.Code
}

// walk has a taker meet resting orders in price-time priority, and leaves what
// became of them in r.steps. It reports false if it stopped at the limit on steps.
func (r *run) walk(k taker, account unit.Address, market unit.Market, side unit.Side) bool {
	r.steps = r.steps[:0]
	r.met = 0
	r.exitedBrackets = nil
	var crumbs []book.Handle // those that it drops, if it wants an order behind them
	for h := range r.book.Orders(market, book.LadderOf(side.Opposite())) {
		o, _ := r.book.Order(h)
		if !k.wants(o.Price) {
			break
		}
		if len(crumbs) > 0 && !r.isWorthClearingTo(market, side, o.Price) {
			end := r.meetCrumbs(k, account, crumbs)
			if end != goesOn || !k.wants(o.Price) {
				return end != atItsLimit
			}
			crumbs = crumbs[:0]
		}
		how := k.treat(h)
		if how == setAside {
			crumbs = append(crumbs, h)
			continue
		}
		r.dropCrumbs(crumbs)
		crumbs = crumbs[:0]
		var end progress
		if how == metWithoutAStep {
			end = r.meetAndNote(k, account, h)
		} else {
			end = r.advance(k, account, h)
		}
		if end != goesOn {
			return end != atItsLimit
		}
	}
	return r.meetCrumbs(k, account, crumbs) != atItsLimit
}

// meetCrumbs treats them as any other orders, since they stand in the way of nothing.
func (r *run) meetCrumbs(k taker, account unit.Address, crumbs []book.Handle) progress {
	for _, h := range crumbs {
		if o, _ := r.book.Order(h); !k.wants(o.Price) {
			return stops
		}
		if end := r.advance(k, account, h); end != goesOn {
			return end
		}
	}
	return goesOn
}

// progress is how a walk stands after one resting order.
type progress uint8

const (
	goesOn progress = iota
	stops
	atItsLimit // of steps
)

// advance takes a walk one resting order further.
func (r *run) advance(k taker, account unit.Address, h book.Handle) progress {
	if r.met == r.room.steps && !k.paysForSteps() {
		return atItsLimit
	}
	paid := k.step()
	if !paid {
		return stops
	}
	r.met++
	return r.meetAndNote(k, account, h)
}

// meetAndNote meets one resting order, and adds what became of it to the present walk.
func (r *run) meetAndNote(k taker, account unit.Address, h book.Handle) progress {
	s := r.meet(k, account, h)
	if s.size > 0 || s.status.Ends() {
		r.steps = append(r.steps, s)
	}
	if !s.status.Ends() {
		return stops // nothing may fill ahead of an order that stays
	}
	return goesOn
}

// meet fills a taker against one resting order, or evicts that order.
func (r *run) meet(k taker, account unit.Address, h book.Handle) step {
	o, owner := r.book.Order(h)
	switch {
	case envelope.Expired(o.Expiry, r.height, r.time):
		return step{maker: h, owner: r.trader(owner.Address()), status: block.Expired}
	case r.isDead(h):
		return step{maker: h, owner: r.trader(owner.Address()), status: block.Cancelled}
	case owner.Address() == account:
		return step{maker: h, owner: r.trader(account), status: block.Dropped, reason: refusal.SelfTrade}
	}
	m := r.maker(h)
	s := step{maker: h, owner: m.trader, status: block.Dropped}
	signed := &m.excerpt.Action.Order
	offered := r.tradable(m.trader, signed, o.Left)
	if offered > 0 && r.endsWithSibling(m.trader, h, signed) {
		s.reason = refusal.SiblingFilled
	} else if offered > 0 {
		s.size, s.reason = k.fill(m.excerpt, offered)
	}
	switch {
	case s.reason != refusal.None:
		s.size = 0
	case s.size == o.Left:
		s.status = block.Filled
		r.noteFilledExit(m.trader, h, signed)
	case s.size == offered:
		s.reason = refusal.NothingToReduce
	default:
		s.status = block.Resting
	}
	return s
}

// tradable is how much of what is left of an order may trade now. That is all of
// it, unless the order is reduce-only.
func (r *run) tradable(t *trader, o *envelope.Order, left unit.Lots) unit.Lots {
	if !o.ReduceOnly {
		return left
	}
	if funds := r.funds(t); funds != nil {
		return min(left, max(0, -o.Side.Signed(funds.Position(o.Market))))
	}
	return 0
}

// applySteps changes the book as the last walk found.
func (r *run) applySteps() {
	r.unsettled = true
	for _, s := range r.steps {
		t := s.owner
		if s.size > 0 {
			t.mayBePoorer = true
		} else {
			r.evicted++
		}
		if s.size > 0 && s.status != block.Filled {
			r.book.Reduce(s.maker, s.size)
		}
		if s.status.Ends() {
			r.end(t, s.maker, s.status, s.reason)
		}
	}
}

// An arrival is an order that takes.
type arrival struct {
	run     *run
	trader  *trader
	excerpt envelope.Excerpt
	share   *share     // nil unless its trigger has fired
	limit   unit.Ticks // as signed, or that of a TWAP's slice
	left    unit.Lots
	stopped refusal.Code // why it can go no further
	metCap  bool         // the cap on open interest has refused it a trade, and it has gone on

	firstRoom       int // its room when its walk began
	firstUnreserved int // and the placements' unreserved room then
}

func (k *arrival) wants(price unit.Ticks) bool {
	o := &k.excerpt.Action.Order
	return k.left > 0 && k.stopped == refusal.None && o.Side.Accepts(k.limit, price)
}

// paysForSteps is true of a trigger, which may use all of its share. A few cheap orders could otherwise stand in its way.
func (k *arrival) paysForSteps() bool { return k.share != nil }

// step costs a placement nothing: a smaller cut would lessen its work, but not a trigger's.
func (k *arrival) step() bool {
	r := k.run
	if k.share == nil {
		return true
	}
	if !r.ration.allows(k.share, 1, r.triggerRoom()) {
		k.stopped = refusal.BlockFull
		return false
	}
	r.chargeTriggerStep(k.share)
	return true
}

// tradeRoom is how many more trades the block is sure to have room for.
func (r *run) tradeRoom() int { return min(r.room.trades, r.draft.TradeRoom()) }

// payForTrade reports whether the block has room for a trade with this maker, and for the requests behind the
// two orders. A trigger's step has paid for the trade itself. A placement pays from its reserve only once it has
// traded, or makers that cannot fill could use that up, so this returns what it will then owe.
func (k *arrival) payForTrade(maker *envelope.Excerpt) (owed int, paid bool) {
	r := k.run
	cost := ledger.RequestCost(maker.Request) + ledger.RequestCost(k.excerpt.Request)
	if k.share == nil {
		reserved := r.takersRation.reserved
		fitsUnreserved := r.unkeptTrades() > reserved && (cost == 0 || r.unkeptRequests()-cost >= reserved)
		if fitsUnreserved {
			return 0, true
		}
		owed = max(cost, 1)
		return owed, k.trader.tradeShare.reserve >= owed
	}
	if cost == 0 {
		return 0, true
	}
	if !r.ration.allows(k.share, cost, r.unkeptRequests()) {
		return 0, false
	}
	r.ration.charge(k.share, cost, r.unkeptRequests())
	return 0, true
}

func (k *arrival) fill(maker *envelope.Excerpt, offered unit.Lots) (unit.Lots, refusal.Code) {
	r, o := k.run, &k.excerpt.Action.Order
	owed, paid := k.payForTrade(maker)
	if !paid {
		k.stopped = refusal.BlockFull
		return 0, refusal.None
	}
	size := min(offered, r.tradable(k.trader, o, k.left))
	makerCode, takerCode := r.draft.Trade(maker, &k.excerpt, size)
	if takerCode == refusal.OpenInterestCap && r.givesWayAtCap(&maker.Action.Order) {
		k.metCap = true
		return 0, refusal.OpenInterestCap
	}
	if makerCode != refusal.None || takerCode != refusal.None {
		k.stopped = takerCode
		return 0, makerCode
	}
	r.room.trades--
	k.trader.tradeShare.reserve -= owed
	r.takersRation.reserved -= owed
	if k.left -= size; k.left > 0 && r.tradable(k.trader, o, k.left) == 0 {
		k.stopped = refusal.NothingToReduce
	}
	return size, refusal.None
}

// take trades an order that crosses, and returns all that it has filled in its life.
// If it stops for any cause but a lack of liquidity within its limit, it says why.
func (r *run) take(p *placement) (filled unit.Lots, reason refusal.Code) {
	t, o := p.trader, &p.order
	allOrNothing := o.TimeInForce == envelope.FOK
	mayWaste := p.fired != nil || r.room.wasted > 0 // a trigger pays for its own steps
	if (allOrNothing && !mayWaste) || r.stranded(o.Market, o.Side.Opposite()) {
		return p.filled, refusal.BlockFull
	}
	k := &arrival{run: r, trader: t, excerpt: p.excerpt(&r.scratch), share: p.share, limit: cmp.Or(p.heldTo, o.Price), left: o.Size - p.filled}
	k.firstRoom = k.room(0)
	k.firstUnreserved = r.unreservedForPlacements()
	trades := r.room.trades
	var mark ledger.Mark
	if allOrNothing {
		mark = r.draft.Mark()
	}
	if !r.walk(k, t.Address(), o.Market, o.Side) {
		k.stopped = refusal.MatchLimit
	}
	if k.metCap && k.left > 0 {
		k.stopped = cmp.Or(k.stopped, refusal.OpenInterestCap)
	}
	if allOrNothing && k.left > 0 {
		r.draft.Rollback(mark)
		r.room.trades = trades
		r.room.wasted -= len(r.steps)
		return 0, k.stopped
	}
	r.applySteps()
	filled = o.Size - k.left
	t.mayBePoorer = t.mayBePoorer || filled > p.filled
	return filled, k.stopped
}
