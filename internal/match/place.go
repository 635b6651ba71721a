package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A placement is an order in an envelope, waiting for the cancels to finish.
type placement struct {
	trader    *trader
	envelope  *envelope.Envelope
	index     int
	claimed   bool // a replacement uses its ID among the cancels
	concluded bool
}

func (p *placement) id() unit.ID            { return p.envelope.ID(p.index) }
func (p *placement) order() *envelope.Order { return &p.envelope.Actions[p.index].Order }

// conclude ends an order that never met the book.
func (r *run) conclude(p *placement, status block.Status, reason refusal.Code) {
	p.concluded = true
	r.report(p.trader, block.Outcome{ID: p.id(), ClientID: p.order().ClientID, Status: status, Reason: reason}, TermsOf(p.order()))
}

// place takes the block's orders in the order they came.
func (r *run) place() {
	for placements := range slices.Chunk(r.placements, placementsAhead) {
		r.prefetchPlacements(placements)
		for i := range placements {
			if !placements[i].concluded {
				r.placeOne(&placements[i])
			}
		}
	}
}

func (r *run) placeOne(p *placement) {
	c := granted
	if !p.claimed {
		c = r.claim(p.trader, p.id())
	}
	switch reason, overtaken := r.overtaken(p.trader, p.id(), p.order()); {
	case !c.fresh():
	case overtaken:
		r.conclude(p, block.Cancelled, reason)
	case c == throttled:
		r.conclude(p, block.Dropped, refusal.RateLimited)
	default:
		e := p.envelope
		r.path = e.Tree.AppendPath(r.path[:0], p.index)
		x := envelope.Excerpt{Seal: e.Seal, Index: uint8(p.index), Action: e.Actions[p.index], Path: r.path}
		r.enter(p.trader, &x, x.Action.Order.Trigger != envelope.NoTrigger)
	}
}

// enter checks an order, and then arms it or lets it meet the book.
func (r *run) enter(t *trader, x *envelope.Excerpt, arm bool) {
	o := &x.Action.Order
	out := block.Outcome{ID: x.ID(), ClientID: o.ClientID, Status: block.Dropped}
	switch out.Reason = r.check(t, out.ID, o); {
	case out.Reason == refusal.Expired:
		out.Status, out.Reason = block.Expired, refusal.None
	case out.Reason != refusal.None:
	case arm:
		out.Status, out.Reason = r.rest(t, x, triggerLadder(o), o.TriggerPrice, o.Size)
	default:
		out.Filled, out.Status, out.Reason = r.execute(t, x)
	}
	r.report(t, out, TermsOf(o))
}

func (r *run) check(t *trader, id unit.ID, o *envelope.Order) refusal.Code {
	funds := r.funds(t)
	if funds == nil {
		return refusal.UnknownAccount
	}
	return r.draft.CheckOrder(funds, id, o)
}

// execute trades what it can of an order, and rests the remainder if it may.
// An order that stops while it still crosses never rests, so the book is never crossed.
func (r *run) execute(t *trader, x *envelope.Excerpt) (filled unit.Lots, status block.Status, reason refusal.Code) {
	o := &x.Action.Order
	if r.tradable(t, o, o.Size) == 0 {
		return 0, block.Dropped, refusal.NothingToReduce
	}
	if best, ok := r.book.BestPrice(o.Market, book.LadderOf(o.Side.Opposite())); ok && o.Side.Accepts(o.Price, best) {
		if o.TimeInForce == envelope.PostOnly {
			return 0, block.Dropped, refusal.WouldCross
		}
		filled, reason = r.take(t, x)
	}
	switch {
	case filled == o.Size:
		return filled, block.Filled, refusal.None
	case reason != refusal.None:
		return filled, block.Dropped, reason
	case !o.TimeInForce.Rests():
		return filled, block.Dropped, refusal.NoLiquidity
	case r.draft.BeyondBand(o.Market, o.Side, o.Price):
		return filled, block.Dropped, refusal.OutsideBand
	}
	status, reason = r.rest(t, x, book.LadderOf(o.Side), o.Price, o.Size-filled)
	return filled, status, reason
}

// rest puts an order on a ladder, with the proof that a fill will need.
func (r *run) rest(t *trader, x *envelope.Excerpt, ladder book.Ladder, price unit.Ticks, left unit.Lots) (block.Status, refusal.Code) {
	if t.OpenCount() >= t.funds.MaxOpenOrders() {
		return block.Dropped, refusal.TooManyOrders
	}
	o := &x.Action.Order
	r.evidence = appendEvidence(r.evidence[:0], x)
	r.book.Add(t.Account, book.Order{
		ID: x.ID(), Market: o.Market, Ladder: ladder, Price: price, Size: o.Size, Left: left, Expiry: o.Expiry, Tag: tagOf(o),
	}, o.ClientID, r.evidence, commonEnds(x, r.evidence))
	if ladder.Waits() {
		return block.Armed, refusal.None
	}
	return block.Resting, refusal.None
}

func triggerLadder(o *envelope.Order) book.Ladder {
	if o.TriggersOnRise() {
		return book.Rising
	}
	return book.Falling
}

// fireTriggers releases the armed orders whose price the index has reached. They
// come after the placements, and so meet the refreshed quotes. The markets take
// turns, so that none can use up the block's room.
func (r *run) fireTriggers() {
	end := r.evicted + r.room.evictions
	for fired := true; fired; {
		fired = false
		for m := range r.genesis.Markets {
			for _, ladder := range []book.Ladder{book.Falling, book.Rising} {
				if r.room.triggers == 0 || r.room.trades == 0 || r.evicted >= end {
					return
				}
				if r.fireTrigger(unit.Market(m), ladder) {
					r.room.triggers--
					fired = true
				}
			}
		}
	}
}

func (r *run) fireTrigger(market unit.Market, ladder book.Ladder) bool {
	price, ok := r.book.BestPrice(market, ladder)
	index := r.draft.Price(market)
	if !ok || (ladder == book.Rising && index < price) || (ladder == book.Falling && index > price) {
		return false
	}
	h := r.book.Best(market, ladder)
	x := r.excerpt(h)
	if r.stranded(market, x.Action.Order.Side.Opposite()) {
		return false // it would be wasted on a book that cannot trade yet
	}
	r.book.Remove(h)
	r.enter(r.trader(x.Account), x, false)
	return true
}
