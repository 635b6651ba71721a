package engine

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// The lost commit had the precommit of the validator that is gone, which no other peer got.
// The third validator had skipped that round.
func TestAQuorumDecidesABlockAgainWhoseOnlyCommitWasWiped(t *testing.T) {
	s := newStage(t, 1)
	gone, wiped, skipper := s.liars[0], s.honest[0], s.honest[2]
	block := s.draft(gone, []byte("decided"))
	s.engines[skipper].Stop()
	s.recordNilVotes(skipper, votingStep{position{s.height, 0}, cmtproto.PrecommitType})
	s.send(gone, s.honest[:2], s.offer(0, -1, block)...)
	s.prevote(0, block.id(), s.honest[:2]...)
	for _, v := range s.honest[:2] {
		await(t, "a precommit", func() bool { return s.engines[v].signer.recorded().Lock.GetHeight() == s.height })
	}
	await(t, "the other's precommit to arrive", func() bool {
		e := s.engines[wiped]
		return e.state.GetRoundState().Votes.Precommits(0).GetByAddress(e.addresses[s.honest[1]]) != nil
	})
	s.engines[s.honest[1]].Stop()
	s.send(gone, []int{wiped}, s.bothVotes(gone, position{s.height, 0}, block.id())[1])
	s.reach(int(s.height), wiped)
	s.stopAll()
	s.wipeAtNextHeight(wiped)
	for _, v := range s.honest {
		s.configs[v].ProposeTimeout = time.Second
	}

	s.start(s.honest...)
	s.reach(int(s.height)-1, s.honest...)
	for deadline := time.Now().Add(15 * time.Second); s.apps[wiped].height() < int(s.height); time.Sleep(repairTick) {
		if time.Now().After(deadline) {
			t.Fatal("a quorum is running, and the chain is still halted")
		}
	}
	if d := s.decided(); string(d.Txs[0]) != "decided" {
		t.Errorf("committed %q", d.Txs[0])
	}
}
