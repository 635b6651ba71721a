package engine

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// One validator of four is down, so every vote is needed. For a while one prevote is lost on its way to one validator,
// whoever sends it, and the connections stay open. So every peer has noted that it has sent that vote.
func TestRepairSendsALostVoteAgainInANetworkOfFour(t *testing.T) {
	const height, down, voter, victim = 3, 0, 1, 2
	w := newNetwork(t, 4)
	address := cmted25519.PubKey(w.configs[voter].Validators[voter].PubKey).Address()
	var lost atomic.Int32
	var mended atomic.Bool
	w.sift(victim, func(vote *cmtproto.Vote) bool {
		chosen := vote.Height == height && vote.Type == cmtproto.PrevoteType && bytes.Equal(vote.ValidatorAddress, address)
		if !chosen || mended.Load() {
			return false
		}
		lost.Add(1)
		return true
	})
	for v := range w.configs {
		w.configs[v].Absent = func(peer int) bool { return peer == down }
	}
	w.start(voter, victim, 3)
	await(t, "the vote to be lost from its signer, and from both helpers", func() bool { return lost.Load() >= 3 })
	time.Sleep(tenure)
	if w.apps[victim].height() >= height {
		t.Fatal("the test could not be set up: the height was decided without the vote")
	}
	mended.Store(true)
	w.reach(height, voter, victim, 3)
}
