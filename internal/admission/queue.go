package admission

import (
	"cmp"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A placement is admitted if the lane can pay for it within placementDebt. One that comes
	// with an urgent cancel is allowed mixedDebt, since its signature must be checked anyway.
	placementDebt = 1250 * unit.Millisecond
	mixedDebt     = 2 * unit.Second
	// Cancels that seem to end nothing give way to placements.
	idleCancelDebt = placementDebt / 2
	// An envelope that protects an account is still admitted when all placements are refused.
	protectiveDebt = 6 * unit.Second

	// A queue helps a burst through, but in a lasting overload it only makes every order late.
	// So once demand has been well above the rate for overloadTime, those limits are divided by
	// overloadDivisor. Orders are being shed anyway by then, so the lane also spends only
	// overloadPercent of its rate: blocks are then shorter, and cancels commit sooner.
	overloadTime    = 900 * unit.Millisecond
	overloadDivisor = 6
	overloadPercent = 60

	// While blocks leave batches behind that are older than maxLeftBehind, the lane goes at half its
	// rate. That drains the backlog even if the budget is too high, as it is until reports correct it.
	maxLeftBehind = unit.Second

	// While all lanes together carry less than roomyPercent of the budget, a lane may go at borrowFactor
	// times its share, as when it has just been given a failed validator's traders. Its credit bounds that.
	// After borrowTime the ledger has seen the lane's demand, and would have met it if it could.
	roomyPercent = 70
	borrowFactor = 2
	borrowTime   = 3500 * unit.Millisecond

	// A placement that has waited for maxPlacementWait is dropped. Its owner may have
	// sent the cancel to another validator, which knows of no such order.
	maxPlacementWait = 3 * unit.Second

	// maxCancelWait is how long urgent envelopes may wait before the lane reports that they are backed up.
	maxCancelWait = 400 * unit.Millisecond

	// stallAge is how long the lane's oldest batch may wait for a block before placements are refused.
	stallAge = 5 * unit.Second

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
			"wait a second and send it again, or send it to another validator")

	errStalled = refusal.Errorf(refusal.Overloaded,
		"blocks are not taking what this validator has passed on, so it takes only cancels of open orders until one does")

	errCancelOnly = refusal.Errorf(refusal.Overloaded,
		"blocks are cancel-only until the cancels that are waiting have got through: send it again in a second")

	errHeldUp = refusal.Errorf(refusal.Overloaded,
		"the order was held up by a halt or an overload, and may have been cancelled since: sign it again, and check your clock")

	errCommitted = refusal.Errorf(refusal.Replayed, "a committed block has already taken that very envelope")
)

// Terms is what the newest committed block means for this lane.
type Terms struct {
	// Rate is this lane's share of the Total. Both are work a second.
	Rate, Total unit.Work
	CancelOnly  bool
	CutTime     unit.Time
	// Pending is the stamp of the lane's oldest batch that has not committed, or 0 if there is none.
	Pending unit.Time
}

// A Queue holds envelopes on their way into the lane.
type Queue struct {
	terms   Terms
	trouble trouble

	allowance allowance
	demand    demand
	traffic   traffic
	orders    *openOrders
	copies    *copies

	urgent   turns
	ordinary fifo[waiting]
	early    earlyCancels
	standby  standby

	// reviewedAt is when the early cancels and those on standby were last gone through.
	reviewedAt unit.Time
}

// waiting is an envelope and when it came.
type waiting struct {
	*envelope.Envelope
	since unit.Time
}

// New returns an empty Queue, which admits nothing until it has Terms.
func New() *Queue {
	return &Queue{
		allowance: newAllowance(),
		orders:    newOpenOrders(),
		copies:    newCopies(),
		urgent:    newTurns(),
		standby:   newStandby(),
	}
}

// A route is what becomes of an envelope.
type route uint8

const (
	refused route = iota
	ordinary
	urgent
	urgentCancelsOnly
	early
	held
)

// Check returns the refusal that Offer would now give e, or nil if Offer would take some
// of it. It spares the caller the check of a signature.
func (q *Queue) Check(e *envelope.Envelope, now unit.Time) error {
	way, err := q.route(e, now)
	if way != refused {
		return nil
	}
	if err != errCommitted {
		q.demand.note(e, false)
	}
	return err
}

