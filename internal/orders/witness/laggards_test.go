package witness

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A laggardsView is gossip by which validator 3 lags, and holds nothing that has not committed.
type laggardsView struct{ Lanes }

func (laggardsView) NeedsLaggard(block.Cut) bool             { return true }
func (laggardsView) Lags(v unit.Validator, _ block.Cut) bool { return v == 3 }
func (laggardsView) IsHeld(from, cut block.Cut) bool         { return slices.Equal(from, cut) }

func (laggardsView) LeftWaiting(block.Cut) time.Duration { return time.Hour }

func (laggardsView) OnlyHeld(from block.Cut, _ lane.Credits, _ time.Duration) lane.Credits {
	return make(lane.Credits, len(from))
}

// Validator 2 lies and 3 lags, so only two sign. No block can commit whose batches the laggard lacks.
func TestWhenOnlyFPlusOneKeepUpCutsGoAtTheLaggardsPace(t *testing.T) {
	n := newNetwork(t)
	for _, v := range n.validators[2:] {
		v.Lanes = savingOnly{v.Lanes, new(atomic.Int32)}
	}
	for _, v := range n.validators[:2] {
		v.Lanes = laggardsView{v.Lanes}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	first, second := n.validators[0], n.validators[1]
	isHeld := func(v *validator) bool {
		head := v.Head.Load()
		return v.Lanes.IsHeld(head.State.Cut(), v.choose(head))
	}

	fresh := n.propose(0)
	second.AwaitSaved(ended, fresh)
	if isHeld(first) || isHeld(second) {
		t.Fatal("cuts wait for the laggard before any block has failed")
	}
	seen := second.firstVotedOn.Load()
	second.firstVotedOn.Store(&sighting{seen.height, time.Now().Add(time.Hour)}) // There has been no long stall.
	if second.needsMoreSigners(second.Head.Load(), second.Head.Load().State.Cut()) {
		t.Error("after a failed round, a cut that the laggard holds may not be offered")
	}
	n.proposer.Store(1)
	if _, err := second.Propose(t.Context()); !errors.Is(err, errFewSigned) {
		t.Fatalf("after a fresh cut has failed, the next proposer got %v; want it to offer an empty block", err)
	}
	first.AwaitSaved(ended, nil)
	if isHeld(first) {
		t.Error("an empty block that is only offered, as any liar can, makes cuts old")
	}
	first.Committing(1, nil, time.Now())
	second.Committing(1, nil, time.Now())
	n.decide(1, nil)
	held := n.propose(0)
	if cut := n.decide(0, held).State.Cut(); slices.ContainsFunc(cut, func(tip block.Tip) bool { return tip.Number > 0 }) {
		t.Errorf("the cut %v names batches that the laggard lacks", cut)
	}

	header, err := wire.Decode[block.Header](held[0])
	if err != nil {
		t.Fatal(err)
	}
	signedBy := func(signers ...unit.Validator) [][]byte {
		var certificate block.Certificate
		for _, v := range signers {
			certificate = append(certificate, block.Endorsement{Validator: v})
		}
		return block.Txs(header, held[1], certificate)
	}
	prompt := header.Time.Clock()
	long := prompt.Add(-resumeAfter)
	second.laggardNeeded.Store(&long)
	second.Committing(0, signedBy(0, 1, 3), prompt)
	second.Committing(0, signedBy(0, 1, 2), prompt)
	if !second.WaitsForLaggards() {
		t.Error("the laggard's signature on an old cut, or one block that the liar signs, brings back fresh cuts")
	}
	second.laggardNeeded.Store(&long)
	second.Committing(0, signedBy(0, 1, 2, 3), prompt)
	if second.WaitsForLaggards() {
		t.Error("cuts stay old though no laggard has been needed of late")
	}
}

// Validator 3 lies. It advertises nothing, so that it seems to lag, and makes its own blocks look as if it were needed.
func TestALiarThatPretendsToLagCannotMakeCutsOld(t *testing.T) {
	const liar = 3
	n := newNetwork(t)
	v := n.validators[1]
	v.Lanes = laggardsView{v.Lanes}
	fresh := n.propose(0)
	header, err := wire.Decode[block.Header](fresh[0])
	if err != nil {
		t.Fatal(err)
	}
	fewSigned := block.Txs(header, fresh[1], block.Certificate{{Validator: 0}, {Validator: liar}})
	honest := block.Txs(header, fresh[1], block.Certificate{{Validator: 0}, {Validator: 1}, {Validator: 2}})

	v.noteProposal(fewSigned)
	v.Committing(liar, nil, time.Now())
	if v.WaitsForLaggards() {
		t.Error("the liar begins the wait with a block that fails and an empty one")
	}

	// The parent's cut is dated long ago, as a liar's may be. Each block commits so long after the one before.
	now := v.Head.Load().State.Time().Clock().Add(time.Hour)
	v.lastCommit.Store(nil)
	commit := func(maker unit.Validator, txs [][]byte, after time.Duration) {
		now = now.Add(after)
		v.Committing(maker, txs, now)
	}
	began := now.Add(-resumeAfter)
	v.laggardNeeded.Store(&began)
	commit(liar, fewSigned, time.Second)
	commit(liar, honest, slowCommit)
	commit(0, honest, time.Second)
	if v.WaitsForLaggards() {
		t.Error("the liar prolongs the wait with a block that few have signed, that is slow, or that is backdated")
	}

	v.laggardNeeded.Store(&began)
	commit(0, honest, slowCommit)
	if !v.WaitsForLaggards() {
		t.Error("the slow block of one who keeps up does not prolong the wait")
	}
}
