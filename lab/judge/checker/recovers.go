package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// recoveryTime is how long after a lie the network has to get back to its usual pace.
	recoveryTime = 10 * unit.Second
	// settlingTime is the same after faults of any kind (P42 in audit/promises.md).
	settlingTime = 60 * unit.Second
	// The pace is then measured for paceWindow, or for as much of it as is free of faults. Less than
	// minPaceWindow holds too few blocks to judge by, before the lies or after them.
	paceWindow    = 10 * unit.Second
	minPaceWindow = 4 * unit.Second
	// afterLieTolerance is the share of its usual pace that a network must reach after a lie. Real hosts vary
	// so much. The adversary, whose clock is simulated, asks for all of it.
	afterLieTolerance = 0.75
	// paceTolerance is the share that every later paceWindow must reach. Validators that share a machine vary a lot.
	paceTolerance = 0.5
	// A loss that lasts is not such variation. In every lastingWindow, some paceWindow must reach lastingTolerance.
	lastingWindow    = 60 * unit.Second
	lastingTolerance = 0.8

	// A restart may take restartFactor times as long as the first start, and restartSlack more.
	// The slack is for what only a restart does: it reads its ledger back and asks its peers what it
	// has signed, and it matches again the blocks since its book was last saved.
	restartFactor = 2
	restartSlack  = 10 * time.Second
)

// A period is a part of the run.
type period struct{ from, to unit.Time }

func (p period) length() unit.Time { return p.to - p.from }

// pace is how many of the sightings fall in p, for each second of it.
func (p period) pace(sightings []sighting) float64 {
	count := 0
	for _, s := range sightings {
		if p.from < s.at && s.at <= p.to {
			count++
		}
	}
	return float64(count) / p.length().Duration().Seconds()
}

// checkPaceAfterLies checks that recoveryTime after each lie, blocks that can trade come about as often
// as blocks with a cut did before the first fault. A lie that another fault follows too closely is not judged.
func (c *checker) checkPaceAfterLies(cuts, trading []sighting) {
	usual := c.beforeFaults()
	var judged []period
	lied := false
	for _, lie := range c.network.Faults {
		if lie.Kind != workload.Lie || lie.Began == 0 {
			continue
		}
		lied = true
		after, absent := c.quietAfter(lie)
		if slices.Contains(judged, after) || c.excused(PaceNotJudged, min(usual.length(), after.length()) < minPaceWindow) {
			continue
		}
		if c.excused(PaceNotJudged, c.isBusier(after, usual)) {
			continue // blocks may rightly be slower under a heavier load
		}
		judged = append(judged, after)

		turnsTaken := 1 - float64(absent)/float64(c.validators())
		required := usual.pace(cuts) * turnsTaken * afterLieTolerance
		c.expect(Recovers, after.pace(trading) >= required, heightAt(cuts, after.from),
			"%v after a lie, %.1f blocks a second could trade, against %.1f before the faults",
			recoveryTime.Duration(), after.pace(trading), usual.pace(cuts))
		c.measured("from %v after a lie, %.1f blocks a second could trade; before the faults, %.1f",
			recoveryTime.Duration(), after.pace(trading), usual.pace(cuts))
	}
	if lied && len(judged) == 0 {
		c.note("the pace after the lies is unchecked: that needs %v with no fault before them, and %v after",
			minPaceWindow.Duration(), (recoveryTime + minPaceWindow).Duration())
	}
}

// checkPaceAfterFaults checks the pace in every paceWindow from settlingTime after the last fault to the end of the load.
// So it also sees a network that seems to recover, and collapses later.
func (c *checker) checkPaceAfterFaults(cuts, trading []sighting) {
	usual := c.beforeFaults()
	if f := (c.validators() - 1) / 3; c.liarCount() > f || usual.length() < minPaceWindow {
		return
	}
	calm := c.afterFaults()
	if calm == 0 {
		return
	}
	var paces []float64 // of windows in a row
	for from := calm + settlingTime; from+paceWindow <= c.loadEnd(); from += paceWindow {
		after := period{from, from + paceWindow}
		if c.excused(PaceNotJudged, c.isBusier(after, usual)) {
			paces = nil
			continue
		}
		paces = append(paces, after.pace(trading))
		if windows := int(lastingWindow / paceWindow); len(paces) >= windows {
			best := slices.Max(paces[len(paces)-windows:])
			c.expect(Recovers, best >= usual.pace(cuts)*lastingTolerance, heightAt(cuts, from),
				"for the %v up to %v after the last fault, at best %.1f blocks a second could trade, against %.1f before the first",
				lastingWindow.Duration(), (after.to - calm).Duration(), best, usual.pace(cuts))
		}
		c.expect(Recovers, after.pace(trading) >= usual.pace(cuts)*paceTolerance, heightAt(cuts, from),
			"%v after the last fault, %.1f blocks a second could trade, against %.1f before the first",
			(from - calm).Duration(), after.pace(trading), usual.pace(cuts))
		c.measured("from %v after the last fault, %.1f blocks a second could trade; before the first, %.1f",
			(from - calm).Duration(), after.pace(trading), usual.pace(cuts))
	}
}

