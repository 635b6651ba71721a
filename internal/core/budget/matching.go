package budget

import "github.com/halyard-exchange/halyard/protocol/unit"

// A stated capacity is a guess, and a match can be the limit while cores are idle: it has serial parts, and a shared
// host gives less than it shows. So the Window also goes by how much of its time this validator's book spends matching.

const (
	// Blocks are expected to carry what would keep the book busy for busiestPercent of the time.
	busiestPercent = 70
	// longestMatch is how long a cut should take to match. A slower host must match it within its round too.
	longestMatch = 700 * unit.Millisecond
	// Below tellingPercent much of the time is the fixed cost of a block, and says little of what larger ones would take.
	tellingPercent = 25
)

// NoteMatching follows each cut, with the percentage of recent time that the book has spent matching.
func (w *Window) NoteMatching(percent int) {
	w.matchingPercent = (w.matchingPercent + unit.Work(percent) + 1) / 2
}

// matchSpeed is the work that the book matches in a second of doing so, and whether it is busy enough to tell.
// Otherwise it is too low, if anything.
func (w *Window) matchSpeed() (_ unit.Work, isTelling bool) {
	return max(w.work*100/max(w.matchingPercent, 1), minShared), w.matchingPercent >= tellingPercent
}
