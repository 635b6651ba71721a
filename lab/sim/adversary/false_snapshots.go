package main

import (
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// runFalseSnapshots has all the liars vote, again and again, for snapshots of the book that no book gave.
// A node would take such a one from any peer, if the ledger recorded it.
func (w *world) runFalseSnapshots() {
	w.corrupt(false)
	w.begin()
	usual := w.judge.measurePace()
	for range 4 {
		invented := block.Snapshot{Height: w.judge.Height() - 1, Chunks: block.List{Root: unit.Hash{1}, Count: 1}}
		for range 6 {
			for _, liar := range w.liars() {
				liar.running().Gossip.Vote(invented)
			}
			time.Sleep(500 * time.Millisecond)
			if w.judge.Top().State.HasSnapshot(invented.Height, invented.Chunks) {
				w.fail("FALSE SNAPSHOT: the ledger records one of block %d that only liars voted for", invented.Height)
			}
		}
		for _, liar := range w.liars() {
			if !w.judge.Top().State.LacksVote(block.SnapshotVote{Validator: liar.id, Snapshot: invented}) {
				w.count("false votes for snapshots that blocks counted")
			}
		}
	}
	if w.counts["false votes for snapshots that blocks counted"] == 0 {
		w.fail("the seed could not be set up: no block counted a false vote")
	}
	w.judge.requireRecovery(usual)
	w.judge.restart(dice.OneOf(w.honest()...))
	w.judge.compareBooks()
}