// Offer takes a verified envelope, or refuses it. With ErrPlacementsShed it has taken the cancels.
func (q *Queue) Offer(e *envelope.Envelope, now unit.Time) error {
	way, err := q.route(e, now)
	q.enter(e, way, now)
	return err
}

func (q *Queue) route(e *envelope.Envelope, now unit.Time) (route, error) {
	switch state := q.copies.stateOf(e); {
	case state == committed:
		return refused, errCommitted
	case q.standby.hasRoom() && (state == heard || q.standby.covers(e.Account)):
		return held, nil
	}
	return q.routeOwn(e, now)
}

// routeOwn decides on an envelope that no other lane is relied on to carry.
func (q *Queue) routeOwn(e *envelope.Envelope, now unit.Time) (route, error) {
	q.allowance.earn(q.rate(), now)
	q.noteTrouble(now)
	closed := q.closed(now)
	if closed == nil && q.trouble.heldUpOrders(e, now) {
		closed = errHeldUp
	}
	nothingWaits := q.urgent.empty() && q.ordinary.empty()
	if closed == nil && nothingWaits && q.allowance.debt() <= 0 {
		return ordinary, nil
	}
	if q.isUrgent(e) && q.urgent.bytes < maxUrgentBytes {
		if e.OnlyCancels() || closed == nil && q.hasRoom(e.Account, mixedDebt) {
			return urgent, nil
		}
		return urgentCancelsOnly, ErrPlacementsShed
	}
	if protectsAccount(e) && q.hasRoom(e.Account, protectiveDebt) {
		return ordinary, nil
	}
	debtLimit := placementDebt
	if e.OnlyCancels() {
		debtLimit = idleCancelDebt
	}
	if closed == nil && q.hasRoom(e.Account, debtLimit) {
		return ordinary, nil
	}
	if e.HasCancel() && q.early.hasRoom() {
		if e.OnlyCancels() {
			return early, nil
		}
		return early, ErrPlacementsShed
	}
	return refused, cmp.Or(closed, error(ErrNoRoom))
}

// protectsAccount reports whether e is one deposit, top-up of margin or revocation of a key.
func protectsAccount(e *envelope.Envelope) bool {
	if len(e.Actions) != 1 {
		return false
	}
	switch a := &e.Actions[0]; a.Kind {
	case envelope.Deposit, envelope.RevokeKey:
		return true
	case envelope.MoveMargin:
		return a.Account.Amount > 0
	case envelope.GrantKey:
		return a.Account.Address == unit.Address{} // which is how a wallet removes its API wallet
	}
	return false
}

// rate is how fast the lane goes for now. Its share in the ledger rests on reports that are
// a second or two old, so it is corrected by what this validator sees at first hand.
func (q *Queue) rate() unit.Work {
	switch share := q.terms.Rate; {
	case q.terms.Pending != 0 && q.terms.CutTime-q.terms.Pending > maxLeftBehind:
		return share / 2
	case q.overloaded() && q.cancelsNeedTheRate():
		return share
	case q.overloaded():
		return share * overloadPercent / 100
	case q.networkHasRoom():
		return share * borrowFactor
	default:
		return share
	}
}

// networkHasRoom reports whether all lanes together have lately carried well under the budget.
func (q *Queue) networkHasRoom() bool { return 100*q.traffic.rate < roomyPercent*q.terms.Total }

// cancelsNeedTheRate reports whether more urgent envelopes wait than the lane carries in a moment.
func (q *Queue) cancelsNeedTheRate() bool { return q.urgent.cost > q.allowance.during(maxCancelWait/4) }

// overloaded reports whether demand is lastingly above what the lane can get.
func (q *Queue) overloaded() bool {
	if q.networkHasRoom() {
		return q.demand.overloadedFor > borrowTime
	}
	return q.demand.overloadedFor > overloadTime
}

func (q *Queue) hasRoom(account unit.Address, debtLimit unit.Time) bool {
	if q.overloaded() {
		debtLimit /= overloadDivisor
	}
	return q.allowance.admits(account, debtLimit)
}

// closed says why the lane takes no placements at all, or returns nil if it takes some.
func (q *Queue) closed(now unit.Time) error {
	switch {
	case q.stalled(now):
		return errStalled
	case q.terms.CancelOnly:
		return errCancelOnly
	}
	return nil
}

