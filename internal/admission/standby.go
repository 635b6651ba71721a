package admission

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// hearWait is how long a held envelope waits to be heard in another lane. It waits longer
	// by the time that batches now take to be verified here, up to maxVerifyWait.
	hearWait      = 500 * unit.Millisecond
	maxVerifyWait = 750 * unit.Millisecond

	// commitWait is how much later than a held envelope the batches must be that blocks have
	// taken, before this validator gives up on the other lane. Blocks take the oldest first.
	commitWait = 750 * unit.Millisecond

	// ownMemory is how long the lane remembers when it sealed an envelope, at least.
	ownMemory = 2 * unit.Second

	// Beyond these bounds, envelopes are carried instead of held.
	maxHeldBytes       = 64 << 20
	maxCoveredAccounts = 1 << 17
)

// standby holds the envelopes that another lane is relied on to carry.
type standby struct {
	held      []waiting
	heldBytes int

	// covered is the accounts whose envelopes another lane has been seen to carry sooner.
	covered map[unit.Address]struct{}
	// verifyWait is how long batches have lately waited here to be verified.
	verifyWait unit.Time

	// newer and older are two generations of what this lane has lately done with envelopes.
	newer, older map[unit.Fingerprint]history
	agedAt       unit.Time
}

// history is what this lane did with one envelope.
type history struct {
	sealedAt unit.Time // or 0 if it has not been sealed
	gaveUp   bool      // it was held, and the other lane failed
}

func newStandby() standby {
	return standby{
		covered: map[unit.Address]struct{}{},
		newer:   map[unit.Fingerprint]history{},
		older:   map[unit.Fingerprint]history{},
	}
}

func (s *standby) hasRoom() bool { return s.heldBytes < maxHeldBytes }

func (s *standby) covers(account unit.Address) bool {
	_, covered := s.covered[account]
	return covered
}

func (s *standby) hold(e *envelope.Envelope, now unit.Time) {
	s.held = append(s.held, waiting{e, now})
	s.heldBytes += len(e.Raw)
}

func (s *standby) historyOf(e *envelope.Envelope) history {
	if h, ok := s.newer[e.Fingerprint]; ok {
		return h
	}
	return s.older[e.Fingerprint]
}

func (s *standby) gaveUpOn(e *envelope.Envelope) bool { return s.historyOf(e).gaveUp }

// Sealed tells the Queue of a batch of this lane.
func (q *Queue) Sealed(batch lane.Checked, now unit.Time) {
	if batch.Contents == nil {
		return
	}
	overhead := costOfWork(batch.Work())
	for _, e := range batch.Contents.Envelopes {
		overhead -= costOf(e)
		q.standby.newer[e.Fingerprint] = history{sealedAt: now}
	}
	overhead = max(overhead, 0)
	q.allowance.chargeOverhead(overhead)
	q.traffic.note(batch.Contents.Envelopes)
	q.demand.all += overhead
}

// Heard tells the Queue of the envelopes in another lane's sound batch, which reached this validator at received.
//
// If the batch was here before this lane had sealed its own copy, then the other validator had the
// envelope from the trader, and sooner. This one then stands by for that account. A liar cannot
// bring that about by repeating this lane's envelopes, since it gets them only after they are sealed.
func (q *Queue) Heard(envelopes []*envelope.Envelope, received, now unit.Time) {
	s := &q.standby
	s.verifyWait += (min(now-received, maxVerifyWait) - s.verifyWait) / 16
	q.traffic.note(envelopes)
	q.copies.raise(envelopes, heard)
	q.orders.hear(now, envelopes...)
	for _, e := range envelopes {
		if s.historyOf(e).sealedAt > received && len(s.covered) < maxCoveredAccounts {
			s.covered[e.Account] = struct{}{}
		}
	}
}

// Committed tells the Queue of the envelopes that a committed block took.
func (q *Queue) Committed(envelopes []*envelope.Envelope) {
	q.copies.raise(envelopes, committed)
}

// Tick does what depends on the passing of time. Call it several times a second.
func (q *Queue) Tick(now unit.Time) {
	q.orders.expire(q.terms.CutTime)
	q.orders.forgive(now)
	q.traffic.measure(now)
	q.noteTrouble(now)
	s := &q.standby
	if now-s.agedAt > ownMemory {
		s.agedAt = now
		clear(s.older)
		s.newer, s.older = s.older, s.newer
	}
	// In a halt both lists only grow, and the processor is needed for the large match that will end it.
	// Few orders are heard of then, and the first blocks after it are cancel-only, so it is safe to wait.
	nothingNew := q.chainIsHalted(now) && now-q.orders.lastHeard > 2*lookInterval
	if nothingNew && now-q.reviewedAt < haltReviewInterval {
		return
	}
	q.reviewedAt = now
	q.reviewHeld(now)
	q.reviewEarly(now)
}

// reviewHeld drops the held envelopes that have committed, and takes over those that the other lane has failed.
func (q *Queue) reviewHeld(now unit.Time) {
	s := &q.standby
	// Blocks have taken what reached the validators before this time.
	takenUntil := q.terms.CutTime
	if q.terms.Pending != 0 {
		takenUntil = min(takenUntil, q.terms.Pending)
	}
	var failed []*envelope.Envelope
	s.held = slices.DeleteFunc(s.held, func(w waiting) bool {
		if now-w.since < hearWait {
			return false
		}
		state := q.copies.stateOf(w.Envelope)
		unheard := state == unseen && now-w.since > hearWait+s.verifyWait
		uncommitted := state == heard && takenUntil-w.since > commitWait
		if unheard || uncommitted {
			failed = append(failed, w.Envelope)
		} else if state != committed {
			return false
		}
		s.heldBytes -= len(w.Raw)
		return true
	})
	for _, e := range failed {
		delete(s.covered, e.Account)
		s.newer[e.Fingerprint] = history{gaveUp: true}
		way, _ := q.routeOwn(e, now) // the sender has had its answer already
		q.enter(e, way, now)
	}
}
