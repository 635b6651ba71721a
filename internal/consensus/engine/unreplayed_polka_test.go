package engine

import (
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// A liar's second prevote counts only because the intake has told CometBFT to count it, and that is not in the log.
// So a replay does not find the polka, and CometBFT is neither locked nor holds the block as valid. The sign guard
// still keeps the lock. The validator then prevotes for ever for a block that nobody will propose again.
func TestARestartAfterALockOnALiarsSecondVoteDoesNotHaltTheChain(t *testing.T) {
	for name, votesTwice := range map[string]bool{"the liar votes once": false, "the liar votes twice": true} {
		t.Run(name, func(t *testing.T) {
			var liarHasLeft atomic.Bool
			s := newStage(t, 1, func(s *stage) {
				for _, v := range s.honest {
					s.configs[v].Absent = func(v int) bool { return v == s.liars[0] && liarHasLeft.Load() }
					s.configs[v].ProposeTimeout = DefaultProposeTimeout
				}
				s.sift(s.honest[2], func(vote *cmtproto.Vote) bool { // It restarts before the others' precommits come.
					return vote.Height == s.height && vote.Type == cmtproto.PrecommitType
				})
			})
			liar, others, shown, victim := s.liars[0], s.honest[:2], s.honest[1], s.honest[2]
			block := s.draft(liar, []byte("locked"))
			s.send(liar, []int{shown, victim}, s.offer(0, -1, block)...)
			await(t, "two prevotes", func() bool {
				prevotes := s.engines[victim].state.GetRoundState().Votes.Prevotes(0)
				return prevotes.GetByAddress(s.engines[shown].addresses[shown]) != nil &&
					prevotes.GetByAddress(s.engines[victim].addresses[victim]) != nil
			})
			if votesTwice {
				s.prevote(0, cmtproto.BlockID{}, victim)
			}
			s.prevote(0, block.id(), victim)
			s.prevote(0, cmtproto.BlockID{}, others...)
			s.awaitLock(victim, s.height)
			await(t, "the precommit", func() bool {
				return s.engines[victim].state.GetRoundState().Votes.Precommits(0).GetByAddress(s.engines[victim].addresses[victim]) != nil
			})

			s.engines[victim].Stop()
			s.engines[liar].Stop()
			liarHasLeft.Store(true)
			s.configs[victim].Tap = nil
			s.start(victim)

			const wait = 30 * time.Second
			for end := time.Now().Add(wait); s.apps[shown].height() < int(s.height); time.Sleep(10 * time.Millisecond) {
				if state := s.engines[victim].state.GetRoundState(); time.Now().After(end) {
					t.Fatalf("no block in %v, though the one liar has left and the three honest validators are up and voting (%v). They have come to round %d",
						wait, s.engines[victim].Voting(), state.Round)
				}
			}
		})
	}
}
