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

// A walker takes one taker at a time through the resting orders that it crosses.
type walker struct {
	*frame
	capacity   *capacity
	sweeper    *sweeper
	forecaster *forecaster
	exits      *exitKeeper
	protector  *protector

	evicted int     // resting orders that takers have removed without a fill
	met     int     // resting orders that the present walk has met
	taker   arrival // the present one, kept here to spare an allocation

	options envelope.Options // of the present one, if it is a placement
}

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
	fill(maker ledger.Order, offered unit.Lots) (unit.Lots, refusal.Code)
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
func (r *walker) walk(k taker, account unit.Address, market unit.Market, side unit.Side) bool {
	r.steps = r.steps[:0]
	r.met = 0
	r.exits.exitedBrackets = nil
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
func (r *walker) meetCrumbs(k taker, account unit.Address, crumbs []book.Handle) progress {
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
func (r *walker) advance(k taker, account unit.Address, h book.Handle) progress {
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
func (r *walker) meetAndNote(k taker, account unit.Address, h book.Handle) progress {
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
func (r *walker) meet(k taker, account unit.Address, h book.Handle) step {
	o, owner := r.book.Order(h)
	switch {
	case envelope.Expired(o.Expiry, r.height, r.time):
		return step{maker: h, owner: r.traderOf(owner), status: block.Expired}
	case r.sweeper.isDead(h):
		return step{maker: h, owner: r.traderOf(owner), status: block.Cancelled}
	case r.protector.tentative != nil && r.protector.isTentativelyPulled(owner, &o):
		return step{maker: h, owner: r.traderOf(owner), status: block.Cancelled, reason: refusal.Protection}
	case r.isOwn(account, owner.Address()):
		return r.meetOwn(account, h, r.traderOf(owner))
	}
	m := r.forecaster.maker(h, &o)
	s := step{maker: h, owner: m.trader, status: block.Dropped}
	signed := &m.order.Action.Order
	offered := r.tradable(m.trader, signed, o.Left)
	if offered > 0 && r.exits.endsWithSibling(m.trader, h, signed) {
		s.reason = refusal.SiblingFilled
	} else if offered > 0 {
		s.size, s.reason = k.fill(m.order, offered)
		r.forecaster.noteTaken(h, &o, s.size)
	}
	switch {
	case s.reason != refusal.None:
		s.size = 0
	case s.size == o.Left:
		s.status = block.Filled
		r.exits.noteFilledExit(m.trader, h, signed)
	case s.size == offered:
		s.reason = refusal.NothingToReduce
	default:
		s.status = block.Resting
	}
	return s
}

// applySteps changes the book as the last walk found.
func (r *walker) applySteps() {
	r.exits.unsettled = true
	for _, s := range r.steps {
		t := s.owner
		if s.size > 0 {
			t.mayBePoorer = true
			r.protector.noteFill(t, s.maker, s.size)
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
	r.protector.pullTripped()
}

// An arrival is an order that takes.
type arrival struct {
	walker  *walker
	trader  *trader
	excerpt *envelope.Excerpt
	ticket  *ledger.Ticket // may be nil
	share   *share         // nil unless its trigger has fired
	limit   unit.Ticks     // as signed, or that of a TWAP's slice
	left    unit.Lots
	stopped refusal.Code // why it can go no further
	metCap  bool         // the cap on open interest has refused it a trade, and it has gone on

	firstRoom       int // its room when its walk began
	firstUnreserved int // and the unreserved room then
}

func (k *arrival) wants(price unit.Ticks) bool {
	o := &k.excerpt.Action.Order
	return k.left > 0 && k.stopped == refusal.None && o.Side.Accepts(k.limit, price)
}

// paysForSteps is true of a trigger, which may use all of its share. A few cheap orders could otherwise stand in its way.
func (k *arrival) paysForSteps() bool { return k.share != nil }

// step costs a placement nothing: a smaller cut would lessen its work, but not a trigger's.
func (k *arrival) step() bool {
	r := k.walker
	if k.share == nil {
		return true
	}
	if !r.capacity.ration.allows(k.share, 1, r.capacity.triggerRoom()) {
		k.stopped = refusal.BlockFull
		return false
	}
	r.capacity.chargeTriggerStep(k.share)
	return true
}

// payForTrade reports whether the block has room for a trade with this maker, and for the requests behind the
// two orders. A trigger's step has paid for the trade itself. A placement pays from its reserve only once it has
// traded, or makers that cannot fill could use that up, so this returns what it will then owe.
func (k *arrival) payForTrade(maker *envelope.Excerpt) (owed int, paid bool) {
	r := k.walker
	cost := ledger.RequestCost(maker.Request) + ledger.RequestCost(k.excerpt.Request)
	if k.share == nil {
		reserved := r.capacity.takersRation.reserved
		fitsUnreserved := r.capacity.unkeptTrades() > reserved && (cost == 0 || r.capacity.unkeptRequests()-cost >= reserved)
		if fitsUnreserved {
			return 0, true
		}
		owed = max(cost, 1)
		return owed, k.trader.tradeShare.reserve >= owed
	}
	if cost == 0 {
		return 0, true
	}
	if !r.capacity.ration.allows(k.share, cost, r.capacity.unkeptRequests()) {
		return 0, false
	}
	r.capacity.ration.charge(k.share, cost, r.capacity.unkeptRequests())
	return 0, true
}

func (k *arrival) fill(maker ledger.Order, offered unit.Lots) (unit.Lots, refusal.Code) {
	r, o := k.walker, &k.excerpt.Action.Order
	owed, paid := k.payForTrade(maker.Excerpt)
	if !paid {
		k.stopped = refusal.BlockFull
		return 0, refusal.None
	}
	size := min(offered, r.tradable(k.trader, o, k.left))
	makerCode, takerCode := r.draft.TradeOrders(maker, ledger.Order{Excerpt: k.excerpt, Ticket: k.ticket}, size)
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
	r.capacity.takersRation.reserved -= owed
	if k.left -= size; k.left > 0 && r.tradable(k.trader, o, k.left) == 0 {
		k.stopped = refusal.NothingToReduce
	}
	return size, refusal.None
}

// take trades an order that crosses, and returns all that it has filled in its life.
// If it stops for any cause but a lack of liquidity within its limit, it says why.
func (r *walker) take(p *placement) (filled unit.Lots, reason refusal.Code) {
	t, o := p.trader, &p.order
	allOrNothing := o.TimeInForce == envelope.FOK
	mayWaste := p.fired != nil || r.room.wasted > 0 // a trigger pays for its own steps
	if (allOrNothing && !mayWaste) || r.stranded(o.Market, o.Side.Opposite()) {
		return p.filled, refusal.BlockFull
	}
	k := &r.taker
	*k = arrival{
		walker: r, trader: t, excerpt: p.excerpt(), ticket: p.fetched.Ticket,
		share: p.share, limit: cmp.Or(p.heldTo, o.Price), left: o.Size - p.filled,
	}
	k.firstRoom = k.room(0)
	k.firstUnreserved = k.unreserved()
	trades := r.room.trades
	var mark ledger.Mark
	if allOrNothing {
		mark = r.draft.Mark()
	}
	if p.fired == nil {
		r.options = p.OptionsOf(p.index)
	}
	if !r.walk(k, t.Address(), o.Market, o.Side) {
		k.stopped = refusal.MatchLimit
	}
	r.options = 0
	if k.metCap && k.left > 0 {
		k.stopped = cmp.Or(k.stopped, refusal.OpenInterestCap)
	}
	if allOrNothing && k.left > 0 {
		r.draft.Rollback(mark)
		r.room.trades = trades
		r.room.wasted -= len(r.steps)
		return 0, k.stopped
	}
	r.draft.Confirm()
	r.applySteps()
	filled = o.Size - k.left
	t.mayBePoorer = t.mayBePoorer || filled > p.filled
	return filled, k.stopped
}

// clearDeadInFront removes the dead orders that a post-only order would cross, up to the first live one.
func (r *walker) clearDeadInFront(o *envelope.Order) {
	if !r.crosses(o.Market, o.Side, o.Price) || !r.isOver(r.book.First(o.Market, book.LadderOf(o.Side.Opposite()))) {
		return
	}
	r.catchUp()
	r.steps = r.steps[:0]
	for h := range r.book.Orders(o.Market, book.LadderOf(o.Side.Opposite())) {
		resting, owner := r.book.Order(h)
		if len(r.steps) == r.room.steps || !o.Side.Accepts(o.Price, resting.Price) {
			break
		}
		t := r.traderOf(owner)
		cause, isOver := r.sweeper.endOf(t, h)
		if !isOver {
			break
		}
		r.steps = append(r.steps, step{maker: h, owner: t, status: cause.status, reason: cause.reason})
	}
	if len(r.steps) > 0 {
		r.applySteps()
	}
}

func (r *walker) isOver(h book.Handle) bool {
	_, owner := r.book.Order(h)
	_, isOver := r.sweeper.endOf(r.traderOf(owner), h)
	return isOver
}
