package match

// This file has the second half of the forecast that forecast.go describes: the makers.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A maker is a resting order that a taker meets.
type maker struct {
	trader *trader
	order  ledger.Order
}

// An expectedMaker is one that the forecast has fetched. It has no Excerpt if that is left for its turn.
type expectedMaker struct {
	maker
	plan prefetch.Plan
}

// A foreseenOrder is one of a forecast's, with its place on the ladder.
type foreseenOrder struct {
	price   unit.Ticks
	left    unit.Lots
	arrival uint64
	handle  book.Handle
	shard   uint8
}

// A forecast is what takers are expected to meet on one ladder.
type forecast struct {
	orders []foreseenOrder // in priority
	makers []expectedMaker // of those
	reach  unit.Ticks      // the price of the last; 0 if there is none

	// These belong to the goroutine that trades.
	met       int // the index of the last that a taker has met
	readAhead int // how many of the plans have been run
	wantedTo  int // how many the next taker is expected to reach
	warmTo    int // the turn from which what was last read ahead may have left the cache

	ladder prefetch.Plan // what every trade there reads
}

// maxOrdersPerTaker is several times what a taker meets on average, even on a crash day.
const maxOrdersPerTaker = 12

// fetchMakers makes the forecasts, and fetches their orders.
func (r *forecaster) fetchMakers() {
	demands := make([]demand, len(r.forecasts))
	takers := 0
	for i := range r.desks {
		for _, wanted := range r.desks[i].demands {
			demands[wanted.index].add(unit.Side(wanted.index%2), wanted.demand)
			takers++
		}
	}
	if takers == 0 {
		return
	}
	ordersPerTaker := min(1+r.room.trades/takers, maxOrdersPerTaker) // so the work is bounded, as that of the trades is
	makers := r.foreseeAll(demands, func(takers int) int { return takers * ordersPerTaker })
	r.draft.ExpectTrades(makers, takers)
	r.fetchForeseen(r.fetchLateMakers)
}

// leastOffersForeseen is how many positions must be on offer for a second forecast to be worth its while.
const leastOffersForeseen = 64

// fetchMakersForLiquidations is fetchMakers for the positions that the ledger is about to offer to the book. No trade may follow it.
func (r *forecaster) fetchMakersForLiquidations() {
	offers := r.draft.ListDue()
	if len(offers) < leastOffersForeseen {
		return
	}
	r.forget()
	demands := make([]demand, len(r.forecasts))
	for _, o := range offers {
		demands[demandIndex(o.Market, o.Side)].add(o.Side, demand{takers: 1, lots: o.Lots, limit: r.draft.BandEdge(o.Market, o.Side)})
	}
	r.foreseeAll(demands, func(takers int) int {
		return 1 + min(takers*block.MaxLiquidations/len(offers), takers*maxOrdersPerTaker)
	})
	r.fetchForeseen(func(d *desk) { clear(d.lateMakers) })
}

// foreseeAll makes the forecasts, each of at most as many orders as limit gives for its takers. It returns how many they have.
func (r *forecaster) foreseeAll(demands []demand, limit func(takers int) int) (makers int) {
	r.lastForeseen = r.book.Arrivals()
	r.book.LinkPostponed() // so that the forecasts only read the ladders
	var wanted []int
	for i := range demands {
		if demands[i].lots > 0 {
			wanted = append(wanted, i)
		}
	}
	slices.SortFunc(wanted, func(i, j int) int { return demands[j].takers - demands[i].takers }) // A few markets have most of them.
	r.crew.Each(len(wanted), func(task int) {
		i := wanted[task]
		r.foresee(&r.forecasts[i], unit.Market(i/2), unit.Side(i%2), demands[i], limit(demands[i].takers))
	})
	for i := range r.forecasts {
		f := &r.forecasts[i]
		for j := range f.orders {
			d := &r.desks[f.orders[j].shard]
			d.foreseen = append(d.foreseen, foreseenMaker{f.orders[j].handle, &f.makers[j]})
		}
		makers += len(f.orders)
	}
	return makers
}

