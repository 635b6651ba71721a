package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A placer lets orders meet the book, and rests what is left of them.
type placer struct {
	*frame
	capacity   *capacity
	sweeper    *sweeper
	forecaster *forecaster
	exits      *exitKeeper
	walker     *walker
	protector  *protector
}

// A placement is an order in an envelope, waiting for the cancels to finish. It has a copy
// of the order, which may inherit a link or take its size from a position.
type placement struct {
	trader *trader
	posting
	index        int
	id           unit.ID
	order        envelope.Order
	bracket      unit.ID          // or 0, if it is in none
	source       unit.Fingerprint // of the envelope; zero for an order that was armed
	fetched      ledger.Order     // zero unless it is likely to trade
	surplus      unit.Lots        // what a move has beyond what was left, if lowerSize could not take that off
	dueSince     unit.Time        // or 0: since when the trigger that it replaces had been due
	claimed      bool             // a replacement uses its ID among the cancels
	concluded    bool
	dormant      bool // it is an exit whose entry has yet to fill
	replacesExit bool // so it is placed ahead of its turn
	isEdit       bool // see edit.go
	editsUnseen  bool // the order that it edits had yet to be placed when this block began

	// These are set for an order whose trigger has fired.
	fired  *envelope.Excerpt // in place of an envelope
	share  *share            // of the room for triggers
	filled unit.Lots         // before it last ran out of room
	heldTo unit.Ticks        // or 0: a limit that is nearer than its own; see hold.go

	visibility book.Visibility // an order that was marked as dead stays so if it moves to another ladder
}

func (e posting) placement(t *trader, i int) (p placement) {
	e.putPlacement(&p, t, i)
	return p
}

// putPlacement is placement, and spares a copy.
func (e posting) putPlacement(p *placement, t *trader, i int) {
	*p = placement{}
	p.trader, p.posting, p.index, p.id, p.order, p.source = t, e, i, e.ID(i), e.Actions[i].Order, e.Fingerprint
	if e.extendedBy != nil {
		p.order.Expiry = e.extendedBy.LatestExpiry(&e.Seal, &p.order)
	}
}

// excerpt is the order with its proof, in memory that lasts until the block is sealed.
func (p *placement) excerpt() *envelope.Excerpt {
	if p.fired != nil {
		return p.fired
	}
	if p.fetched.Excerpt != nil {
		return p.fetched.Excerpt
	}
	d := p.trader.desk
	x := d.excerptRoom.New()
	x.Seal, x.Index, x.Action = p.Seal, uint8(p.index), p.Actions[p.index]
	if p.Request == nil && p.Count > 1 {
		x.Path = p.Tree.AppendPath(d.pathRoom.Take(merkle.PathLen(p.index, int(p.Count)))[:0], p.index)
	}
	return x
}

// takeTurn lets one placement meet the book.
func (r *placer) takeTurn(t *turn) {
	d, staged := &r.desks[t.desk], &t.staged
	p := &d.placements[t.placement]
	wasPulled := r.protector.wasPulled(p)
	if t.approved() && !wasPulled && !r.crosses(staged.Market, unit.Side(staged.Ladder), staged.Price) {
		r.book.Arrive(staged)
		d.rested = append(d.rested, restedOrder{t.placement, t.trader, false})
		return
	}
	if t.approved() { // it was approved only to rest, so it starts again like any other
		r.book.Unstage(staged.Handle)
		p.trader.discountOutcome()
		*staged = book.Staged{}
	}
	if wasPulled {
		r.conclude(p, block.Cancelled, refusal.Protection)
		return
	}
	if p.isEdit {
		r.catchUp()
		r.placeEdit(p)
	} else {
		r.settle(p, r.enter(p))
	}
	if r.exits.unsettled {
		r.exits.settleExits()
	}
}

// enter checks an order, and lets it trade unless it must wait for its trigger.
// The outcome is Resting, Armed or Waiting if the order is now to join a ladder.
func (r *placer) enter(p *placement) block.Outcome {
	o := &p.order
	out := block.Outcome{ID: p.id, Filled: p.filled, ClientID: o.ClientID, Envelope: p.source, Status: block.Dropped}
	out.Reason = r.check(p)
	if out.Reason == refusal.None && p.bracket != 0 {
		out.Reason = r.checkBracket(p)
	}
	switch {
	case out.Reason == refusal.Expired:
		out.Status, out.Reason = block.Expired, refusal.None
	case out.Reason != refusal.None:
	case p.dormant:
		out.Status = block.Waiting
	case o.Trigger != envelope.NoTrigger && p.fired == nil:
		out.Status = block.Armed
	default:
		r.fitToPosition(p)
		out.Filled, out.Status, out.Reason = r.execute(p)
	}
	return out
}

