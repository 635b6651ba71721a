package budget

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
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

// No validator is faulty, all report in every block, and no cancel is backed up. The hosts are only slow.
func TestSlowBlocksAreNotCancelOnlyForEver(t *testing.T) {
	t.Run("control: they come 4 s apart", func(t *testing.T) {
		expectShortSpells(t, 4*unit.Second)
	})
	t.Run("they come 6 s apart", func(t *testing.T) {
		expectShortSpells(t, 6*unit.Second)
	})
}

// expectShortSpells requires that after a halt, blocks at that pace are never cancel-only for much longer than maxSpell.
func expectShortSpells(t *testing.T, pace unit.Time) {
	c := newModeChain()
	if !c.block(60*unit.Second, validators, 0) {
		t.Fatal("the first block after a halt may trade")
	}
	var spell, longest unit.Time
	for range 100 {
		if c.block(pace, validators, 0) {
			spell += pace
		} else {
			spell = 0
		}
		longest = max(longest, spell)
	}
	if longest > maxSpell+pace {
		t.Errorf("blocks were cancel-only for %v at a stretch", longest.Duration())
	}
}

func TestOnlyAQuorumsFreshAndSettledReportsTellASlowBlockFromAHalt(t *testing.T) {
	const gap = 6 * unit.Second
	for name, x := range map[string]struct {
		reporting, unsettled int
		reportAge            unit.Time
		promptBefore         unit.Time // for so long after the first gap, blocks are prompt
		isHalt               bool
	}{
		"all report":                    {reporting: validators},
		"f are silent":                  {reporting: validators - faulty},
		"f+1 are silent":                {reporting: validators - faulty - 1, isHalt: true},
		"f say they were out of touch":  {reporting: validators, unsettled: faulty},
		"f+1 were out of touch":         {reporting: validators, unsettled: faulty + 1, isHalt: true},
		"the reports are 2 s old":       {reporting: validators, reportAge: 2 * unit.Second},
		"the cut reads old batches":     {reporting: validators, reportAge: 2*unit.Second + 1, isHalt: true},
		"some blocks were prompt":       {reporting: validators, promptBefore: 20 * unit.Second},
		"the last gap is long gone now": {reporting: validators, promptBefore: 21 * unit.Second, isHalt: true},
	} {
		c := newModeChain()
		if !c.block(gap, validators, 0) {
			t.Fatal("a gap on its own did not count as a halt")
		}
		for range x.promptBefore / interval {
			c.block(interval, validators, 0)
		}
		c.unsettled, c.reportAge = x.unsettled, x.reportAge
		if got := c.block(gap, x.reporting, 0); got != x.isHalt {
			t.Errorf("if %s, cancel-only is %v after a second gap", name, got)
		}
	}
}

func TestBackedUpCancelsHoldSlowBlocksNoLongerThanPromptOnes(t *testing.T) {
	for _, pace := range []unit.Time{2 * unit.Second, 4 * unit.Second, 6 * unit.Second, 15 * unit.Second} {
		c := newModeChain()
		var spell, longest, total unit.Time
		const blocks = 500
		for range blocks {
			if c.block(pace, validators, validators) {
				spell += pace
				total += pace
			} else {
				spell = 0
			}
			longest = max(longest, spell)
		}
		if longest > 23*unit.Second+pace || total > blocks*pace*13/100 {
			t.Errorf("blocks %v apart were cancel-only for %v at a stretch, and %v in all",
				pace.Duration(), longest.Duration(), total.Duration())
		}
	}
}

// The lanes hold more than blocks can carry, so no cut reaches a fresh report.
func TestSlowBlocksThatLeaveABacklogAreNotCancelOnlyForLong(t *testing.T) {
	if knownbug.Open(t, 127, "cancel-only for") {
		return
	}
	const pace = 6 * unit.Second
	c := newModeChain()
	c.reportAge = 4 * unit.Second
	var spell unit.Time
	for c.block(pace, validators, 0) {
		spell += pace
		if spell > maxSpell+pace {
			t.Fatalf("blocks were cancel-only for %v at a stretch", spell.Duration())
		}
	}
}

// backedUpFor is for how long prompt blocks stay cancel-only from now on, while all say that cancels are backed up.
func (c *modeChain) backedUpFor() (spell unit.Time) {
	for c.block(interval, validators, validators) {
		spell += interval
	}
	return spell
}

// Cancels wait for room in the lanes during a halt, and need seconds to get through after it.
func TestASecondHaltLeavesAsMuchProtectionAsTheFirst(t *testing.T) {
	for _, gap := range []unit.Time{6 * unit.Second, 19 * unit.Second, 60 * unit.Second} {
		c := newModeChain()
		c.block(6*unit.Second, validators, 0)
		for range 5 * unit.Second / interval {
			c.block(interval, validators, 0)
		}
		c.unsettled = validators
		if !c.block(gap, validators, validators) {
			t.Fatalf("the block after a second halt of %v may trade", gap.Duration())
		}
		if got := c.backedUpFor(); got < maxSpell-2*blockTime {
			t.Errorf("after a second halt of %v, backed-up cancels were protected for only %v", gap.Duration(), got.Duration())
		}
	}
}

// Validators stay in touch while consensus is stuck, so they are settled. A full lane can still send reports,
// but those do not follow the cancels that wait for room in it.
func TestAFurtherGapDoesNotTradeWhileAllSayThatCancelsAreBackedUp(t *testing.T) {
	for _, gap := range []unit.Time{6 * unit.Second, 18 * unit.Second, 21 * unit.Second, 600 * unit.Second} {
		c := newModeChain()
		c.block(6*unit.Second, validators, validators)
		for range 3 * unit.Second / interval {
			c.block(interval, validators, validators)
		}
		if c.block(interval, validators, 0) {
			t.Fatal("trading did not resume after the first halt")
		}
		if !c.block(gap, validators, validators) {
			t.Errorf("the block after a gap of %v may trade, though little of the allowance was spent", gap.Duration())
		}
	}
}

// Lanes take no orders in most of such a gap, so the book must reopen after it as after any halt.
func TestAVeryLongGapIsAlwaysAHalt(t *testing.T) {
	for gap, isHalt := range map[unit.Time]bool{maxSpell: false, maxSpell + 1: true} {
		c := newModeChain()
		c.block(6*unit.Second, validators, 0)
		if got := c.block(gap, validators, 0); got != isHalt {
			t.Errorf("after a second gap of %v, cancel-only is %v", gap.Duration(), got)
		}
	}
}
