package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (o *modelOrder) isProtected() bool {
	return o.Trigger != envelope.NoTrigger || o.ReduceOnly || o.bracket != 0
}

// claimedAmong finds an account's order among those of a list that have used their IDs, or gives nil.
func claimedAmong(orders []*modelOrder, a unit.Address, id unit.ID) *modelOrder {
	if i := slices.IndexFunc(orders, func(o *modelOrder) bool { return o.claimed && o.x.Account == a && o.x.ID() == id }); i >= 0 {
		return orders[i]
	}
	return nil
}

func (m *model) isUnused(a unit.Address, id unit.ID) bool {
	p := m.person(a)
	return id >= m.horizonOf(a) && id > p.throttle && !slices.Contains(slices.Concat(p.used, p.excess, p.pastExcess), id)
}

func (m *model) heldSize(o *modelOrder) unit.Lots {
	if held, isHeld := m.person(o.x.Account).shrunk[o.x.ID()]; isHeld {
		return min(o.Size, held)
	}
	return o.Size
}

func (m *model) hasGoodSize(o *modelOrder) bool {
	code := m.draft.CheckSignedOrder(m.draft.Trader(o.x.Account), &o.x.Seal, o.x.ID(), &o.Order)
	return code != refusal.BadSize && code != refusal.BadPrice && code != refusal.UnknownMarket
}

func (o *modelOrder) cannotShrink() bool { return o.isProtected() || o.TimeInForce == envelope.FOK }

func (m *model) isTooSmall(o *modelOrder, lots unit.Lots) bool {
	return o.Market < randomMarkets &&
		float64(o.Price)*float64(lots)*float64(m.genesis.Markets[o.Market].StepValue()) < float64(m.genesis.Rules.MinOrderValue)
}

// incomingOrder finds the last of the block's orders with that ID, or gives nil.
func (m *model) incomingOrder(a unit.Address, id unit.ID) *modelOrder {
	for _, o := range slices.Backward(m.incoming) {
		if o.x.Account == a && o.x.ID() == id && o.x.Action.Kind == envelope.Place && m.authorised(&o.x) {
			return o
		}
	}
	return nil
}

func (m *model) isComingAndCannotShrink(a unit.Address, id unit.ID) bool {
	o := cmp.Or(claimedAmong(m.queue, a, id), m.incomingOrder(a, id))
	if o != nil && o.isEdit() { // What counts is the part that it would inherit now.
		trial, heir := *m, modelOrder{Order: o.x.Action.Order, x: o.x}
		trial.seen = map[string]int{}
		trial.inherit(&heir)
		o = &heir
	}
	return o != nil && id.Time() <= m.Time+m.genesis.Rules.NonceAhead && o.cannotShrink()
}

func (m *model) shrink(x *signed, c claim) refusal.Code {
	p, target, size := m.person(x.Account), x.Action.Target, x.Action.Order.Size
	held, isHeld := p.shrunk[target]
	switch o := claimedAmong(m.orders, x.Account, target); {
	case o == nil && claimedAmong(m.queue, x.Account, target) == nil && !m.isUnused(x.Account, target):
		return refusal.OrderClosed
	case o == nil && m.isComingAndCannotShrink(x.Account, target):
		m.seen["a shrink refused in its order's block"]++
		return refusal.BadRequest
	case o == nil && c != granted && !isHeld:
		return m.cancelOrder(x.Account, target, refusal.None)
	case o == nil:
	case o.isProtected():
		return refusal.BadRequest
	case size >= m.heldSize(o):
		return refusal.None
	case m.isTooSmall(o, size-o.filled):
		m.seen["shrunk to nothing"]++
		m.settle(o, block.Cancelled, refusal.None)
		return refusal.None
	}
	if p.shrunk == nil {
		p.shrunk = map[unit.ID]unit.Lots{}
	}
	if !isHeld || size < held {
		p.shrunk[target] = size
	}
	return refusal.None
}

// isUndoneByShrink reports whether a shrink has overtaken a replacement that cannot shrink in its old order's place.
func (m *model) isUndoneByShrink(o *modelOrder) bool {
	if m.heldSize(o) == o.Size {
		return false
	}
	trial, heir := *m, *o
	trial.seen = map[string]int{}
	trial.inherit(&heir)
	return heir.cannotShrink()
}

func (m *model) cutShrunk() {
	for _, o := range m.orders {
		if held := m.heldSize(o); held < o.Size && !o.isProtected() {
			o.Size = held
			m.seen["shrunk in place"]++
		}
	}
}

func (m *model) leftOf(a unit.Address, id unit.ID) (left unit.Lots, isKnown bool) {
	if o := claimedAmong(m.orders, a, id); o != nil && o.isProtected() {
		return o.Size - o.filled, true
	}
	if o := claimedAmong(slices.Concat(m.orders, m.queue), a, id); o != nil {
		if o.mostLeft != 0 && o.mostLeft < m.heldSize(o) {
			m.seen["a move of a move that is out of bounds"]++
			return o.mostLeft, true
		}
		return m.heldSize(o) - o.filled, true
	}
	if o := m.incomingOrder(a, id); o != nil {
		return m.heldSize(o), o.Replaces == 0 && m.isUnused(a, id)
	}
	return 0, false
}

// selfTrade says what a taker's options do to a maker and to the taker. It does nothing if they leave that to evict.
func (m *model) selfTrade(maker, taker *modelOrder) (removes, stops bool) {
	if taker.options == 0 || m.expired(maker) {
		return false, false
	}
	owner, makersFunds := m.draft.Trader(taker.x.Account).Owner(), m.draft.Trader(maker.x.Account)
	switch {
	case maker.x.Account == taker.x.Account:
	case !taker.options.Has(envelope.AcrossOwner) || makersFunds == nil || makersFunds.Owner() != owner:
		return false, false
	case taker.x.Signer != owner:
		return false, true
	}
	if taker.options.Has(envelope.CancelTaker | envelope.CancelBoth) {
		m.seen["stopped at its own order"]++
	}
	return !taker.options.Has(envelope.CancelTaker), taker.options.Has(envelope.CancelTaker | envelope.CancelBoth)
}
