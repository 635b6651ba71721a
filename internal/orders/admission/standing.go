package admission

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// AssuranceWait is how long a receipt waits for its cancels to be Assured. It covers the sealing of a batch, the way
// round the world and back, and the wait for adverts. The shipped clients wait 2 s for an answer.
const AssuranceWait = 1250 * time.Millisecond

// A Standing says whether a trader may rely on a node for the cancels and account actions of an envelope. Observers are sent these numbers.
type Standing uint8

const (
	// Doubtful cancels are not known to be on their way to a block that would carry them all out.
	Doubtful Standing = iota
	// Pending cancels are on their way, but a fault of one node could lose them, or let a taker pass them.
	Pending
	// Assured cancels have been heeded by a block. Or else any block would heed them, and none can pass their batch.
	Assured
)

// MustBeAssured reports whether e is called received only once its Standing is Assured. A late block may find a payment
// too old, so an account action is assured only by its block. The sender of a decree watches the ledger, and there may be no book.
func MustBeAssured(e *envelope.Envelope) bool {
	return e.EndsOrders() || e.HasAccountAction() && e.Decree() == nil
}

// markQueued notes an envelope that has been let in, if it has a Standing.
func (q *Queue) markQueued(e *envelope.Envelope) (before marks) {
	switch {
	case e.HasAccountAction():
		return q.copies.mark(e, queued|awaitsBlock)
	case e.EndsOrders():
		return q.copies.mark(e, queued)
	}
	return 0
}

// Standing is that of the envelope with a fingerprint.
func (q *Queue) Standing(f unit.Fingerprint) Standing {
	switch known := q.copies.marksUnder(f); {
	case known.any(unheeded):
		return Doubtful
	case known.any(committed.ofWhole()), known.any(assured) && !known.any(awaitsBlock):
		return Assured
	case known.any(fallsShort) && !known.any(carried.ofWhole()):
		return Doubtful
	case known.any(queued | carried | retried | onStandby):
		return Pending
	}
	return Doubtful
}

// Assure tells the Queue of envelopes in its lane whose batch has committed, or is sure to.
func (q *Queue) Assure(envelopes []*envelope.Envelope) {
	for _, e := range envelopes {
		if isForegone := q.orders.isLasting(e) || q.orders.fallsShort(e); isForegone {
			q.assure(e)
		}
	}
}

// IsUncommitted reports whether the book has followed no block that took e, as far as the Queue remembers.
func (q *Queue) IsUncommitted(e *envelope.Envelope) bool {
	return !q.copies.marksOf(e).any(committed.of(e))
}

// IsWaiting reports whether e has been let in, and has yet to enter the lane.
func (q *Queue) IsWaiting(e *envelope.Envelope) bool {
	known := q.copies.marksOf(e)
	return known.any(queued) && !known.any((committed | carried).of(e))
}

// Unheeded comes before Committed, for the envelopes whose cancels that block may have left undone. The book cannot tell
// whether an order on its way is a guard, or whether an earlier copy has done the work. The Queue may know better.
func (q *Queue) Unheeded(envelopes []*envelope.Envelope) {
	for _, e := range envelopes {
		if q.Standing(e.Fingerprint) != Assured && !q.orders.isLasting(e) {
			q.copies.mark(e, unheeded)
		}
	}
}

// assure notes that a block takes e as it is. Its cancels are Assured only if that block will carry out all of them.
func (q *Queue) assure(e *envelope.Envelope) {
	if q.orders.fallsShort(e) {
		q.copies.mark(e, fallsShort)
	} else {
		q.copies.mark(e, assured)
	}
}
