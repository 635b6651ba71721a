package budget

import "github.com/halyard-exchange/halyard/protocol/unit"

const (
	// windowTime is how much of the budget may be uncommitted at once.
	windowTime = 2 * unit.Second

	// fillWork is the work that delays a block as much as one fill does. It is more than a
	// fill's part of the processor time, because fills are made and checked one after another.
	fillWork unit.Work = 20

	// Fills shrink the window to no less than one part in maxShrinkForFills, since one order can sweep a whole book.
	maxShrinkForFills = 8

	// recentTime is the time over which the contents of blocks are averaged.
	recentTime = unit.Second
)

// A Window bounds the work that all lanes together have taken, and that has not committed. When it is full, origins
// take no more placements until a block commits. So slow blocks slow down admission by themselves, a short
// stall sheds nothing, and a backlog cannot grow until it makes the next block slower still.
//
// Each validator keeps its own. It depends only on the last second or so of blocks. The zero Window is ready for use.
type Window struct {
	// work and fills are what recent blocks have held, for each second.
	work, fills unit.Work
	lastCut     unit.Time
	lastGap     unit.Time
}

// Committed notes a block with a cut of that time.
func (w *Window) Committed(cutTime unit.Time, work unit.Work, fills int, cancelOnly bool) {
	if cutTime <= w.lastCut {
		return
	}
	if w.lastCut != 0 {
		w.lastGap = cutTime - w.lastCut
	}
	w.lastCut = cutTime
	if cancelOnly {
		return // Lanes took no placements for it, so it says nothing of what trading costs.
	}
	w.work = (w.work.During(recentTime) + work).PerSecond(recentTime + w.lastGap)
	w.fills = (w.fills.During(recentTime) + unit.Work(fills)).PerSecond(recentTime + w.lastGap)
}

// Size is the work that may be uncommitted under a budget.
//
// After two cuts that were more than the halt gap apart it is as small as with full cores, so that all
// of it fits in the next block. One that left a backlog would lack fresh reports, and be cancel-only.
func (w *Window) Size(b Budget, coresAreFull bool, haltGap unit.Time) unit.Work {
	blocksAreSlow := haltGap > 0 && w.lastGap > haltGap
	return w.speed(b, coresAreFull || blocksAreSlow).During(windowTime)
}

// CutWork is the most that a proposer puts in one cut.
func (w *Window) CutWork(b Budget, coresAreFull bool) unit.Work {
	return w.speed(b, coresAreFull).During(blockTime)
}

// speed is the work a second that blocks can be expected to take: the budget, less what its fills will cost.
//
// The budget rests on what validators have stated, which may be far too much for hosts that are slow or shared.
// So when there is a sign of that, the speed is no more than what blocks have really carried.
func (w *Window) speed(b Budget, budgetIsInDoubt bool) unit.Work {
	speed := b.Total
	if w.fills > 0 {
		speed = max(b.Total*w.work/(w.work+fillWork*w.fills), b.Total/maxShrinkForFills)
	}
	if budgetIsInDoubt {
		speed = min(speed, max(w.work, leastTotal(len(b.Lanes))))
	}
	return speed
}
