package admission

// This file decides what becomes of an envelope. It changes nothing but the lane's clocks.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These are the debt limits: how long the lane may take to pay for an envelope that it admits.
const (
	// A placement is admitted if the lane can pay for it within placementDebt. That is short, because in
	// a lasting overload a queue only makes every order late. Bursts pass by the lane's boost instead.
	placementDebt = 300 * unit.Millisecond
	// A placement that comes with an urgent cancel is allowed more, since its signature must be checked anyway.
	mixedDebt = 500 * unit.Millisecond
	// Cancels that seem to end nothing give way to placements. In an overload most name orders that were shed.
	idleCancelDebt = placementDebt / 2
	// An envelope that protects an account is still admitted when all placements are refused.
	protectiveDebt = burstDebt + 2*unit.Second
)

// A route is what becomes of an envelope.
type route uint8

const (
	refused   route = iota
	redundant       // it is refused because the validator has it already, or all that it has room for
	ordinary
	ordinaryCancelsOnly
	urgent
	urgentCancelsOnly
	inTwoParts // its cancels are urgent, and all of it follows as an ordinary one
	early
	held
	heldRetry
)

func (r route) isUrgent() bool { return r == urgent || r == urgentCancelsOnly || r == inTwoParts }

// takesAll reports whether the Queue then has all that it was offered.
func (r route) takesAll() bool {
	return r == ordinary || r == urgent || r == inTwoParts || r == held || r == heldRetry
}

func (r route) entersTheLane() bool { return r == ordinary || r == ordinaryCancelsOnly || r.isUrgent() }

// route decides on an envelope that has just come, and gives the answer for its sender.
func (q *Queue) route(w waiting, now unit.Time) (route, error) {
	known := q.copies.marksOf(w.Envelope)
	const has = carried | committed | retried
	hasOnlyTheCancels := known.any(has) && !known.any(has.ofWhole())
	switch {
	case w.CancelsOnly && hasOnlyTheCancels: // Its sender would take a replay to mean that the rest was received too.
		return redundant, ErrPlacementsShed
	case known.any(committed.of(w.Envelope)):
		return redundant, errCommitted
	case known.any(has.of(w.Envelope)), w.IsBackup && known.any(onStandby.of(w.Envelope)):
		return redundant, errHasIt
	case w.HasAccountAction(): // It is never left to another lane.
	case q.isEarlyRetry(w, known, now):
		return heldRetry, nil
	case q.mayHold(w, now):
		return held, nil
	}
	return q.routeOwn(w, now)
}

// routeOwn decides on an envelope that no other lane is relied on to carry.
//
// The lane takes the whole envelope if it can afford to. Otherwise only the cancels are left. Those
// are carried all the same if one of them ends an open order, and are otherwise kept for a while.
func (q *Queue) routeOwn(w waiting, now unit.Time) (route, error) {
	q.earn(now)
	q.noteTrouble(now)
	isUrgent := q.needsPriority(w, now)
	endsAnOrder := isUrgent && !q.goesAsSafeguard(w.Envelope, now) // A renewal buys the orders beside it no room.
	whyNotWhole := q.whyNotWhole(w, endsAnOrder, now)
	switch {
	case whyNotWhole == nil && isUrgent && q.holdsOrders(now) && mayTakeQuotes(w.Envelope):
		return inTwoParts, nil
	case whyNotWhole == nil && isUrgent:
		return urgent, nil
	case whyNotWhole == nil:
		return ordinary, nil
	case isUrgent:
		return urgentCancelsOnly, shedVerdict(w)
	}
	return q.routeShed(w, whyNotWhole)
}

