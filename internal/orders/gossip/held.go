package gossip

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A HeldLane lets the gate have many envelopes judged for one wait on the Publisher's lock.
// Between Lock and Unlock it may call these methods, and none of the Publisher's.
type HeldLane struct{ p *Publisher }

// Lane takes no lock yet.
func (p *Publisher) Lane() HeldLane { return HeldLane{p} }

// Lock takes the Publisher's lock.
func (l HeldLane) Lock() { l.p.mu.Lock() }

// Unlock releases it.
func (l HeldLane) Unlock() { l.p.mu.Unlock() }

// Publish offers a verified envelope to this validator's lane. Package admission says what may become of it.
func (l HeldLane) Publish(e *envelope.Envelope) (err error) {
	l.p.writeLocked(func(now unit.Time) { err = l.p.queue.Offer(e, now) })
	return err
}

// Admits returns the refusal that Publish would now give e, or nil if it would take some of e.
func (l HeldLane) Admits(e *envelope.Envelope) error {
	return l.p.queue.Check(e, unit.TimeOf(time.Now()))
}

// Keep takes an envelope whose signature has not been checked, if this validator would not carry it for now.
// The verdict is then that of Publish. The envelope must have no deposit, since attestations are not checked later.
func (l HeldLane) Keep(e *envelope.Envelope, isBacklog bool) (kept bool, verdict error) {
	return l.p.queue.Keep(e, isBacklog, unit.TimeOf(time.Now()))
}

// Appraise says what the cancels of e, which is older than the nonce window, would end.
func (l HeldLane) Appraise(e *envelope.Envelope) admission.Effect { return l.p.queue.Appraise(e) }

// Standing is that of the cancels in an envelope. The channel is closed when it may have changed.
func (l HeldLane) Standing(f unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	_, changed := l.p.assurance.news.Watch()
	return l.p.queue.Standing(f), changed
}

// Fate is that of an envelope which Publish took whole. The channel is closed when it may have changed.
func (l HeldLane) Fate(f unit.Fingerprint) (changed <-chan struct{}, fate error) {
	if fate = l.p.queue.Fate(f); fate != nil {
		_, changed = l.p.assurance.news.Watch()
	}
	return changed, fate
}

// OrdersWouldPay reports whether e cancels an open order that has not lately paid for a cancel.
func (l HeldLane) OrdersWouldPay(e *envelope.Envelope) bool { return l.p.queue.OrdersWouldPay(e) }

// ChargeOrders notes that the orders which e cancels have paid for it.
func (l HeldLane) ChargeOrders(e *envelope.Envelope) {
	l.p.queue.ChargeOrders(e, unit.TimeOf(time.Now()))
}
