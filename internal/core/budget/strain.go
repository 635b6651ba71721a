package budget

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Blocks do not wait for a book that is slower than most. If its validator went by that book alone,
// it would shed its own traders' orders for nobody's gain. So the Window also heeds what the others report.

const (
	// easyStrain is the most that a book reports which matches for under two thirds of its time.
	easyStrain = block.MaxStrain - 3
	// oldestStrain is how much older than a cut a report may be, and still speak of its validator's book.
	oldestStrain = 5 * unit.Second
)

// NoteStrain follows each cut, with each validator's last report or nil.
func (w *Window) NoteStrain(validators genesis.Validators, reports []*block.Report) {
	var atEase int64
	for _, r := range reports {
		if r != nil && w.lastCut-r.Time <= oldestStrain && !r.Load.IsUnready() && r.Load.Strain() <= easyStrain {
			atEase += validators.PowerOf(r.Validator)
		}
	}
	w.mostAreAtEase = 2*atEase > validators.Power()
}

// expectedOfOthers opens the window as far as a book with speed to spare does, if most have that.
func (w *Window) expectedOfOthers() unit.Work {
	if !w.mostAreAtEase {
		return 0
	}
	return w.widest()
}
