package admission

// When blocks are slow, so are the receipts of cancels, and their senders try other validators. If each carried its
// copy, the load would double just when there is least room, and the copy would only queue behind the first.
// So a retry that another lane already has waits here until blocks have read past the first copy's time.
// If blocks are prompt, they have done so by the time that it comes.
//
// That is all for a retry that is flagged as a backup. The sender of any other may rely on its place in the stream, or want
// a receipt. So it waits only while this lane's own receipts are late, and until its account sends an envelope without a cancel.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// An envelope is a retry once it is retryAge old. A younger copy was sent to several validators at
	// once, so that none of them could delay it.
	retryAge = unit.Second
	// The book says which envelopes have committed. It is not waited for once it trails the ledger by bookWait, and by
	// more than one block. Time alone will not do: a book is that far behind for a moment after every slow block.
	bookWait = unit.Second
)

// retries are those with a cancel that wait for another lane.
type retries struct {
	shelf
	backups    []waiting
	held       map[unit.Address][]waiting // those that are not flagged
	accounts   []unit.Address             // the keys of held, oldest first
	reviewedAt unit.Time                  // the readUntil of the last review
	earlierCut unit.Time                  // that of the last block but one
}

// readUntil is the time before which blocks have taken all that entered a lane that works.
func (q *Queue) readUntil() unit.Time {
	return max(q.orders.bookTime, min(q.terms.CutTime-bookWait, q.retries.earlierCut)) - q.terms.LeftBehind() - commitWait
}

// isEarlyRetry reports whether it is too soon to tell that the lane which has w has failed it.
func (q *Queue) isEarlyRetry(w waiting, known marks, now unit.Time) bool {
	isRetry := known.any(heard.of(w.Envelope)) && now-w.SignedAt() > retryAge && w.EndsOrders()
	return isRetry && q.retryMayWait(w) && q.retries.hasRoom(w)
}

func (q *Queue) retryMayWait(w waiting) bool {
	return (w.IsBackup || q.terms.ReceiptsAreLate) && q.firstCopyTime(w) >= q.readUntil()
}

// firstCopyTime is about when the other lane took its copy of w. A cancel from a halt may have waited long for any lane.
func (q *Queue) firstCopyTime(w waiting) unit.Time {
	if w.SignedAt() <= max(q.trouble.haltedUntil, q.trouble.firstTick) {
		return w.since
	}
	return w.SignedAt()
}

// markOfRetry tells the two kinds apart. Anyone who has seen an envelope can flag it, and must not get its owner's copy held by that.
func markOfRetry(w waiting) marks {
	if w.IsBackup {
		return onStandby
	}
	return retried
}

func (q *Queue) holdRetry(w waiting) {
	r := &q.retries
	r.add(w)
	q.copies.advance(w.Envelope, markOfRetry(w))
	if w.IsBackup {
		r.backups = append(r.backups, w)
		return
	}
	held, isListed := r.held[w.Account]
	if !isListed {
		r.accounts = append(r.accounts, w.Account)
	}
	r.held[w.Account] = append(held, w)
}

// reviewRetries drops the retries that have committed, and takes over those that may wait no longer.
func (q *Queue) reviewRetries(now unit.Time) {
	r := &q.retries
	hasEnded := func(w waiting) bool {
		mustWait := q.retryMayWait(w) && q.IsUncommitted(w.Envelope)
		if !mustWait {
			q.endRetry(w, now)
		}
		return !mustWait
	}
	if readUntil := q.readUntil(); readUntil != r.reviewedAt {
		r.reviewedAt = readUntil
		r.backups = slices.DeleteFunc(r.backups, hasEnded)
	} else if q.terms.ReceiptsAreLate {
		return
	}
	r.accounts = slices.DeleteFunc(r.accounts, func(account unit.Address) bool {
		r.held[account] = slices.DeleteFunc(r.held[account], hasEnded)
		isDone := len(r.held[account]) == 0
		if isDone {
			delete(r.held, account)
		}
		return isDone
	})
}

// releaseRetries ends the wait of those of an account's that are not flagged.
func (q *Queue) releaseRetries(account unit.Address, now unit.Time) {
	for _, w := range q.retries.held[account] {
		q.endRetry(w, now)
		q.retries.held[account] = nil
	}
}

// endRetry takes over a retry that was held, unless it has committed.
func (q *Queue) endRetry(w waiting, now unit.Time) {
	q.retries.remove(w)
	mark := markOfRetry(w)
	q.copies.unmark(w.Envelope, mark|mark.of(w.Envelope))
	if q.IsUncommitted(w.Envelope) {
		q.takeOver(w, now)
	} else {
		q.settle(&w)
	}
}
