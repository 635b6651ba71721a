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
		missed := o.tickets.missedBy(t, lowest)
		t.missed = append(t.missed, missed...)
		o.withdraw(missed, now)
		for _, order := range missed {
			o.tickets.leftovers = append(o.tickets.leftovers, order.ID)
		}
	}
}

// missedBy returns the orders from that ID on that a cancel of many is meant to reach.
func (k *tracker) missedBy(cancel *Ticket, lowest unit.ID) (missed []*Ticket) {
	kind := cancel.Action.Kind
	if !cancel.cancels() || kind == envelope.Cancel || kind == envelope.Shrink {
		return nil
	}
	for _, t := range k.open {
		isPostdated := t.places() && t.serial < cancel.serial && t.ID >= lowest
		isQuote := t.Action.Order.TimeInForce == envelope.PostOnly && !t.mayBeGuard()
		if isPostdated && reaches(&cancel.Action, &t.Action.Order) && (kind != envelope.Quote || isQuote) {
			missed = append(missed, t)
		}
	}
	return missed
}

// checkMissed takes a ticket that a block has an outcome for. A cancel of many is not done while an order that it missed is open.
func (k *tracker) checkMissed(t *Ticket, ended map[unit.ID]refusal.Code) {
	for _, order := range t.missed {
		if _, endsNow := ended[order.ID]; !endsNow && !order.final.given() {
			const text = "%w: the clock was put back, so cancel %d missed order %d, which is being cancelled by its ID"
			k.finish(t, Result{}, fmt.Errorf(text, ErrNoOutcome, t.ID, order.ID))
			return
		}
	}
}

// cancelLeftovers sends a cancel of each order that is left over, unless one is on its way.
func (o *outbox) cancelLeftovers(now time.Time) {
	var cancels []envelope.Action
	slices.Sort(o.tickets.leftovers)
	for _, id := range slices.Compact(o.tickets.leftovers) {
		if len(o.tickets.cancels[id]) == 0 {
			cancels = append(cancels, Cancel(id))
		}
	}
	o.tickets.leftovers = nil
	for some := range slices.Chunk(cancels, cancelsPerEnvelope) {
		if e, err := o.signer.SignAt(now, some...); err == nil {
			o.config.Trace.Signed(e)
			o.add(e, now)
		}
	}
}
