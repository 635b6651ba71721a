package witness

import (
	"context"
	"errors"
	"math"
	"slices"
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

// An overtaken validator holds an assured cancel that every cut passes.
type overtaken struct {
	savingOnly
	asked func()
}

func (l overtaken) PassesAssured(_, _ block.Cut, _ lane.Credits) bool {
	l.asked()
	return true
}

func TestAHolderDoesNotVoteForABlockThatPassesAnAssuredCancel(t *testing.T) {
	n := newNetwork(t)
	holder := n.validators[3]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var saves atomic.Int32
	holder.Lanes = overtaken{savingOnly{holder.Lanes, &saves}, cancel}
	if holder.AwaitSaved(ctx, n.propose(0)) || saves.Load() > 0 {
		t.Error("it gives its word for the block")
	}
}

// An objecting validator finds every cut level, but carries a cancel from before a restart that they all leave out.
type objecting struct{ Lanes }

func (objecting) PassesAssured(_, _ block.Cut, _ lane.Credits) bool { return true }

func TestAHolderDoesNotWitnessALevelCutThatPassesAnAssuredCancel(t *testing.T) {
	n := newNetwork(t)
	n.validators[1].Lanes = objecting{n.validators[1].Lanes}
	q := Request{slot: n.first(), Time: unit.TimeOf(time.Now()), Cut: make(block.Cut, len(n.validators))}
	if err := n.ask(q, time.Minute); !errors.Is(err, errPassesAssured) {
		t.Errorf("its answer is %v", err)
	}
}

// A skipping validator passes over all that the lanes have carried so far.
type skipping struct{ Lanes }

func (skipping) StartAfter(from block.Cut) block.Cut {
	return slices.Repeat(block.Cut{{Incarnation: math.MaxUint64}}, len(from))
}

func TestACutLeavesASkippedLaneWhereItWasIfItReadsNoneOfIt(t *testing.T) {
	proposer := newNetwork(t).validators[0]
	proposer.Lanes = skipping{proposer.Lanes}
	head := proposer.Head.Load()
	if cut := proposer.cutAfter(head); !slices.Equal(cut, head.State.NextCut()) {
		t.Errorf("the cut is %v", cut)
	}
}
