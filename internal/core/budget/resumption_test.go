package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func newResumingChain() *modeChain {
	c := newModeChain()
	c.byReports = true
	return c
}

// cancelOnlyAfterAHalt is how long blocks stay cancel-only after a gap, if one lane's cancels are backed up for so long.
// So many validators say for 3 s that they were out of touch.
func cancelOnlyAfterAHalt(t *testing.T, unsettled int, backlog unit.Time) unit.Time {
	c := newResumingChain()
	c.block(interval, validators, 0)
	c.unsettled = unsettled
	c.block(15*unit.Second, validators, 1)
	resumed := c.now
	for c.CancelOnly {
		if reloaded := ReadMode(wire.NewReader(c.Append(nil, false)), false); reloaded != c.Mode {
			t.Fatalf("the mode %+v is read back as %+v", c.Mode, reloaded)
		}
		since := c.now + interval - resumed
		if since > 3*unit.Second {
			c.unsettled = 0
		}
		backedUp := 0
		if since < backlog {
			backedUp = 1
		}
		c.block(interval, validators, backedUp)
	}
	return c.now - resumed
}

func TestAfterAHaltTradingWaitsForTheCancelsOfOneLane(t *testing.T) {
	const backlog = 6 * unit.Second
	if spell := cancelOnlyAfterAHalt(t, validators, backlog); spell != backlog {
		t.Errorf("trading resumed after %v, and the lane's cancels were through after %v", spell.Duration(), backlog.Duration())
	}
}

func TestOneLaneCannotKeepBlocksCancelOnlyForLong(t *testing.T) {
	const forEver = 3600 * unit.Second
	if spell := cancelOnlyAfterAHalt(t, validators, forEver); spell > loneBacklogTime {
		t.Errorf("one lane kept blocks cancel-only for %v after a halt", spell.Duration())
	}
	if spell := cancelOnlyAfterAHalt(t, faulty, forEver); spell > resumeGrace {
		t.Errorf("liars made a gap by themselves, and then kept blocks cancel-only for %v", spell.Duration())
	}
}

// Promise P52 gives a lone backlog 10 s. A liar can feign one for ever, so it cannot be given all that it asks for.
func TestTradingWaitsTenSecondsForALoneBacklog(t *testing.T) {
	for _, backlog := range []unit.Time{10 * unit.Second, 30 * unit.Second} {
		if spell := cancelOnlyAfterAHalt(t, validators, backlog); spell != 10*unit.Second {
			t.Errorf("trading resumed after %v, and the lane's cancels were through after %v", spell.Duration(), backlog.Duration())
		}
	}
}

// Liars keep quiet while blocks wait for one honest lane, and only then join it to make a third.
func TestTheWaitForOneLaneCountsInTheLongestSpell(t *testing.T) {
	c := newResumingChain()
	c.block(interval, validators, 0)
	c.unsettled = validators
	c.block(15*unit.Second, validators, 1)
	c.unsettled = 0
	resumed := c.now
	for c.CancelOnly {
		backedUp := 1
		if c.now+interval-resumed >= loneBacklogTime {
			backedUp += faulty
		}
		c.block(interval, validators, backedUp)
	}
	if spell := c.now - resumed; spell < maxSpell || spell > 23*unit.Second {
		t.Errorf("blocks were cancel-only for %v at a stretch", spell.Duration())
	}
}
func TestAfterAHaltTradingWaitsToHearFromAQuorum(t *testing.T) {
	c := newResumingChain()
	if c.block(4*unit.Second, validators, 0) {
		t.Error("one slow height counted as a halt")
	}
	if !c.block(20*unit.Second, validators, 0) {
		t.Error("the first block after a halt traded")
	}
	for range 10 {
		if !c.block(interval, 2*faulty+2, 0) {
			t.Fatal("trading resumed on the word of less than a quorum")
		}
	}
	if c.block(interval, validators-faulty, 0) {
		t.Error("f silent validators kept blocks cancel-only")
	}
}
