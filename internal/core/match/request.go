package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// takeRequest deals, among the cancels, with an EIP-712 request that asks what no
// native envelope can. It reports false for any other, which is treated as native.
func (r *canceller) takeRequest(t *trader, e posting) bool {
	lapsed := e.Lapsed(r.time)
	if e.Actions[0].Kind.IsAccount() || !lapsed && !e.Request.Type.Modifies() {
		return false
	}
	for i := range e.Actions {
		if p := e.placement(t, i); lapsed {
			r.lapse(p)
		} else {
			r.modify(p)
		}
	}
	return true
}

// lapse turns away an action that has come after its request's expiresAfter.
func (r *canceller) lapse(p placement) {
	switch {
	case !r.ids.claim(p.trader, p.Envelope, p.id).fresh():
	case p.Actions[p.index].Kind == envelope.Place:
		r.conclude(&p, block.Expired, refusal.None)
	default:
		r.answer(p.trader, p.Envelope, p.id, refusal.Expired)
	}
}

// modify is replace, except that the old order may go by its client ID, and that
// the new one may be wanted even if the old has ended.
func (r *canceller) modify(p placement) {
	t, request := p.trader, p.Request
	c := r.claimCancel(t, p.Envelope, p.id, p.order.Replaces)
	if c == early {
		return
	}
	r.sweeper.endDeadTargets(t, p.Envelope, p.index)
	if r.endsGuardForNothing(&p, c) {
		r.expireReplacement(&p, c)
		return
	}
	if r.ids.voided(t, p.Envelope) {
		t.desk.noteUnheeded(p.Envelope)
		r.listReplacement(p, c, refusal.Replayed) // and the old order stays
		return
	}
	if r.overtakesForNothing(&p, c) {
		r.awaitOldOrder(&p)
		r.expireReplacement(&p, c)
		return
	}
	if r.endsGuardBeyondRate(&p, c) {
		r.shedReplacement(&p, c)
		return
	}
	var code refusal.Code
	if name, byName := p.ReplacedName(p.index); byName {
		code = r.replaceNamed(&p, name, c)
	} else if r.cancelUnknown(t, p.Envelope, p.order.Replaces) {
		code = refusal.OrderClosed
	} else if !request.Always && r.isUnseen(t, p.order.Replaces) {
		r.dropAsUnseen(&p, c)
		return
	} else {
		r.inherit(&p, p.order.Replaces)
		code = r.cancelOrder(t, p.order.Replaces, refusal.Replaced)
	}
	if request.Always {
		code = refusal.None
	}
	r.listReplacement(p, c, code)
}

// A naming is one client ID of one account.
type naming struct {
	trader *trader
	name   unit.ClientID
}

// replaceNamed runs the cancel of a modification by client ID. If that ends no order, it says so.
func (r *canceller) replaceNamed(p *placement, name unit.ClientID, c claim) refusal.Code {
	t := p.trader
	listed, isListed := r.listedReplacement(t, name, p.id)
	isArriving := false
	if h := t.FirstNamed(name, p.id); h != 0 {
		r.inheritFrom(p, h)
	} else if isListed {
		r.inherit(p, listed)
	} else {
		isArriving = r.endsArrivingOrder(t, name, p.id)
	}
	if isListed {
		r.cancelOrder(t, listed, refusal.Replaced)
	}
	wasOpen := r.cancelNamed(t, name, p.id, c, refusal.Replaced)
	if !wasOpen && !isListed && !isArriving {
		return refusal.OrderClosed
	}
	return refusal.None
}

// listedReplacement finds the order that an earlier modification in this block has put in the place of an open one.
// It waits for the block's placements, so a second modification would not find it in the book.
// It must be the last to be listed with that client ID, have an ID below limit, and not have been cancelled since.
func (r *canceller) listedReplacement(t *trader, name unit.ClientID, limit unit.ID) (unit.ID, bool) {
	id := t.desk.lastNamed[naming{t, name}]
	i, isListed := t.desk.replacing[subject{t, id}]
	if !isListed || id >= limit || r.isProtocol1() {
		return 0, false
	}
	_, isCancelled := r.overtaken(t, id, &t.desk.placements[i].order)
	return id, !isCancelled
}

// refuseOrders carries out the cancels of an unnoted wallet's envelope, and drops its orders: anybody
// could end them later, by paying the wallet. An order that one of them would replace stays. The orders
// of such an envelope use no ID and get no outcome, since a later copy of it would cancel that order.
func (r *canceller) refuseOrders(t *trader, e posting) {
	replaces := replacesAny(e.Envelope)
	if replaces {
		t.desk.noteUnheeded(e.Envelope)
	}
	for i := range e.Actions {
		switch kind := e.Actions[i].Kind; {
		case kind.IsCancel():
			r.cancelAction(t, e.Envelope, i)
		case kind == envelope.Place && !replaces:
			p := e.placement(t, i)
			c := r.ids.claim(t, p.Envelope, p.id)
			if c.fresh() {
				r.conclude(&p, block.Dropped, refusal.BlockFull)
			}
		}
	}
}

// replacesAny reports whether any of an envelope's orders is a replacement.
func replacesAny(e *envelope.Envelope) bool {
	if e.Request != nil && e.Request.Type.Modifies() {
		return true
	}
	return slices.ContainsFunc(e.Actions, func(a envelope.Action) bool {
		return a.Kind == envelope.Place && a.Order.Replaces != 0
	})
}
