package match

// An amendment gives an order less than the size that it was signed with. Its evidence stays as signed, so a voter checks
// its fills as it does any others. As for a cancel, the witnesses vouch for the rest.

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// shrink holds an order to a size, of which what has filled is part. That is safe to repeat, and to do in any order.
func (r *canceller) shrink(t *trader, target unit.ID, size unit.Lots, c claim) refusal.Code {
	h := t.Find(target)
	if h == 0 {
		return r.shrinkAhead(t, target, size, c)
	}
	o, _ := r.book.Order(h)
	switch left := size - o.Filled(); {
	case r.sweeper.isDead(h):
		r.sweeper.endDead(t, h)
		return refusal.OrderClosed
	case tagged(o.Tag).IsGuard():
		return refusal.BadRequest
	case size >= r.heldSize(t, target, o.Size):
	case left <= 0 || r.isBelowMinimum(o.Market, o.Price, left):
		r.end(t, h, block.Cancelled, refusal.None)
	default:
		r.holdSize(t, target, size)
		t.desk.shrunk = append(t.desk.shrunk, subject{t, target})
	}
	return refusal.None
}

// isBelowMinimum reports whether so many lots of an order would be too few to place.
func (r *frame) isBelowMinimum(market unit.Market, price unit.Ticks, lots unit.Lots) bool {
	if int(market) >= len(r.genesis.Markets) {
		return false
	}
	value, fits := r.genesis.Markets[market].Notional(price, lots)
	return fits && value < r.genesis.Rules.MinOrderValue
}

// shrinkAhead is shrink for an order that is not in the book. The message rate bounds the sizes that the book
// remembers for orders on their way. Beyond it the order is cancelled, since it must not fill more than was asked.
func (r *canceller) shrinkAhead(t *trader, target unit.ID, size unit.Lots, c claim) refusal.Code {
	_, isListed := t.desk.replacing[subject{t, target}]
	switch {
	case !isListed && r.ids.pastClaim(t, target) != granted:
		return refusal.OrderClosed
	case r.hasProtocol3() && r.arrivesWithFixedSize(t, target):
		return refusal.BadRequest
	case c != granted && r.book.Memo(t.Account, book.Shrunk, target) == 0:
		return r.cancelOrder(t, target, refusal.None)
	}
	r.holdSize(t, target, r.heldSize(t, target, size))
	return refusal.None
}

// hasFixedSize reports whether no shrink may lower an order's size. A voter holds a fill-or-kill to its signed size.
func hasFixedSize(o *envelope.Order) bool {
	return TermsOf(o).IsGuard() || o.TimeInForce == envelope.FOK
}

// arrivesWithFixedSize reports whether this block is about to place such an order under that ID.
func (r *canceller) arrivesWithFixedSize(t *trader, id unit.ID) bool {
	if i, isListed := t.desk.replacing[subject{t, id}]; isListed {
		return hasFixedSize(&t.desk.placements[i].order)
	}
	a, isArriving := r.arrivalsAt(t.desk).byID[subject{t, id}]
	return isArriving && id <= r.newest && (hasFixedSize(a.order) || r.succeedsEntry(t, a))
}

// succeedsEntry reports whether an order that is yet to be listed will take the place of a bracket's entry. It may do
// so through other replacements of this block. One envelope's worth of those is followed, since they may form a ring.
func (r *canceller) succeedsEntry(t *trader, a inboxOrder) bool {
	heir := placement{trader: t, order: *a.order}
	for range envelope.MaxActions {
		target := a.order.Replaces
		if name, byName := a.in.ReplacedName(a.index); byName {
			target = t.desk.lastNamed[naming{t, name}]
		}
		if h := t.firstReplacedBy(a.in, a.index); h != 0 {
			r.inheritFrom(&heir, h)
			break
		}
		if _, isListed := t.desk.replacing[subject{t, target}]; isListed {
			r.inherit(&heir, target)
			break
		}
		link := r.arrivalsAt(t.desk).byID[subject{t, target}]
		if link.order == nil || !passesOnEntry(link.order, &heir.order) {
			break
		}
		if a.in.IsEdit(a.index) || link.in.IsEdit(link.index) { // An edit joins no chain within a block.
			break
		}
		a = link
	}
	return heir.order.Link == envelope.Entry
}

// passesOnEntry reports whether a replacement would inherit any entry's place that its own heir fits.
func passesOnEntry(o, heir *envelope.Order) bool {
	return o.Link == envelope.Unlinked && !o.ReduceOnly && o.Market == heir.Market && o.Side == heir.Side
}

func (r *canceller) holdSize(t *trader, id unit.ID, size unit.Lots) {
	r.book.SetMemo(t.Account, book.Shrunk, id, int64(size), id)
	r.ids.mark(t, book.Latest, id)
}

