package admission

// This file has each envelope carried once, although its trader sends it to several validators. That does not go for
// one with a cancel, which is never held: by the time that the other lane is seen to have failed, a taker may have passed it.
//
// For each account the lanes have a rank, on which all validators agree. A validator that finds that
// it and a higher lane have carried the same envelope holds back one more of the account's, on trial.
// If another lane carries that one too, the trader evidently sends there, and this validator becomes
// the account's standby. A liar who only echoes this lane cannot pass the trial.
//
// An envelope that is on trial, or that another lane has shown and not committed, can be overtaken by its account's
// later ones. So an account's envelopes are sure to keep their order only while no other lane carries any of them.
//
// Who stands by does not depend on who was first, or on how fast the network is. And a standby waits for as
// long as the other lane's batches are taking to get here. So a slow network does not make more copies.

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// hearWait is how long a held envelope waits to be heard in another lane, beyond the time that
	// the batches of that lane now take to get here. It covers the trader's longer way to that validator,
	// a short queue there, and the sealing of the batch.
	hearWait = 450 * unit.Millisecond

	// commitWait is how much later than a held envelope the batches must be that the book has followed,
	// before this validator gives up on the other lane. Blocks take the oldest first, so this bounds
	// every hold, whatever the other lane does.
	commitWait = 750 * unit.Millisecond

	// An honest lane sheds placements too. So a standby gives an account up only if that lane has carried nothing for patience.
	patience = 5 * unit.Second

	// After an account has been given up, its next trial waits for a pause that doubles each time, within
	// these bounds. So a liar who echoes this lane can delay few envelopes by having them put on trial.
	leastTrialPause = 500 * unit.Millisecond
	mostTrialPause  = 64 * unit.Second

	// An account is forgotten after accountMemory with no news. Beyond maxSharedAccounts, copies are carried.
	accountMemory     = 300 * unit.Second
	maxSharedAccounts = 1 << 17
)

// standby holds the envelopes that another lane is relied on to carry.
type standby struct {
	shelf
	unheard     []hold
	uncommitted fifo[waiting] // those that have been heard in another lane

	accounts map[unit.Address]*sharedAccount
	sweptAt  unit.Time

	// lags is how long after its sealing each lane's last batch was heard here.
	lags      map[unit.Validator]unit.Time
	lastHeard unit.Time // of any lane
}

// A hold is an envelope that some lane is expected to carry.
type hold struct {
	waiting
	by unit.Validator
}

// A sharedAccount is one whose envelopes another lane seems to get too.
type sharedAccount struct {
	role role
	// primary is the lane that was last seen to carry one of the account's envelopes, at seenAt.
	primary unit.Validator
	seenAt  unit.Time

	trialPause unit.Time
	nextTrial  unit.Time
}

// A role is what this validator does with an account's envelopes.
type role uint8

const (
	carrying      role = iota
	awaitingTrial      // it carries them, but will hold the next that is fit for a trial
	inTrial            // it carries them, but holds one
	standingBy
)

func newStandby() standby {
	return standby{
		accounts: map[unit.Address]*sharedAccount{},
		lags:     map[unit.Validator]unit.Time{},
	}
}

// outranks reports whether one lane rather than another should carry an account's envelopes.
// Each account ranks the lanes in its own order, which spreads the work.
func outranks(one, other unit.Validator, account unit.Address) bool {
	seed := key(binary.LittleEndian.Uint64(account[:]) ^ binary.BigEndian.Uint64(account[len(account)-8:]))
	rank := func(v unit.Validator) key { return orderKey(seed|1<<63, unit.ID(v)) }
	return rank(one) > rank(other)
}

func (s *standby) standsBy(account unit.Address) bool {
	a := s.accounts[account]
	return a != nil && a.role == standingBy
}

// noteDuplicate follows the news that a higher lane carries an envelope which this one carries too.
func (s *standby) noteDuplicate(account unit.Address, by unit.Validator, now unit.Time) {
	a := s.accounts[account]
	if a == nil && len(s.accounts) < maxSharedAccounts {
		a = new(sharedAccount)
		s.accounts[account] = a
	}
	if a != nil && (a.role == carrying || a.role == awaitingTrial) {
		a.role = awaitingTrial
		a.primary = by
		a.seenAt = now
	}
}

// noteProof follows the news that another lane carries an envelope which this one has only held.
func (s *standby) noteProof(account unit.Address, by unit.Validator, wasOnTrial bool, now unit.Time) {
	a := s.accounts[account]
	if a == nil {
		return
	}
	if wasOnTrial {
		a.role = standingBy
		a.trialPause /= 2
	}
	if a.role == standingBy {
		a.primary = by
		a.seenAt = now
	}
}

// giveUp has this lane carry an account's envelopes again.
func (s *standby) giveUp(account unit.Address, now unit.Time) {
	a := s.accounts[account]
	if a == nil || (a.role != standingBy && a.role != inTrial) {
		return
	}
	a.role = carrying
	a.trialPause = min(max(2*a.trialPause, leastTrialPause), mostTrialPause)
	a.nextTrial = now + a.trialPause
}

// isFitForTrial reports whether to hold an envelope that would otherwise go that way.
func (q *Queue) isFitForTrial(w waiting, way route, now unit.Time) bool {
	a := q.standby.accounts[w.Account]
	if a == nil || a.role != awaitingTrial || now < a.nextTrial || !q.mayHold(w) {
		return false
	}
	copyingHasStopped := now-a.seenAt > patience // as it does after a failover
	return way == ordinary && !copyingHasStopped && !q.copies.marksOf(w.Envelope).any(heard)
}

