package budget

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A stated capacity is a guess, and a match can be the limit while cores are idle: it has serial parts, and a shared
// host gives less than it shows. So the Window also goes by how fast this validator's book has lately matched.
// That is the work of its matches over their time, so lost rounds and matches that are thrown away do not lower it.

const (
	// Blocks are expected to carry what would keep the book busy for busiestPercent of the time.
	busiestPercent = 70
	// longestMatch is how long a cut should take to match. A slower host must match it within its round too.
	longestMatch = 700 * unit.Millisecond
	// Much of a match that is shorter than tellingMatch is the fixed cost of a block, and says little of what larger ones would take.
	tellingMatch = 60 * unit.Millisecond

	// What the book could match beyond its present load counts spareTimes more, until the window lasts longestWindow.
	spareTimes    = 6
	longestWindow = 4 * unit.Second

	// The speed is that of the last recentMatches, but for the slowest. A collection of garbage makes one match slow,
	// and says nothing of the next.
	recentMatches = 4
)

type timedMatch struct {
	work unit.Work
	took unit.Time
}

func (m timedMatch) speed() unit.Work { return m.work.PerSecond(max(m.took, 1)) }

// NoteMatch follows the matching of so much work in blocks that may trade, whether or not they commit.
func (w *Window) NoteMatch(work unit.Work, took unit.Time) {
	copy(w.matches[1:], w.matches[:])
	w.matches[0] = timedMatch{work, took}

	slowest := slices.MinFunc(w.matches[:], func(a, b timedMatch) int { return cmp.Compare(a.speed(), b.speed()) })
	rest := timedMatch{-slowest.work, -slowest.took}
	for _, m := range w.matches {
		rest.work, rest.took = rest.work+m.work, rest.took+m.took
	}
	w.matchSpeed, w.speedTells = max(rest.speed(), minShared), rest.took >= (recentMatches-1)*tellingMatch
}

// expectedOfBook is more than the book should carry for long, if it has speed to spare. It then drains a backlog by itself
// within a few blocks. To refuse orders would make those no sooner, and their senders would only try other validators.
func (w *Window) expectedOfBook() unit.Work {
	busiest := w.matchSpeed * busiestPercent / 100
	spare := max(busiest-w.work, 0)
	return max(busiest, min(busiest+spareTimes*spare, w.widest()))
}

// widest is the speed at which the window lasts longestWindow.
func (w *Window) widest() unit.Work { return w.work.During(longestWindow).PerSecond(windowTime) }
