package witness

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestNoRunOfEmptyBlocksWaivesTheLevelCheck(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.send(2, "ana", envelope.Action{Kind: envelope.CancelAll}, 1)
	for proposer := range 8 {
		n.decide(proposer%4, nil)
	}
	n.awaitBooks(1)
	time.Sleep((lane.LevelTolerance + 100*unit.Millisecond).Duration())
	n.send(0, "ben", order(unit.Buy), 1)
	witness := n.validators[1]
	head := witness.Head.Load()
	q := Request{slot: slotAfter(head), Time: unit.TimeOf(time.Now()), Cut: witness.cutAfter(head)}
	q.Cut[2] = block.Tip{}
	if err := n.ask(q, time.Minute); !isRefusal(err) {
		t.Fatalf("got %v, want a refusal", err)
	}
}

// privateTail is a proposer's gossip in which lane 3 has a batch that only the
// proposer can read, as if liars had given it more than its witnesses can fetch in time.
type privateTail struct{ Lanes }

var privateTip = block.Tip{Incarnation: 1, Number: 1, Hash: unit.Hash{1}}

func (p privateTail) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	cut := p.Lanes.Choose(from, credits, room)
	cut[3] = privateTip
	return cut
}

func (p privateTail) public(from, cut block.Cut) block.Cut {
	cut = slices.Clone(cut)
	cut[3] = from[3]
	return cut
}

func (p privateTail) Read(ctx context.Context, from, to block.Cut, source unit.Validator) (gossip.Span, error) {
	return p.Lanes.Read(ctx, from, p.public(from, to), source)
}

func (p privateTail) Save(height unit.Height, from, to block.Cut) func() error {
	return p.Lanes.Save(height, from, p.public(from, to))
}

func (p privateTail) Judge(from, to block.Cut, credits lane.Credits) error {
	return p.Lanes.Judge(from, p.public(from, to), nil)
}

func TestALaterRoundFallsBackWhenWitnessesCannotReadACut(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.send(1, "ana", order(unit.Sell), 0)
	n.send(2, "ben", order(unit.Buy), 0)
	n.validators[0].Lanes = privateTail{n.validators[0].Lanes}
	if n.validators[1].hasWitnessed(n.propose(0), 100*time.Millisecond) {
		t.Fatal("a cut is witnessed without its batches")
	}
	n.validators[0].outlook.Store(Outlook{FailedRounds: 2})
	txs := n.propose(0)
	if !n.validators[1].hasWitnessed(txs, time.Minute) {
		t.Fatal("the fallback is not witnessed")
	}
	if r := n.decide(0, txs); len(r.Fills) != 1 || r.Body.Cut[3] == privateTip {
		t.Fatalf("%d fills, in the cut %v", len(r.Fills), r.Body.Cut)
	}
}

// reminders is gossip that tells of each proposer that it reminds.
type reminders struct {
	Lanes
	sentTo chan unit.Validator
}

func (r reminders) Remind(proposer unit.Validator, _, _ block.Cut, _ lane.Credits) {
	r.sentTo <- proposer
}

func (reminders) Judge(_, _ block.Cut, _ lane.Credits) error { return lane.ErrNotLevel }

func TestTheNextRoundsProposerIsSentWhatARefusedCutLeftOut(t *testing.T) {
	n := newNetwork(t)
	witness, sentTo := n.validators[1], make(chan unit.Validator, 1)
	witness.Lanes = reminders{witness.Lanes, sentTo}
	n.propose(0)
	witness.outlook.Store(Outlook{Proposers: []int{2, 0, 3, 1}})
	if next := <-sentTo; next != 3 {
		t.Errorf("validator %d is reminded", next)
	}
}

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
