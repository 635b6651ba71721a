package checker

// This file checks that trouble leaves a fill no slower. Blocks at their usual pace do not show that:
// clients may have stayed at far validators, or orders may wait longer for a cut.

import (
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// From fillSettlingTime after the last fault, the typical fill of some paceWindow must take at most fillTolerance times its usual time.
	fillSettlingTime = 30 * unit.Second
	fillTolerance    = 1.25
	// leastFills is how many a period needs to have a typical one.
	leastFills = 50

	// A period is not judged if the hosts had less than leastIdle of their cores to spare, or lost over mostStolen to other
	// guests, or if a tenth of the lab's own orders were over mostLate.
	leastIdle, mostStolen = 0.25, 0.1
	mostLate              = 20 * unit.Millisecond
)

// A timedOrder is a crossing order: when it was sent, how late that was, and how long its first fill then took.
type timedOrder struct{ sent, late, took unit.Time }

type fillTimes struct {
	waiting map[block.Party]timedOrder
	filled  []timedOrder
}

func (f *fillTimes) noteSent(s *record.Sent) {
	if f.waiting == nil {
		f.waiting = map[block.Party]timedOrder{}
	}
	for _, i := range s.Crossing {
		f.waiting[block.Party{Account: s.Address, Order: s.Nonce + unit.ID(i)}] = timedOrder{sent: s.At, late: s.At - s.Scheduled}
	}
}

func (f *fillTimes) noteDelivery(d *record.Delivery) {
	for i := range d.Fills {
		fill := &d.Fills[i]
		taker := block.Party{Account: fill.Taker.Account, Order: fill.Taker.Order}
		if order, isWaiting := f.waiting[taker]; isWaiting && fill.ByTaker {
			order.took = d.At - order.sent
			f.filled = append(f.filled, order)
			delete(f.waiting, taker)
		}
	}
}

// typicalIn is the median time of the fills whose orders were sent in p. It reports false if they are too few, or the lab was late.
func (f *fillTimes) typicalIn(p period) (unit.Time, bool) {
	var times []unit.Time
	late := 0
	for _, order := range f.filled {
		if p.from <= order.sent && order.sent < p.to {
			if times = append(times, order.took); order.late > mostLate {
				late++
			}
		}
	}
	if len(times) < leastFills || 10*late > len(times) {
		return 0, false
	}
	slices.Sort(times)
	return times[len(times)/2], true
}

// checkFillTimeAfterFaults goes by the best period, since it looks for a loss that lasts. Restless clients go where they like.
// A period with slow blocks is left to the checks of the pace, which allow for a disk or a network that others are using.
func (c *checker) checkFillTimeAfterFaults(cuts []sighting) {
	before, calm := c.beforeFaults(), c.afterFaults()
	usual, isKnown := c.trades.times.typicalIn(before)
	if !isKnown || calm == 0 || c.Workload.Clients.Restless || c.liarCount() > (c.validators()-1)/3 {
		return
	}
	var typical []unit.Time
	for from := calm + fillSettlingTime; from+paceWindow <= c.loadEnd(); from += paceWindow {
		after := period{from, from + paceWindow}
		took, isKnown := c.trades.times.typicalIn(after)
		blocksAreSlow := after.pace(cuts) < lastingTolerance*before.pace(cuts)
		if !c.excused(PaceNotJudged, !isKnown || blocksAreSlow || c.isBusier(after, before) || c.hostsAreFull(after)) {
			typical = append(typical, took)
		}
	}
	if len(typical) == 0 {
		return
	}
	const text = "from %v after the last fault, the typical fill took at best %d ms; before the first, %d"
	best := slices.Min(typical)
	figures := []any{fillSettlingTime.Duration(), best / unit.Millisecond, usual / unit.Millisecond}
	c.expect(Recovers, float64(best) <= fillTolerance*float64(usual), c.chain.last(), text, figures...)
	c.measured(text, figures...)
}

// hostsAreFull reports whether the validators' machines, taken together, were short of cores in p.
func (c *checker) hostsAreFull(p period) bool {
	var idle, stolen, all int64
	last := map[int]record.Host{}
	for _, s := range c.samples {
		if s.At < p.from || s.At > p.to || s.Host == (record.Host{}) {
			continue
		}
		if before, isSampled := last[s.Validator]; isSampled {
			idle += s.Host.Idle - before.Idle
			stolen += s.Host.Stolen - before.Stolen
			all += coreTime(s.Host) - coreTime(before)
		}
		last[s.Validator] = s.Host
	}
	return float64(idle) < leastIdle*float64(all) || float64(stolen) > mostStolen*float64(all)
}

func coreTime(h record.Host) int64 { return h.User + h.Kernel + h.Stolen + h.Idle }
