package admission

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxOverloadAge is the age, by its nonce, beyond which an order from a halt or an overload is not taken.
	maxOverloadAge = 1500 * unit.Millisecond

	// maxCancelOnlyAge is the same for an order from while blocks were cancel-only. That often
	// lasts only a second or two, and the shipped clients go on offering an order for this long.
	maxCancelOnlyAge = 5 * unit.Second

	// drainedAfter is how long no cancel from a halt must have come, before the sockets are taken to hold no more.
	drainedAfter = 500 * unit.Millisecond

	// haltReviewInterval is how often the held envelopes and the early cancels are gone through in a halt,
	// unless an order is heard of.
	haltReviewInterval = 2 * unit.Second
)

// trouble remembers the lane's last halt or overload. What traders sent meanwhile may wait in the
// validator's sockets, where the Queue cannot see it, and come out long after all looks well again.
type trouble struct {
	// until is the last moment at which the chain was halted, or the lane was stalled or overloaded.
	until unit.Time
	// cancelOnlyUntil is the last moment at which blocks were cancel-only.
	cancelOnlyUntil unit.Time
	// haltedUntil is the last moment at which the chain was halted.
	haltedUntil unit.Time
	// lastHaltCancel is when an urgent cancel last came that had been signed by then.
	lastHaltCancel unit.Time
}

// chainIsHalted reports whether no cut has committed for long.
func (q *Queue) chainIsHalted(now unit.Time) bool {
	return q.terms.CutTime != 0 && now-q.terms.CutTime > stallAge
}

func (q *Queue) noteTrouble(now unit.Time) {
	halted := q.chainIsHalted(now)
	if halted {
		q.trouble.haltedUntil = now
	}
	if halted || q.stalled(now) || q.overloaded() {
		q.trouble.until = now
	}
	if q.terms.CancelOnly {
		q.trouble.cancelOnlyUntil = now
	}
}

// heldUpOrders reports whether e has orders that were signed long ago, before the trouble had ended.
// Their owners have often cancelled them since, at validators that no longer wait for them.
// Age alone would not do as the test, since it would always refuse a trader whose clock is slow.
func (t *trouble) heldUpOrders(e *envelope.Envelope, now unit.Time) bool {
	signed := e.Nonce.Time()
	age := now - signed
	fromOverload := signed <= t.until && age > maxOverloadAge
	fromCancelOnly := signed <= t.cancelOnlyUntil && age > maxCancelOnlyAge
	if !fromOverload && !fromCancelOnly {
		return false
	}
	return slices.ContainsFunc(e.Actions, func(a envelope.Action) bool { return a.Kind == envelope.Place })
}

func (t *trouble) noteUrgent(e *envelope.Envelope, now unit.Time) {
	if e.Nonce.Time() <= t.haltedUntil {
		t.lastHaltCancel = now
	}
}

// cancelsStillCome reports whether the sockets seem to hold more useful cancels from the last halt.
func (t *trouble) cancelsStillCome(now unit.Time) bool { return now-t.lastHaltCancel < drainedAfter }
