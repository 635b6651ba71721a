package engine

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// One validator of four is down, so every vote is needed. For a while each of the others misses one prevote, whoever
// sends it, and the connections stay open. So every peer has noted that it has sent that vote. Nobody has seen a
// quorum, whose claim would have the peers compare their votes.
func TestRepairSendsALostVoteAgainInANetworkOfFour(t *testing.T) {
	const height, down = 3, 0
	up := []int{1, 2, 3}
	w := newNetwork(t, 4)
	var lost [4]atomic.Int32
	var mended atomic.Bool
	for i, v := range up {
		voter := up[(i+1)%len(up)]
		address := cmted25519.PubKey(w.configs[v].Validators[voter].PubKey).Address()
		w.configs[v].Absent = func(peer int) bool { return peer == down }
		w.sift(v, func(vote *cmtproto.Vote) bool {
			chosen := vote.Height == height && vote.Type == cmtproto.PrevoteType && bytes.Equal(vote.ValidatorAddress, address)
			if !chosen || mended.Load() {
				return false
			}
			lost[v].Add(1)
			return true
		})
	}
	w.start(up...)
	for _, v := range up {
		await(t, "a vote to be lost from its signer, and from both helpers", func() bool { return lost[v].Load() >= 3 })
	}
	time.Sleep(tenure)
	if w.apps[up[0]].height() >= height {
		t.Fatal("the test could not be set up: the height was decided without the votes")
	}
	mended.Store(true)
	w.reach(height, up...)
}
