package admission

import (
	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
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

	// Urgent envelopes may run ahead of the rate by overdraftTime, and by a mass cancel besides.
	overdraftTime = 250 * unit.Millisecond
	massCancel    = 3 * lane.MaxBatchWork

	// shareHalvings is how often an account's share of the debt is halved as that goes from none to its limit.
	shareHalvings = 8
)

// An allowance is a token bucket that may go into debt, and that knows whose debt it is.
// Its three counters only ever grow.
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
	a.earned = max(a.earned, min(a.earned+a.during(elapsed), a.taken+mostSaved))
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

// admits reports whether an account may add to the debt, which must be payable within limit.
//
// The deeper the debt, the less of it one account may have. So whoever sends most is
// refused first, and a flood cannot take the room that is left for the others.
func (a *allowance) admits(account unit.Address, limit unit.Time) bool {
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

func (a *allowance) coversOrdinary() bool { return a.released <= a.earned }

func (a *allowance) coversUrgent() bool {
	return a.released <= a.earned+a.during(overdraftTime)+costOfWork(massCancel)
}

// demand measures what traders offer the lane, whether or not it is admitted.
type demand struct {
	since        unit.Time
	all, cancels cost
	last         block.Load
	// overloadedFor is how long the demand has been a quarter or more above the lane's rate.
	overloadedFor unit.Time
}

func (d *demand) note(e *envelope.Envelope, carriesCancels bool) {
	d.all += costOf(e)
	if carriesCancels {
		d.cancels += costOf(e)
	}
}

// measure gives the rates since it was last called. They rise at once and fall gradually,
// so that a lane is not left short by one quiet moment.
func (d *demand) measure(laneRate unit.Work, now unit.Time) block.Load {
	elapsed := max(now-d.since, 100*unit.Millisecond)
	all := d.all.work().PerSecond(elapsed)
	cancels := d.cancels.work().PerSecond(elapsed)
	smooth := func(before, latest unit.Work) unit.Work { return max(latest, (2*before+latest)/3) }
	next := demand{since: now}
	next.last = block.Load{Demand: smooth(d.last.Demand, all), CancelDemand: smooth(d.last.CancelDemand, cancels)}
	if 4*all > 5*laneRate {
		next.overloadedFor = d.overloadedFor + elapsed
	}
	*d = next
	return d.last
}

// trafficMemory is the time over which the traffic of all lanes is averaged.
const trafficMemory = 200 * unit.Millisecond

// traffic measures what all lanes together carry, as this validator hears it.
type traffic struct {
	rate unit.Work // a second

	since unit.Time
	heard cost
}

func (t *traffic) note(envelopes []*envelope.Envelope) {
	for _, e := range envelopes {
		t.heard += costOf(e)
	}
}

func (t *traffic) measure(now unit.Time) {
	elapsed := min(max(now-t.since, 0), 60*unit.Second)
	lately := t.rate.During(trafficMemory) + t.heard.work()
	*t = traffic{rate: lately.PerSecond(trafficMemory + elapsed), since: now}
}
