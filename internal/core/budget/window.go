package budget

import "github.com/halyard-exchange/halyard/protocol/unit"

const (
	// windowTime is how much of the budget may be uncommitted at once.
	windowTime = 2 * unit.Second

	// FillWork is the work that delays a block as much as one fill does. It is more than a
	// fill's part of the processor time, because fills are made and checked one after another.
	FillWork unit.Work = 20

	// The window never shrinks to less than one part in maxShrink. Cores can be full
	// with something that shedding does not relieve, such as a flood of requests.
	maxShrink = 8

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
// The budget rests on what validators have stated. If this one's cores are full, or the last two cuts were more than
// the halt gap apart, they may be unable to do that much. The window then goes by what blocks have really carried.
func (w *Window) Size(b Budget, coresAreFull bool, haltGap unit.Time) unit.Work {
	stated := b.Total.During(windowTime)
	size := w.allowForFills(stated)
	blocksAreSlow := haltGap > 0 && w.lastGap > haltGap
	if coresAreFull || blocksAreSlow {
		size = min(size, max(w.work.During(windowTime), stated/maxShrink))
	}
	return size
}

// CutWork is the most that a proposer puts in one cut.
func (w *Window) CutWork(b Budget) unit.Work { return w.allowForFills(b.BlockWork()) }

// allowForFills is the work that, together with the fills that it is likely to bring, costs as much as room.
func (w *Window) allowForFills(room unit.Work) unit.Work {
	if w.fills == 0 {
		return room
	}
	return max(room*w.work/(w.work+FillWork*w.fills), room/maxShrink)
}
