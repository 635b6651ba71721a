package match

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Trades are made one at a time, because each may change what the next one's accounts can afford.
// But most of a trade's time would go in fetching its two orders: their evidence, their accounts and their
// records in the ledger. So once the block's makers rest, the crew forecasts which of them its takers
// will meet, and fetches both shard by shard.
//
// That leaves each order's memory in the cache of another core. So the crew also writes down where that memory is,
// and the goroutine that trades asks for it a few orders ahead. A wrong forecast changes nothing but speed.

// A forecaster fetches a block's takers, and the makers that they are likely to meet.
type forecaster struct {
	*frame

	lastOld      uint64 // the arrival number of the last order from an earlier block
	lastForeseen uint64 // and of the last that the forecasts could see
}

// A takerPlan is what one turn of the takers' pass will read.
type takerPlan struct {
	meets *forecast // nil unless it is likely to trade
	lots  unit.Lots // that it wants then
	prefetch.Plan
}

// A demand is what takers want from one side of a market.
type demand struct {
	takers int
	lots   unit.Lots
	limit  unit.Ticks // the furthest price that any of them accepts
}

// A sidedDemand is a demand with its demandIndex.
type sidedDemand struct {
	demand
	index int
}

// add counts more takers of that side. The lots stop growing long before they could overflow.
func (d *demand) add(takerSide unit.Side, more demand) {
	if more.takers == 0 {
		return
	}
	if d.takers == 0 || takerSide.Accepts(more.limit, d.limit) {
		d.limit = more.limit
	}
	d.takers += more.takers
	d.lots = min(d.lots+more.lots, envelope.WholePosition)
}

// demandIndex is the place of the forecast, and of the demand, for takers of that side.
func demandIndex(market unit.Market, takerSide unit.Side) int { return 2*int(market) + int(takerSide) }

// ordersAhead is by how many makers of a ladder the goroutine that trades reads ahead.
const ordersAhead = 2

// fetchTakers has each desk list its accounts that are likely to take, and fetch their orders in the queue.
func (r *forecaster) fetchTakers() {
	r.takerPlans = grow.Resize(r.takerPlans, len(r.queue))
	for i := range r.queue {
		d := &r.desks[r.queue[i].desk]
		d.queued = append(d.queued, uint32(i))
	}
	r.book.LinkPostponed() // while the shadow opens the block
	r.draft.AwaitShadow()
	r.byShard(r.fetchTakersAt)
}

func (r *forecaster) fetchTakersAt(d *desk) {
	for _, i := range d.queued {
		r.takerPlans[i].Clear()
		r.takerPlans[i].meets = nil
	}
	for i, p := range r.queuedAt(d, r.needsItsPlacement) {
		if r.isLikelyToTake(&p.order) {
			r.fetchTaker(i, p)
		}
		r.planTurn(i, p)
	}
	slices.SortFunc(d.takers, byAddress)
	r.draft.TellShadow(d.shard)
}

// queuedAt yields the placements of some of a desk's turns, with their places in the queue. It reads ahead in them.
func (r *forecaster) queuedAt(d *desk, wanted func(*turn) bool) iter.Seq2[int, *placement] {
	return func(yield func(int, *placement) bool) {
		for some := range slices.Chunk(d.queued, placementsAhead) {
			for _, i := range some {
				prefetch.Of(&r.queue[i])
			}
			places, placements := make([]int, 0, placementsAhead), make([]*placement, 0, placementsAhead)
			for _, i := range some {
				if t := &r.queue[i]; wanted(t) {
					places, placements = append(places, int(i)), append(placements, r.placementOf(t))
				}
			}
			r.prefetchNew(d, placements)
			for i, p := range placements {
				if !yield(places[i], p) {
					return
				}
			}
		}
	}
}

// isLikelyToTake reports whether an order may take, and either cannot rest or crosses the book as it is now.
func (r *forecaster) isLikelyToTake(o *envelope.Order) bool {
	mayTake := o.TimeInForce != envelope.PostOnly && o.Trigger == envelope.NoTrigger
	return mayTake && (!o.TimeInForce.Rests() || r.crosses(o.Market, o.Side, o.Price))
}

// fetchTaker lists an order's account among the takers, and adds the order to the demand. One that its account cannot afford
// does not count there, or anybody could inflate the forecast.
func (r *forecaster) fetchTaker(i int, p *placement) {
	t, o := p.trader, &p.order
	if !t.takes {
		t.takes = true
		t.tradeShare.stake = stakeOf(t.funds.Equity())
		t.desk.takers = append(t.desk.takers, t)
	}
	if r.draft.CheckOrder(t.funds, p.id, o) != refusal.None {
		return
	}
	wanted := sidedDemand{demand{takers: 1, lots: r.tradable(t, o, o.Size), limit: o.Price}, demandIndex(o.Market, o.Side)}
	t.desk.demands = append(t.desk.demands, wanted)
	r.takerPlans[i].meets, r.takerPlans[i].lots = &r.forecasts[wanted.index], wanted.lots
	p.fetch()
}

// planTurn makes the plan for the queue's i-th turn, which is that placement's.
func (r *forecaster) planTurn(i int, p *placement) {
	t, plan := p.trader, &r.takerPlans[i].Plan
	prefetch.Add(plan, p)
	prefetch.AddBetween(plan, p.Envelope, &p.Nonce)
	prefetch.Add(plan, &p.Actions)
	prefetch.Add(plan, &p.Actions[max(p.index-1, 0)].Options)
	if p.fetched.Excerpt != nil {
		planTrade(plan, t, p.fetched)
	} else {
		prefetch.AddBetween(plan, t, &t.marked)
		prefetch.Add(plan, t.funds)
	}
	if turn := &r.queue[i]; turn.approved() {
		r.book.PlanOrder(plan, turn.staged.Handle)
	} else {
		r.book.PlanAccount(plan, t.Account, p.order.Market)
	}
}

// fetch makes the proof and the ticket of an order whose envelope is at hand.
func (p *placement) fetch() {
	p.fetched = ledger.Order{Excerpt: p.excerpt(), Ticket: p.trader.funds.ExpectFill(p.id, p.order.Market)}
}

// planTrade adds to a plan what a trade reads of one of its orders, apart from the book.
func planTrade(plan *prefetch.Plan, t *trader, o ledger.Order) {
	prefetch.AddBetween(plan, t, &t.tradeShare.reserve)
	prefetch.Add(plan, o.Excerpt)
	prefetch.AddSlice(plan, o.Path)
	if o.Ticket != nil {
		o.Ticket.Plan(plan, o.Action.Order.Market)
	}
}

// readAheadOfTurn prepares for the turns that follow the i-th of the takers' queue. Each of a few comes one step nearer.
func (r *forecaster) readAheadOfTurn(i int) {
	plans := r.takerPlans[i:]
	if len(plans) > 5 {
		prefetch.Of(&plans[5])
	}
	if len(plans) > 4 {
		prefetch.Of(plans[4].meets)
	}
	if len(plans) > 3 && plans[3].meets != nil {
		plans[3].meets.prefetchLists()
	}
	if len(plans) > 2 {
		plans[2].Run()
	}
	if len(plans) > 1 && plans[1].meets != nil {
		plans[1].meets.readAheadFor(i+1, plans[1].lots)
	}
}
