package engine

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/consensus/skip"
)

// grudging passes over a validator once it has been overdue.
type grudging struct {
	trusting
	overdue [4]atomic.Int32
	lie     atomic.Pointer[conduct.Lie]
}

func (g *grudging) Tally(v int, _ func(int) bool) skip.Tally {
	return suspectedIf(v == 3 && g.overdue[v].Load() > 0)
}

// suspectedIf returns a tally in which everyone suspects the proposer, or nobody does.
func suspectedIf(suspected bool) skip.Tally {
	if suspected {
		return skip.Tally{Total: 1, Suspecting: 1, SuspectingOrLeft: 1}
	}
	return skip.Tally{}
}

func (g *grudging) Overdue(v int)          { g.overdue[v].Add(1) }
func (g *grudging) Caught(lie conduct.Lie) { g.lie.CompareAndSwap(nil, &lie) }

func TestOverdueProposerIsWaitedForOnlyOnce(t *testing.T) {
	w, monitors := newNetwork(t, 4), make([]grudging, 4)
	for i := range w.configs {
		w.configs[i].Monitor, w.configs[i].ProposeTimeout = &monitors[i], time.Second
	}
	w.start(0, 1, 2)
	w.reach(20, 0, 1, 2)
	if got := monitors[0].overdue[3].Load(); got < 1 || got > 2 { // twice if a late round, which skips nobody, fell to it
		t.Errorf("waited out %d timeouts in five of its turns", got)
	}
}

func TestRejectedBlockLeavesSignedEvidence(t *testing.T) {
	w, monitor := newNetwork(t, 1), new(grudging)
	w.configs[0].Monitor = monitor
	w.apps[0].onCheck = func(uint64) error { return errors.New("no") }
	w.start(0)
	await(t, "the evidence", func() bool { return monitor.lie.Load() != nil })

	lie := monitor.lie.Load()
	var proposal cmtproto.Proposal
	var encoded cmtproto.Block
	if err := errors.Join(proposal.Unmarshal(lie.Proof[0]), encoded.Unmarshal(lie.Proof[1])); err != nil {
		t.Fatal(err)
	}
	key := cmted25519.PubKey(w.configs[0].Validators[lie.Validator].PubKey)
	if !key.VerifySignature(types.ProposalSignBytes(w.configs[0].ChainID, &proposal), proposal.Signature) {
		t.Error("the accused did not sign the proposal")
	}
	if block, err := types.BlockFromProto(&encoded); err != nil || !block.HashesTo(proposal.BlockID.Hash) {
		t.Errorf("the block is not the one proposed: %v", err)
	}
}
