package admission

// This file is about the envelopes that the Queue keeps but does not expect to carry. Nearly all early cancels come to
// nothing, so their signatures need not be checked when they come. One is checked if and when the lane is about to
// carry it.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A shelf counts the bytes of kept envelopes. The unchecked ones have a bound of their own, so
// forgeries can crowd out only other unchecked envelopes. Those are then checked when they come.
type shelf struct{ checked, unchecked int }

// maxShelfBytes bounds each of a shelf's two counts. It is about 100,000 envelopes.
const maxShelfBytes = 16 << 20

func (s *shelf) countFor(w waiting) *int {
	if w.unchecked {
		return &s.unchecked
	}
	return &s.checked
}

func (s *shelf) hasRoom(w waiting) bool { return *s.countFor(w) < maxShelfBytes }

func (s *shelf) isFull() bool { return max(s.checked, s.unchecked) >= maxShelfBytes }

func (s *shelf) add(w waiting) { *s.countFor(w) += len(w.Raw) }

func (s *shelf) remove(w waiting) { *s.countFor(w) -= len(w.Raw) }

// Keep takes an envelope whose signature has not been checked, if the lane would only keep it
// for now. It then returns what Offer would have. Otherwise it does nothing.
// With isBacklog the validator has no time for the envelope, unless it ends an open order.
func (q *Queue) Keep(e *envelope.Envelope, isBacklog bool, now unit.Time) (kept bool, verdict error) {
	w := waiting{Envelope: e, since: now, unchecked: true, isBacklog: isBacklog}
	way, verdict := q.route(w, now)
	if way != early || endsAccountsOrders(e) {
		return false, nil
	}
	q.enter(w, way, now)
	return true, verdict
}

// endsAccountsOrders reports whether e has a cancel that names no order or client ID.
// Only its account's newest is kept, so a forgery must not be taken for that.
func endsAccountsOrders(e *envelope.Envelope) bool {
	return slices.ContainsFunc(e.Actions, func(a envelope.Action) bool {
		return a.Kind.IsCancel() && a.Kind != envelope.Cancel && a.Kind != envelope.Shrink && a.Kind != envelope.CancelByClientID
	})
}

// Due is an envelope that was kept unchecked, and that the lane should now carry.
type Due struct{ waiting }

// HasDue reports whether TakeDue would return anything.
func (q *Queue) HasDue() bool { return len(q.due) > 0 }

// TakeDue removes the envelopes that wait for their signatures to be checked. The caller gives the good ones to Resume.
func (q *Queue) TakeDue() []Due {
	due := q.due
	q.due = nil
	return due
}

// Resume takes back an envelope from TakeDue whose signature is good.
func (q *Queue) Resume(d Due, now unit.Time) {
	d.unchecked = false
	q.takeUp(d.waiting, now)
}

// takeUp decides afresh on an envelope that was kept.
func (q *Queue) takeUp(w waiting, now unit.Time) {
	way, _ := q.routeOwn(w, now)
	if w.unchecked && way.entersTheLane() {
		q.due = append(q.due, Due{w})
		return
	}
	// Its sender has tried several validators meanwhile, and each would carry its copy as soon as it saw the order.
	retry := w
	retry.since = now
	if way.entersTheLane() && !w.letDown && !w.isOwed && q.isEarlyRetry(retry, q.copies.marksOf(w.Envelope), now) {
		w, way = retry, heldRetry
	}
	q.enter(w, way, now)
}
