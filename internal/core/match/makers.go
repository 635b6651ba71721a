package match

// This file has the second half of the forecast that forecast.go describes: the makers.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A maker is a resting order that a taker meets.
type maker struct {
	trader *trader
	order  ledger.Order
}

// An expectedMaker is one that the forecast has fetched. It has no Excerpt if the excerptReader is to decode that.
type expectedMaker struct {
	maker
	plan prefetch.Plan
}

// A forecast is what takers are expected to meet on one ladder.
type forecast struct {
	orders []book.Handle   // in priority
	makers []expectedMaker // of those
	reach  unit.Ticks      // the price of the last; 0 if there is none

	// These belong to the goroutine that trades.
	met       int                 // the index of the last that a taker has met
	readAhead int                 // how many of the plans have been run
	indexes   map[book.Handle]int // nil until a taker meets an order out of turn
	warmTo    int                 // the turn from which what was last read ahead may have left the cache

	ladder  prefetch.Plan         // what every trade there reads
	byShard [shard.Count][]uint32 // the indexes of the orders, by their owners' shards
}

// maxOrdersPerTaker is several times what a taker meets on average, even on a crash day.
const maxOrdersPerTaker = 12

// fetchMakers makes the forecasts, and fetches their orders.
func (r *forecaster) fetchMakers() {
	demands := make([]demand, len(r.forecasts))
	takers := 0
	for i := range demands {
		for j := range r.desks {
			demands[i].add(unit.Side(i%2), r.desks[j].demands[i])
		}
		takers += demands[i].takers
	}
	if takers == 0 {
		return
	}
	ordersPerTaker := min(1+r.room.trades/takers, maxOrdersPerTaker) // so the work is bounded, as that of the trades is
	makers := r.foreseeAll(demands, func(takers int) int { return takers * ordersPerTaker })
	r.draft.ExpectTrades(makers, takers)
	r.fetchForeseen(func(d *desk, unfetched map[book.Handle]*expectedMaker) {
		r.fetchNewMakers(d, unfetched)
		r.fetchLateMakers(d)
	})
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
	r.fetchForeseen(func(d *desk, _ map[book.Handle]*expectedMaker) { clear(d.lateMakers) })
}

// foreseeAll makes the forecasts, each of at most as many orders as limit gives for its takers. It returns how many they have.
func (r *forecaster) foreseeAll(demands []demand, limit func(takers int) int) (makers int) {
	r.lastForeseen = r.book.Arrivals()
	r.book.LinkPostponed() // so that the forecasts only read the ladders
	r.crew.Each(len(demands), func(i int) {
		r.foresee(&r.forecasts[i], unit.Market(i/2), unit.Side(i%2), demands[i], limit(demands[i].takers))
	})
	for i := range r.forecasts {
		makers += len(r.forecasts[i].orders)
	}
	return makers
}

// fetchForeseen fetches the forecasts' orders. Each desk first calls fetchNew, which may take some from unfetched.
func (r *forecaster) fetchForeseen(fetchNew func(d *desk, unfetched map[book.Handle]*expectedMaker)) {
	r.byShard(func(d *desk) { r.fetchMakersAt(d, fetchNew) })
	for i := range r.forecasts {
		r.forecasts[i].advanceTo(0)
	}
}

// foresee lists up to limit orders that would meet a demand if no other came to rest before them.
func (r *forecaster) foresee(f *forecast, market unit.Market, takerSide unit.Side, wanted demand, limit int) {
	ladder := book.LadderOf(takerSide.Opposite())
	if _, exists := r.book.BestPrice(market, ladder); !exists {
		return
	}
	for h := range r.book.Orders(market, ladder) {
		last, left := r.book.Offer(h)
		if len(f.orders) == limit || wanted.lots <= 0 || !takerSide.Accepts(wanted.limit, last) {
			break
		}
		wanted.lots -= left
		i := r.book.ShardOf(h)
		f.byShard[i] = append(f.byShard[i], uint32(len(f.orders)))
		f.orders, f.reach = append(f.orders, h), last
	}
	f.makers = make([]expectedMaker, len(f.orders))
	if len(f.orders) > 0 {
		r.book.PlanLadder(&f.ladder, market, ladder)
		r.draft.PlanMarket(&f.ladder, market)
	}
}

func (r *forecaster) fetchMakersAt(d *desk, fetchNew func(*desk, map[book.Handle]*expectedMaker)) {
	var orders []book.Handle
	unfetched := map[book.Handle]*expectedMaker{}
	for i := range r.forecasts {
		f := &r.forecasts[i]
		for _, j := range f.byShard[d.shard] {
			orders = append(orders, f.orders[j])
			unfetched[f.orders[j]] = &f.makers[j]
		}
	}
	fetchNew(d, unfetched)
	orders = slices.DeleteFunc(orders, func(h book.Handle) bool { return unfetched[h] == nil })
	for orders := range slices.Chunk(orders, placementsAhead) {
		r.prefetchResting(d, orders)
		for _, h := range orders {
			r.expect(unfetched[h], h, r.fetchOldMaker(d, h))
		}
	}
	r.draft.TellShadow(d.shard)
}

