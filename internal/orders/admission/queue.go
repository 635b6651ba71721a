package admission

import (
	"sync/atomic"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// MaxPlacementWait is how long a placement may wait here before it is dropped. Its owner may have
	// sent the cancel to another validator, which knows of no such order.
	MaxPlacementWait = 5 * unit.Second

	// maxCancelWait is how long urgent envelopes may wait before the lane reports that they are backed up.
	maxCancelWait = 400 * unit.Millisecond

	// maxUrgentBytes bounds the urgent envelopes that wait. It is about a million of them.
	maxUrgentBytes = 256 << 20
)

// The refusals.
var (
	ErrNoRoom = refusal.Errorf(refusal.Overloaded,
		"this validator is busy, and has no room for more of the account's orders: "+
			"wait a second, or send to another; cancels of open orders always pass")

	ErrPlacementsShed = refusal.Errorf(refusal.PlacementsShed,
		"the cancels were received, but there is no room for the rest of the envelope: "+
			"send the same bytes again in a second, or to another validator; do not sign the rest again, since it may yet be placed")

	// ErrCancelsShelved is no refusal. The lane keeps the cancels, and carries them if the earlier one turns out to have failed.
	ErrCancelsShelved = refusal.Errorf(refusal.UnknownOutcome,
		"this validator is short of room, and has lately passed on a like cancel of the account's; "+
			"it has kept these cancels and nothing else of the envelope, but they may commit late, so send it to another too")

	errStalled = refusal.Errorf(refusal.Overloaded,
		"blocks are not taking what this validator has passed on, so it takes only cancels of open orders until one does")

	errNoQuorum = refusal.Errorf(refusal.Overloaded,
		"a third of the validators have long been silent and may hold makers' cancels, so only cancels are taken until they are back")

	errNoBook = refusal.Errorf(refusal.Overloaded,
		"trading has stopped and this validator has no book, so a reset may void whatever is signed now; "+
			"only cancels are taken until trading resumes")

	errCancelOnly = refusal.Errorf(refusal.Overloaded,
		"blocks are cancel-only, for up to 10 s after a halt or while cancels are backed up: "+
			"only post-only orders are taken, so send it again in a second")

	errHeldUp = refusal.Errorf(refusal.Overloaded,
		"the order was held up by a halt or an overload, and may have been cancelled since: "+
			"sign it again, and check your clock")

	errCommitted = refusal.Errorf(refusal.Replayed, "a committed block has already taken that very envelope")

	errHasIt = refusal.Errorf(refusal.Replayed, "this validator has already received that very envelope")
)

// Terms is what the newest committed block means for this lane.
type Terms struct {
	// Rate is this lane's share of the Total. Both are work a second.
	Rate, Total unit.Work
	// Backlog is the work that this lane has taken, and that has not committed. TotalBacklog is as much of all lanes' as counts.
	Backlog, TotalBacklog unit.Work
	// Window is the TotalBacklog at which lanes stop taking placements; see budget.Window. With 0 there is no such bound.
	Window unit.Work
	// InHiccup says that blocks have stopped for a moment, or are taking what came meanwhile.
	InHiccup bool
	// ReceiptsAreLate says that a cancel in this lane has waited in vain to be assured, and still waits.
	ReceiptsAreLate bool
	// IsLevel says that the validator started with a saved book, and that the others' books are not well beyond its ledger.
	IsLevel bool
	// CoresAreFull says that the validator has no processor time to spare.
	CoresAreFull bool
	// Room is the part of the lane's credit that it has not spent.
	Room       unit.Work
	CancelOnly bool
	CutTime    unit.Time
	// Pending is the stamp of the lane's oldest batch that has not committed, or 0 if there is none.
	Pending unit.Time
}

// LeftBehind is how old the lane's oldest batch was that the block did not take.
func (t Terms) LeftBehind() unit.Time {
	if t.Pending == 0 {
		return 0
	}
	return max(t.CutTime-t.Pending, 0)
}

// A Queue holds envelopes on their way into the lane.
type Queue struct {
	haltGap  unit.Time
	terms    Terms
	trouble  trouble
	outage   outage
	lastTick unit.Time

	pace       pace
	patience   patience
	allowance  allowance
	safeguards allowance
	window     window
	cancels    cancelBucket
	demand     demand
	orders     *openOrders
	copies     *copies
	keysAtTick atomic.Pointer[table] // that of the orders, for Expect

	urgent   turns
	ordinary inOrder
	early    earlyCancels
	standby  standby
	retries  retries
	due      []Due
	fates    fates

	premature prematureCancels
}

// waiting is an envelope in the Queue.
type waiting struct {
	*envelope.Envelope
	since     unit.Time // when it came
	behind    cost      // all that the allowance had been charged by then
	unchecked bool      // Its signature has not been checked, so it may only be kept.
	isBacklog bool      // It is refused room as in an overload.
	letDown   bool      // It was held, and the other lane failed.
	isOwed    bool      // An earlier Queue took it, and may have had it called received.
	isFinal   bool      // Nothing more of it may be shed.
	isAwaited bool      // It has more than cancels, and its Fate is not settled.
}