// settle puts an order on the ladder that its outcome calls for, and reports it.
func (r *placer) settle(p *placement, out block.Outcome) {
	o := &p.order
	switch out.Status {
	case block.Waiting:
		out.Status, out.Reason = r.rest(p, book.Dormant, o.TriggerPrice, o.Size)
	case block.Armed:
		out.Status, out.Reason = r.rest(p, triggerLadder(o), armedAt(o, p.id), o.Size)
	case block.Resting:
		out.Status, out.Reason = r.rest(p, book.LadderOf(o.Side), o.Price, o.Size-out.Filled)
	}
	r.report(p.trader, out, TermsOf(o))
	if p.bracket != 0 {
		r.noteOutcome(p.trader, p.bracket, o.Link, &out)
	}
}

// execute trades what it can of an order, and says whether the remainder may rest.
// An order that stops while it still crosses never rests, so the book is never crossed.
func (r *placer) execute(p *placement) (filled unit.Lots, status block.Status, reason refusal.Code) {
	t, o := p.trader, &p.order
	filled = p.filled
	if r.tradable(t, o, o.Size) == 0 {
		return filled, block.Dropped, refusal.NothingToReduce
	}
	if o.TimeInForce == envelope.PostOnly {
		r.walker.clearDeadInFront(o)
	}
	if r.crosses(o.Market, o.Side, o.Price) {
		if o.TimeInForce == envelope.PostOnly {
			return filled, block.Dropped, refusal.WouldCross
		}
		filled, reason = r.walker.take(p)
		r.walker.noteIfCapped(t, o.Market, reason)
	}
	switch {
	case filled == o.Size:
		return filled, block.Filled, refusal.None
	case reason != refusal.None:
		return filled, block.Dropped, reason
	case !o.TimeInForce.Rests() || p.heldTo != 0:
		return filled, block.Dropped, refusal.NoLiquidity
	case r.draft.BeyondBand(o.Market, o.Side, o.Price):
		return filled, block.Dropped, refusal.OutsideBand
	}
	return filled, block.Resting, refusal.None
}

// rest puts an order on a ladder, if its account has room for another and can back it.
func (r *placer) rest(p *placement, ladder book.Ladder, price unit.Ticks, left unit.Lots) (block.Status, refusal.Code) {
	t, o := p.trader, &p.order
	switch {
	case r.placesOf(t)+r.placesFor(p) > t.funds.MaxOpenOrders():
		return block.Dropped, refusal.TooManyOrders
	case ladder.Waits():
	case o.ReduceOnly:
		t.restedReduceOnly = true
	default:
		backed := r.backs(t, o, left)
		if !backed {
			return block.Dropped, refusal.InsufficientMargin
		}
	}
	r.noteIfLastBlock(p)
	return r.add(p, ladder, price, left), refusal.None
}

// add puts an order on a ladder.
func (r *placer) add(p *placement, ladder book.Ladder, price unit.Ticks, left unit.Lots) block.Status {
	var staged book.Staged
	r.stage(&staged, p, ladder, price, left, &r.scratch)
	r.book.Arrive(&staged)
	r.noteInheritedHold(p, staged.Handle)
	return statusOn(ladder)
}

// statusOn is the status of the orders on a ladder.
func statusOn(ladder book.Ladder) block.Status {
	switch {
	case ladder == book.Dormant:
		return block.Waiting
	case ladder.Waits():
		return block.Armed
	}
	return block.Resting
}

// recall makes a placement of an order that waits in the book. The caller must remove
// the order before it is added again.
func (r *placer) recall(h book.Handle) *placement {
	o, _ := r.book.Order(h)
	x := r.excerptOf(h)
	p := &placement{trader: r.trader(x.Account), id: x.ID(), order: x.Action.Order, fired: x, filled: o.Filled(), visibility: o.Visibility}
	p.order.Link = tagged(o.Tag).Link
	p.bracket = r.book.Bracket(h)
	return p
}

// backs reports whether a trader has the margin to rest lots of an order beside its others.
//
// The book does not sum what the others lose by their prices. It is at most what they would lose
// at costliestPrice. If that leaves doubt, they are gone through at the end of the block.
func (r *placer) backs(t *trader, o *envelope.Order, lots unit.Lots) bool {
	total := t.Resting(o.Market, o.Side).Untied + lots
	if r.backsAt(t, o.Market, o.Side, r.costliestPrice(t, o), total) {
		return true
	}
	t.nearItsMargin = true
	return t.funds.CouldFill(o.Market, o.Side, total, r.draft.MakerCost(o.Market, o.Side, o.Price, lots))
}

// costliestPrice is a price at which o, and each of the trader's open orders on its side, would lose
// at least as much as at its own. The ladder says nothing of approved orders whose turn has yet to come.
func (r *placer) costliestPrice(t *trader, o *envelope.Order) unit.Ticks {
	if t.hasApproved {
		return r.draft.BandEdge(o.Market, o.Side)
	}
	best, found := r.book.BestPrice(o.Market, book.LadderOf(o.Side))
	if !found || o.Side.Accepts(o.Price, best) {
		return o.Price
	}
	return best
}
