package admission

// When blocks are slow, so are the receipts of cancels, and their senders try other validators. If each carried its
// copy, the load would double just when there is least room, and the copy would only queue behind the first.
// So while this lane's own receipts are late, a retry that another lane already has waits here until blocks have
// read past the first copy's time. If this lane does better than that one, or blocks are prompt, it is carried at once.
// So it is when its account sends an envelope without a cancel, which must not pass it.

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
	held       map[unit.Address][]waiting
	accounts   []unit.Address // the keys of held, oldest first
	reviewedAt unit.Time      // the readUntil of the last review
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
	held, isListed := q.retries.held[w.Account]
	if !isListed {
		q.retries.accounts = append(q.retries.accounts, w.Account)
	}
	q.retries.held[w.Account] = append(held, w)
}

// reviewRetries drops the retries that have committed, and takes over those that blocks have passed by, or that could now get a receipt.
func (q *Queue) reviewRetries(now unit.Time) {
	r, readUntil, isLate := &q.retries, q.readUntil(), q.terms.ReceiptsAreLate
	if readUntil == r.reviewedAt && isLate {
		return
	}
	r.reviewedAt = readUntil
	r.accounts = slices.DeleteFunc(r.accounts, func(account unit.Address) bool {
		r.held[account] = slices.DeleteFunc(r.held[account], func(w waiting) bool {
			mustWait := isLate && w.SignedAt() >= readUntil && q.IsUncommitted(w.Envelope)
			if !mustWait {
				q.endRetry(w, now)
			}
			return !mustWait
		})
		isDone := len(r.held[account]) == 0
		if isDone {
			delete(r.held, account)
		}
		return isDone
	})
}

// releaseRetries ends the wait of all of an account's.
func (q *Queue) releaseRetries(account unit.Address, now unit.Time) {
	for _, w := range q.retries.held[account] {
		q.endRetry(w, now)
		q.retries.held[account] = nil
	}
}

// endRetry takes over a retry that was held, unless it has committed.
func (q *Queue) endRetry(w waiting, now unit.Time) {
	q.retries.remove(w)
	q.copies.unmark(w.Envelope, retried|retried.of(w.Envelope))
	if q.IsUncommitted(w.Envelope) {
		q.takeOver(w, now)
	}
}