func (q *Queue) stalled(now unit.Time) bool {
	return q.terms.Pending != 0 && now-q.terms.Pending > stallAge
}

// isUrgent reports whether e cancels an open order that no earlier urgent envelope has.
func (q *Queue) isUrgent(e *envelope.Envelope) bool {
	for t := range q.orders.targetsOf(e) {
		if q.orders.mayBeOpen(t) && q.orders.mayClaim(t) {
			return true
		}
	}
	return false
}

// isStillUseful reports whether e cancels an open order.
func (q *Queue) isStillUseful(e *envelope.Envelope) bool {
	for t := range q.orders.targetsOf(e) {
		if q.orders.mayBeOpen(t) {
			return true
		}
	}
	return false
}

func (q *Queue) enter(e *envelope.Envelope, way route, now unit.Time) {
	switch way {
	case refused:
		return
	case held:
		q.standby.hold(e, now)
		return
	case early:
		q.demand.note(e, false)
		q.keepIfEarly(e, now)
		return
	case urgentCancelsOnly:
		e = e.WithoutPlacements()
	}
	q.demand.note(e, e.HasCancel())
	q.allowance.take(e)
	q.orders.hear(now, e)
	if way == ordinary {
		q.ordinary.push(waiting{e, now})
		return
	}
	q.trouble.noteUrgent(e, now)
	q.orders.claim(e, now)
	q.urgent.push(waiting{e, now})
}

// Next removes the envelope that should enter the lane now. It returns nil if there is
// none, if the lane's rate does not cover it yet, or if it is larger than room.
func (q *Queue) Next(room unit.Work, now unit.Time) *envelope.Envelope {
	q.allowance.earn(q.rate(), now)
	for {
		w, ok := q.pop(costOfWork(room), now)
		if !ok {
			return nil
		}
		if e := q.review(w, now); e != nil {
			q.allowance.release(e)
			return e
		}
		q.allowance.refund(w.Envelope)
	}
}

func (q *Queue) pop(room cost, now unit.Time) (waiting, bool) {
	if !q.urgent.empty() {
		if costOf(q.urgent.front().Envelope) > room || !q.allowance.coversUrgent() {
			return waiting{}, false
		}
		return q.urgent.pop(now), true
	}
	if q.ordinary.empty() || costOf(q.ordinary.front().Envelope) > room || !q.allowance.coversOrdinary() {
		return waiting{}, false
	}
	return q.ordinary.pop(), true
}

// review returns as much of an envelope as is still worth carrying after its wait, or nil.
func (q *Queue) review(w waiting, now unit.Time) *envelope.Envelope {
	switch state := q.copies.stateOf(w.Envelope); {
	case state == committed:
		return nil
	case state == heard && q.standby.hasRoom() && !q.standby.gaveUpOn(w.Envelope):
		q.orders.unclaim(w.Envelope)
		q.standby.hold(w.Envelope, now)
		return nil
	}
	isFresh := now-w.since <= maxPlacementWait && q.closed(now) == nil
	if isFresh || protectsAccount(w.Envelope) {
		return w.Envelope
	}
	if q.isStillUseful(w.Envelope) {
		return w.WithoutPlacements()
	}
	q.keepIfEarly(w.Envelope, now)
	return nil
}

// SetTerms follows every committed block, and every batch that the lane seals.
func (q *Queue) SetTerms(terms Terms) { q.terms = terms }

// Load describes the lane for the validator's next report. It leaves the capacity to the caller.
func (q *Queue) Load(now unit.Time) block.Load {
	load := q.demand.measure(q.terms.Rate, now)
	// What waits is wanted within a second too.
	load.CancelDemand = min(load.CancelDemand+q.urgent.cost.work(), unit.MaxWork)
	load.Demand = min(load.Demand+max(q.allowance.debt(), 0).work(), unit.MaxWork)
	load.BackedUp = q.backedUp(now)
	return load
}

// backedUp reports whether makers need the protection of cancel-only blocks.
//
// One account's pile of cancels delays only that account, so it does not count. What counts
// is that every account waits long for its turn. But once blocks are cancel-only, they stay
// so until the largest makers' cancels are through as well, and those that a halt left in the sockets.
func (q *Queue) backedUp(now unit.Time) bool {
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
