package floor

import "github.com/halyard-exchange/halyard/protocol/block"

// ReadTo is the last batch of a run that a ledger with that cut has read, or the run's start if it has read none.
// The run is open if a later block may read more of it.
func ReadTo(cut block.Cut, run Run) (tip block.Tip, isOpen bool) {
	if int(run.Origin) < len(cut) {
		tip = cut[run.Origin]
	}
	if tip.Incarnation == run.Incarnation {
		return tip, true
	}
	return block.Tip{Incarnation: run.Incarnation}, tip.Incarnation < run.Incarnation
}
