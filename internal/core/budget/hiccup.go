package budget

import "github.com/halyard-exchange/halyard/protocol/unit"

// A hiccup is a gap between cuts that is far longer than the recent ones, as when a proposer fails or a third of the
// validators are frozen. It says nothing of what blocks can carry, so the Window learns nothing from it, and does not
// count what comes meanwhile. Blocks that slow down under their load do so by degrees, and are no hiccup.

const (
	// A hiccup lasts over shortestHiccup, and over twice the usual gap. Beyond longestHiccup it is a halt.
	shortestHiccup = unit.Second
	longestHiccup  = 5 * unit.Second

	// What comes in a hiccup is excused up to excusedPercent of what blocks carried before, since traders send some again.
	excusedPercent = 150
	// But the book must be able to match all that waits within longestBacklog, or one slow block would breed a slower.
	longestBacklog = 3 * unit.Second
	// Afterwards the excuse runs out at drainPercent of what blocks carry.
	drainPercent = 50
	// The window has room if a block leaves at most one part in roomyParts of it in use.
	roomyParts = 3
	// The usual gap is an average over about gapsRemembered.
	gapsRemembered = 4
)

func (w *Window) isHiccup(gap unit.Time) bool {
	return gap > max(shortestHiccup, 2*w.usualGap) && gap <= longestHiccup
}

// noteGap follows each cut, and reports whether that has ended a hiccup.
func (w *Window) noteGap(gap unit.Time) (wasHiccup bool) {
	if gap > longestHiccup {
		w.excused, w.usualGap = 0, longestHiccup
		return false
	}
	if wasHiccup = w.isHiccup(gap); !wasHiccup {
		w.excused = max(w.excused-w.work.During(gap)*drainPercent/100, 0)
	}
	w.usualGap += (gap - w.usualGap) / gapsRemembered
	return wasHiccup
}

// Counted is how much of all lanes' backlog counts against the window's size, when no cut has committed for that long.
// Call it after each cut, and several times a second.
//
// Nothing is excused if the last block left much waiting. Blocks then have no speed to spare, and could not drain more.
func (w *Window) Counted(backlog, size unit.Work, waited unit.Time) unit.Work {
	if w.isFresh {
		w.isFresh, w.hadRoom = false, backlog <= size/roomyParts
	}
	if w.hadRoom && w.isHiccup(waited) {
		w.excused = max(w.excused, w.work.During(waited)*excusedPercent/100)
	}
	if w.speedTells {
		w.excused = min(w.excused, max(w.matchSpeed.During(longestBacklog)-size, 0))
	}
	w.excused = min(w.excused, backlog)
	return backlog - w.excused
}
