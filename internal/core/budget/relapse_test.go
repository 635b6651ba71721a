package budget

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A host is a model of what a validator's cores spend. Every share is of all its cores, and at the peak.
type host struct {
	consensus unit.Time // of a block's interval, beside its match
	idleMatch unit.Time // of a block that holds nothing

	fixedShare, workShare, matchShare float64
	// sheddingCost is what it costs to refuse work and all its resends, as a part of what it costs to carry it.
	sheddingCost float64
}

// A loop is a network of equal hosts, which state the design capacity whatever they can do.
type loop struct {
	*flow
	host
	interval unit.Time
}

// run has traders offer some work a second, to hosts that are some times slower than usual.
// It returns the work and the blocks of the mean second.
func (l *loop) run(length unit.Time, offered unit.Work, slowdown float64) (carried, blocks float64) {
	began := l.now
	for l.now < began+length {
		rate := l.admits(offered, l.interval)
		load, shed := float64(rate)/float64(peak), float64(offered-rate)/float64(peak)
		busy := slowdown * (l.fixedShare + l.workShare*(load+l.sheddingCost*shed))
		stretch := max(busy, 1) // Cores that are short make everything wait.
		match := unit.Time(stretch * slowdown * (float64(l.idleMatch) + l.matchShare*load*float64(l.interval)))
		l.interval = min(unit.Time(stretch*float64(l.consensus))+match, 5*unit.Second)
		l.coresAreFull = busy >= 0.95
		l.commit(l.interval, rate, rate/70)
		carried += float64(rate.During(l.interval))
		blocks++
	}
	seconds := (l.now - began).Duration().Seconds()
	return carried / seconds, blocks / seconds
}

// hosts has every combination of some fast and slow traits.
func hosts(sheddingCosts ...float64) []host {
	all := []host{{}}
	vary := func(set func(*host, float64), values ...float64) {
		var varied []host
		for _, h := range all {
			for _, value := range values {
				set(&h, value)
				varied = append(varied, h)
			}
		}
		all = varied
	}
	vary(func(h *host, ms float64) { h.consensus = unit.Time(ms) * unit.Millisecond }, 250, 330, 450)
	vary(func(h *host, ms float64) { h.idleMatch = unit.Time(ms) * unit.Millisecond }, 5, 40, 80)
	vary(func(h *host, share float64) { h.fixedShare = share }, 0.15, 0.3, 0.5)
	vary(func(h *host, share float64) { h.workShare = share }, 0.3, 0.45, 0.6)
	vary(func(h *host, share float64) { h.matchShare = share }, 0.1, 0.3, 0.5)
	vary(func(h *host, cost float64) { h.sheddingCost = cost }, sheddingCosts...)
	return all
}

func TestTheBudgetKeepsNoMemoryOfTrouble(t *testing.T) { expectRecovery(t, hosts(0.2, 0.6)) }

func TestTheBudgetRecoversThoughSheddingSavesNothing(t *testing.T) {
	expectRecovery(t, hosts(1))
}

func TestTheBudgetRecoversThoughSheddingCostsMoreThanCarrying(t *testing.T) {
	expectRecovery(t, hosts(1.2))
}

// expectRecovery requires that a minute after trouble has ended, each network carries what it did before, and as quickly.
func expectRecovery(t *testing.T, hosts []host) {
	const minute = 60 * unit.Second
	for name, trouble := range map[string]struct {
		offered  unit.Work
		slowdown float64
	}{
		"an overload":  {5 * peak, 1},
		"a slow spell": {peak, 4},
		"both":         {3 * peak, 2},
	} {
		stuck := 0
		for _, h := range hosts {
			l := &loop{flow: newFlow(), host: h, interval: h.consensus}
			l.run(2*minute, peak, 1)
			usualWork, usualBlocks := l.run(minute, peak, 1)
			l.run(minute/2, trouble.offered, trouble.slowdown)
			l.run(minute, peak, 1)
			work, blocks := l.run(minute, peak, 1)
			if work >= 0.9*usualWork && blocks >= 0.9*usualBlocks {
				continue
			}
			stuck++
			if stuck == 1 {
				t.Logf("%+v went from %.0f in %.1f blocks a second to %.0f in %.1f", h, usualWork, usualBlocks, work, blocks)
			}
		}
		if stuck > 0 {
			t.Errorf("after %s, %d of %d kinds of host stayed slow", name, stuck, len(hosts))
		}
	}
}

// These hosts carry about two thirds of the peak, which is where a lane begins to count as overloaded.
func TestASteadyLoadAtTheEdgeOfAnOverloadBringsNoRelapses(t *testing.T) {
	h := host{
		consensus: 250 * unit.Millisecond, idleMatch: 80 * unit.Millisecond,
		fixedShare: 0.3, workShare: 0.6, matchShare: 0.5, sheddingCost: 0.6,
	}
	l := &loop{flow: newFlow(), host: h, interval: h.consensus}
	l.run(120*unit.Second, peak, 1)
	var carried []float64
	for range 60 {
		work, _ := l.run(10*unit.Second, peak, 1)
		carried = append(carried, work)
	}
	if least, most := slices.Min(carried), slices.Max(carried); least < 0.8*most {
		t.Errorf("with nothing changing, it carried from %.0f to %.0f a second", least, most)
	}
}