// New returns an empty Queue for a validator's lane. It admits nothing until it has Terms.
// HaltGap and nonceBehind are those of the genesis.
func New(haltGap, nonceBehind unit.Time) *Queue {
	q := &Queue{
		haltGap:    haltGap,
		trouble:    trouble{cameLate: map[unit.Address]bool{}},
		allowance:  newAllowance(),
		safeguards: newAllowance(),
		window:     window{newAllowance()},
		orders:     newOpenOrders(nonceBehind),
		copies:     newCopies(),
		urgent:     newTurns(),
		standby:    standby{lags: map[unit.Validator]unit.Time{}},
		retries:    retries{held: map[unit.Address][]waiting{}},
		ordinary:   inOrder{byAccount: map[unit.Address]int{}},
		early:      newEarlyCancels(),
		fates:      newFates(),
	}
	q.orders.appeared = q.early.wake
	return q
}

// Check returns the verdict that Offer would now give e, or nil if Offer would take some
// of it. It spares the caller the check of a signature.
func (q *Queue) Check(e *envelope.Envelope, now unit.Time) error {
	way, verdict := q.route(waiting{Envelope: q.dated(e, now), since: now}, now)
	if way == refused {
		q.noteOffered(e)
	}
	if way == refused || way == redundant {
		return verdict
	}
	return nil
}

// Offer takes a verified envelope, or refuses it. With ErrPlacementsShed or ErrCancelsShelved it has taken the cancels.
func (q *Queue) Offer(e *envelope.Envelope, now unit.Time) error {
	if !e.HasCancel() {
		q.releaseRetries(e.Account, now)
	}
	e = q.dated(e, now)
	w := waiting{Envelope: e, since: now}
	way, verdict := q.route(w, now)
	if way.takesAll() {
		q.await(&w)
	}
	if way.entersTheLane() && q.Appraise(e) != EndsNothing {
		q.trouble.noteUsefulCancel(e, now)
	}
	q.noteStuckCancels(now, e)
	q.enter(w, way, now)
	return verdict
}

// earn brings the lane's rates up to date.
func (q *Queue) earn(now unit.Time) {
	q.allowance.earn(q.pace.rate(q.terms), now)
	q.window.earn(q.terms.windowRate(), now)
	q.safeguards.earn(q.terms.safeguardsRate(), now)
	q.cancels.earn(q.terms.Rate, now)
}

// enter sends an envelope on its way.
func (q *Queue) enter(w waiting, way route, now unit.Time) {
	if !way.takesAll() {
		q.drop(&w)
	}
	switch way {
	case redundant:
		return
	case held:
		q.hold(w)
		return
	case heldRetry:
		q.holdRetry(w)
		return
	}
	// What another lane has shed was counted there. Counting it again would make copies look like an overload.
	if !w.letDown || way.entersTheLane() {
		q.noteOffered(w.Envelope)
	}
	switch way {
	case refused:
		return
	case early:
		q.keepEarly(w, now)
		return
	case inTwoParts:
		q.enter(w, ordinary, now)
		w.Envelope, w.isAwaited = w.WithoutPlacements(), false
	case urgentCancelsOnly, ordinaryCancelsOnly:
		w.Envelope = w.WithoutPlacements()
	}
	if way.isUrgent() {
		q.chargePriority(w.Envelope, now)
	}
	if w.HasCancel() {
		q.demand.cancels += costOf(w.Envelope)
	}
	if before := q.markQueued(w.Envelope); before.any(fallsShort) && !w.CancelsOnly {
		q.copies.unmark(w.Envelope, fallsShort)
	}
	q.orders.hear(now, w.Envelope)
	if way.isUrgent() {
		q.allowance.takeUrgent(w.Envelope)
		q.window.takeUrgent(w.Envelope)
		q.urgent.push(w, now)
		return
	}
	mustPassItsOrders := protectsAccount(w.Envelope) && q.ordersWaitLong(now) // Liquidations do not wait.
	w.behind = q.allowance.taken
	q.allowance.take(w.Envelope)
	q.window.take(w.Envelope)
	if takesTurns(w.Envelope) && !q.ordinary.hasAccount(w.Account) || mustPassItsOrders {
		q.giveTurn(w, now)
	} else {
		q.ordinary.push(w)
	}
}

// giveTurn lets an ordinary envelope take its turn among the cancels, so that no pile of those can hold it up.
func (q *Queue) giveTurn(w waiting, now unit.Time) {
	w.isFinal = true
	q.allowance.release(w.Envelope)
	q.urgent.push(w, now)
}

