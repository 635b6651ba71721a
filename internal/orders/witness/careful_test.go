package witness

import (
	"context"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// wasteATurn has the validator find a proposer overdue.
func (v *validator) wasteATurn() {
	v.outlook.Store(Outlook{FailedRounds: 1, MayBeUnderAttack: true, MustBeCareful: true})
}

// nothingHasSpread is gossip that knows of no other holder of any batch.
type nothingHasSpread struct{ Lanes }

func (nothingHasSpread) OnlySpread(from block.Cut, _ lane.Credits) lane.Credits {
	return make(lane.Credits, len(from))
}

func TestOnlyAWastedTurnMakesAProposerWaitForBatchesToSpread(t *testing.T) {
	v := newNetwork(t).validators[0]
	v.Lanes = nothingHasSpread{v.Lanes}
	head := v.Head.Load()
	readsLane1 := func(cut block.Cut) bool { return cut[1] != head.State.Cut()[1] }
	after := func(emptyBlocks int) block.Cut {
		idle := head
		idle.Idle = emptyBlocks
		return v.cutAfter(idle)
	}
	// Each second empty block calls for a fallback, which is always careful.
	if !readsLane1(after(0)) || !readsLane1(after(1)) || !readsLane1(after(3)) {
		t.Error("cuts are held back while all is well")
	}
	if readsLane1(after(2)) {
		t.Error("a fallback names what only its proposer may have")
	}
	v.wasteATurn()
	if readsLane1(after(0)) || readsLane1(after(1)) {
		t.Error("after a wasted turn, a cut still names what only its proposer may have")
	}
}

// Each liar of a row could otherwise date a cut that reads nothing ahead, and the next one's turn would begin that much later.
func TestInARowACutGetsNoVoteBeforeItsTime(t *testing.T) {
	v := newNetwork(t).validators[1]
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	now := unit.TimeOf(time.Now())
	ahead := now + 3600*unit.Second
	if !v.AwaitDate(ended, ahead, 1) {
		t.Error("a cut waits for its time while all is well")
	}
	v.wasteATurn()
	if v.AwaitDate(ended, ahead, 1) || !v.AwaitDate(ended, now, 1) {
		t.Error("in a row, a cut does not wait for exactly its time")
	}
}

// allHasSpread is gossip whose every batch is widely held.
type allHasSpread struct{ Lanes }

func (allHasSpread) OnlySpread(_ block.Cut, credits lane.Credits) lane.Credits { return credits }

func TestAProposerLosesCutsOnceTwoOfItsBlocksHaveFailed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	v := n.validators[0]
	// The service follows the head by itself, and must not miss a height here.
	decide := func(txs [][]byte) {
		n.decide(0, txs)
		meshtest.Eventually(t, "the height is reviewed", func() bool {
			v.ownCuts.mu.Lock()
			defer v.ownCuts.mu.Unlock()
			return v.ownCuts.height == 0
		})
		n.awaitBooks(0)
	}
	decide(nil) // It offered nothing, as when it declines.
	decide(n.propose(0))
	for lost := range 2 {
		if v.LosesCuts() {
			t.Fatalf("it loses cuts after %d have failed", lost)
		}
		n.propose(0)
		decide(nil)
	}
	if !v.LosesCuts() {
		t.Error("two lost cuts go unnoticed")
	}
}

// Bug 4244.
func TestACutFromAClockFarAheadExplainsItsRound(t *testing.T) {
	n := newNetwork(t)
	v := n.validators[1]
	for ahead, want := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		v.desks[0].hear(&Request{slot: n.first(), Time: unit.TimeOf(time.Now().Add(ahead))})
		if v.NamedPrematureCut(0, 1) != want || v.NamedPrematureCut(0, 3) || v.NamedPrematureCut(2, 1) {
			t.Errorf("a cut that is %v ahead is misjudged", ahead)
		}
	}
}
