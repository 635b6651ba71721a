package admission

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A cost is work in finer steps, so that the cost of one envelope needs no rounding.
type cost int64

func costOf(e *envelope.Envelope) cost { return cost(e.Weight()*lane.BytesPerWork + len(e.Raw)) }

func costOfWork(work unit.Work) cost { return cost(work) * lane.BytesPerWork }

func (c cost) work() unit.Work { return unit.Work(c / lane.BytesPerWork) }

const (
	// A lane saves up burstTime of its rate and a batch besides, to be spent at once.
	burstTime = 250 * unit.Millisecond

	// Urgent envelopes do not wait for the allowance, but placements must then wait for it to earn
	// what they cost. Beyond maxUrgentDebt that is forgiven, so that trading resumes soon after a mass cancel.
	maxUrgentDebt = unit.Second

	// Urgent envelopes go at up to cancelBoost times the lane's share, while its credit lasts.
	// A second of the share and a mass cancel may go at once.
	cancelBoost = 2
	massCancel  = 3 * lane.MaxBatchWork

	// shareHalvings is how often an account's share of the debt is halved as that goes from none to its limit.
	shareHalvings = 8
)

// An allowance is a token bucket that may go into debt, and that knows whose debt it is.
type allowance struct {
	rate     unit.Work
	earnedAt unit.Time

	earned   cost // by the passing of time
	taken    cost // by envelopes that were admitted
	released cost // by those of them that have entered the lane

	debts     fifo[debt]
	byAccount map[unit.Address]cost
}

// A debt is an envelope that was admitted before the lane had earned it.
type debt struct {
	account unit.Address
	amount  cost
	paidAt  cost // when the allowance has earned this much
}

func newAllowance() allowance { return allowance{byAccount: map[unit.Address]cost{}} }

// during is what the lane earns in a time.
func (a *allowance) during(t unit.Time) cost { return costOfWork(a.rate) * cost(t) / cost(unit.Second) }

// earn brings the allowance up to date.
func (a *allowance) earn(rate unit.Work, now unit.Time) {
	a.rate = rate
	elapsed := min(max(now-a.earnedAt, 0), 60*unit.Second)
	a.earnedAt = now
	mostSaved := a.during(burstTime) + costOfWork(lane.MaxBatchWork)
	a.earned = min(a.earned+a.during(elapsed), a.taken+mostSaved)
	for !a.debts.empty() && a.debts.front().paidAt <= a.earned {
		paid := a.debts.pop()
		a.byAccount[paid.account] -= paid.amount
		if a.byAccount[paid.account] == 0 {
			delete(a.byAccount, paid.account)
		}
	}
}

// debt is how far admissions have run ahead of the rate. It is negative if there are savings.
func (a *allowance) debt() cost { return a.taken - a.earned }

// admits reports whether an account may add to the debt, which must be payable within limit. A limit of 0 admits nothing.
//
// The deeper the debt, the less of it one account may have. So whoever sends most is
// refused first, and a flood cannot take the room that is left for the others.
func (a *allowance) admits(account unit.Address, limit unit.Time) bool {
	if limit == 0 {
		return false
	}
	most := max(a.during(limit), 1)
	owed := max(a.debt(), 0)
	return owed < most && a.byAccount[account] < most>>(shareHalvings*owed/most)
}

// take charges for an envelope that is admitted.
func (a *allowance) take(e *envelope.Envelope) {
	amount := costOf(e)
	a.taken += amount
	if a.debt() > 0 {
		a.debts.push(debt{account: e.Account, amount: amount, paidAt: a.taken})
		a.byAccount[e.Account] += amount
	}
}

// takeUrgent charges for an envelope that does not wait for the allowance.
func (a *allowance) takeUrgent(e *envelope.Envelope) {
	a.take(e)
	a.release(e)
	if a.debt() > a.during(maxUrgentDebt) {
		a.earned += costOf(e)
	}
}

// release notes that an envelope has entered the lane.
func (a *allowance) release(e *envelope.Envelope) { a.released += costOf(e) }

// refund gives back the charge for an envelope that will not enter the lane after all.
func (a *allowance) refund(e *envelope.Envelope) {
	a.released += costOf(e)
	a.earned += costOf(e)
}

// chargeOverhead charges for what a batch costs beyond its envelopes.
func (a *allowance) chargeOverhead(amount cost) {
	a.taken += amount
	a.released += amount
}

// hasPaid reports whether a placement may go: all that has entered the lane is paid for, or all that was admitted before it.
// Urgent envelopes that came later go ahead of it, but must not keep it waiting for their debt as well.
func (a *allowance) hasPaid(before cost) bool { return min(a.released, before) <= a.earned }

// A cancelBucket paces urgent envelopes, so that one funded account cannot put the whole of the
// lane's credit ahead of other accounts' cancels.
type cancelBucket struct {
	tokens   cost
	earnedAt unit.Time
}

func (b *cancelBucket) earn(share unit.Work, now unit.Time) {
	elapsed := min(max(now-b.earnedAt, 0), 60*unit.Second)
	b.earnedAt = now
	earned := cancelBoost * costOfWork(share) * cost(elapsed) / cost(unit.Second)
	b.tokens = min(b.tokens+earned, costOfWork(share+massCancel))
}
