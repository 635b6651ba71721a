package lane

// This file numbers a lane's runs, which the code also calls incarnations. A validator begins one at every start.
//
// A cut that enters a run passes over what is left of the last. So no run may be numbered above one that is newer, or a
// liar that had kept its first batch could pass over cancels that were received a moment ago. No clock or disk can
// promise that. From protocol 4 a run is therefore *counted*: its number is one more than that of the run which its
// origin has seen committed. Two runs that follow the same one are branches of a fork, and a block picks one for good.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// firstCounted is above every run that a clock has numbered, in milliseconds, under the earlier protocols.
const firstCounted = 1 << 48

// IsCounted reports whether a run is numbered by the chain. Only such a run may have receipts by floors.
func IsCounted(incarnation uint64) bool { return incarnation >= firstCounted }

// maxLeap bounds Writer.leap, so that twins which outbid each other in every block do not run out of incarnations.
const maxLeap = 1 << 24

// countsRuns reports whether protocol 4 is in force or has been decreed.
func (w *Writer) countsRuns() bool {
	return w.charters.Protocol(w.charters.Last()) >= genesis.Protocol4
}

// runAfter is the start of the run that follows the ledger's tip in this lane.
func (w *Writer) runAfter(tip block.Tip) block.Tip {
	if w.countsRuns() {
		return block.Tip{Incarnation: max(tip.Incarnation+1, firstCounted)}
	}
	return block.Tip{Incarnation: tip.Incarnation + w.leap}
}

// leaveClockedRun begins a counted run after the decree for protocol 4, once the ledger's tip has reached all that was
// sealed before the decree. Those batches may have cancels that were called received, and the later ones have none.
func (w *Writer) leaveClockedRun(tip block.Tip) {
	if !w.countsRuns() || IsCounted(w.tip.Incarnation) {
		return
	}
	if w.atDecree.Incarnation != w.tip.Incarnation {
		w.atDecree = w.tip
	}
	if w.atDecree.Number == 0 || !tip.Before(w.atDecree) {
		w.tip = w.runAfter(tip)
	}
}
