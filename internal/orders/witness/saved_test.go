package witness

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A savingOnly validator never signs, since it cannot judge a cut. It counts the cuts that it saves.
type savingOnly struct {
	Lanes
	saves *atomic.Int32
}

func (savingOnly) Behind() bool { return true }

func (savingOnly) Judge(_, _ block.Cut, _ lane.Credits) error { return errors.New("it cannot tell") }

func (l savingOnly) Save(height unit.Height, from, to block.Cut) func() error {
	l.saves.Add(1)
	return l.Lanes.Save(height, from, to)
}

// An unreading validator gets no batch.
type unreading struct{ Lanes }

func (unreading) Read(ctx context.Context, _, _ block.Cut, _ unit.Validator) (gossip.Span, error) {
	<-ctx.Done()
	return gossip.Span{}, ctx.Err()
}

// Only validators 0 and 1 sign, and one of them may lie. So the proposer and each voter must save the batches or wait.
func TestABlockWithFewWitnessesIsSavedByWhoeverVotesForIt(t *testing.T) {
	const deaf, proposer = 2, 3
	n := newNetwork(t)
	var saves atomic.Int32
	n.validators[proposer].Lanes = savingOnly{n.validators[proposer].Lanes, &saves}
	n.validators[deaf].Lanes = unreading{n.validators[deaf].Lanes}

	txs := n.propose(proposer)
	if saves.Load() == 0 {
		t.Error("the proposer has not saved the batches")
	}
	brief, cancel := context.WithTimeout(t.Context(), 5*wordWait)
	defer cancel()
	if n.validators[deaf].AwaitSaved(brief, txs) {
		t.Error("a validator that cannot get the batches takes the word of two")
	}
	patient, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if !n.validators[proposer].AwaitSaved(patient, txs) {
		t.Error("a validator that can get the batches does not vote")
	}

	// That block has failed, perhaps because nobody else can get its batches. Another like it would halt the chain.
	seen := *n.validators[proposer].firstVotedOn.Load()
	if !n.validators[proposer].mayLeaveSavingToVoters(seen.height) && time.Since(seen.at) < longStall {
		t.Error("one failed round keeps f+1 books from trading")
	}
	time.Sleep(longStall)
	again, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := n.validators[proposer].Propose(again); err == nil {
		t.Error("after a failed round, the proposer offers a block that only two have signed, and not an empty one")
	}
}