func (q *Queue) beginTrial(w waiting) {
	w.isTrial = true
	q.standby.accounts[w.Account].role = inTrial
	q.copies.mark(w.Envelope, onTrial)
	q.hold(w)
}

func (q *Queue) mayHold(w waiting) bool { return !w.EndsOrders() && q.standby.hasRoom(w) }

func (q *Queue) hold(w waiting) {
	s := &q.standby
	s.add(w)
	before := q.copies.advance(w.Envelope, onStandby)
	if before.any(heard.of(w.Envelope)) {
		s.uncommitted.push(w)
		return
	}
	h := hold{waiting: w}
	if a := s.accounts[w.Account]; a != nil {
		h.by = a.primary
	}
	s.unheard = append(s.unheard, h)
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
	s := &q.standby
	s.lags[origin] = max(now-max(stamp, 0), 0)
	s.lastHeard = now
	q.orders.hearFrom(origin, stamp, envelopes, now)
	q.copies.fetch(envelopes)
	for _, e := range envelopes {
		before := q.copies.advance(e, heard)
		switch {
		case before.any(carried) && outranks(origin, q.self, e.Account):
			s.noteDuplicate(e.Account, origin, now)
		case before.any(onStandby) && !before.any(carried):
			s.noteProof(e.Account, origin, before.any(onTrial), now)
		}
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
			q.orders.noteSigner(e)
		}
	}
}

// reviewHeld drops the held envelopes that have committed, and takes over those that the other lane has failed.
func (q *Queue) reviewHeld(now unit.Time) {
	s := &q.standby
	// What came before this should be in a block that the book has followed, and so be marked as committed.
	overdueBefore := q.orders.knownUntil(q.terms.CutTime) - q.terms.leftBehind() - commitWait
	// If no lane at all is heard, the fault is more likely this validator's.
	silence := now - s.lastHeard

	q.reviewUnheardIf(now, func(h hold) bool {
		return h.since < overdueBefore || now-h.since > hearWait+max(s.lags[h.by], silence, 0)
	})

	for !s.uncommitted.empty() {
		w := s.uncommitted.front()
		hasCommitted := q.copies.marksOf(w.Envelope).any(committed.of(w.Envelope))
		if !hasCommitted && w.since >= overdueBefore {
			break
		}
		q.endHold(s.uncommitted.pop())
		if !hasCommitted {
			s.giveUp(w.Account, now)
			q.takeOver(w, now)
		}
	}

	// The next envelope of an account that has been given up enters the lane at once, and must not overtake these.
	q.reviewUnheardIf(now, func(h hold) bool { return !h.isTrial && !s.standsBy(h.Account) })
}

// reviewUnheardIf decides, in their order, on the held envelopes for which the wait to be heard is over.
func (q *Queue) reviewUnheardIf(now unit.Time, isOver func(hold) bool) {
	var due []waiting
	q.standby.unheard = slices.DeleteFunc(q.standby.unheard, func(h hold) bool {
		isDue := isOver(h)
		if isDue {
			due = append(due, h.waiting)
		}
		return isDue
	})
	for _, w := range due {
		q.reviewUnheard(w, now)
	}
}

// reviewUnheard decides on a held envelope that the other lane should have carried by now.
func (q *Queue) reviewUnheard(w waiting, now unit.Time) {
	s := &q.standby
	if q.copies.marksOf(w.Envelope).any((heard | committed).of(w.Envelope)) {
		q.awaitCommit(w, now)
		return
	}
	q.endHold(w)
	a := s.accounts[w.Account]
	if a != nil && (w.isTrial || (a.role == standingBy && now-a.seenAt > patience)) {
		s.giveUp(w.Account, now)
	}
	// When the network is full, the other lane has most likely shed the envelope, as this one would.
	// But this lane had room for one that it put on trial.
	wasShed := q.pace.networkIsFull(q.terms) && !protectsAccount(w.Envelope) && !w.isTrial
	if !wasShed {
		q.takeOver(w, now)
	}
}

func (q *Queue) awaitCommit(w waiting, now unit.Time) {
	s := &q.standby
	s.uncommitted.push(w)
	// A trial is passed too if this validator learned of the envelope only from a block.
	if a := s.accounts[w.Account]; w.isTrial && a != nil && a.role == inTrial {
		s.noteProof(w.Account, a.primary, true, now)
	}
}

func (q *Queue) endHold(w waiting) {
	q.standby.remove(w)
	q.copies.unmark(w.Envelope, heldMarks)
}

// takeOver has this lane decide on an envelope that another has failed to carry.
func (q *Queue) takeOver(w waiting, now unit.Time) {
	w.letDown = true
	q.takeUp(w, now)
}

// forgetSkipped follows the adoption of a book with that time. The Queue will not hear which envelopes the blocks
// before that took. So it stops holding those that other lanes carried before then.
func (q *Queue) forgetSkipped(cutTime unit.Time) {
	s := &q.standby
	s.uncommitted.items = slices.DeleteFunc(s.uncommitted.items, func(w waiting) bool {
		isDone := w.since < cutTime
		if isDone {
			q.endHold(w)
		}
		return isDone
	})
}

// sweep forgets the accounts of which there has long been no news, if it is time to.
func (s *standby) sweep(now unit.Time) {
	if now-s.sweptAt < accountMemory/4 {
		return
	}
	s.sweptAt = now
	maps.DeleteFunc(s.accounts, func(_ unit.Address, a *sharedAccount) bool { return now-a.seenAt > accountMemory })
}