func (c *checker) loadEnd() unit.Time {
	return c.Zero + unit.Time(c.Workload.Duration().Microseconds())
}

// beforeFaults is the start of the run, up to its first fault.
func (c *checker) beforeFaults() period {
	p := period{c.Zero, c.loadEnd()}
	for _, f := range c.network.Faults {
		if f.Began != 0 {
			p.to = min(p.to, f.Began)
		}
	}
	return p
}

// afterFaults is when the last fault ended, or 0 if there was none.
func (c *checker) afterFaults() (calm unit.Time) {
	for _, f := range c.network.Faults {
		if f.Began != 0 {
			calm = max(calm, cmp.Or(f.Ended, c.loadEnd()))
		}
	}
	return calm
}

// quietAfter is the period in which to measure the pace after a lie. Any other fault ends it, except
// that liars may leave: absent is how many of them are down during it.
func (c *checker) quietAfter(lie record.Fault) (quiet period, absent int) {
	quiet.from = lie.Ended + recoveryTime
	quiet.to = min(quiet.from+paceWindow, c.loadEnd())
	var departures []record.Fault
	for _, f := range c.network.Faults {
		// A fault that is due to end with the lie may end a moment after it.
		if f.Began == 0 || f.Ended != 0 && f.Ended <= lie.Ended+unit.Second {
			continue
		}
		strikesHonest := slices.ContainsFunc(f.Validators, func(v int) bool { return !c.liar[v] })
		if f.Kind == workload.Crash && !strikesHonest {
			departures = append(departures, f)
		} else {
			quiet.to = min(quiet.to, f.Began)
		}
	}
	down := map[int]bool{}
	for _, f := range departures {
		if f.Began < quiet.to {
			for _, v := range f.Validators {
				down[v] = true
			}
		}
	}
	if f := (c.validators() - 1) / 3; c.liarCount() > f {
		quiet.to = quiet.from // nothing is promised
	}
	return quiet, len(down)
}

func (c *checker) liarCount() (count int) {
	for _, lied := range c.liar {
		if lied {
			count++
		}
	}
	return count
}

func (c *checker) isBusier(p, usual period) bool {
	return c.busiestRate(p) > c.busiestRate(usual) || c.isFlooded(p)
}

// busiestRate is the highest rate of messages of the phases that overlap p.
func (c *checker) busiestRate(p period) (rate float64) {
	for _, phase := range c.Workload.Phases {
		// A fault begins a moment after the phase that it shares its time with.
		const moment = time.Second
		if phase.Start+moment < (p.to-c.Zero).Duration() && (p.from-c.Zero).Duration() < phase.End() {
			rate = max(rate, phase.Flow.Rate)
		}
	}
	return rate
}

// isFlooded reports whether one of the workload's floods overlaps p.
func (c *checker) isFlooded(p period) bool {
	return slices.ContainsFunc(c.Workload.Events, func(event workload.Event) bool {
		flood, ok := event.(workload.Flood)
		return ok && flood.At < (p.to-c.Zero).Duration() && (p.from-c.Zero).Duration() < flood.At+flood.Duration
	})
}

// heightAt is the last height that had been sighted at a time.
func heightAt(sightings []sighting, at unit.Time) (height unit.Height) {
	for _, s := range sightings {
		if s.at <= at {
			height = s.height
		}
	}
	return height
}

// checkRestarts checks that after the lies every honest validator restarted about as fast as it first started.
func (c *checker) checkRestarts() {
	const precision = 100 * time.Millisecond
	var slowestBefore, slowestAfter time.Duration
	for _, r := range c.network.Restarts {
		// The first start is over only when the whole network works, so any validator's will do.
		slowestBefore = max(slowestBefore, r.Before)
	}
	for _, r := range c.network.Restarts {
		if c.liar[r.Validator] {
			continue
		}
		slowestAfter = max(slowestAfter, r.After)
		if r.Failure != "" {
			c.expect(Recovers, false, c.chain.last(), "%v after its restart, validator %d %s",
				r.After.Round(precision), r.Validator, r.Failure)
			continue
		}
		c.expect(Recovers, r.After <= restartFactor*slowestBefore+restartSlack, c.chain.last(),
			"validator %d took %v to restart after the lies, against %v to start before them",
			r.Validator, r.After.Round(precision), slowestBefore.Round(precision))
	}
	if slowestAfter > 0 {
		c.measured("after the lies the slowest honest validator restarted in %v; the slowest first start took %v",
			slowestAfter.Round(precision), slowestBefore.Round(precision))
	}
}