// fetchNewMakers takes from unfetched the orders of this block. They need no decoding, since their envelopes are at hand.
func (r *forecaster) fetchNewMakers(d *desk, unfetched map[book.Handle]*expectedMaker) {
	var orders []book.Handle
	var placements []*placement
	for i := range d.turns {
		if t := &d.turns[i]; unfetched[t.staged.Handle] != nil {
			orders, placements = append(orders, t.staged.Handle), append(placements, &d.placements[t.placement])
		}
	}
	for i, p := range placements {
		if i%placementsAhead == 0 {
			r.prefetchNew(d, placements[i:])
		}
		p.fetch()
		r.expect(unfetched[orders[i]], orders[i], maker{p.trader, p.fetched})
		delete(unfetched, orders[i])
	}
}

// fetchLateMakers fetches the approved orders that will come to rest among the takers, and within their reach.
func (r *forecaster) fetchLateMakers(d *desk) {
	isLate := func(t *turn) bool { return t.approved() && r.isWithinReach(&t.staged) }
	for i, p := range r.queuedAt(d, isLate) {
		_, t := r.turnOf(r.queue[i])
		if p.fetched.Excerpt == nil {
			r.fetchTurn(i, p)
		}
		d.lateMakers[t.staged.Handle] = maker{p.trader, p.fetched}
	}
}

func (r *forecaster) isWithinReach(o *book.Staged) bool {
	takerSide := unit.Side(o.Ladder).Opposite()
	reach := r.forecasts[demandIndex(o.Market, takerSide)].reach
	return reach != 0 && takerSide.Accepts(reach, o.Price)
}

func (r *forecaster) fetchOldMaker(d *desk, h book.Handle) maker {
	o, owner := r.book.Order(h)
	m := maker{trader: r.trader(owner.Address())}
	if funds := r.funds(m.trader); funds != nil {
		m.order.Ticket = funds.ExpectFill(o.ID, o.Market)
	}
	d.evidence = r.book.AppendEvidence(d.evidence[:0], h)
	if len(d.evidence) < longEvidence { // the excerptReader decodes a long one only once for all its siblings
		m.order.Excerpt = mustDecodeInto(d.excerptRoom.New(), d.evidence)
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
	if r.book.Arrival(h) > r.lastForeseen {
		m = r.desks[r.book.ShardOf(h)].lateMakers[h]
	} else if i, isExpected := f.indexOf(h); isExpected {
		f.advanceTo(i)
		m = f.makers[i].maker
	}
	if m.order.Excerpt == nil {
		m.order.Excerpt = r.excerpts.read(h)
		m.trader = r.trader(m.order.Account)
	}
	return m
}

// indexOf finds an order in the forecast. It is nearly always the last that was met, or the next.
func (f *forecast) indexOf(h book.Handle) (int, bool) {
	for i := f.met; i < min(f.met+2, len(f.orders)); i++ {
		if f.orders[i] == h {
			return i, true
		}
	}
	if f.indexes == nil {
		f.indexes = make(map[book.Handle]int, len(f.orders))
		for i, order := range f.orders {
			f.indexes[order] = i
		}
	}
	i, found := f.indexes[h]
	return i, found
}

// advanceTo notes that the i-th order is being met, and prepares for those that follow it.
func (f *forecast) advanceTo(i int) {
	f.met = i
	for f.readAhead = max(f.readAhead, i); f.readAhead < min(i+1+ordersAhead, len(f.makers)); f.readAhead++ {
		f.makers[f.readAhead].plan.Run()
		if later := f.readAhead + ordersAhead; later < len(f.makers) {
			prefetch.Of(&f.makers[later])
		}
	}
}

// warmTurns is for about how many turns memory stays in a core's own cache. With hundreds of markets, most ladders are met less often.
const warmTurns = 32

func (f *forecast) isColdAt(turn int) bool { return turn >= f.warmTo }

// nextMakers are those that the ladder's next taker should meet first.
func (f *forecast) nextMakers() []expectedMaker {
	return f.makers[f.met:min(f.met+1+ordersAhead, len(f.makers))]
}

// readAgainFor prepares for the taker of a turn that is near.
func (f *forecast) readAgainFor(turn int) {
	if f.isColdAt(turn) {
		f.ladder.Run()
		next := f.nextMakers()
		for i := range next {
			next[i].plan.Run()
		}
	}
	f.warmTo = turn + warmTurns
}

// forget empties the forecasts, which would otherwise hold on to this block's draft.
func (r *forecaster) forget() {
	for i := range r.forecasts {
		f := &r.forecasts[i]
		for j := range f.byShard {
			f.byShard[j] = f.byShard[j][:0]
		}
		*f = forecast{orders: f.orders[:0], byShard: f.byShard}
	}
}
