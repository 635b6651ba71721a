package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const usualHaltGap = 5 * unit.Second

// A flow is a network's blocks, whose origins admit what a Window allows.
type flow struct {
	Window
	budget       Budget
	now          unit.Time
	coresAreFull bool
}

func newFlow() *flow {
	f := &flow{budget: New(validators), now: unit.Second}
	f.Committed(f.now, 0, 0, false)
	return f
}

func (f *flow) size() unit.Work { return f.Size(f.budget, f.coresAreFull, usualHaltGap) }

// admits is the work a second that origins take of what is offered, while blocks come that far apart.
// Two blocks are uncommitted at once: one is voted on while the next gathers.
func (f *flow) admits(offered unit.Work, interval unit.Time) unit.Work {
	return min(offered, f.budget.Total, f.size().PerSecond(2*interval))
}

// commit adds a block, which holds so much work and so many fills for each second of its interval.
func (f *flow) commit(interval unit.Time, rate, fills unit.Work) {
	f.now += interval
	f.Committed(f.now, rate.During(interval), int(fills.During(interval)), false)
}

// steady commits blocks with the fills of an ordinary day, and returns the least work a second that any of them held.
func (f *flow) steady(blocks int, interval unit.Time, offered unit.Work) (least unit.Work) {
	least = offered
	for range blocks {
		rate := f.admits(offered, interval)
		least = min(least, rate)
		f.commit(interval, rate, rate/70)
	}
	return least
}

const promptly = 300 * unit.Millisecond

func TestAQuietNetworkIsReadyForTwiceThePeak(t *testing.T) {
	f := newFlow()
	f.steady(1_000, promptly, 1_200)
	if got := f.steady(10, promptly, 2*peak); got != 2*peak {
		t.Errorf("only %d a second was admitted", got)
	}
}

func TestALostRoundShedsNothing(t *testing.T) {
	f := newFlow()
	f.steady(100, promptly, 2*peak)
	if waiting := (2 * peak).During(1700 * unit.Millisecond); f.size() < waiting {
		t.Errorf("the window is %d, and %d comes in the round", f.size(), waiting)
	}
}

func TestBlocksThatAreSlowForOtherReasonsShedNothing(t *testing.T) {
	if got := newFlow().steady(30, 1900*unit.Millisecond, peak); got != peak {
		t.Errorf("only %d a second was admitted", got)
	}
	fourCores := newFlow()
	fourCores.budget.Total = bounded(Capacity(0, 4, promptly), validators)
	if got := fourCores.steady(30, 2*unit.Second, peak); got != peak {
		t.Errorf("on four cores, only %d a second was admitted", got)
	}
}

func TestBlocksOfTwoSecondsShedLittle(t *testing.T) {
	if got := newFlow().steady(30, 2*unit.Second, peak); got < peak*96/100 {
		t.Errorf("only %d a second was admitted", got)
	}
}

// The cores may be full with a flood, or this validator may be slower than those for which blocks wait.
func TestFullCoresAloneShedNothing(t *testing.T) {
	f := newFlow()
	f.steady(100, promptly, peak)
	f.coresAreFull = true
	if got := f.steady(400, 550*unit.Millisecond, peak); got != peak {
		t.Errorf("only %d a second was admitted", got)
	}
}

func TestASmallMachineFindsItsLimitWithinTwoLateBlocks(t *testing.T) {
	const limit, interval = 20_000, 700 * unit.Millisecond
	f := newFlow()
	f.steady(100, promptly, 1_000)
	f.coresAreFull = true
	f.commit(interval, limit, 0)
	f.commit(interval, limit, 0)
	if got := f.admits(peak, interval); got > limit*11/10 {
		t.Errorf("%d a second is admitted", got)
	}
	// Cancels are never refused, so they can still pile up. A block of them all would take so long as to count as a halt.
	if got := f.CutWork(f.budget, f.coresAreFull); got > limit*5/4 {
		t.Errorf("a cut may read %d", got)
	}
}

func TestTheWindowOpensWhileBlocksArePromptThoughTheCoresStayFull(t *testing.T) {
	f := newFlow()
	f.coresAreFull = true
	f.steady(10, 4*unit.Second, peak)
	f.steady(10, promptly, peak)
	if got := f.admits(peak, promptly); got != peak {
		t.Errorf("after 3 s, %d a second is admitted", got)
	}
}

// dearSpeed is that of a matcher which, with the fills of a crash day, can only just do the peak.
const dearSpeed = peak * 10 / 9

const fixedTime = 250 * unit.Millisecond

// crash commits 60 blocks by such a matcher. Each comes a fixed time after the last match has ended,
// and holds all that was admitted meanwhile. With no window they would grow to 2.5 s.
func (f *flow) crash(each func(block int, took unit.Time, rate unit.Work)) {
	f.steady(100, promptly, peak)
	interval := fixedTime
	for block := range 60 {
		rate := f.admits(peak, interval)
		f.commit(interval, rate, rate*20_000/peak)
		interval = fixedTime + unit.Time(rate.During(interval))*unit.Second/unit.Time(dearSpeed)
		each(block, interval, rate)
	}
}

