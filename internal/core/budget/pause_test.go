package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func newPausingChain() *modeChain {
	c := newModeChain()
	c.hasPauses = true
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
func TestAPauseDependsOnTheGapAlone(t *testing.T) {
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
	c := newModeChain()
	c.block(interval, validators, 0)
	c.block(6*unit.Second, validators, 0)
	c.hasPauses = true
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