// heldSize is size, or the less that a shrink has left the order with that ID.
func (r *frame) heldSize(t *trader, id unit.ID, size unit.Lots) unit.Lots {
	if held := unit.Lots(r.book.Memo(t.Account, book.Shrunk, id)); held != 0 {
		return min(size, held)
	}
	return size
}

// shrinkOnArrival applies the shrinks that have overtaken an order. They were called done,
// so an order that cannot have the size that they ask for is cancelled.
func (r *frame) shrinkOnArrival(p *placement) {
	if p.id > p.trader.marked {
		return
	}
	o := &p.order
	switch size := r.heldSize(p.trader, p.id, o.Size); {
	case size == o.Size:
	case r.hasProtocol3() && (hasFixedSize(o) || r.isBelowMinimum(o.Market, o.Price, size)):
		r.conclude(p, block.Cancelled, refusal.None)
	case !hasFixedSize(o):
		r.lowerSize(p, size)
	}
}

// isUndoneByShrink reports whether a shrink has overtaken a replacement whose size is fixed, so that its order cannot be placed.
// It goes by the signed size even for a move, so that every copy gets the same answer. The memo lasts until a copy is stale.
func (r *canceller) isUndoneByShrink(p *placement) bool {
	t := p.trader
	if p.id > t.marked || !r.hasProtocol3() || r.heldSize(t, p.id, p.order.Size) == p.order.Size {
		return false
	}
	heir := *p // It has a fixed size too if it takes an entry's place.
	if h := t.firstReplacedBy(p.Envelope, p.index); h != 0 {
		r.inheritFrom(&heir, h)
	} else if name, byName := p.ReplacedName(p.index); !byName {
		r.inherit(&heir, p.order.Replaces)
	} else if listed, isListed := r.listedReplacement(t, name, p.id); isListed {
		r.inherit(&heir, listed)
	}
	return hasFixedSize(&heir.order)
}

// lowerSize amends an order that has yet to be placed. One that was signed too large keeps its size, and so
// is dropped: a voter would refuse its every fill, so it could stand in the book at no risk.
func (r *frame) lowerSize(p *placement, size unit.Lots) {
	o := &p.order
	if size >= o.Size || o.Size > ledger.MaxOrderLots || int(o.Market) >= len(r.genesis.Markets) {
		return
	}
	if value, fits := r.genesis.Markets[o.Market].Notional(o.Price, o.Size); fits && value <= genesis.MaxMoney {
		o.Size = size
	}
}

// cutShrunk cuts a desk's open orders that the block has shrunk.
func (r *canceller) cutShrunk(d *desk) {
	for _, s := range d.shrunk {
		if h := s.trader.Find(s.id); h != 0 {
			o, _ := r.book.Order(h)
			if excess := o.Size - r.heldSize(s.trader, s.id, o.Size); excess > 0 {
				r.book.Cut(h, excess)
			}
		}
	}
}

// replaceWithWhatIsLeft ends replace for an order with that option. If the book cannot tell what is left, the
// new order is dropped: the old one may itself be a replacement, of an order that has filled.
func (r *canceller) replaceWithWhatIsLeft(p placement, c claim) {
	left, isKnown := r.leftOf(p.trader, p.order.Replaces)
	if noted := r.book.Memo(p.trader.Account, book.Left, p.order.Replaces); noted != 0 { // See cancelReplaced.
		left, isKnown = unit.Lots(noted), true
	}
	code := r.cancelOrder(p.trader, p.order.Replaces, refusal.Replaced)
	if isKnown {
		r.lowerSize(&p, left)
		if r.hasProtocol3() {
			p.surplus = max(p.order.Size-left, 0)
		}
		r.listReplacement(p, c, code)
	} else if c.fresh() {
		r.conclude(&p, block.Dropped, refusal.OrderClosed)
	}
}

// leftOf is how much an order could still fill, if it is open or this block is about to place it.
func (r *canceller) leftOf(t *trader, id unit.ID) (left unit.Lots, isKnown bool) {
	if h := t.Find(id); h != 0 {
		o, _ := r.book.Order(h)
		if tagged(o.Tag).IsGuard() {
			return o.Left, true
		}
		return r.heldSize(t, id, o.Size) - o.Filled(), true
	}
	if i, isListed := t.desk.replacing[subject{t, id}]; isListed {
		listed := &t.desk.placements[i]
		return r.heldSize(t, id, listed.order.Size-listed.surplus), true
	}
	if o := r.arrivalsAt(t.desk).byID[subject{t, id}].order; o != nil && o.Replaces == 0 && r.ids.pastClaim(t, id) == granted {
		return r.heldSize(t, id, o.Size), true
	}
	return 0, false
}

// acknowledgeOptions answers an action that has an order's options. They apply whatever has become of its ID.
func (r *canceller) acknowledgeOptions(t *trader, e *envelope.Envelope, i int) {
	if r.ids.claim(t, e, e.ID(i)).fresh() {
		r.answer(t, e, e.ID(i), refusal.None)
	}
}
