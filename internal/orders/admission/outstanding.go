package admission

// This file passes cancels and account actions from one Queue to the next, when a validator restarts, or starts its parts again after a state sync.

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Outstanding is what must not be lost of an envelope that a validator has taken, and that it does not know to have committed.
type Outstanding struct {
	*envelope.Envelope
	unchecked bool
}

// Outstanding lists every cancel and account action that the Queue has, the urgent ones first.
func (q *Queue) Outstanding() (cancels []Outstanding) {
	add := func(list ...waiting) {
		for _, w := range list {
			if e := w.Essentials(); e != nil {
				cancels = append(cancels, Outstanding{e, w.unchecked})
			}
		}
	}
	for _, l := range q.urgent.order.items {
		add(l.items...)
	}
	for _, d := range q.due {
		add(d.waiting)
	}
	add(q.ordinary.items...)
	add(q.retries.backups...)
	for _, account := range q.retries.accounts {
		add(q.retries.held[account]...)
	}
	for _, kept := range q.early.envelopes.items {
		if kept.Envelope != nil {
			add(kept.waiting)
		}
	}
	return cancels
}

// Inherit takes over from an earlier Queue. It is too late to refuse.
func (q *Queue) Inherit(c Outstanding, now unit.Time) {
	if c.HasAccountAction() {
		q.CarryAgain([]*envelope.Envelope{c.Envelope}, now)
		return
	}
	q.takeUp(waiting{Envelope: c.Envelope, since: now, unchecked: c.unchecked, isOwed: true}, now)
}

// CancelsOf returns as little of a batch's envelopes as is sure to end the same orders.
func (q *Queue) CancelsOf(envelopes []*envelope.Envelope) (cancels []*envelope.Envelope) {
	for _, e := range envelopes {
		if !e.EndsOrders() {
			continue
		}
		if q.orders.survivesSplit(e) {
			e = e.WithoutPlacements()
		}
		cancels = append(cancels, e)
	}
	return cancels
}

// CarryAgain makes urgent what CancelsOf gave before a restart. It asks for no open order, since there may be no book yet.
func (q *Queue) CarryAgain(cancels []*envelope.Envelope, now unit.Time) {
	for _, e := range cancels {
		if !q.copies.marksOf(e).any((committed | carried).of(e)) {
			q.markQueued(e)
			q.orders.hear(now, e)
			q.urgent.push(waiting{Envelope: e, isFinal: true}, now)
		}
	}
}

// UrgentWork is that of the urgent envelopes that wait.
func (q *Queue) UrgentWork() unit.Work { return q.urgent.cost.work() }
