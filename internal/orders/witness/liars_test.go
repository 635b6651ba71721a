package witness

import (
	"context"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A proposer may go on asking until its block commits. Meanwhile the next proposer's block has been matched,
// and a witness that does without parts needs that match in order to complete the block's sketch.
func TestAProposerCannotMakeWitnessesForgetTheNextBlock(t *testing.T) {
	const liar, witness, next = 0, 1, 2
	n := newNetwork(t)
	nextBlock := n.prepare(next, n.propose(liar))
	recalls := func(wait time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		return n.validators[witness].voter.Recall(ctx, unit.Sum(nextBlock[1])) != nil
	}
	if !recalls(time.Minute) {
		t.Fatal("the witness never matched the next block")
	}
	for range 3 {
		q := Request{slot: n.first(), Time: unit.TimeOf(time.Now()), Cut: make(block.Cut, len(n.validators))}
		if err := n.ask(q, time.Minute); isRefusal(err) {
			t.Fatal(err)
		}
	}
	if !recalls(0) {
		t.Error("the witness has forgotten the next block")
	}
}
