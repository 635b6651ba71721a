package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// cancelAlone carries out the cancels of an envelope whose origin had no room for the rest.
// The other actions use up no ID and get no outcome, so the envelope can still be carried whole.
func (r *canceller) cancelAlone(t *trader, e posting) { r.cancelChosen(t, e, e.Cancels) }

// cancelChosen is cancelAlone for some of the cancels.
func (r *canceller) cancelChosen(t *trader, e posting, isChosen func(i int) bool) {
	if e.Lapsed(r.time) {
		return
	}
	for i := range e.Actions {
		if !isChosen(i) {
			continue
		}
		if e.ID(i) > r.newest {
			t.desk.noteUnheeded(e.Envelope)
			continue
		}
		if e.Actions[i].Kind != envelope.Place {
			r.cancelAction(t, e.Envelope, i)
			continue
		}
		r.sweeper.endDeadTargets(t, e.Envelope, i)
		switch {
		case r.ids.voided(t, e.Envelope):
			t.desk.noteUnheeded(e.Envelope)
		case r.replacesGuard(t, e.Envelope, i): // No trader has agreed to lose a stop with nothing in its place.
		default:
			r.cancelReplaced(t, e.Envelope, i)
		}
	}
}

// cancelReplaced carries out the cancel of a replacement. If that ends the old order, the book remembers so, and the new
// order is placed when the envelope comes whole. Any validator can carry the cancels of an envelope that it has seen.
func (r *canceller) cancelReplaced(t *trader, e *envelope.Envelope, i int) {
	id, target := e.ID(i), e.Actions[i].Order.Replaces
	var ended bool
	switch name, byName := e.ReplacedName(i); {
	case byName && r.mayAwait(t):
		ended = r.cancelNamed(t, name, id, stale, refusal.Replaced) // which leaves no mark of its own
		r.ids.mark(t, book.AwaitedName(name), id)
	case byName:
		ended = r.cancelNamed(t, name, id, throttled, refusal.Replaced)
	case r.targetIsEarly(target):
		t.desk.noteUnheeded(e)
	case r.book.Marked(t.Account, book.Awaited(target)) != 0: // The first cancel that awaits an order keeps its turn.
	case r.isOnItsWay(t, target) && r.mayAwait(t):
		r.ids.mark(t, book.Awaited(target), id)
		if target > id { // That mark lasts only as long as the replacement can be placed, and the order may come later.
			r.awaitLate(t, target)
		}
	case r.cancelUnknown(t, e, target):
	default:
		isSeen := !r.isUnseen(t, target)
		left, isKnown := r.leftOfMoved(t, e, i)
		ended = r.cancelOrder(t, target, refusal.Replaced) == refusal.None && isSeen
		if ended && isKnown && len(t.overflow) == 0 {
			r.noteLeft(t, target, left, id)
		}
	}
	// A cancel that overtakes its order uses that order's ID, so the message rate bounds these marks.
	if ended && len(t.overflow) == 0 {
		r.ids.mark(t, book.Parted(id, e.Fingerprint), id)
	}
}

// leftOfMoved is leftOf for the old order of action i, if the new one is to have only that.
func (r *canceller) leftOfMoved(t *trader, e *envelope.Envelope, i int) (left unit.Lots, isKnown bool) {
	if !e.OptionsOf(i).Has(envelope.OnlyWhatIsLeft) {
		return 0, false
	}
	return r.leftOf(t, e.Actions[i].Order.Replaces)
}

// noteLeft remembers what was left of an order, for as long as the replacement whose cancel has ended it can come whole.
func (r *canceller) noteLeft(t *trader, order unit.ID, left unit.Lots, replacement unit.ID) {
	if r.draft.Protocol() >= genesis.Protocol5 && left > 0 {
		r.book.SetMemo(t.Account, book.Left, order, int64(left), replacement)
	}
}

// endsGuardBeyondRate reports whether the message rate sheds a replacement, or shed an earlier copy of it, that would cancel
// a guard. From protocol 3 the guard stays, whether it is open or an earlier replacement has listed it in this block.
// The rate also sheds one whose new order would be ended by a cancel that may have named another.
func (r *canceller) endsGuardBeyondRate(p *placement, c claim) bool {
	t, target := p.trader, p.order.Replaces
	isShed := r.ids.isBeyondRate(t, p.id, c) || c != stale && r.meetsForgottenName(t, p.id, &p.order)
	if !isShed || !r.hasProtocol3() {
		return false
	}
	r.sweeper.endDeadTargets(t, p.Envelope, p.index)
	if name, byName := p.ReplacedName(p.index); byName {
		if listed, isListed := r.listedReplacement(t, name, p.id); isListed {
			target = listed
		}
	}
	i, isListed := t.desk.replacing[subject{t, target}]
	return isListed && TermsOf(&t.desk.placements[i].order).IsGuard() || r.replacesGuard(t, p.Envelope, p.index)
}

