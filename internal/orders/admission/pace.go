package admission

// This file sets the rate at which the lane takes placements. The lane's share in the ledger rests on reports that
// are a second or two old. So the lane may go faster than that while all lanes together carry less than the budget.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A lane is overloaded while it is offered over overloadedPercent of its share.
	overloadedPercent = 150

	// While all lanes together carry less than may be spent, a lane may go at up to maxBoost times its
	// share, as when it has just been given a failed validator's traders. The boost falls in proportion
	// as the lanes run ahead, and has gone when they are roomTime ahead.
	maxBoost = 4
	roomTime = 250 * unit.Millisecond

	// A lane gets no boost unless its unspent credit would last for reserveTime. That is kept for cancels.
	reserveTime = 2 * unit.Second

	// offeredMemory is the time over which the lane averages what it is offered, to tell an overload.
	offeredMemory = 500 * unit.Millisecond
)

// pace follows what the lane is offered, and what all lanes carry.
type pace struct {
	// offered is the work a second that traders have lately asked this lane to carry.
	offered unit.Work
	// ahead is how far all lanes together have run ahead of what may be spent.
	ahead cost

	// These have been seen since the last update.
	newlyOffered, newlyCarried cost
	updatedAt                  unit.Time
}

// Carried tells the Queue of work in other lanes. The caller leaves out what is beyond a lane's credit,
// since a liar can send any amount of that, and could make the network seem full.
func (q *Queue) Carried(work unit.Work) { q.pace.newlyCarried += costOfWork(work) }

func (p *pace) update(terms Terms, now unit.Time) {
	elapsed := min(max(now-p.updatedAt, 0), 60*unit.Second)
	lately := p.offered.During(offeredMemory) + p.newlyOffered.work()
	p.offered = lately.PerSecond(offeredMemory + elapsed)

	ahead := p.ahead + p.newlyCarried - costOfWork(terms.Total.During(elapsed))
	p.ahead = min(max(ahead, 0), costOfWork(terms.Total.During(2*roomTime)))

	p.newlyOffered = 0
	p.newlyCarried = 0
	p.updatedAt = now
}

// roomPercent is 100 while the lanes are not ahead at all, and 0 once they are roomTime ahead.
func (p *pace) roomPercent(terms Terms) unit.Work {
	whole := terms.Total.During(roomTime)
	return 100 * max(whole-p.ahead.work(), 0) / max(whole, 1)
}

// networkIsFull reports whether the lanes together carry the whole budget or have nearly filled the window,
// so that placements are being shed.
func (p *pace) networkIsFull(terms Terms) bool {
	return p.roomPercent(terms) < 50 || terms.windowIsFull()
}

// overloaded reports whether the lane is offered far more than the window has room for, or far more
// than its share while the network is full.
func (p *pace) overloaded(terms Terms) bool {
	limit := terms.windowRate()
	if p.networkIsFull(terms) {
		limit = min(limit, terms.Rate)
	}
	return 100*p.offered > overloadedPercent*limit
}

// Rate is the work a second of placements for which both the budget and the window have room just now.
func (q *Queue) Rate() unit.Work { return min(q.pace.rate(q.terms), q.terms.windowRate()) }

// rate is the work a second that the budget allows the lane.
func (p *pace) rate(terms Terms) unit.Work {
	if terms.Room < terms.Rate.During(reserveTime) {
		return terms.Rate
	}
	return terms.Rate + (maxBoost-1)*terms.Rate*p.roomPercent(terms)/100
}

// demand measures what traders offer the lane, whether or not it is admitted, for the validator's reports.
type demand struct {
	since        unit.Time
	all, cancels cost
	last         block.Load
}

// noteOffered counts an envelope that this lane is asked to carry.
func (q *Queue) noteOffered(e *envelope.Envelope) {
	q.demand.all += costOf(e)
	q.pace.newlyOffered += costOf(e)
}

// measure gives the rates since it was last called. They rise at once and fall gradually,
// so that a lane is not left short by one quiet moment.
func (d *demand) measure(now unit.Time) block.Load {
	elapsed := max(now-d.since, 100*unit.Millisecond)
	smooth := func(before unit.Work, since cost) unit.Work {
		latest := since.work().PerSecond(elapsed)
		return max(latest, (2*before+latest)/3)
	}
	load := block.Load{Demand: smooth(d.last.Demand, d.all), CancelDemand: smooth(d.last.CancelDemand, d.cancels)}
	*d = demand{since: now, last: load}
	return load
}