// A foreseenMaker is an order that a desk is to fetch, and where to put it.
type foreseenMaker struct {
	handle   book.Handle
	expected *expectedMaker
}

// fetchForeseen fetches the forecasts' orders. Each desk first does what is to be done about its late makers.
func (r *forecaster) fetchForeseen(forLateMakers func(*desk)) {
	r.byShard(func(d *desk) {
		forLateMakers(d)
		r.fetchMakersAt(d)
	})
}

// foresee lists up to limit orders that would meet a demand if no other came to rest before them.
func (r *forecaster) foresee(f *forecast, market unit.Market, takerSide unit.Side, wanted demand, limit int) {
	ladder := book.LadderOf(takerSide.Opposite())
	for h := range r.book.Orders(market, ladder) {
		price, left := r.book.Offer(h)
		if len(f.orders) == limit || wanted.lots <= 0 || !takerSide.Accepts(wanted.limit, price) {
			break
		}
		wanted.lots -= left
		f.orders, f.reach = append(f.orders, foreseenOrder{price, left, r.book.Arrival(h), h, uint8(r.book.ShardOf(h))}), price
	}
	if f.makers = grow.Resize(f.makers, len(f.orders)); len(f.orders) > 0 {
		f.wantedTo = len(f.orders)
		r.book.PlanLadder(&f.ladder, market, ladder)
		r.draft.PlanMarket(&f.ladder, market)
	}
}

func (r *forecaster) fetchMakersAt(d *desk) {
	for some := range slices.Chunk(d.foreseen, placementsAhead) {
		orders := make([]book.Handle, 0, placementsAhead)
		for _, m := range some {
			orders = append(orders, m.handle)
			prefetch.Of(m.expected)
		}
		r.prefetchResting(d, orders)
		for _, m := range some {
			r.expect(m.expected, m.handle, r.fetchMaker(d, m.handle))
		}
	}
	clear(d.foreseen)
	d.foreseen = d.foreseen[:0]
	r.draft.TellShadow(d.shard)
}

// fetchLateMakers fetches the approved orders that will come to rest among the takers, and within their reach.
func (r *forecaster) fetchLateMakers(d *desk) {
	isLate := func(t *turn) bool { return t.approved() && r.isWithinReach(&t.staged) }
	for i, p := range r.queuedAt(d, isLate) {
		if p.fetched.Excerpt == nil {
			p.fetch()
			r.takerPlans[i].Clear()
			r.planTurn(i, p)
		}
		d.lateMakers[r.queue[i].staged.Handle] = maker{p.trader, p.fetched}
	}
}

func (r *forecaster) isWithinReach(o *book.Staged) bool {
	takerSide := unit.Side(o.Ladder).Opposite()
	reach := r.forecasts[demandIndex(o.Market, takerSide)].reach
	return reach != 0 && takerSide.Accepts(reach, o.Price)
}

// fetchMaker leaves an old order's long evidence for its turn, which may never come. Gossip has just paid as much to decode a new one's.
func (r *forecaster) fetchMaker(d *desk, h book.Handle) maker {
	o, owner := r.book.Order(h)
	m := maker{trader: r.traderOf(owner)}
	if funds := r.funds(m.trader); funds != nil {
		m.order.Ticket = funds.ExpectFill(o.ID, o.Market)
	}
	d.excerpts.evidence = r.book.AppendEvidence(d.excerpts.evidence[:0], h)
	if len(d.excerpts.evidence) < longEvidence || r.book.Arrival(h) > r.lastOld {
		m.order.Excerpt = d.excerpts.decode(d.excerptRoom.New(), o.Tag)
	}
	return m
}

func (r *forecaster) expect(e *expectedMaker, h book.Handle, m maker) {
	e.maker = m
	e.plan.Clear()
	r.book.PlanRemoval(&e.plan, h)
	if m.order.Excerpt != nil {
		planTrade(&e.plan, m.trader, m.order)
	}
}

