package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const peak unit.Work = 170_000

// A machine is a validator's Capacity, and a clock.
type machine struct {
	*Capacity
	now        unit.Time
	overloaded bool
}

func newMachine(b Budget) *machine {
	m := &machine{Capacity: NewCapacity(250 * unit.Millisecond), now: unit.Second}
	m.Committed(b, m.now, 0, false)
	return m
}

// A round is one block as a validator saw it. The rates are work a second.
type round struct {
	interval, match    unit.Time
	committed, handled unit.Work
	busyPercent        unit.Time
}

func (m *machine) play(r round) (capacity unit.Work) {
	m.now += r.interval
	m.Matched(r.committed.During(r.interval), r.match)
	m.Committed(Budget{}, m.now, r.committed.During(r.interval), false)
	m.Ran(r.handled.During(r.interval), r.interval*r.busyPercent/100, r.interval, m.overloaded)
	return m.Measure(m.now)
}

func (m *machine) repeat(r round, blocks int) (capacity unit.Work) {
	for range blocks {
		capacity = m.play(r)
	}
	return capacity
}

func calm(rate unit.Work, busyPercent unit.Time) round {
	return round{300 * unit.Millisecond, 60 * unit.Millisecond, rate, rate, busyPercent}
}

func TestAValidatorThatIsCutOffFromGossipKeepsItsCapacity(t *testing.T) {
	m := newMachine(New(validators))
	before := m.repeat(calm(peak, 60), 100)
	cutOff := calm(peak, 40)
	cutOff.handled = peak / 60
	if after := m.repeat(cutOff, 300); after < before*95/100 {
		t.Errorf("the capacity went from %d to %d", before, after)
	}
}

func TestAQuietNetworkIsReadyForThePeak(t *testing.T) {
	quiet := round{250 * unit.Millisecond, 5 * unit.Millisecond, 1_200, 1_200, 30}
	if total := bounded(newMachine(New(validators)).repeat(quiet, 1_000), validators); total < 2*peak {
		t.Errorf("the budget has fallen to %d", total)
	}
}

func TestASmallMachineFindsItsLimitWithinTwoLateBlocks(t *testing.T) {
	const limit = 20_000
	m := newMachine(New(validators))
	m.repeat(calm(1_000, 20), 100)
	capacity := m.repeat(round{700 * unit.Millisecond, 400 * unit.Millisecond, limit, limit, 100}, 2)
	if affordable := m.Affordable(m.now); capacity > 2*limit || affordable == 0 || affordable > limit*11/10 {
		t.Errorf("the capacity is %d, and %d a second is affordable", capacity, affordable)
	}
}

func TestARestartedValidatorLeavesTheBudgetWhereItIs(t *testing.T) {
	m := newMachine(Budget{Total: 21_000})
	if got := bounded(m.Measure(m.now), 4); got != 21_000 {
		t.Errorf("its report would make the budget %d", got)
	}
}

func TestBusyCoresAloneDoNotWalkTheCapacityDownToNothing(t *testing.T) {
	m := newMachine(New(validators))
	capacity := DesignCapacity
	for range 400 {
		capacity = m.play(calm(min(capacity*utilisationPercent/100, peak), 100))
	}
	if total := bounded(capacity, validators); total < peak*6/5 {
		t.Errorf("the budget settled at %d, although blocks of %d a second were short", total, peak)
	}
}

// The flood keeps the cores full and the blocks late whatever the budget is.
func TestAFloodThatSlowsBlocksDoesNotWalkTheCapacityDownToNothing(t *testing.T) {
	const interval, speed = 500 * unit.Millisecond, 3 * peak
	m := newMachine(New(validators))
	rate := peak
	for range 400 {
		match := unit.Time(rate.During(interval)) * unit.Second / unit.Time(speed)
		rate = min(m.play(round{interval, match, rate, rate, 100})*utilisationPercent/100, peak)
	}
	if rate < peak/4 {
		t.Errorf("the budget settled at %d", rate)
	}
}

// Resends and copies make a lane that sheds seem overloaded, so that alone must not hold the budget down.
func TestTheBudgetClimbsOutOfAnOverloadWhileBlocksArePrompt(t *testing.T) {
	m := newMachine(Budget{Total: peak / 2})
	m.overloaded = true
	total := peak / 2
	for range 10 * unit.Second / (300 * unit.Millisecond) {
		r := calm(total, 90)
		r.match = 100 * unit.Millisecond
		m.Matching.capacity = 10 * peak
		total = bounded(m.play(r), validators)
	}
	if total < peak*9/10 {
		t.Errorf("after 10 s the budget is %d", total)
	}
}