// needsPriority reports whether w ends an open order or sets a safeguard, and might be held up or refused if it did not go first.
func (q *Queue) needsPriority(w waiting, now unit.Time) bool {
	if q.holdsOrders(now) && w.HasCancel() && q.hasSpareRoomFor(w) {
		return true // Its order may be at a silent validator, or be held there, and must not get to a block first.
	}
	owesNothing := q.allowance.debt() <= 0 && q.window.debt() <= 0
	laneIsIdle := q.urgent.empty() && q.ordinary.empty() && owesNothing && !q.Overloaded() && !q.holdsOrders(now)
	if laneIsIdle && !w.isBacklog && !q.terms.CancelOnly && q.whyNoOrders(w, now) == nil {
		return false
	}
	// An earlier cancel's claim does not count against one that is owed: it is too late to tell the sender to try elsewhere.
	isStillOwed := w.isOwed && q.isUseful(w.Envelope)
	return (isStillOwed || q.isUrgent(w.Envelope) || q.coversSafeguard(w.Envelope, now)) && q.urgent.bytes < maxUrgentBytes
}

// whyNotWhole says why the lane cannot take all of w, or returns nil if it can.
func (q *Queue) whyNotWhole(w waiting, isUrgent bool, now unit.Time) error {
	whyNoOrders := q.whyNoOrders(w, now)
	if whyNoOrders != nil && !protectsAccount(w.Envelope) {
		return whyNoOrders
	}
	if w.HasAccountAction() && mayTakeQuotes(w.Envelope) && q.holdsOrders(now) {
		return errNoQuorum // Its orders could not be dropped, however long the silence lasted.
	}
	if w.isBacklog || q.waitsOutOutage(w.Envelope) || !q.admits(w.Envelope, q.debtLimit(w, isUrgent)) {
		return ErrNoRoom
	}
	return nil
}

// admits reports whether both the budget and the window let e's account add to a debt that is payable within limit,
// and the urgent envelopes that e must wait for will have gone by then. In a burst they are not asked.
func (q *Queue) admits(e *envelope.Envelope, limit unit.Time) bool {
	if q.hasRoomForBurst() {
		return true
	}
	if !takesTurns(e) && q.urgent.cost > costOfWork(cancelBoost*q.terms.Rate.During(limit)) {
		return false
	}
	return q.allowance.admits(e.Account, limit) && q.window.admits(e.Account, limit)
}

// debtLimit ranks the kinds of envelope. As the lane's debt grows, those with the lowest limit are refused first.
func (q *Queue) debtLimit(w waiting, isUrgent bool) unit.Time {
	switch {
	case protectsAccount(w.Envelope):
		return protectiveDebt
	case isUrgent:
		return mixedDebt
	case !w.OnlyCancels():
		return placementDebt
	case !q.Overloaded():
		return idleCancelDebt
	}
	return 0
}

// whyNoOrders says why the lane would not take the orders of w even if it had room, or returns nil.
func (q *Queue) whyNoOrders(w waiting, now unit.Time) error {
	if closed := q.closedTo(w.Envelope, now); closed != nil {
		return closed
	}
	if !w.CancelsOnly && q.trouble.heldUpOrders(w, now) {
		return errHeldUp
	}
	return nil
}

// routeShed decides on an envelope that is not urgent, and that the lane cannot take for that reason.
func (q *Queue) routeShed(w waiting, reason error) (route, error) {
	if !w.HasCancel() {
		return refused, reason
	}
	known := q.copies.marksOf(w.Envelope)
	isOnItsWay, isShelved := known.any(carried|committed), known.any(keptEarly)
	// The sender is not told to rely on a cancel that stays on the shelf while its order may be open.
	isNeeded := !isOnItsWay && q.isUseful(w.Envelope)
	hasTheCancels := isOnItsWay || isShelved
	switch {
	case isShelved && isNeeded:
		return redundant, ErrCancelsShelved
	case hasTheCancels && w.OnlyCancels() && !w.CancelsOnly:
		return redundant, errHasIt
	case hasTheCancels:
		return redundant, ErrPlacementsShed
	case isNeeded && q.hasSpareRoomFor(w) && q.isWorthCarrying(w.Envelope):
		return ordinaryCancelsOnly, shedVerdict(w)
	case !q.early.hasRoom(w):
		return refused, reason
	case isNeeded:
		return early, ErrCancelsShelved
	}
	return early, shedVerdict(w)
}