// shedReplacement ends such a replacement, and leaves its cancel undone.
func (r *canceller) shedReplacement(p *placement, c claim) {
	p.trader.desk.noteUnheeded(p.Envelope)
	if c.fresh() {
		r.conclude(p, block.Dropped, refusal.RateLimited)
	}
}

// mayAwait reports whether one more of a trader's cancels may wait for its order. The message rate bounds their marks.
func (r *canceller) mayAwait(t *trader) bool {
	return r.book.CountAwaited(t.Account) < r.ids.idsInWindow(t)
}

// isOnItsWay reports whether an order may yet be placed, in this block or a later one.
func (r *canceller) isOnItsWay(t *trader, id unit.ID) bool {
	_, isListed := t.desk.replacing[subject{t, id}]
	return isListed || !r.book.Used(t.Account, id)
}

// meetsAwaitingCancel reports whether the cancel of a replacement came alone ahead of p, and so ends it.
// Nobody could tell then what p would be. If it is a guard it stays, as it would have if it had been open.
func (r *canceller) meetsAwaitingCancel(p *placement) bool {
	t, o := p.trader, &p.order
	if p.id >= t.marked || TermsOf(o).IsGuard() {
		return false
	}
	if r.catchesByID(t, p.id) {
		r.noteLeft(t, p.id, r.heldSize(t, p.id, o.Size-p.surplus), r.book.Marked(t.Account, book.Awaited(p.id)))
		return true
	}
	return r.catches(t, book.AwaitedName(o.ClientID), p.id)
}

// catchesByID is catches for a cancel that names the order by its ID. Such a cancel may have the lower ID of the two.
func (r *canceller) catchesByID(t *trader, order unit.ID) bool {
	return r.catches(t, book.Awaited(order), 0)
}

// catchesAhead is catchesByID for an order that another cancel ends before it has used its ID.
func (r *canceller) catchesAhead(t *trader, order unit.ID) bool {
	isAwaited := r.book.Marked(t.Account, book.Awaited(order)) != 0
	return isAwaited && r.canBeReplacedAhead(t, order) && r.catchesByID(t, order)
}

// catches reports whether a cancel waits in that scope for the order with that ID. If so it notes that
// this cancel has ended the order, which the caller must then do.
func (r *canceller) catches(t *trader, awaited book.Scope, order unit.ID) bool {
	replacement := r.book.Marked(t.Account, awaited)
	if replacement <= order {
		return false
	}
	r.ids.mark(t, awaited.Caught(), replacement)
	return true
}

// endedOldOrderAhead reports whether a replacement's cancel came alone, and was what ended its old order.
func (r *canceller) endedOldOrderAhead(p *placement) bool {
	awaited := book.Awaited(p.order.Replaces)
	if name, byName := p.ReplacedName(p.index); byName {
		awaited = book.AwaitedName(name)
	}
	account := p.trader.Account
	return r.book.Marked(account, book.Parted(p.id, p.source)) != 0 || r.book.Marked(account, awaited.Caught()) == p.id
}

// An ending is how many open orders the cancels of one envelope ended.
type ending struct {
	position int // of the envelope in the block
	orders   int
}

// noting runs the cancels of an envelope, and notes how many open orders they ended and how far ahead they reach.
func (r *canceller) noting(t *trader, e posting, cancel func(*trader, posting)) {
	before := t.OpenCount()
	t.desk.hasFarTarget = t.desk.hasFarTarget || r.hasFarTarget(e.Envelope)
	if e.Lapsed(r.time) {
		t.desk.noteUnheeded(e.Envelope)
	}
	cancel(t, e)
	if ended := before - t.OpenCount(); ended > 0 {
		t.desk.ended = grow.Append(t.desk.ended, ending{position: e.position, orders: ended})
	}
}

// usage is what each lane carried, once the block's cancels have run.
func (r *canceller) usage(in Input) []block.Usage {
	usage := make([]block.Usage, len(in.Work))
	for lane, work := range in.Work {
		usage[lane].Work = work
	}
	for lane, sound := range in.Sound {
		usage[lane].Sound = sound
	}
	if len(usage) == 0 {
		return usage
	}
	for i := range r.desks {
		for _, e := range r.desks[i].ended {
			usage[in.Origins[e.position]].Cancelled += uint32(e.orders)
		}
	}
	return usage
}
