package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func newPausingChain() *modeChain {
	c := newModeChain()
	c.block(interval, validators, 0)
	return c
}

// untilTrading makes prompt blocks until one is ordinary, and returns how long that took.
func (c *modeChain) untilTrading(t *testing.T, reporting, backedUp int) unit.Time {
	began := c.now
	for c.CancelOnly {
		if reloaded := ReadMode(wire.NewReader(c.Append(nil, true)), true); reloaded != c.Mode {
			t.Fatalf("the mode %+v is read back as %+v", c.Mode, reloaded)
		}
		c.block(interval, reporting, backedUp)
	}
	return c.now - began
}

// Bugs 742 and 937: neither stale reports nor a lane that drains slowly can prolong it.
func TestAPauseOfProtocol4DependsOnTheGapAlone(t *testing.T) {
	for gap, pause := range map[unit.Time]unit.Time{5: 0, 8: 2, 20: 5, 40: 10, 3600: 10} {
		for _, reporting := range []int{0, validators} {
			c := newPausingChain()
			c.unsettled = validators
			c.block(gap*unit.Second, reporting, faulty)
			if got := c.untilTrading(t, reporting, faulty); got != pause*unit.Second {
				t.Errorf("after a gap of %d s with %d reporting, the pause was %v", gap, reporting, got.Duration())
			}
		}
	}
}

func TestAPauseWaitsUpToTenSecondsForTheCancelsOfOneLane(t *testing.T) {
	for name, test := range map[string]struct {
		unsettled           int
		gap, backlog, pause unit.Time
	}{
		"no backlog":               {unsettled: validators, gap: 8, pause: 2},
		"a backlog":                {unsettled: validators, gap: 8, backlog: 6, pause: 6},
		"one that never ends":      {unsettled: validators, gap: 8, backlog: 3600, pause: 10},
		"after a long halt":        {unsettled: validators, gap: 3600, backlog: 3600, pause: 10},
		"liars have made the halt": {unsettled: faulty, gap: 8, backlog: 3600, pause: 2},
	} {
		c := newPausingChain()
		c.heedsBacklogs, c.unsettled = true, test.unsettled
		c.block(test.gap*unit.Second, validators, 1)
		resumed := c.now
		for c.unsettled = 0; c.CancelOnly && c.now+interval < resumed+test.backlog*unit.Second; {
			c.block(interval, validators, 1)
		}
		if c.untilTrading(t, validators, 0); c.now-resumed != test.pause*unit.Second {
			t.Errorf("%s: the pause was %v", name, (c.now - resumed).Duration())
		}
		if c.block(interval, validators, 1) {
			t.Errorf("%s: one lane began the pause again", name)
		}
	}
}

func TestAShortHaltDoesNotEndALongPause(t *testing.T) {
	c := newPausingChain()
	c.block(40*unit.Second, 0, 0)
	c.block(6*unit.Second, 0, 0)
	if got := c.untilTrading(t, 0, 0); got != 4*unit.Second {
		t.Errorf("4 s of the pause were left, and it lasted %v more", got.Duration())
	}
}

func TestAPauseAndASpellTogetherAreNoLongerThanASpell(t *testing.T) {
	plain := newPausingChain()
	plain.block(interval, validators, validators)
	spell := plain.untilTrading(t, validators, validators)

	c := newPausingChain()
	c.block(40*unit.Second, validators, 0)
	began := c.now
	for c.now+interval < began+longestPause {
		c.block(interval, validators, 0)
	}
	if c.untilTrading(t, validators, validators); c.now-began > spell {
		t.Errorf("blocks were cancel-only for %v, and a spell lasts %v", (c.now - began).Duration(), spell.Duration())
	}
}

func TestAHaltThatProtocol3HadNotEndedGetsAPause(t *testing.T) {
	c := newResumingChain()
	c.block(interval, validators, 0)
	c.block(6*unit.Second, validators, 0)
	c.byReports = false
	if got := c.untilTrading(t, validators, 0); got != longestPause {
		t.Errorf("blocks were cancel-only for %v", got.Duration())
	}
}

func TestALongStallGivesACancelOnlyBlockWhereNoGapIsAHalt(t *testing.T) {
	terms := *network
	terms.Rules.HaltGap = 0
	start := unit.TimeOf(terms.Time) + unit.Second
	first := Mode{}.Next(Step{Terms: &terms, Height: 7, Last: start, Now: start + interval})
	for _, c := range []struct {
		empty unit.Height
		gap   unit.Time
		want  bool
	}{{3, 21, true}, {80, 21, true}, {2, 3600, false}, {80, 20, false}} {
		step := Step{Terms: &terms, Height: 8 + c.empty, Last: start, Now: start + c.gap*unit.Second}
		if got := first.Next(step).CancelOnly; got != c.want {
			t.Errorf("after %d empty blocks and %d s, cancel-only is %v", c.empty, c.gap, got)
		}
	}
}

// waitAmongLaggards is how long no order can fill if liars waste a height's turns for so long, and then report nothing.
// Every quorum has a laggard, so cuts read old reports.
func waitAmongLaggards(t *testing.T, gap unit.Time) unit.Time {
	const pace = 2 * unit.Second
	c := newModeChain()
	c.reportAge = 5500 * unit.Millisecond
	if c.block(pace, validators-faulty, 0) {
		t.Fatal("the lag alone made a block cancel-only")
	}
	traded := c.now
	c.block(gap, validators-faulty, 0)
	for c.CancelOnly {
		c.block(pace, validators-faulty, 0)
	}
	return c.now - traded
}

func TestAHaltAmongLaggardsStopsFillsForAtMostFifteenSeconds(t *testing.T) {
	if wait := waitAmongLaggards(t, 8*unit.Second); wait != 10*unit.Second {
		t.Errorf("no order could fill for %v", wait.Duration())
	}
}

// On slow hosts each of the liars' rounds takes over a second.
func TestTwelveWastedRoundsAmongLaggardsStopFillsForAtMostFifteenSeconds(t *testing.T) {
	if knownbug.Open(t, 742, "no order could fill for") {
		return
	}
	if wait := waitAmongLaggards(t, 13*unit.Second); wait > 15*unit.Second {
		t.Errorf("no order could fill for %v", wait.Duration())
	}
}