// Next removes the envelope that should enter the lane now. It returns nil if there is
// none, if the lane's rate does not cover it yet, or if it is larger than room.
func (q *Queue) Next(room unit.Work, now unit.Time) *envelope.Envelope {
	q.earn(now)
	fits := func(w waiting) bool { return costOf(w.Envelope) <= costOfWork(room) }
	for !q.urgent.empty() {
		if !fits(q.urgent.front()) || q.cancels.tokens <= 0 {
			return nil
		}
		if e := q.review(q.urgent.pop(now), now); e != nil {
			q.cancels.tokens -= costOf(e)
			return e
		}
	}
	for !q.ordinary.empty() && !q.holdsOrders(now) && fits(q.ordinary.front()) && q.allowance.hasPaid(q.ordinary.front().behind) {
		w := q.ordinary.pop()
		if e := q.review(w, now); e != nil {
			q.allowance.release(e)
			return e
		}
		q.allowance.refund(w.Envelope)
	}
	return nil
}

// review returns as much of an envelope as is still worth carrying after its wait, and marks that as carried.
// It returns nil if that is nothing.
func (q *Queue) review(w waiting, now unit.Time) *envelope.Envelope {
	isStale := now-w.since > MaxPlacementWait || q.closedTo(w.Envelope, now) != nil
	if isStale && !q.shedStale(&w, now) {
		return nil
	}
	q.settle(&w)
	known := q.copies.marksOf(w.Envelope)
	if known.any((committed | carried).of(w.Envelope)) {
		return nil
	}
	q.copies.advance(w.Envelope, carried)
	return w.Envelope
}

// shedStale drops the orders of an envelope that has waited in vain, and reports whether any of it is still to be carried.
// One with an account action stays whole.
func (q *Queue) shedStale(w *waiting, now unit.Time) bool {
	if w.isFinal || w.HasAccountAction() {
		return true
	}
	q.drop(w)
	w.Envelope = w.WithoutPlacements()
	if q.isUseful(w.Envelope) {
		return true
	}
	q.copies.unmark(w.Envelope, queued)
	q.keepEarly(*w, now)
	return false
}

// reviewOrdinary ends the wait of the ordinary envelopes that have had MaxPlacementWait of it.
func (q *Queue) reviewOrdinary(now unit.Time) {
	for !q.ordinary.empty() && now-q.ordinary.front().since > MaxPlacementWait {
		if w := q.ordinary.pop(); q.shedStale(&w, now) {
			q.giveTurn(w, now)
		} else {
			q.allowance.refund(w.Envelope)
		}
	}
}

// Tick does what depends on the passing of time. Call it several times a second.
func (q *Queue) Tick(now unit.Time) {
	q.followClock(now)
	q.orders.expire(q.terms.CutTime, now)
	q.keysAtTick.Store(new(q.orders.keys.table))
	q.pace.update(q.terms, now)
	q.earn(now)
	q.reviewPatience(now)
	q.noteTrouble(now)
	q.reviewOrdinary(now)
	q.reviewHeld(now)
	q.reviewRetries(now)
	q.reviewEarly(now)
	q.reviewPremature(now)
}

// SetTerms follows every committed block, and every batch that the lane seals.
func (q *Queue) SetTerms(terms Terms) {
	if terms.CutTime != q.terms.CutTime {
		q.trouble.lastBlock = q.lastTick
		q.retries.earlierCut = q.terms.CutTime
		q.outage.noteCut(terms.CutTime, q.trouble.firstTick)
	}
	q.terms = terms
}

// Load describes the lane for the validator's next report. It leaves the capacity to the caller.
func (q *Queue) Load(now unit.Time) block.Load {
	load := q.demand.measure(now)
	// What waits is wanted within a second too.
	load.CancelDemand = min(load.CancelDemand+q.urgent.cost.work(), unit.MaxWork)
	load.Demand = min(load.Demand+max(q.allowance.debt(), 0).work(), unit.MaxWork)
	load.BackedUp = q.backedUp(now)
	load.Unsettled = q.unsettled(now)
	clear(q.trouble.cameLate)
	return load
}

// backedUp reports whether makers need the protection of cancel-only blocks.
//
// One account's pile of cancels delays only that account, so it does not count. What counts
// is that most accounts wait long, for their turn here or on their way. But once blocks are cancel-only,
// they stay so until the largest makers' cancels are through as well, and those that a halt left in the sockets.
func (q *Queue) backedUp(now unit.Time) bool {
	if q.trouble.cancelsComeLate(q.terms.CoresAreFull, now) {
		return true
	}
	if q.terms.CancelOnly && q.trouble.cancelsStillCome(now) {
		return true
	}
	if q.urgent.empty() {
		return false
	}
	if q.terms.CancelOnly || q.stalled(now) {
		return now-q.urgent.oldest() > maxCancelWait
	}
	return now-q.urgent.turnWantedSince() > maxCancelWait
}
