package budget

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// windowTime is how much of the budget may be uncommitted at once.
	windowTime = 2 * unit.Second

	// fillWork is the work that delays a block as much as one fill does. It is more than a
	// fill's part of the processor time, because fills are made and checked one after another.
	fillWork unit.Work = 20

	// Fills shrink the window to no less than one part in maxShrinkForFills, since one order can sweep a whole book.
	maxShrinkForFills = 8

	// What blocks have carried counts for carriedPercent. If it counted in full, a backlog at the limit would never shrink.
	carriedPercent = 95
	// A cut may always read one part in backlogParts of what waits. All of it at once could take so long as to count as a halt.
	backlogParts = 3
	// recentTime is the time over which the contents of blocks are averaged.
	recentTime = unit.Second
)

// A Window bounds the work that all lanes together have taken, and that has not committed. When it is full, origins
// take no more placements until a block commits. So slow blocks slow down admission by themselves, a short
// stall sheds nothing, and a backlog cannot grow until it makes the next block slower still.
//
// Each validator keeps its own. It depends only on the last second or so of blocks. The zero Window is ready for use.
type Window struct {
	// work and fills are what recent ordinary blocks have held, for each second.
	work, fills unit.Work
	// drained is the same for the work of all recent blocks, the cancel-only ones included.
	drained    unit.Work
	cancelOnly bool // the last block was
	lastCut    unit.Time
	lastGap    unit.Time

	// See hiccup.go.
	usualGap unit.Time
	excused  unit.Work
	isFresh  bool // a cut has committed since the last call of Counted
	hadRoom  bool // then

	// See matching.go.
	matches    [recentMatches]timedMatch // newest first
	matchSpeed unit.Work                 // a second of matching
	speedTells bool                      // The book is busy enough to show what it can do. Otherwise that speed is too low, if anything.

	mostAreAtEase bool // see strain.go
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
	w.cancelOnly, w.isFresh = cancelOnly, true
	if w.noteGap(w.lastGap) {
		return
	}
	w.drained = w.averaged(w.drained, work)
	if cancelOnly {
		return // Lanes took no placements for it, so it says nothing of what trading costs.
	}
	w.work = w.averaged(w.work, work)
	w.fills = w.averaged(w.fills, unit.Work(fills))
}

// averaged adds what the last block held to a recent rate.
func (w *Window) averaged(rate, held unit.Work) unit.Work {
	return (rate.During(recentTime) + held).PerSecond(recentTime + w.lastGap)
}

// Size is the work that may be uncommitted under a budget.
//
// After two cuts that were more than the halt gap apart it is as small as with full cores, so that all
// of it fits in the next block. One that left a backlog would lack fresh reports, and be cancel-only.
func (w *Window) Size(b Budget, coresAreFull bool, haltGap unit.Time) unit.Work {
	blocksAreSlow := haltGap > 0 && w.lastGap > haltGap
	return speed(b, w.work, w.expected(b), coresAreFull || blocksAreSlow).During(windowTime)
}

// CutWork is the most that a proposer puts in one cut. After a hiccup it is more, until the backlog has gone.
//
// While blocks are cancel-only, what waits is cancels, which make no fills. Nothing trades until they have
// drained, so their cuts are not held to the pace at which trading went.
func (w *Window) CutWork(b Budget, coresAreFull bool) unit.Work {
	if w.cancelOnly {
		return min(speed(b, max(w.work, w.drained), b.Total, coresAreFull).During(windowTime), b.BlockWork(), lane.MaxBlockWork)
	}
	work := min(speed(b, w.work, w.expected(b), coresAreFull).During(blockTime)+w.excused/backlogParts, b.BlockWork())
	most := w.matchSpeed.During(longestMatch)
	if !w.speedTells {
		most = max(most, lane.MaxBlockWork)
	}
	return min(work, most, lane.HardBlockWork)
}

// TimeFor is how long blocks would take to read so much work, at their recent pace.
func (w *Window) TimeFor(work unit.Work) unit.Time {
	return unit.Time(work) * unit.Second / unit.Time(max(w.drained, 1))
}

// LeastCutWork is what a proposer may put in a cut whatever CutWork says, while so much work is uncommitted.
//
// Blocks can be slow for reasons that have nothing to do with their size. A cut that went only by what they carried
// would then shrink with each one, and leave the cancels that cannot be refused waiting for ever longer.
func LeastCutWork(b Budget, backlog unit.Work) unit.Work {
	return min(backlog/backlogParts, b.BlockWork(), lane.MaxBlockWork)
}

// expected is the work a second that the budget promises, as far as the book keeps up. While the book is too idle
// to show what it can do, that is guessed from the fills.
func (w *Window) expected(b Budget) unit.Work {
	if w.speedTells {
		return min(b.Total, max(w.expectedOfBook(), w.expectedOfOthers()))
	}
	if w.fills > 0 {
		return max(b.Total*w.work/(w.work+fillWork*w.fills), b.Total/maxShrinkForFills)
	}
	return b.Total
}

// speed is the work a second that blocks are taken to carry. What they have really carried is not doubted, so
// the window sheds nothing while work commits well within windowTime, however wrong the expectation is.
//
// The expectation lets a quiet network take a burst. But it rests on what validators have stated, which
// may be far too much for hosts that are slow or shared. So it counts for nothing when there is a sign of that.
func speed(b Budget, carried, expected unit.Work, isInDoubt bool) unit.Work {
	if isInDoubt {
		expected = minShared
	}
	return min(max(carried*carriedPercent/100, expected), b.Total)
}
