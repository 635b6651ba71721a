package admission

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxTroubleAge is the age beyond which an order from a halt or an overload does not enter the lane.
	// Traders send shed orders again, often after they have sent the cancel, which is then that much later.
	maxTroubleAge = 750 * unit.Millisecond

	// maxCancelOnlyAge is the same for an order from while blocks were cancel-only. That often
	// lasts only a second or two, and the shipped clients go on offering an order for this long.
	maxCancelOnlyAge = 5 * unit.Second

	// The chain has halted if for maxSilence it has had no cut, and this validator has not heard from a quorum.
	// That shows long before the ledger's halt gap has passed, and before a cancel that is stuck meanwhile is 2 s old.
	// Faulty validators can make a gap between cuts, but they are too few to silence a quorum.
	maxSilence = budget.MaxSilence

	// commitTime is how long a cut may take to commit, if it reads a backlog.
	commitTime = 1500 * unit.Millisecond

	// drainedAfter is how long no cancel from a halt must have come, before the sockets are taken to hold no more.
	drainedAfter = 500 * unit.Millisecond

	// While the backlog of a silence commits, orders are held for usualHold, and then only while cancels from the silence
	// still enter some lane. Cuts read the lanes level, so the cancels that entered them meanwhile go first.
	usualHold = 2 * drainedAfter

	// A validator is unsettled for settleTime after it has started, or has been out of touch with a quorum. That is for
	// the others to come back, and for all to read their sockets. It stays so, up to longestSettling, until
	// a later cut has committed and no more cancels from that time come.
	settleTime      = 3 * unit.Second
	longestSettling = 15 * unit.Second

	// Useful cancels that are lateCancelAge old when they come have waited somewhere. They count as backed up if
	// that is so for most accounts and for leastLateAccounts, since a few may just have slow clocks, or be lying.
	lateCancelAge     = 1500 * unit.Millisecond
	leastLateAccounts = 8
	maxTimedAccounts  = 1 << 12

	// A validator's sockets may hold a backlog for backlogTime after an overload or a halt.
	backlogTime = 5 * unit.Second

	// A validator that has had no tick for maxTroubleAge was frozen. It has read what came meanwhile within thawTime.
	thawTime = 2 * unit.Second
)

// trouble remembers the lane's last halt or overload. What traders sent meanwhile may wait in the
// validator's sockets, where the Queue cannot see it, and come out long after all looks well again.
type trouble struct {
	// until is the last moment at which the chain was halted, or the lane was stalled or overloaded.
	until unit.Time
	// cancelOnlyUntil is the last moment at which blocks were cancel-only, or the lane held orders back.
	cancelOnlyUntil unit.Time
	// haltedUntil is the last moment at which the chain was halted.
	haltedUntil unit.Time
	// deafSince and deafUntil bound the last time in which the validator was frozen, and read no socket.
	deafSince, deafUntil unit.Time
	// firstTick is when the validator started.
	firstTick unit.Time
	// lastBlock is when this validator learnt of the newest block with a cut.
	lastBlock unit.Time
	// quorumHeard is the time since which a quorum has been heard from, or 0 if none ever has.
	quorumHeard unit.Time
	// silentUntil is the last moment at which the chain was halted for want of a quorum, or 0.
	silentUntil unit.Time
	// lastStuckCancel is when a cancel last came, here or in another lane, that had been signed by then.
	lastStuckCancel unit.Time
	// lastHaltCancel is when a useful cancel last came that had been signed by haltedUntil.
	lastHaltCancel unit.Time
	// outOfTouchUntil is the last moment at which a quorum was silent, or had yet to be heard from for the first time.
	outOfTouchUntil unit.Time
	// lastOutOfTouchCancel is when a useful cancel last came that had been signed by then.
	lastOutOfTouchCancel unit.Time

	// cameLate says, of each account that has sent a useful cancel since the last report, whether its last was late.
	cameLate map[unit.Address]bool
}

// isLongAgo reports whether a time is further back than the gap between two cuts that counts as a halt.
func (q *Queue) isLongAgo(t, now unit.Time) bool { return q.haltGap > 0 && t != 0 && now-t > q.haltGap }

// stalled reports whether blocks have long taken nothing of what this lane has sealed, or have left old batches behind.
// A block that was slow to commit, but took all that it could have, ends a stall. Otherwise slow blocks would carry no orders.
func (q *Queue) stalled(now unit.Time) bool {
	if !q.isLongAgo(q.terms.Pending, now-commitTime) {
		return false
	}
	return q.terms.LeftBehind() > budget.FreshReportAge || now-q.trouble.lastBlock > q.haltGap+commitTime
}

// unsettled reports whether cancels from a time when this validator was out of touch may still be on their way.
func (q *Queue) unsettled(now unit.Time) bool {
	q.noteTrouble(now)
	inTouchFor := now - q.trouble.outOfTouchUntil
	cancelsStillCome := now-q.trouble.lastOutOfTouchCancel < drainedAfter
	haltGoesOn := q.terms.CutTime < q.trouble.outOfTouchUntil
	return inTouchFor < settleTime || (cancelsStillCome || haltGoesOn) && inTouchFor < longestSettling
}

// Overloaded reports whether the lane is offered far more than it has room for.
func (q *Queue) Overloaded() bool { return !q.isPatient() && q.pace.overloaded(q.terms) }

// HeardQuorum tells the Queue that validators with a quorum of the power have all been heard from since that time.
func (q *Queue) HeardQuorum(since, now unit.Time) {
	// A validator that was itself frozen must notice the silence before this news ends it.
	q.noteTrouble(now)
	q.trouble.quorumHeard = since
}

