package budget

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The budget leaves much of a stage idle, because a block waits for each stage in turn. The cores
	// together can safely be fuller than that, so their time counts for only machineWeight percent.
	machineWeight = 90

	// Consensus takes about fixedPercent of the cores, however little is traded. If that counted as
	// the cost of the work, a quiet network would seem to have no capacity, and shed the next burst.
	fixedPercent = 15

	// A validator whose blocks are short evidently has room, however busy its cores are. Much of their
	// time goes to costs that do not grow with the work, or to a flood. So they then count as at most
	// provenBusyPercent busy, which leaves the budget a quarter above what is being carried.
	provenBusyPercent = utilisationPercent * 100 / 125

	// Cores that are only just less busy than the budget allows would raise it very slowly. If refusing work costs
	// about as much as carrying it, they stay that busy all the way up. So they count as at most climbingBusyPercent busy.
	climbingBusyPercent = utilisationPercent * 100 / 110

	// The cores are full when they are fullPercent busy. The matcher is full when a
	// match takes matcherFullPercent of the time that its block's work took to arrive.
	fullPercent        = 95
	matcherFullPercent = 85

	// committedMemory is the time over which the work that blocks take is averaged.
	committedMemory = 8 * unit.Second

	// Blocks are slow if they come over leastSlowBlock apart, and 60% later than the genesis allows.
	// A cancel takes about four such intervals to be proven.
	leastSlowBlock = 400 * unit.Millisecond

	// However slow blocks are, matching may have leastMatchPercent of the time, which at most doubles their length.
	// Blocks that are slower than that explains are held up by something else, such as faulty proposers.
	leastMatchPercent = 50

	// recentBlocks is how many blocks are judged together. A lost round makes one slow block, and the
	// match of its backlog another, and those two should change nothing.
	recentBlocks = 5

	// An overload or full cores make a validator cautious: it sheds more than slow blocks alone would have it shed, so that
	// cancels stay quick. But shedding is itself an overload, and takes processor time, so caution can keep itself going after
	// its cause has gone. It therefore ends after longestCaution, and can begin again once restTime has passed with neither.
	longestCaution = 30 * unit.Second
	restTime       = 10 * unit.Second
	// If caution had to be ended, the load may be just at the edge of an overload. Caution would then begin again
	// whenever the budget dipped, and pull it down each time. So it next needs longRestTime.
	longRestTime = 300 * unit.Second
)

// Capacity measures what one validator could carry: as much as its slowest stage. The stages
// share the cores, so the machine as a whole is one of them. It reads no clock.
type Capacity struct {
	Verifying, Matching, Machine Meter

	blockInterval unit.Time
	slowBlock     unit.Time
	lanes         int
	// These describe the latest blocks, oldest first.
	intervals [recentBlocks]unit.Time
	matches   [recentBlocks]match

	lastCut unit.Time
	// waited is about how long ago the last block came.
	waited       unit.Time
	coresAreFull bool
	// isSwamped says that at the last reading the cores or the matcher were full, a block was late, and the work had a part in that.
	isSwamped bool
	// committed is the work a second that blocks have lately taken, while they traded.
	committed unit.Work
	// pressedFor is how long an overload or full cores have come and gone, and restedFor how long both have been absent.
	pressedFor, restedFor unit.Time
}

type match struct {
	work unit.Work
	took unit.Time
}

// NewCapacity is for a network whose blocks come at most one in each blockInterval.
//
// No stage counts for more than the largest blocks carry. Liars can make any stage look fast with cheap work,
// and a budget beyond the blocks would move the queues from the origins, where cancels go first, into the lanes.
func NewCapacity(blockInterval unit.Time) *Capacity {
	stage := Meter{ceiling: lane.MaxBlockWork.PerSecond(blockInterval)}
	return &Capacity{
		Verifying: stage, Matching: stage, Machine: stage,
		blockInterval: blockInterval, slowBlock: max(leastSlowBlock, blockInterval*8/5),
	}
}

// Committed follows each block with a cut, and also the start, with no work.
func (c *Capacity) Committed(b Budget, cutTime unit.Time, work unit.Work, cancelOnly bool) {
	if c.lastCut == 0 {
		// A validator that has measured nothing has no reason to move the budget, so it reports what that rests on.
		for _, m := range []*Meter{&c.Verifying, &c.Matching, &c.Machine} {
			m.capacity = b.Total * 100 / utilisationPercent
		}
		c.lastCut = cutTime
		c.lanes = len(b.Lanes)
	}
	interval := cutTime - c.lastCut
	if interval <= 0 {
		return
	}
	c.lastCut = cutTime
	c.waited = 0
	c.intervals = [recentBlocks]unit.Time(append(c.intervals[1:], interval))
	if !cancelOnly {
		lately := c.committed.During(committedMemory) + work
		c.committed = lately.PerSecond(committedMemory + min(interval, blockTime))
	}
}

// Matched notes that the book took that long to match a block of that work.
func (c *Capacity) Matched(work unit.Work, took unit.Time) {
	c.Matching.Observe(work, took)
	c.matches = [recentBlocks]match(append(c.matches[1:], match{work, took}))
}