// hasSpareRoomFor reports whether the lane can carry cancels of w that have no priority, and keep its reserve for those that do.
// An earlier cancel may have claimed their order and yet fail to end it, so they are better carried than kept.
func (q *Queue) hasSpareRoomFor(w waiting) bool {
	return q.hasReserve() && !q.Overloaded() && q.admits(w.Envelope, idleCancelDebt)
}

// hasReserve reports whether the lane still has all the credit that it keeps for cancels of open orders.
func (q *Queue) hasReserve() bool { return q.terms.Room >= q.terms.Rate.During(reserveTime) }

// shedVerdict is the answer for an envelope of which only the cancels were taken.
func shedVerdict(w waiting) error {
	if w.OnlyCancels() {
		return nil
	}
	return ErrPlacementsShed
}

// protectsAccount reports whether e is one deposit, top-up of margin or revocation of a key.
// A decree ranks with those, since it may be the cure for whatever has closed the lanes.
func protectsAccount(e *envelope.Envelope) bool {
	if len(e.Actions) != 1 {
		return false
	}
	switch a := &e.Actions[0]; a.Kind {
	case envelope.Deposit, envelope.RevokeKey, envelope.Decree:
		return true
	case envelope.MoveMargin:
		return a.Account.Amount > 0
	case envelope.GrantKey:
		return a.Account.Address == unit.Address{} // which is how a wallet removes its API wallet
	}
	return false
}

// closed says why the lane takes no order that could trade, or returns nil if it takes some.
func (q *Queue) closed(now unit.Time) error {
	switch {
	case q.stalled(now):
		return errStalled
	case q.awaitsSilentValidators() && q.gapIsAHalt(now):
		return errNoQuorum
	case q.mayAwaitReset(now):
		return errNoBook
	case q.terms.CancelOnly:
		return errCancelOnly
	}
	return nil
}

// closedTo is closed for one envelope. Cancel-only blocks take quotes and payments, and so does the lane.
// Otherwise the pause would take the makers' cancels alone, and whatever trades first after it would meet an empty book.
func (q *Queue) closedTo(e *envelope.Envelope, now unit.Time) error {
	closed := q.closed(now)
	if closed == errCancelOnly && !e.OnlyCancels() && !mayTakeQuotes(e) {
		return nil
	}
	return closed
}

// holdsOrders reports whether ordinary envelopes must wait, because they could take quotes whose cancels are stuck.
func (q *Queue) holdsOrders(now unit.Time) bool {
	return q.awaitsSilentValidators() && q.trouble.socketsMayHoldCancels(now) && q.closed(now) == nil
}

// ordersWaitLong reports whether an ordinary envelope would now wait for longer than even an overload lets an order wait.
func (q *Queue) ordersWaitLong(now unit.Time) bool {
	return q.holdsOrders(now) || q.allowance.debt() > q.allowance.during(placementDebt)
}

// takesTurns reports whether e has account actions and no order. It then waits only for its account's earlier envelopes, and for its turn.
func takesTurns(e *envelope.Envelope) bool { return e.HasAccountAction() && !PlacesOrders(e) }

// PlacesOrders reports whether e has an order, even one that is left out.
func PlacesOrders(e *envelope.Envelope) bool {
	return slices.ContainsFunc(e.Actions, func(a envelope.Action) bool { return a.Kind == envelope.Place })
}

func mayTakeQuotes(e *envelope.Envelope) bool {
	return !e.CancelsOnly && slices.ContainsFunc(e.Actions, func(a envelope.Action) bool {
		return a.Kind == envelope.Place && a.Order.TimeInForce != envelope.PostOnly
	})
}

// isUrgent reports whether e cancels an open order that no earlier urgent envelope has.
func (q *Queue) isUrgent(e *envelope.Envelope) bool {
	for t := range q.orders.targetsOf(e) {
		if q.goesFirst(t) {
			return true
		}
	}
	return false
}

// isUseful reports whether e cancels an open order, or sets a safeguard.
func (q *Queue) isUseful(e *envelope.Envelope) bool {
	for t := range q.orders.targetsOf(e) {
		if q.orders.mayBeOpen(t) {
			return true
		}
	}
	return q.setsSafeguard(e)
}