func TestNoConstantCapsAFastMachine(t *testing.T) {
	const rate = 100 * peak
	m := &machine{Capacity: NewCapacity(20 * unit.Millisecond), now: unit.Second} // so that blocks may carry that much
	m.Committed(New(validators), m.now, 0, false)
	if got := bounded(m.repeat(calm(rate, 50), 100), validators); got < rate {
		t.Errorf("the budget is %d for a machine that carries %d with half of its cores", got, rate)
	}
}

// A block comes a fixed time after the last match has ended, and holds all that was admitted meanwhile.
func TestDearWorkIsHeldToShortBlocks(t *testing.T) {
	const fixed, speed = 250 * unit.Millisecond, peak * 10 / 9
	m := newMachine(New(validators))
	interval, rate := fixed, peak
	var carried unit.Work
	for block := range 60 {
		match := unit.Time(rate.During(interval)) * unit.Second / unit.Time(speed)
		m.play(round{interval, match, rate, rate, 50})
		if block >= 30 {
			carried += rate / 30
		}
		interval = fixed + match
		rate = peak
		if affordable := m.Affordable(m.now); affordable > 0 {
			rate = min(rate, affordable)
		}
		if interval > unit.Second || (block >= 30 && interval > 700*unit.Millisecond) {
			t.Fatalf("block %d took %v", block, interval.Duration())
		}
	}
	if carried < speed/2 {
		t.Errorf("only %d a second is carried, by a matcher that can do %d", carried, speed)
	}
}

func TestALostRoundShedsNothing(t *testing.T) {
	const rate = 2 * peak
	m := newMachine(New(validators))
	m.repeat(round{330 * unit.Millisecond, 160 * unit.Millisecond, rate, rate, 60}, 100)
	for _, interval := range []unit.Time{1700, 900, 520, 330} {
		interval *= unit.Millisecond
		m.play(round{interval, interval * 48 / 100, rate, rate, 60})
		if affordable := m.Affordable(m.now); affordable != 0 && affordable < rate {
			t.Errorf("after a block of %v, only %d a second is affordable", interval.Duration(), affordable)
		}
	}
}

func TestBlocksThatAreSlowForOtherReasonsShedNothing(t *testing.T) {
	m := newMachine(New(validators))
	m.repeat(round{2 * unit.Second, 400 * unit.Millisecond, peak, peak, 50}, 30)
	if affordable := m.Affordable(m.now); affordable != 0 && affordable < peak {
		t.Errorf("only %d a second is affordable", affordable)
	}
}

func TestASlowValidatorShedsNothingWhileTheOthersKeepBlocksShort(t *testing.T) {
	m := newMachine(New(validators))
	m.repeat(round{500 * unit.Millisecond, 450 * unit.Millisecond, peak, peak, 90}, 100)
	if affordable := m.Affordable(m.now); affordable != 0 && affordable < peak {
		t.Errorf("only %d a second is affordable", affordable)
	}
}

func TestLateBlocksDoNotWalkTheCapacityDown(t *testing.T) {
	m := newMachine(New(validators))
	m.repeat(calm(peak, 55), 100)
	busy := func(percent unit.Time) round {
		return round{550 * unit.Millisecond, 160 * unit.Millisecond, peak, peak, percent}
	}
	before := m.repeat(busy(55), 30)
	m.repeat(busy(90), 6) // a garbage collection, say
	if after := m.repeat(busy(55), 30); after < before*9/10 {
		t.Errorf("the capacity went from %d to %d", before, after)
	}
}

func TestCheapWorkDoesNotRaiseTheCapacityBeyondWhatBlocksCarry(t *testing.T) {
	const blocksASecond = 4
	c := NewCapacity(unit.Second / blocksASecond)
	for second := range unit.Time(60) {
		c.Matched(1_000_000, unit.Millisecond)
		if got := c.Measure((second + 1) * unit.Second); got > blocksASecond*lane.MaxBlockWork {
			t.Fatalf("after %d s the capacity is %d", second, got)
		}
	}
}

func TestOnlyWhatBlocksCarryCapsAFastMachineAtTheUsualInterval(t *testing.T) {
	const rate = 4 * lane.MaxBlockWork * 2 / 3 // of four of the largest blocks a second; a budget is at most 70% of a capacity
	if got := bounded(newMachine(New(validators)).repeat(calm(rate, 50), 100), validators); got < rate {
		t.Errorf("the budget is %d for a machine that carries %d with half of its cores", got, rate)
	}
}
