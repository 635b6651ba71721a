package history

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const year = 365 * 24 * hour

func TestABlockThatIsDatedAheadErasesNoHistory(t *testing.T) {
	c := newChain(t, 10, minute)
	c.grow(20)
	v := c.validator(Options{Keep: 30 * 24 * time.Hour, KeepUnfilled: time.Hour}).run().follow()
	v.stopRun()
	before := v.floors.Load().lasting
	v.check(v.pruneAfter(unit.TimeOf(time.Now()) + year))
	if moved := v.floors.Load().lasting - before; moved > lasting.epoch {
		t.Errorf("one block moved the floor by %v", moved.Duration())
	}
}

func TestThePruningClockTrustsNoLeap(t *testing.T) {
	const start = 50 * year
	var c pruningClock
	if got := c.advance(start+year, start); got != start {
		t.Errorf("a first block that is a year ahead of the machine put the clock %v ahead", (got - start).Duration())
	}

	c = pruningClock{}
	c.advance(start, start)
	for second := range unit.Time(60) {
		wrong := start + year + second*unit.Second
		c.advance(wrong, wrong)
	}
	if moved := c.time - start; moved > maxPruningStep+2*minute {
		t.Errorf("a minute in which the blocks and the machine were a year ahead moved the clock by %v", moved.Duration())
	}

	c = pruningClock{}
	c.advance(start, start)
	const halt = 10 * hour
	for now := start + halt; now <= start+2*halt; now += minute {
		c.advance(now, now)
	}
	if behind := start + 2*halt - c.time; behind != 0 {
		t.Errorf("as long after a halt as it lasted, the clock is %v behind", behind.Duration())
	}
}

// A machine may boot with no idea of the date. Its history would otherwise not be pruned for as long as it was behind by.
func TestHistoryIsPrunedAgainOnceAClockThatWasBehindIsRight(t *testing.T) {
	const start = 50 * year
	var c pruningClock
	c.advance(start, start)
	c.advance(start+unit.Second, start-year)
	if behind := start + minute - c.advance(start+minute, start+minute); behind != 0 {
		t.Errorf("the pruning clock is still %v behind", behind.Duration())
	}
}
