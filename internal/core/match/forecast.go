package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Trades are made one at a time, because each may change what the next one's accounts can afford.
// But most of a trade's time goes in fetching its maker: the order's evidence, its account and its
// record in the ledger. So before the first trade, the crew forecasts which resting orders the block's
// takers will meet, and fetches those shard by shard. A wrong forecast changes nothing but speed.

// A forecaster fetches the makers that a block's takers are likely to meet.
type forecaster struct {
	*frame
}

// A demand is what takers want from one side of a market.
type demand struct {
	takers int
	lots   unit.Lots
	limit  unit.Ticks // the furthest price that any of them accepts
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

// demandIndex is where a desk keeps the demand of takers of that side.
func demandIndex(market unit.Market, takerSide unit.Side) int { return 2*int(market) + int(takerSide) }

// noteIfTaker adds an order to the demand if it is likely to trade. An order that its account
// cannot afford does not count, or anybody could inflate the forecast.
func (r *forecaster) noteIfTaker(p *placement) {
	t, o := p.trader, &p.order
	if o.TimeInForce == envelope.PostOnly || o.Trigger != envelope.NoTrigger {
		return
	}
	if o.TimeInForce.Rests() && !r.crosses(o.Market, o.Side, o.Price) {
		return
	}
	if r.draft.CheckOrder(t.funds, p.id, o) != refusal.None {
		return
	}
	p.ticket = t.funds.ExpectFill(p.id)
	wanted := demand{takers: 1, lots: r.tradable(t, o, o.Size), limit: o.Price}
	t.desk.demands[demandIndex(o.Market, o.Side)].add(o.Side, wanted)
}

// A forecast is what takers are expected to meet on one ladder.
type forecast struct {
	resting [shard.Count][]book.Handle // orders from earlier blocks, by their owners' shards
	count   int                        // of those
	reach   unit.Ticks                 // the furthest price; 0 if there are no takers
}

// maxOrdersPerTaker is several times what a taker meets on average, even on a crash day.
const maxOrdersPerTaker = 12

// fetchMakers makes the forecasts, and fetches their orders.
func (r *forecaster) fetchMakers() {
	r.book.LinkPostponed() // so that the forecasts only read the ladders
	demands := make([]demand, len(r.forecasts))
	takers := 0
	for i := range demands {
		for j := range r.desks {
			demands[i].add(unit.Side(i%2), r.desks[j].demands[i])
		}
		takers += demands[i].takers
	}
	ordersPerTaker := min(1+r.room.trades/max(takers, 1), maxOrdersPerTaker) // so the work is bounded, as that of the trades is
	r.crew.Each(len(demands), func(i int) {
		r.foresee(&r.forecasts[i], unit.Market(i/2), unit.Side(i%2), demands[i], demands[i].takers*ordersPerTaker)
	})
	if takers == 0 {
		return
	}
	trades := 0
	for i := range r.forecasts {
		trades += r.forecasts[i].count
	}
	r.draft.ExpectTrades(trades, takers)
	r.byShard(r.fetchMakersAt)
}

// foresee lists up to limit orders that would meet a demand if no new order came before them.
func (r *forecaster) foresee(f *forecast, market unit.Market, takerSide unit.Side, wanted demand, limit int) {
	for i := range f.resting {
		f.resting[i] = f.resting[i][:0]
	}
	f.count = 0
	f.reach = wanted.limit
	ladder := book.LadderOf(takerSide.Opposite())
	if _, exists := r.book.BestPrice(market, ladder); !exists {
		return
	}
	var last unit.Ticks // a taker looks at one order more than it takes
	for h := range r.book.Orders(market, ladder) {
		o, _ := r.book.Order(h)
		last = o.Price
		if f.count == limit || wanted.lots <= 0 || !takerSide.Accepts(wanted.limit, o.Price) {
			break
		}
		wanted.lots -= o.Left
		i := r.book.ShardOf(h)
		f.resting[i] = append(f.resting[i], h)
		f.count++
		if f.count == limit || wanted.lots <= 0 {
			f.reach = o.Price
		}
	}
	r.book.ExpectTakersUpTo(market, ladder, last)
}

func (r *forecaster) fetchMakersAt(d *desk) {
	var makers []book.Handle
	for i := range r.forecasts {
		makers = append(makers, r.forecasts[i].resting[d.shard]...)
	}
	for makers := range slices.Chunk(makers, dropsAhead) {
		r.prefetchMakers(d, makers)
		for _, h := range makers {
			r.fetchMaker(d, h)
		}
	}
	for i := range d.turns {
		if t := &d.turns[i]; t.approved() && r.isWithinReach(&t.staged) {
			fetchNewMaker(d, t)
		}
	}
}

func (r *forecaster) isWithinReach(o *book.Staged) bool {
	takerSide := unit.Side(o.Ladder).Opposite()
	reach := r.forecasts[demandIndex(o.Market, takerSide)].reach
	return reach != 0 && takerSide.Accepts(reach, o.Price)
}

// fetchNewMaker needs no decoding, since the order's envelope is at hand.
func fetchNewMaker(d *desk, t *turn) {
	p := &d.placements[t.placement]
	x := d.excerptRoom.New()
	*x = p.excerpt(&d.scratch)
	x.Path = append(d.pathRoom.Take(len(x.Path))[:0], x.Path...)
	d.makers[t.staged.Handle] = maker{p.trader, ledger.Order{Excerpt: x, Ticket: p.trader.funds.ExpectFill(p.id)}}
}

func (r *forecaster) fetchMaker(d *desk, h book.Handle) {
	o, owner := r.book.Order(h)
	t := r.trader(owner.Address())
	var ticket *ledger.Ticket
	if funds := r.funds(t); funds != nil {
		ticket = funds.ExpectFill(o.ID)
	}
	d.evidence = r.book.AppendEvidence(d.evidence[:0], h)
	if len(d.evidence) < longEvidence { // the excerptReader decodes a long one only once for all its siblings
		d.makers[h] = maker{t, ledger.Order{Excerpt: mustDecodeInto(d.excerptRoom.New(), d.evidence), Ticket: ticket}}
	}
}

// A maker is a resting order that a taker meets.
type maker struct {
	trader *trader
	order  ledger.Order
}

// maker fetches one, unless the forecast has.
func (r *forecaster) maker(h book.Handle) maker {
	if m, fetched := r.desks[r.book.ShardOf(h)].makers[h]; fetched {
		return m
	}
	x := r.excerpts.read(h)
	return maker{r.trader(x.Account), ledger.Order{Excerpt: x}}
}