// maker fetches the order o, as far as the forecast has not.
func (r *forecaster) maker(h book.Handle, o *book.Order) (m maker) {
	f := &r.forecasts[demandIndex(o.Market, unit.Side(o.Ladder).Opposite())]
	if arrival := r.book.Arrival(h); arrival > r.lastForeseen {
		m = r.desks[r.book.ShardOf(h)].lateMakers[h]
	} else if i, isExpected := f.indexOf(h, o, arrival); isExpected {
		f.advanceTo(i)
		m = f.makers[i].maker
	}
	if m.order.Excerpt == nil {
		m.order.Excerpt = r.excerptOf(h)
		m.trader = r.trader(m.order.Account)
	}
	return m
}

// noteTaken tells the forecast that a taker has had so many lots of the order that it last met.
func (r *forecaster) noteTaken(h book.Handle, o *book.Order, lots unit.Lots) {
	f := &r.forecasts[demandIndex(o.Market, unit.Side(o.Ladder).Opposite())]
	if f.met < len(f.orders) && f.orders[f.met].handle == h {
		f.orders[f.met].left = o.Left - lots
	}
}

// indexOf finds an order in the forecast. It is nearly always the last that was met, or the next.
func (f *forecast) indexOf(h book.Handle, o *book.Order, arrival uint64) (int, bool) {
	for i := f.met; i < min(f.met+2, len(f.orders)); i++ {
		if f.orders[i].handle == h {
			return i, true
		}
	}
	side := unit.Side(o.Ladder)
	return slices.BinarySearchFunc(f.orders, o.Price, func(x foreseenOrder, price unit.Ticks) int {
		return cmp.Or(cmp.Compare(side.Signed(unit.Lots(price)), side.Signed(unit.Lots(x.price))), cmp.Compare(x.arrival, arrival))
	})
}

// advanceTo notes that the i-th order is being met, and prepares for those that follow it.
func (f *forecast) advanceTo(i int) {
	if f.met = i; i >= f.wantedTo { // The taker goes further than was expected.
		f.wantedTo = min(i+maxOrdersPerTaker, len(f.orders))
	}
	for f.readAhead = max(f.readAhead, i); f.readAhead < min(i+1+ordersAhead, f.wantedTo); f.readAhead++ {
		f.makers[f.readAhead].plan.Run()
		if later := f.readAhead + ordersAhead; later < f.wantedTo {
			prefetch.Of(&f.makers[later])
		}
	}
}

// warmTurns is for about how many turns memory stays in a core's own cache. With hundreds of markets, most ladders are met less often.
const warmTurns = 64

// prefetchLists prepares for readAheadFor.
func (f *forecast) prefetchLists() {
	prefetch.Slice(f.orders[f.met:min(f.met+2*ordersAhead, len(f.orders))])
	prefetch.Slice(f.makers[f.met:min(f.met+ordersAhead, len(f.makers))])
}

// readAheadFor prepares for the taker of a turn that is near, which wants so many lots.
func (f *forecast) readAheadFor(turn int, lots unit.Lots) {
	if turn >= f.warmTo {
		f.ladder.Run()
		f.readAhead = f.met
	}
	f.warmTo = turn + warmTurns
	for f.wantedTo = f.met; f.wantedTo < min(f.met+maxOrdersPerTaker, len(f.orders)) && lots > 0; f.wantedTo++ {
		lots -= f.orders[f.wantedTo].left
	}
	if f.met < len(f.orders) {
		f.advanceTo(f.met)
	}
}

// forget empties the forecasts, which would otherwise hold on to this block's draft.
func (r *forecaster) forget() {
	for i := range r.forecasts {
		f := &r.forecasts[i]
		clear(f.makers)
		*f = forecast{orders: f.orders[:0], makers: f.makers[:0]}
	}
}
