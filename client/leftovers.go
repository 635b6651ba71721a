package client

// This file finds the orders that a replacement or a cancel of many was to remove and has missed, and cancels them by ID.

import (
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// cancelsPerEnvelope is few enough to fit any envelope.
const cancelsPerEnvelope = 32

// cancelOldOrders has the orders that those replacements name cancelled.
func (k *tracker) cancelOldOrders(replacements ...*Ticket) {
	for _, t := range replacements {
		k.leftovers = append(k.leftovers, t.Action.Order.Replaces)
	}
}

// reachPostdated takes tickets that have just been signed under fresh IDs. If the clock has been put back, a cancel
// of many among them has a lower ID than some orders that were sent before it. Those are cancelled by ID.
func (o *outbox) reachPostdated(signed []*Ticket, now time.Time) {
	lowest, hasAny := o.signer.postdatedFrom()
	if !hasAny {
		return
	}
	for _, t := range signed {
		missed := o.tickets.meantFor(t, func(order *Ticket) bool { return order.ID >= lowest })
		t.missed = append(t.missed, missed...)
		o.withdraw(missed, now)
		for _, order := range missed {
			o.tickets.leftovers = append(o.tickets.leftovers, order.ID)
		}
	}
}

// cancelOneByOne takes a cancel that no block has proved, and that will not be signed again. If it is a cancel of many,
// the orders that it was meant for are cancelled by ID, since those cancels can be signed again through any halt.
// An order that no block has taken is left out: it is older than the cancel, and so is the first to be too old.
func (k *tracker) cancelOneByOne(cancel *Ticket) {
	for _, order := range k.meantFor(cancel, func(order *Ticket) bool { return order.taken || order.doubtful }) {
		k.leftovers = append(k.leftovers, order.ID)
	}
}

// meantFor returns the chosen ones among the open orders that a cancel of many is meant to reach.
func (k *tracker) meantFor(cancel *Ticket, chosen func(order *Ticket) bool) (orders []*Ticket) {
	kind := cancel.Action.Kind
	if !cancel.cancels() || kind == envelope.Cancel || kind == envelope.Shrink {
		return nil
	}
	for _, t := range k.open {
		isEarlier := t.places() && t.serial < cancel.serial
		isQuote := t.Action.Order.TimeInForce == envelope.PostOnly && !t.mayBeGuard()
		if isEarlier && chosen(t) && reaches(&cancel.Action, &t.Action.Order) && (kind != envelope.Quote || isQuote) {
			orders = append(orders, t)
		}
	}
	return orders
}

// checkMissed takes a ticket that a block has an outcome for. A cancel of many is not done while an order that it missed is open.
// An order that was too far ahead to name, and that no block can yet take, does not count: it is cancelled when its time nears.
func (k *tracker) checkMissed(t *Ticket, ended map[unit.ID]refusal.Code, cut unit.Time) {
	inReach := max(t.newestID().Time()+k.targetAhead(), cut+k.rules.NonceAhead)
	for _, order := range t.missed {
		if order.ID.Time() > inReach {
			continue
		}
		if _, endsNow := ended[order.ID]; !endsNow && !order.final.given() {
			const text = "%w: the clock was put back, so cancel %d missed order %d, which is being cancelled by its ID"
			k.finish(t, Result{}, fmt.Errorf(text, ErrNoOutcome, t.ID, order.ID))
			return
		}
	}
}

// targetAhead is how far ahead of its clock a validator lets a cancel name an order.
func (k *tracker) targetAhead() unit.Time { return 2 * k.rules.NonceAhead }

// cancelLeftovers sends a cancel of each order that is left over, as soon as validators would take it. The rest stay, in order.
func (o *outbox) cancelLeftovers(now time.Time) {
	k := o.tickets
	slices.Sort(k.leftovers)
	k.leftovers = slices.Compact(k.leftovers)
	present := max(unit.TimeOf(now), o.lastCut)
	o.cancelLeftoversUpTo(present+k.rules.NonceAhead, now)
	// A validator whose clock trails ours refuses these for a while, and with them their whole envelope.
	o.cancelLeftoversUpTo(present+k.targetAhead(), now)
	k.leftovers = slices.DeleteFunc(k.leftovers, func(id unit.ID) bool { return k.open[id] == nil })
}

// cancelLeftoversUpTo passes over an order whose cancel is on its way. The leftovers must be sorted.
func (o *outbox) cancelLeftoversUpTo(highest unit.Time, now time.Time) {
	k := o.tickets
	var cancels []envelope.Action
	for ; len(k.leftovers) > 0 && k.leftovers[0].Time() <= highest; k.leftovers = k.leftovers[1:] {
		if id := k.leftovers[0]; len(k.cancels[id]) == 0 {
			cancels = append(cancels, Cancel(id))
		}
	}
	for some := range slices.Chunk(cancels, cancelsPerEnvelope) {
		if e, err := o.signer.SignAt(now, some...); err == nil {
			o.config.Trace.Signed(e)
			o.add(e, now)
		}
	}
}
