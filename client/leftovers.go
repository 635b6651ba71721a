package client

// This file finds the orders that a replacement or a cancel of many was to remove and has missed, and cancels them by ID.

import (
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// cancelsPerEnvelope is few enough to fit any envelope.
const cancelsPerEnvelope = 32

// supersede takes an order whose replacement has been placed. If it is itself a replacement that no block
// has read, its old order is left over, and so on back. Those guard nothing now: the newest has taken their place.
func (k *tracker) supersede(id unit.ID) {
	for t := k.unread(id); t != nil && !t.superseded; t = k.unread(t.Action.Order.Replaces) {
		t.superseded = true
		k.leftovers = append(k.leftovers, t.Action.Order.Replaces)
	}
}

// unread is the replacement with that ID, if its cancel has yet to run.
func (k *tracker) unread(id unit.ID) *Ticket {
	if t := k.open[id]; t != nil && t.isUnread() {
		return t
	}
	if i := slices.IndexFunc(k.owing, func(t *Ticket) bool { return t.ID == id }); i >= 0 {
		return k.owing[i]
	}
	return nil
}

func (t *Ticket) isUnread() bool { return t.Action.Order.Replaces != 0 && !t.taken && !t.parted }

// missedBy returns the orders that a cancel of many reaches, and would not under a lower ID.
func (k *tracker) missedBy(cancel *Ticket, lower unit.ID) (missed []*Ticket) {
	if kind := cancel.Action.Kind; !cancel.cancels() || kind == envelope.Cancel || kind == envelope.Shrink {
		return nil
	}
	for _, t := range k.open {
		if t.places() && lower <= t.ID && t.ID < cancel.ID && reaches(&cancel.Action, &t.Action.Order) {
			missed = append(missed, t)
		}
	}
	return missed
}

// splitPostdated deals with the cancels of many that would miss earlier orders under a fresh ID. Each is sent anew,
// and those orders are cancelled by ID. No one outcome then speaks for the whole, so its ticket ends without one.
func (o *outbox) splitPostdated(p *parcel, now time.Time) {
	for _, t := range slices.Clone(p.tickets) {
		upcoming := o.signer.upcoming(now)
		missed := o.tickets.missedBy(t, upcoming)
		if len(missed) == 0 || t.first.given() || !o.tickets.mayRenumber(t, upcoming+envelope.MaxActions) {
			continue
		}
		p.remove(func(u *Ticket) bool { return u == t })
		o.tickets.finish(t, Result{}, fmt.Errorf("%w: cancel %d was signed while the clock was ahead, and is sent again in parts", ErrNoOutcome, t.ID))
		o.withdraw(missed, now)
		for _, order := range missed {
			o.tickets.leftovers = append(o.tickets.leftovers, order.ID)
		}
		o.addOwn([]envelope.Action{t.Action}, now)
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
		o.addOwn(some, now)
	}
}
