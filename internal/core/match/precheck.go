package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Orders must meet the book one at a time, in the block's order. But most of what a placement
// costs concerns only its own account. So these pre-trade checks come before the block's first trade,
// shard by shard. Every placement uses its ID, and a plain order that its account can easily afford is
// approved. An approved order is stored and counted as open. All that is left for its turn is to see
// that it does not cross, and to join its ladder. Any other order is tested in its turn.

// A prechecker makes those checks.
type prechecker struct {
	*frame
	ids     *idKeeper
	cancels *canceller
}

// A turn is a placement's place in the block's order. The goroutine that goes through
// all turns reads nothing else of an approved order, so a turn is small.
type turn struct {
	staged    book.Staged // with no Handle unless the order is approved
	placement uint32      // its index at the desk
	trader    uint32      // its owner's number there
	market    unit.Market
	firstPass pass
	desk      uint8
	mayWait   bool // see crossing.go
}

func (t *turn) approved() bool { return t.staged.Handle != 0 }

// A span is some neighbours in a list.
type span struct{ first, end int }

// readInbox carries out a desk's cancels, account by account. It checks each account's placements straight after,
// while its envelopes are still in the cache. One that may have dead orders must wait until the block has chosen which to sweep.
func (r *prechecker) readInbox(d *desk) {
	r.beginReading(d)
	d.passedOver.reset(len(d.roster), len(r.genesis.Markets))
	for first := 0; first < len(d.inbox); {
		t := d.inbox[first].owner
		letters := d.inbox[first:][:leadingRun(d.inbox[first:], func(l *letter) bool { return l.owner == t })]
		listed, massCancels := len(d.placements), len(d.massCancels)
		r.cancels.cancelFor(d, first, letters)
		first += len(letters)

		switch its := (span{listed, len(d.placements)}); {
		case its.first == its.end:
		case t.sweep != nil || len(d.massCancels) > massCancels || r.cancels.switches.hasDueDeadline(t):
			d.unchecked = append(d.unchecked, its)
		default:
			r.precheckAll(d, its, its.end-its.first <= warmPlacements)
		}
	}
}

// precheckTheRest checks the placements that readInbox has left.
func (r *prechecker) precheckTheRest(d *desk) {
	for _, its := range d.unchecked {
		r.precheckAll(d, its, false)
	}
}

// precheckAll checks all of one account's placements, and lists the turns of those that are to meet the book.
func (r *prechecker) precheckAll(d *desk, its span, areInCache bool) {
	t, weight := d.placements[its.first].trader, 0
	for i := its.first; i < its.end; i++ {
		if p := &d.placements[i]; !p.concluded {
			weight += p.weight()
		}
	}
	t.roomForAll = r.placesOf(t)+weight <= t.funds.MaxOpenOrders()
	earlierTurns := len(d.turns)
	for i := its.first; i < its.end; i++ {
		if !areInCache {
			prefetchPlacements(d.placements[i:])
		}
		r.precheck(&d.placements[i], uint32(i))
	}
	letDropsWait(d.turns[earlierTurns:])
}

func (r *prechecker) precheck(p *placement, index uint32) {
	if p.concluded {
		return
	}
	t := p.trader
	r.useID(p)
	if !p.concluded {
		r.shrinkOnArrival(p)
	}
	if p.concluded || p.replacesExit {
		return
	}
	d := t.desk
	inOrder := keyed(uint32(p.position), len(d.turns))
	next := grow.Extend(&d.turns)
	next.placement, next.trader = index, t.number
	next.market, next.firstPass, next.desk = p.order.Market, firstPassFor(&p.order), uint8(d.shard)
	next.staged.Handle = 0
	if r.mayApprove(p) {
		r.stage(&next.staged, p, book.LadderOf(p.order.Side), p.order.Price, p.order.Size, &d.scratch)
		t.hasApproved = true
		r.noteIfLastBlock(p)
		t.countOutcome() // that it rests; see desk.state
	}
	if d.holdsBack(postOnlyPass, next) || r.isProtocol1() { // No other account's order can change that.
		d.passedOver.add(next.trader, next.market)
		d.queue = append(d.queue, inOrder)
	} else {
		d.postOnly = append(d.postOnly, inOrder)
	}
}

// useID claims a placement's ID, and concludes it if it is to go no further.
func (r *prechecker) useID(p *placement) {
	c := granted
	if !p.claimed {
		c = r.ids.claim(p.trader, p.Envelope, p.id)
	}
	if c == granted && r.isClear(p) {
		return
	}
	switch reason, overtaken := r.cancels.overtaken(p.trader, p.id, &p.order); {
	case !c.fresh():
		p.concluded = true
	case p.id <= p.trader.marked && r.ids.voided(p.trader, p.Envelope):
		r.conclude(p, block.Dropped, refusal.Replayed)
	case overtaken:
		r.conclude(p, block.Cancelled, reason)
	case c == throttled && !r.passesBeyondRate(p):
		r.conclude(p, block.Dropped, refusal.RateLimited)
	case r.cancels.meetsAwaitingCancel(p), r.cancels.meetsLateCancel(p):
		r.conclude(p, block.Cancelled, refusal.Replaced)
	}
}

// mayApprove reports whether an order is plain, and passes every test for resting with much to spare.
// The account must have room for all its placements, so that an approved order never takes the
// place of one that was sent before it.
func (r *prechecker) mayApprove(p *placement) bool {
	t, o := p.trader, &p.order
	plain := o.TimeInForce.Rests() && o.Trigger == envelope.NoTrigger && !o.ReduceOnly && p.bracket == 0
	if !plain || p.isEdit || !t.roomForAll {
		return false
	}
	if r.draft.CheckSignedOrder(t.funds, &p.Seal, p.id, o) != refusal.None || r.draft.BeyondBand(o.Market, o.Side, o.Price) {
		return false
	}
	return r.backsAmply(t, o.Market, o.Side, t.Resting(o.Market, o.Side).Untied+o.Size)
}

// passesBeyondRate lets one order for each position through in a block, so that an account whose quotes have
// used up its rate can still close. That order does not rest, so it takes none of the memory that the rate bounds.
func (r *prechecker) passesBeyondRate(p *placement) bool {
	t, o := p.trader, &p.order
	if r.isProtocol1() || !o.ClosesAtOnce() {
		return false
	}
	position := holding{t, o.Market}
	if t.desk.closing[position] || r.check(p) != refusal.None || r.tradable(t, o, o.Size) == 0 {
		return false
	}
	t.desk.closing[position] = true
	return true
}
