package match

// An edit is a replacement with the option OrKeepOld. It has no part among the block's cancels: it waits for its turn as any
// other order does, and ends its old order only once it has traded or is sure to rest. So every real cancel comes first,
// and an edit that is dropped has changed nothing. No taker comes between the two orders, so they are never both on offer.

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// listEdit lists an edit for placing. Its old order must be from an earlier block: one of this block may be in the book before its turn.
func (r *canceller) listEdit(p placement) {
	t, target := p.trader, p.order.Replaces
	p.isEdit = true
	if h := t.Find(target); h != 0 {
		r.inheritFrom(&p, h)
	} else {
		_, isListed := t.desk.replacing[subject{t, target}]
		p.editsUnseen = isListed || r.ids.pastClaim(t, target) == granted
	}
	t.desk.placements = grow.Append(t.desk.placements, p)
}

// placeEdit is an edit's turn.
func (r *placer) placeEdit(p *placement) {
	t := p.trader
	out := block.Outcome{Status: block.Dropped, Reason: r.fitEdit(p)}
	if out.Reason == refusal.None {
		out = r.enter(p)
	}
	switch {
	case out.Reason == refusal.Expired:
		r.conclude(p, block.Expired, refusal.None)
	case out.Status.Ends() && out.Filled == 0:
		r.conclude(p, out.Status, out.Reason)
	default:
		r.end(t, t.Find(p.order.Replaces), block.Cancelled, refusal.Replaced) // A walk ends none of its taker's orders on that side.
		r.settle(p, out)
	}
}

// fitEdit gives an edit its size, and says why the whole of it could not rest in its old order's place, if it could not.
func (r *placer) fitEdit(p *placement) refusal.Code {
	t, o := p.trader, &p.order
	if p.editsUnseen {
		return refusal.OrderUnseen
	}
	h := t.Find(o.Replaces)
	if h == 0 {
		return refusal.OrderClosed
	}
	if _, isOver := r.sweeper.endOf(t, h); isOver {
		return refusal.OrderClosed
	}
	old, _ := r.book.Order(h)
	if old.Market != o.Market || old.Ladder != book.LadderOf(o.Side) {
		return refusal.BadRequest
	}
	if p.OptionsOf(p.index).Has(envelope.OnlyWhatIsLeft) {
		r.lowerSize(p, old.Left)
	}
	switch code := r.check(p); {
	case code != refusal.None:
		return code
	case r.draft.CancelOnly():
		return refusal.CancelOnly
	case r.draft.BeyondBand(o.Market, o.Side, o.Price):
		return refusal.OutsideBand
	case r.placesOf(t)-r.countFreedPlaces(t)(h)+r.placesFor(p) > t.funds.MaxOpenOrders():
		return refusal.TooManyOrders
	case !o.ReduceOnly && !r.backsInPlaceOf(t, o, &old):
		return refusal.InsufficientMargin
	case r.draft.Protocol() >= genesis.Protocol5 && !r.crosses(o.Market, o.Side, o.Price):
		return r.reviewEdit(t, o, h)
	}
	return refusal.None
}

// maxReviewedForEdit bounds the work of one edit. For an account with more orders, reviewEdit tries the edit alone.
const maxReviewedForEdit = 256

// reviewEdit says why the review at the end of the block would drop an edit that rests in its old order's place, if it would.
// That goes through the account's orders on the side as a taker would, so only those ahead of the edit matter.
func (r *placer) reviewEdit(t *trader, o *envelope.Order, old book.Handle) refusal.Code {
	resting, held := t.Resting(o.Market, o.Side), max(0, -o.Side.Signed(t.funds.Position(o.Market)))
	if o.ReduceOnly && resting.Tied < held || !o.ReduceOnly && r.backsAmply(t, o.Market, o.Side, resting.Untied+o.Size) {
		return refusal.None
	}
	var ahead []book.Handle
	for h, listed := range t.Before(unit.MaxID + 1) {
		if t.OpenCount() > maxReviewedForEdit {
			break
		}
		if listed.Market != o.Market || h == old {
			continue
		}
		other, _ := r.book.Order(h)
		isAlike := other.Ladder == book.LadderOf(o.Side) && (other.TiedTo != book.NoPosition) == o.ReduceOnly
		if isAlike && o.Side.Accepts(other.Price, o.Price) && !r.sweeper.isDead(h) {
			ahead = append(ahead, h)
		}
	}
	r.sortByPriority(ahead, o.Side)
	sweep := t.funds.Sweep(o.Market, o.Side)
	for _, h := range ahead {
		if other, _ := r.book.Order(h); o.ReduceOnly {
			held -= other.Left
		} else {
			sweep.Fill(other.Price, other.Left)
		}
	}
	switch {
	case !o.ReduceOnly:
		return sweep.Fill(o.Price, o.Size)
	case held <= 0:
		return refusal.NothingToReduce
	}
	return refusal.None
}

// backsInPlaceOf reports whether backs would pass an order if another on its side had left the book.
func (r *placer) backsInPlaceOf(t *trader, o *envelope.Order, old *book.Order) bool {
	total := t.Resting(o.Market, o.Side).Untied + o.Size
	if old.TiedTo == book.NoPosition {
		total -= old.Left
	}
	return t.funds.CouldFill(o.Market, o.Side, total, r.draft.MakerCost(o.Market, o.Side, o.Price, o.Size))
}
