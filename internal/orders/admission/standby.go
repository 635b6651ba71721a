package admission

// This file holds backups: envelopes whose sender says that another node has them too. A backup is carried only if no
// other lane gets it into a block. One with a cancel is not held on its sender's word: by the time that the other lane
// is seen to have failed, a taker may have passed it. retries.go has the exception.

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// hearWait is how long a backup waits to be heard in another lane, beyond the time that batches now take to
	// get here. It covers the trader's longer way to that validator, a short queue there, and the sealing of the batch.
	hearWait = 450 * unit.Millisecond

	// commitWait is how much later than a backup the batches must be that the book has followed,
	// before this validator gives up on the other lane. Blocks take the oldest first, so this bounds
	// every hold, whatever the other lane does.
	commitWait = 750 * unit.Millisecond
)

// standby holds the backups, oldest first.
type standby struct {
	shelf
	unheard     fifo[waiting]
	uncommitted fifo[waiting] // those that have been heard in another lane

	// lags is how long after its sealing each lane's last batch was heard here.
	lags      map[unit.Validator]unit.Time
	lastHeard unit.Time // of any lane
}

// gossipLag is how long batches now take to get here, so that a slow network does not make more copies.
// It is the median of the lanes, which a few that are slow or lying cannot move.
func (s *standby) gossipLag(now unit.Time) unit.Time {
	lag := now - s.lastHeard // If no lane at all is heard, the fault is more likely this validator's.
	if len(s.lags) > 0 {
		lags := slices.Sorted(maps.Values(s.lags))
		lag = max(lag, lags[len(lags)/2])
	}
	return lag
}

// mayHold reports whether w is a backup that can wait for another lane.
func (q *Queue) mayHold(w waiting, now unit.Time) bool {
	return w.IsBackup && !w.EndsOrders() && q.standby.hasRoom(w) && q.closedTo(w.Envelope, now) == nil
}

func (q *Queue) hold(w waiting) {
	q.standby.add(w)
	q.copies.advance(w.Envelope, onStandby)
	q.standby.unheard.push(w)
}

// Sealed tells the Queue of a batch of this lane.
func (q *Queue) Sealed(batch lane.Checked) {
	if batch.Contents == nil {
		return
	}
	overhead := costOfWork(batch.Work())
	for _, e := range batch.Contents.Envelopes {
		overhead -= costOf(e)
	}
	overhead = max(overhead, 0)
	q.allowance.chargeOverhead(overhead)
	q.Carried(batch.Work())
	q.demand.all += overhead
}

// Heard tells the Queue of the envelopes in a batch that another validator sealed at stamp.
// The batch need not have been verified, since the Queue drops nothing until it has committed.
func (q *Queue) Heard(origin unit.Validator, stamp unit.Time, envelopes []*envelope.Envelope, now unit.Time) {
	q.standby.lags[origin] = max(now-max(stamp, 0), 0)
	q.standby.lastHeard = now
	q.orders.hearFrom(origin, stamp, envelopes, now)
	q.noteStuckCancels(now, envelopes...)
	q.copies.fetch(envelopes)
	for _, e := range envelopes {
		q.copies.advance(e, heard)
	}
}

// Committed tells the Queue of the envelopes that a block took, once the book has followed it.
func (q *Queue) Committed(envelopes []*envelope.Envelope) {
	q.copies.fetch(envelopes)
	for _, e := range envelopes {
		q.copies.advance(e, committed)
		if e.CancelsOnly {
			q.assure(e)
		} else {
			q.orders.blockSigners.note(accountKey(e.Account), e)
		}
	}
}

// reviewHeld drops the backups that have committed, and takes over those that the other lane has failed.
func (q *Queue) reviewHeld(now unit.Time) {
	s := &q.standby
	if s.unheard.empty() && s.uncommitted.empty() {
		return
	}
	// What came before this should be in a block that the book has followed, and so be marked as committed.
	overdueBefore := q.orders.knownUntil(q.terms.CutTime) - q.terms.LeftBehind() - commitWait
	unheardBefore := max(overdueBefore, now-hearWait-s.gossipLag(now))

	for !s.unheard.empty() && s.unheard.front().since < unheardBefore {
		w := s.unheard.pop()
		if q.copies.marksOf(w.Envelope).any((heard | committed).of(w.Envelope)) {
			s.uncommitted.push(w)
			continue
		}
		q.endHold(w)
		q.takeOver(w, now)
	}

	for !s.uncommitted.empty() {
		w := s.uncommitted.front()
		hasCommitted := q.copies.marksOf(w.Envelope).any(committed.of(w.Envelope))
		if !hasCommitted && w.since >= overdueBefore {
			break
		}
		q.endHold(s.uncommitted.pop())
		if hasCommitted {
			q.settle(&w)
		} else {
			q.takeOver(w, now)
		}
	}
}

func (q *Queue) endHold(w waiting) {
	q.standby.remove(w)
	q.copies.unmark(w.Envelope, onStandby|onStandby.ofWhole())
}

// takeOver has this lane decide on an envelope that another has failed to carry.
func (q *Queue) takeOver(w waiting, now unit.Time) {
	w.letDown = true
	q.takeUp(w, now)
}

// forgetSkipped follows the adoption of a book with that time. The Queue will not hear which envelopes the blocks
// before that took. So it stops holding those that other lanes carried before then.
func (q *Queue) forgetSkipped(cutTime unit.Time) {
	isDone := func(w waiting) bool {
		wasCarried := w.since < cutTime && q.copies.marksOf(w.Envelope).any(heard.of(w.Envelope))
		if wasCarried {
			q.endHold(w)
			q.settle(&w)
		}
		return wasCarried
	}
	s := &q.standby
	s.unheard.items = slices.DeleteFunc(s.unheard.items, isDone)
	s.uncommitted.items = slices.DeleteFunc(s.uncommitted.items, isDone)
}
