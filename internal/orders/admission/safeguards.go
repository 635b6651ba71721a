package admission

// A safeguard is a dead-man switch, a switch for quotes, or a maker's protection. To set one ends no order, so nothing
// in the book bounds how many settings come. But one that is held back cancels a live bot's orders, or leaves them
// unprotected. So settings go ahead like urgent cancels, on an allowance of their own.

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// safeguardsDebt is how far settings may run ahead of their rate.
const safeguardsDebt = 3 * unit.Second

// safeguardsRate is how much of a lane's share may go ahead as safeguards. That leaves urgent cancels more than all of it.
func (t Terms) safeguardsRate() unit.Work { return t.Rate / 2 }

func (t target) isSafeguard() bool { return t.kind.SetsSafeguard() }

// setsSafeguard reports whether e has a setting that a block may yet heed.
func (q *Queue) setsSafeguard(e *envelope.Envelope) bool {
	for i := range e.Actions {
		if e.Actions[i].Kind.SetsSafeguard() {
			return e.SignedAt() >= q.terms.CutTime-q.orders.nonceBehind
		}
	}
	return false
}

// coversSafeguard reports whether e has a setting that has yet to be let in, and that the allowance has room for.
// Like the lane's own allowance, it first refuses the accounts that send most.
func (q *Queue) coversSafeguard(e *envelope.Envelope, now unit.Time) bool {
	if !q.setsSafeguard(e) || q.stalled(now) && !q.hasReserve() {
		return false
	}
	return q.safeguards.admits(e.Account, safeguardsDebt) && !q.copies.marksOf(e).any(queued|carried|committed)
}

// goesAsSafeguard reports whether e owes its priority to that allowance alone.
func (q *Queue) goesAsSafeguard(e *envelope.Envelope, now unit.Time) bool {
	if !q.coversSafeguard(e, now) {
		return false
	}
	for t := range q.orders.targetsOf(e) {
		if !t.isSafeguard() && q.goesFirst(t) {
			return false
		}
	}
	return true
}

// chargePriority notes what an urgent envelope uses up. A setting beyond the allowance counts as a wide cancel.
func (q *Queue) chargePriority(e *envelope.Envelope, now unit.Time) {
	isCovered := q.coversSafeguard(e, now)
	if q.goesAsSafeguard(e, now) {
		q.safeguards.take(e)
	}
	for t := range q.orders.targetsOf(e) {
		if !isCovered || !t.isSafeguard() {
			q.orders.claim(t, now)
		}
	}
}
