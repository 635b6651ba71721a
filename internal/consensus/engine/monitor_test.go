package engine

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
)

// grudging keeps the first lie that it hears of.
type grudging struct {
	trusting
	lie atomic.Pointer[conduct.Lie]
}

func (g *grudging) Caught(lie conduct.Lie) { g.lie.CompareAndSwap(nil, &lie) }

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

// Nobody backs another's block, so each is kept from CometBFT until its round is over.
func TestAMalformedBlockLeavesEvidenceThoughItsRoundWasGivenUp(t *testing.T) {
	w, monitor := newNetwork(t, 4), new(grudging)
	for v := range w.configs {
		w.apps[v].onCheck = func(uint64) error { return errors.New("malformed") }
		w.configs[v].CheckForm = func([][]byte) error { return errors.New("malformed") }
		w.configs[v].Backs = func(ctx context.Context, _ [][]byte) bool {
			<-ctx.Done()
			return false
		}
	}
	w.configs[0].Monitor = blamingPeers{monitor}
	w.start(w.all()...)
	await(t, "evidence against a peer", func() bool { return monitor.lie.Load() != nil })
}

// blamingPeers is a grudging validator 0 that overlooks its own lies.
type blamingPeers struct{ *grudging }

func (b blamingPeers) Caught(lie conduct.Lie) {
	if lie.Validator != 0 {
		b.grudging.Caught(lie)
	}
}
