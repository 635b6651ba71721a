package witness

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// privateTail is a proposer's gossip in which lane 3 has a batch that only the
// proposer can read, as if liars had given it more than its witnesses can fetch in time.
type privateTail struct{ Lanes }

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

func (p privateTail) CheckCredit(from, to block.Cut, credits lane.Credits, claimed block.Cut) error {
	return p.Lanes.CheckCredit(from, p.public(from, to), credits, claimed)
}

var privateTip = block.Tip{Incarnation: 1, Number: 1, Hash: unit.Hash{1}}

func TestALaterRoundFallsBackWhenWitnessesCannotReadACut(t *testing.T) {
	t.Parallel()
	n := newLevelNetwork(t)
	n.send(1, "ana", order(unit.Sell), 0)
	n.send(2, "ben", order(unit.Buy), 0)
	n.requireFallback()
}

func TestALaterRoundFallsBackToTheFloorsWhenWitnessesCannotReadACut(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.commit(0) // Its block enters the lanes' runs.
	n.awaitBooks(0, 1, 2, 3)
	n.send(1, "ana", order(unit.Sell), 0)
	n.send(2, "ben", order(unit.Buy), 0)
	proposer := n.validators[0]
	sent := proposer.cutAfter(proposer.Head.Load())
	meshtest.Eventually(t, "the orders are floored", func() bool {
		floors := proposer.gossip.FloorsAt(proposer.gossip.Now() - floor.Grace)
		return floors[1] == sent[1] && floors[2] == sent[2]
	})
	n.requireFallback()
}

// privateLane is a proposer's gossip in which lane 3 has a batch that nobody else has, or has advertised.
type privateLane struct{ Lanes }

func (p privateLane) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	cut := p.Lanes.Choose(from, credits, room)
	if credits[3] > 0 {
		cut[3] = privateTip
	}
	return cut
}

// No block has entered any run, as after a restart of all, so there are no floors.
func TestALiarsLaneCannotSpoilAFallbackThatHasNoBase(t *testing.T) {
	t.Parallel()
	v := newNetwork(t).validators[0]
	v.Lanes = privateLane{v.Lanes}
	v.outlook.Store(Outlook{FailedRounds: 2})
	meshtest.Eventually(t, "the fallback reads an honest lane", func() bool {
		cut := v.cutAfter(v.Head.Load())
		if cut[3] == privateTip {
			t.Fatal("the fallback names a batch that only its proposer has")
		}
		return cut[1].Number > 0
	})
}

// Liars that spoiled every other cut could otherwise keep the lanes of restarted validators out for good.
func TestAFallbackEntersARunThatHasSpread(t *testing.T) {
	t.Parallel()
	n, floored := flooredNetwork(t)
	n.send(3, "ben", order(unit.Buy), 0)
	v := n.validators[0]
	v.outlook.Store(Outlook{FailedRounds: 2})
	meshtest.Eventually(t, "the fallback enters lane 3", func() bool {
		cut := v.cutAfter(v.Head.Load())
		return cut[2] == floored && cut[3].Number > 0
	})
}

// requireFallback spoils validator 0's first cut. The one after two failed rounds must fill the two orders that were sent.
func (n *network) requireFallback() {
	n.validators[0].Lanes = privateTail{n.validators[0].Lanes}
	if n.validators[1].hasWitnessed(n.propose(0), 100*time.Millisecond) {
		n.Fatal("a cut is witnessed without its batches")
	}
	n.validators[0].outlook.Store(Outlook{FailedRounds: 2})
	txs := n.propose(0)
	if !n.validators[1].hasWitnessed(txs, time.Minute) {
		n.Fatal("the fallback is not witnessed")
	}
	if r := n.decide(0, txs); len(r.Fills) != 1 || r.Body.Cut[3] == privateTip {
		n.Fatalf("%d fills, in the cut %v", len(r.Fills), r.Body.Cut)
	}
}
