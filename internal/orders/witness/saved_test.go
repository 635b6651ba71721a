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

// A savingOnly validator never witnesses, since it cannot judge a cut. It counts the cuts that it saves.
type savingOnly struct {
	Lanes
	saves *atomic.Int32
}

func (savingOnly) Behind() bool { return true }

func (savingOnly) Judge(_, _ block.Cut, _ lane.Credits) error { return errors.New("it cannot tell") }

func (savingOnly) CheckCredit(_, _ block.Cut, _ lane.Credits, _ block.Cut) error {
	return errors.New("it cannot tell")
}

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

// Only validators 0 and 1 witness, and one of them may lie. So each other voter must save the batches or wait.
func TestABlockWithFewWitnessesIsSavedByWhoeverVotesForIt(t *testing.T) {
	const deaf, bookless = 2, 3
	n := newNetwork(t)
	var saves atomic.Int32
	n.validators[bookless].Lanes = savingOnly{n.validators[bookless].Lanes, &saves}
	n.validators[deaf].Lanes = unreading{n.validators[deaf].Lanes}

	txs := n.propose(0)
	brief, cancel := context.WithTimeout(t.Context(), 5*wordWait)
	defer cancel()
	if n.validators[deaf].AwaitSaved(brief, txs) {
		t.Error("a validator that cannot get the batches takes the word of two")
	}
	patient, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if !n.validators[bookless].AwaitSaved(patient, txs) || saves.Load() == 0 {
		t.Error("a validator that can get the batches does not save them and vote")
	}
}
