package lane_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// A liar has filled its lane with empty batches, each in an incarnation of its own, and has left.
// Every block of every validator pays this for each such lane.
func BenchmarkCommitBesideALaneOfEmptyBatches(b *testing.B) {
	w := newWorld(b, 60)
	liar := w.origins[0]
	for w.give(0, liar.Next(0)) == 1 {
		liar.Tip = block.Tip{Incarnation: liar.Tip.Incarnation + 1}
	}
	for range 50 {
		w.commit(w.store.Choose(w.cut, nil, lane.MaxBlockWork), 0)
	}
	for b.Loop() {
		w.commit(w.cut, 0)
	}
}