func TestBlocksOfDearWorkAreAsShortAsInTheFirstRelease(t *testing.T) {
	if knownbug.Open(t, 952, `block \d+ took`) {
		return
	}
	newFlow().crash(func(block int, took unit.Time, rate unit.Work) {
		if took > unit.Second || block >= 30 && took > 700*unit.Millisecond {
			t.Errorf("block %d took %v, and held %d a second", block, took.Duration(), rate)
		}
	})
}

func TestDearWorkIsHeldToShortBlocks(t *testing.T) {
	f := newFlow()
	f.crash(func(block int, took unit.Time, rate unit.Work) {
		limit := unit.Second
		if block < 10 { // The window has yet to learn of the fills.
			limit = 1200 * unit.Millisecond
		}
		if took > limit || rate < dearSpeed*2/3 {
			t.Fatalf("block %d took %v, and held %d a second", block, took.Duration(), rate)
		}
	})
	if fills := f.CutWork(f.budget, f.coresAreFull) * 20_000 / peak; fills > 20_000 {
		t.Errorf("the cut after a lost round would make %d fills", fills)
	}
}

func TestCancelOnlyBlocksDoNotMakeACrashLookCheap(t *testing.T) {
	f := newFlow()
	for range 20 {
		f.commit(promptly, peak, 20_000)
	}
	before := f.size()
	for range 20 {
		f.now += promptly
		f.Committed(f.now, 10_000, 0, true)
	}
	if f.size() != before {
		t.Errorf("the window went from %d to %d", before, f.size())
	}
}

// One order can sweep a whole book, and a liar can trade with itself.
func TestNoNumberOfFillsClosesTheWindowOrIsRememberedForLong(t *testing.T) {
	f := newFlow()
	f.commit(promptly, 10, 200_000)
	if got := f.steady(20, promptly, peak); got != peak {
		t.Errorf("only %d a second was admitted", got)
	}
	calm := newFlow()
	calm.steady(20, promptly, peak)
	if f.size() < calm.size()*95/100 {
		t.Errorf("6 s later the window is %d, and not %d", f.size(), calm.size())
	}
}

// A block that left a backlog would lack fresh reports. After a long gap it would then be cancel-only.
func TestWhatLanesTakeBetweenSlowBlocksFitsInOne(t *testing.T) {
	for gap := usualHaltGap + 1; gap < 30*unit.Second; gap += unit.Second {
		f := newFlow()
		f.steady(100, promptly, f.budget.Total)
		for range 5 {
			rate := f.CutWork(f.budget, f.coresAreFull).PerSecond(gap)
			f.commit(gap, rate, rate/70)
			if f.size() > f.CutWork(f.budget, f.coresAreFull) {
				t.Fatalf("after a gap of %v the window is %d, and a cut reads %d", gap.Duration(), f.size(), f.CutWork(f.budget, f.coresAreFull))
			}
		}
	}
}

// Validators of two cores state a budget that, less the fills of a crash day, is under half of the peak.
func TestWorkThatCommitsPromptlyIsNotShedWhateverItsFillsWereExpectedToCost(t *testing.T) {
	const interval = 700 * unit.Millisecond
	for _, coresAreFull := range []bool{false, true} {
		f := newFlow()
		f.budget.Total = 210_000
		f.steady(100, promptly, peak)
		f.coresAreFull = coresAreFull
		for block := range 100 {
			if got := f.admits(peak, interval); got != peak || f.CutWork(f.budget, coresAreFull) < peak.During(interval) {
				t.Fatalf("in block %d, %d a second is admitted, and a cut reads %d", block, got, f.CutWork(f.budget, coresAreFull))
			}
			f.commit(interval, peak, 20_000)
		}
	}
}

// Ten seconds of failed rounds end a crash in which blocks were already slow. Cancels go on coming, and a block takes a second.
func TestTheCancelsOfAHaltDrainInAFewBlocks(t *testing.T) {
	const cancels unit.Work = 60_000
	for coresAreFull, mostBlocks := range map[bool]int{false: 3, true: 6} {
		f := newFlow()
		for range 10 {
			f.commit(2*unit.Second, 55_000, 6_500)
		}
		waiting := 10 * cancels
		f.now += 9 * unit.Second
		for block := 1; waiting > 0; block++ {
			if block > mostBlocks {
				t.Fatalf("with full cores %v, %d still waits after %d blocks", coresAreFull, waiting, mostBlocks)
			}
			waiting += cancels
			read := min(waiting, f.CutWork(f.budget, coresAreFull))
			waiting -= read
			f.now += unit.Second
			f.Committed(f.now, read, 0, true)
		}
	}
}

// The cores are full of refusing a flood, so a block takes 1.6 s however little it holds. Cancels have piled up, and still come.
func TestABacklogDrainsThoughBlocksAreSlowWhateverTheyHold(t *testing.T) {
	const interval, cancels = 1600 * unit.Millisecond, unit.Work(4_000)
	f := newFlow()
	f.steady(100, promptly, 4_000)
	backlog := unit.Work(120_000)
	for range 6 {
		read := min(backlog, max(f.CutWork(f.budget, true), LeastCutWork(f.budget, backlog)))
		if read > 40_000 {
			t.Fatalf("one cut reads %d", read)
		}
		f.commit(interval, read.PerSecond(interval), 0)
		backlog += cancels.During(interval) - read
	}
	if backlog > 30_000 {
		t.Errorf("after ten seconds %d still waits", backlog)
	}
}