// Ran notes that the validator dealt with some work in a time, and that its cores were busy for part of that.
// Overloaded says that its lane was shedding much of what it was offered.
func (c *Capacity) Ran(work unit.Work, busy, elapsed unit.Time, overloaded bool) {
	blockIsLate := max(c.waited, c.intervals[recentBlocks-1]) > c.slowBlock
	c.waited += elapsed
	c.coresAreFull = 100*busy >= fullPercent*elapsed
	c.isSwamped = false
	c.notePressure(overloaded || c.coresAreFull, elapsed)

	// A validator that is cut off from gossip, or whose chain has halted, is busy with other things. That says
	// nothing of what work costs. If it counted, a third of the validators being cut off would shrink the budget.
	isStarved := 2*work < c.committed.During(elapsed)
	if isStarved {
		return
	}
	lastMatch := c.matches[recentBlocks-1].took
	matcherIsFull := 100*lastMatch >= matcherFullPercent*c.intervals[recentBlocks-1]
	c.isSwamped = (c.coresAreFull || matcherIsFull) && blockIsLate && lastMatch > c.lightMatch()
	if c.isSwamped && c.coresAreFull {
		// After a quiet time the capacity may be far too high, and averaging would take many seconds to bring it down.
		c.Machine.capacity = min(c.Machine.capacity, max(work.PerSecond(busy)*3/2, 1))
	}
	beyondFixed := (100*busy - fixedPercent*elapsed) / (100 - fixedPercent)
	busy = max(beyondFixed, busy/2) * machineWeight / 100
	if 100*busy < utilisationPercent*elapsed {
		busy = min(busy, elapsed*climbingBusyPercent/100)
	}
	// In an overload the test is stricter, since fuller cores would only trade the cancels' speed for more orders.
	passesInOverload := c.MaySpendAll() || c.medianMatch() < c.lightMatch()
	if !c.isStrained() && (!overloaded || passesInOverload) {
		busy = min(busy, elapsed*provenBusyPercent/100)
	}
	// As an overload begins, the validator takes in more than its blocks keep up with. That must not raise the capacity.
	// But late blocks alone must not hold it down, or it could only fall for as long as they were late.
	outrunsBlocks := blockIsLate && 4*work > 5*c.committed.During(elapsed)
	if c.coresAreFull && c.isCautious() || outrunsBlocks {
		busy = max(busy, unit.Time(work)*unit.Second/unit.Time(max(c.Machine.capacity, 1)))
	}
	c.Machine.Observe(work, busy)
}

func (c *Capacity) notePressure(isPressed bool, elapsed unit.Time) {
	c.pressedFor += elapsed
	c.restedFor += elapsed
	if isPressed {
		c.restedFor = 0
	}
	needed := restTime
	if !c.isCautious() {
		needed = longRestTime
	}
	if c.restedFor >= needed {
		c.pressedFor = 0
	}
}

func (c *Capacity) isCautious() bool { return c.pressedFor < longestCaution }

// Measure returns the capacity in work a second.
func (c *Capacity) Measure(now unit.Time) unit.Work {
	least := c.Matching.Capacity(now)
	// The only validator of a network verifies no gossip, and not every validator is told how busy its cores are.
	for _, m := range []*Meter{&c.Verifying, &c.Machine} {
		if m.hasWorked {
			least = min(least, m.Capacity(now))
		}
	}
	return least
}

// matchTime is how long the match of one block should take at most.
func (c *Capacity) matchTime() unit.Time { return c.slowBlock * 3 / 4 }

// lightMatch is the length of a match below which shedding work would not make blocks faster. If the
// cores are full then, it is with something else, such as a flood, and the budget must not follow that down.
func (c *Capacity) lightMatch() unit.Time { return c.matchTime() / 5 }

// MaySpendAll reports whether an overload is no reason to leave part of the budget unspent. That is so
// while blocks come about as often as the genesis allows, and once caution has ended.
func (c *Capacity) MaySpendAll() bool {
	return median(c.intervals) <= c.slowBlock*4/5 || !c.isCautious()
}

// CoresAreFull reports whether the validator had no processor time to spare at the last reading.
func (c *Capacity) CoresAreFull() bool { return c.coresAreFull }

// isStrained reports whether blocks are slow, and the work in them is a large part of the reason.
func (c *Capacity) isStrained() bool {
	return c.isSwamped || (median(c.intervals) > c.slowBlock && c.medianMatch() > c.matchTime()/2)
}

func (c *Capacity) medianMatch() unit.Time {
	var took [recentBlocks]unit.Time
	for i, m := range c.matches {
		took[i] = m.took
	}
	return median(took)
}

// Affordable is the work a second of all lanes that would make blocks short again, or 0 if they are short.
//
// The budget bounds only the share of the time that matching takes. But a block waits for its match, and the
// next block holds all that came meanwhile, so that share alone allows blocks of any length. This bounds the match.
func (c *Capacity) Affordable(now unit.Time) unit.Work {
	if !c.isStrained() {
		return 0
	}
	var total match
	for _, m := range c.matches {
		total.work += m.work
		total.took += m.took
	}
	interval := max(median(c.intervals), 1)
	if c.isSwamped {
		interval = max(interval, c.intervals[recentBlocks-1], c.waited)
	}
	matchPercent := max(unit.Work(100*c.matchTime()/interval), leastMatchPercent)
	forShortBlocks := total.work.PerSecond(total.took) * matchPercent / 100
	// The reports that would lower the budget may be waiting in a backlog. This has the budget's floor too,
	// since cores that stay full whatever is shed would otherwise walk it down to nothing.
	ownBudget := bounded(c.Measure(now), c.lanes)
	return max(min(forShortBlocks, ownBudget), c.evidentlyAffordable(interval), 1)
}

// evidentlyAffordable is the work a second that the network can match quickly enough, judged by its blocks alone.
//
// This validator may be much slower than those for which blocks wait. Shedding its own traders' orders would
// then help nobody. The others' matches cannot have taken longer than what the interval leaves after consensus.
func (c *Capacity) evidentlyAffordable(interval unit.Time) unit.Work {
	longestMatch := max(interval-c.blockInterval, c.lightMatch())
	return c.committed * unit.Work(c.matchTime()) / unit.Work(longestMatch)
}

func median(times [recentBlocks]unit.Time) unit.Time {
	slices.Sort(times[:])
	return times[recentBlocks/2]
}
