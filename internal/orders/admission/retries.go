package admission

// When blocks are slow, so are the receipts of cancels, and their senders try other validators. If each carried its
// copy, the load would double just when there is least room, and the copy would only queue behind the first.
// So while this lane's own receipts are late, a retry that another lane already has waits here until blocks have
// read past the first copy's time. If this lane does better than that one, or blocks are prompt, it is carried at once.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// An envelope is a retry once it is retryAge old. A younger copy was sent to several validators at
	// once, so that none of them could delay it.
	retryAge = unit.Second
	// The book says which envelopes have committed. It is not waited for once it trails the ledger by bookWait.
	bookWait = unit.Second
)

// retries are those with a cancel that wait for another lane.
type retries struct {
	shelf
	held       []waiting
	reviewedAt unit.Time // the readUntil of the last review
}

// readUntil is the time before which blocks have taken all that was signed, if it was sent to a lane that works.
func (q *Queue) readUntil() unit.Time {
	return max(q.orders.bookTime, q.terms.CutTime-bookWait) - q.terms.LeftBehind() - commitWait
}

// isEarlyRetry reports whether it is too soon to tell that the lane which has w has failed it.
func (q *Queue) isEarlyRetry(w waiting, known marks, now unit.Time) bool {
	signed := w.SignedAt()
	return q.terms.ReceiptsAreLate && known.any(heard.of(w.Envelope)) && now-signed > retryAge && signed >= q.readUntil() &&
		w.EndsOrders() && q.retries.hasRoom(w)
}

func (q *Queue) holdRetry(w waiting) {
	q.retries.add(w)
	q.copies.advance(w.Envelope, retried)
	q.retries.held = append(q.retries.held, w)
}

// reviewRetries drops the retries that have committed, and takes over those that blocks have passed by, or that could now get a receipt.
func (q *Queue) reviewRetries(now unit.Time) {
	r, readUntil, isLate := &q.retries, q.readUntil(), q.terms.ReceiptsAreLate
	if readUntil == r.reviewedAt && isLate {
		return
	}
	r.reviewedAt = readUntil
	r.held = slices.DeleteFunc(r.held, func(w waiting) bool {
		hasCommitted := !q.IsUncommitted(w.Envelope)
		if !hasCommitted && isLate && w.SignedAt() >= readUntil {
			return false
		}
		r.remove(w)
		q.copies.unmark(w.Envelope, retried|retried.of(w.Envelope))
		if !hasCommitted {
			q.takeOver(w, now)
		}
		return true
	})
}