// quorumIsSilent reports whether the chain has halted for want of a quorum.
func (q *Queue) quorumIsSilent(now unit.Time) bool {
	if q.haltGap == 0 || q.trouble.quorumHeard == 0 {
		return false
	}
	return now-max(q.trouble.quorumHeard, q.terms.CutTime) > maxSilence
}

// Halted reports whether blocks have stopped, as far as this validator can tell.
func (q *Queue) Halted(now unit.Time) bool {
	return q.quorumIsSilent(now) || q.isLongAgo(q.terms.CutTime, now)
}

// gapIsAHalt reports whether the next cut is sure to come more than the halt gap after the last.
func (q *Queue) gapIsAHalt(now unit.Time) bool { return q.isLongAgo(q.terms.CutTime, now-commitTime) }

// awaitsSilentValidators reports whether makers' cancels may be stuck in the sockets of validators that fell silent.
// That lasts until a cut has committed that came after they had had time to read them.
//
// It protects makers in a halt that is too short to make blocks cancel-only.
func (q *Queue) awaitsSilentValidators() bool {
	return q.trouble.silentUntil != 0 && q.terms.CutTime < q.trouble.silentUntil+drainedAfter
}

// noteStuckCancels follows the coming of envelopes, in any lane.
func (q *Queue) noteStuckCancels(now unit.Time, envelopes ...*envelope.Envelope) {
	wasStuck := func(e *envelope.Envelope) bool { return e.SignedAt() <= q.trouble.silentUntil && e.EndsOrders() }
	if q.awaitsSilentValidators() && slices.ContainsFunc(envelopes, wasStuck) {
		q.trouble.lastStuckCancel = now
	}
}

// socketsMayHoldCancels reports whether the validators that were silent may still be reading what they were sent.
func (t *trouble) socketsMayHoldCancels(now unit.Time) bool {
	return now < t.silentUntil+usualHold || now < t.lastStuckCancel+drainedAfter
}

// mayAwaitReset reports whether the validator has no book, and cannot see that others are trading. They may have none either.
// Their blocks are then empty until the one that resets the book, which voids all that was signed before it.
func (q *Queue) mayAwaitReset(now unit.Time) bool {
	if q.orders.hasBook || q.haltGap == 0 {
		return false
	}
	return q.terms.CutTime < q.trouble.firstTick || now-q.terms.CutTime > maxSilence
}

func (q *Queue) noteTrouble(now unit.Time) {
	silent := q.quorumIsSilent(now)
	if silent {
		q.trouble.silentUntil = now
	}
	if silent || q.trouble.quorumHeard == 0 {
		q.trouble.outOfTouchUntil = now
	}
	if q.Halted(now) {
		q.trouble.haltedUntil = now
	}
	if q.gapIsAHalt(now) || q.Overloaded() || q.stalled(now) {
		q.trouble.until = now
	}
	if q.terms.CancelOnly || q.awaitsSilentValidators() {
		q.trouble.cancelOnlyUntil = now
	}
}

// heldUpOrders reports whether w has orders that are too old to carry. Their owners have often
// cancelled them since, at validators that no longer wait for them.
//
// The time that they have waited here always counts. The time since they were signed counts only if
// that was before the trouble had ended, since otherwise a trader whose clock is slow could never trade.
// There may have been any trouble before the validator's start.
func (t *trouble) heldUpOrders(w waiting, now unit.Time) bool {
	signed := w.SignedAt()
	fromTrouble := signed <= t.until && now-signed > maxTroubleAge
	fromCancelOnly := signed <= max(t.cancelOnlyUntil, t.firstTick) && now-signed > maxCancelOnlyAge
	if !fromTrouble && !fromCancelOnly && now-w.since <= MaxPlacementWait {
		return false
	}
	return PlacesOrders(w.Envelope)
}

func (q *Queue) noteDeafness(now unit.Time) {
	if q.lastTick != 0 && now-q.lastTick > maxTroubleAge {
		q.trouble.deafSince, q.trouble.deafUntil = q.lastTick, now
	}
}

// dated corrects the date of a request that the gate has dated by its reading, if it may have lain in a socket since a freeze.
func (q *Queue) dated(e *envelope.Envelope, now unit.Time) *envelope.Envelope {
	if e.Signed == 0 {
		return e
	}
	if q.noteDeafness(now); now-q.trouble.deafUntil > thawTime {
		return e
	}
	dated := *e
	dated.Signed = min(e.Signed, q.trouble.deafSince)
	return &dated
}

// noteUsefulCancel follows the coming of an envelope that cancels an open order.
func (t *trouble) noteUsefulCancel(e *envelope.Envelope, now unit.Time) {
	signed := e.SignedAt()
	if signed <= t.haltedUntil {
		t.lastHaltCancel = now
	}
	if signed <= t.outOfTouchUntil {
		t.lastOutOfTouchCancel = now
	}
	if len(t.cameLate) < maxTimedAccounts {
		t.cameLate[e.Account] = now-signed > lateCancelAge
	}
}

// cancelsStillCome reports whether the sockets seem to hold more useful cancels from the last halt.
func (t *trouble) cancelsStillCome(now unit.Time) bool { return now-t.lastHaltCancel < drainedAfter }

// cancelsComeLate reports whether useful cancels have been waiting on their way here since the last report.
//
// Traders choose their nonces. So the validator believes them only if it has reason to be slow in reading.
func (t *trouble) cancelsComeLate(coresAreFull bool, now unit.Time) bool {
	if !coresAreFull && now-t.until > backlogTime {
		return false
	}
	var late int
	for _, isLate := range t.cameLate {
		if isLate {
			late++
		}
	}
	return late >= leastLateAccounts && 2*late > len(t.cameLate)
}
