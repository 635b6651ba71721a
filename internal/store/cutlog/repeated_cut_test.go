package cutlog

import (
	"errors"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// repeatedCutWitness has saved the committed cut of height 1, which no quorum has followed. It is then asked about one
// cut of height 2 so many times. The limit is scaled so that, as with cuts of 64 MiB, eight of them fill the log.
func repeatedCutWitness(t *testing.T, requests int) (w *witness, first lane.Want, repeated block.Cut) {
	w = newWitness(t)
	w.limitTo(8 * minCutBytes)
	first = w.save(1)
	w.Committed(1, block.Cut{first.To}, 0)
	b := w.origin.Next(1, lanetest.Orders(1, 3))
	repeated = block.Cut{b.Tip()}
	for range requests {
		if err := w.Save(2, repeated, []*lane.Batch{b}); err != nil && !errors.Is(err, ErrFull) {
			t.Fatal(err)
		}
	}
	return w, first, repeated
}

func TestACutThatIsAskedForRepeatedlyDoesNotPushOutACommittedOne(t *testing.T) {
	for name, requests := range map[string]int{"control: one request": 1, "eight requests": 8} {
		t.Run(name, func(t *testing.T) {
			w, first, repeated := repeatedCutWitness(t, requests)
			w.Committed(2, repeated, 0)
			w.save(3)
			w.losePower()
			if !w.serves(first) {
				t.Error("after a restart the witness lacks the batches of block 1, though only two blocks have committed and no quorum has followed either")
			}
		})
	}
}
