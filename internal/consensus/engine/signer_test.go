package engine

import (
	"bytes"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func TestSignerRemembersAcrossRestarts(t *testing.T) {
	e := &Engine{cfg: testConfig(t.TempDir(), 0, []string{""}).withDefaults()}
	var err error
	restartAndVote := func(height int64, block byte) ([]byte, error) {
		if e.signer, err = openSigner(e.cfg, 0, signerNeeds{}); err != nil {
			t.Fatal(err)
		}
		hash := bytes.Repeat([]byte{block}, 32)
		vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, Timestamp: time.Now(),
			BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}}
		err := e.signer.sign(vote)
		return vote.Signature, err
	}
	first, err := restartAndVote(5, 'a')
	if err != nil {
		t.Fatal(err)
	}
	if again, err := restartAndVote(5, 'a'); err != nil || !bytes.Equal(again, first) {
		t.Errorf("the same vote got another signature, or %v", err)
	}
	if _, err := restartAndVote(5, 'b'); err == nil {
		t.Error("signed a second block at one step")
	}
	if _, err := restartAndVote(4, 'a'); err == nil {
		t.Error("signed at an earlier height")
	}
	e.seen = newSeenVotes(make([]types.Address, 1), e.cfg.peerPowers(0))
	if !e.tooLateToPropose(position{5, 0}) || e.tooLateToPropose(position{5, 1}) {
		t.Error("a proposal is wanted in a round already signed, or is not in the next")
	}
}
