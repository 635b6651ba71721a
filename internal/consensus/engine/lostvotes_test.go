package engine

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// stopAll stops the liars last, so that nobody skips their turns.
func (s *stage) stopAll() {
	for _, v := range slices.Concat(s.honest, s.liars) {
		s.engines[v].Stop()
	}
}

// recordNilVotes writes into a stopped validator's record that it has voted nil in every step up to last.
func (w *network) recordNilVotes(v int, last votingStep) {
	record, err := signrecord.Open(filepath.Join(w.configs[v].Dir, lastSignatureFile), "test")
	w.check(err)
	for round := range last.at.round + 1 {
		for _, e := range w.bothVotes(v, position{last.at.height, round}, cmtproto.BlockID{}) {
			vote := e.Message.(*cmtcons.Vote).Vote
			if !signrecord.VoteStep(vote).After(last.inOrder()) {
				w.check(record.SignVote(vote, func() error { return nil }))
			}
		}
	}
}

// wipeAtNextHeight leaves a stopped validator with nothing but a record that it has voted after the stage's height.
func (s *stage) wipeAtNextHeight(v int) {
	s.recordNilVotes(v, votingStep{position{s.height + 1, 0}, cmtproto.PrecommitType})
	s.configs[v].Record = filepath.Join(s.configs[v].Dir, lastSignatureFile)
	s.configs[v].Dir = s.t.TempDir()
	s.apps[v] = &chainApp{pace: 50 * time.Millisecond}
}

// Bug 165. One validator of four is gone. Another has skipped ahead of the other two, and has then lost its log, so
// that only its last prevote and precommit are left.
func TestAQuorumGoesOnWithoutTheLostVotesOfSkippedRounds(t *testing.T) {
	cases := map[string]struct {
		round      int32 // of the last prevote
		startsLate bool
	}{
		"a prevote is lost":                             {round: 1},
		"a precommit is lost too":                       {round: 2},
		"a peer starts after the last votes were shown": {round: 2, startsLate: true},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 1)
			skipper, late := s.honest[0], s.honest[2]
			s.stopAll()
			s.check(os.RemoveAll(filepath.Dir(s.logPath(skipper))))
			s.recordNilVotes(skipper, votingStep{position{s.height, test.round}, cmtproto.PrevoteType})
			for _, v := range s.honest {
				s.configs[v].ProposeTimeout = time.Second
			}

			s.start(s.honest[:2]...)
			if test.startsLate {
				await(t, "the skipper to send its last votes", func() bool { return s.engines[skipper].seen.lastSent()[0] != nil })
			}
			s.start(late)
			s.reach(int(s.height)+1, s.honest...)
		})
	}
}

// A liar's later vote must not end a step sooner than its vote for nil would, nor stand in for anyone else's.
func TestALiarsLaterVoteHurriesNobodyOutOfARound(t *testing.T) {
	var isSlow atomic.Bool
	var slowVoter int
	s := newStage(t, 1, func(s *stage) {
		slowVoter = s.honest[2]
		s.apps[slowVoter].onCheck = func(uint64) error {
			for isSlow.Load() {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}
	})
	isSlow.Store(true)
	defer isSlow.Store(false)
	liar, victim, second := s.liars[0], s.engines[s.honest[0]], s.honest[1]
	at := position{s.height, 0}
	prevoting := votingStep{at, cmtproto.PrevoteType}
	hasPrecommitted := func() bool { return victim.signer.recorded().Precommit.GetHeight() == s.height }
	offer := s.offer(0, -1, s.draft(liar, []byte("a good block")))
	s.send(liar, s.honest, offer...)
	await(t, "two prevotes", func() bool {
		return victim.seen.isCounted(victim.self, prevoting) && victim.seen.isCounted(second, prevoting)
	})

	s.send(liar, s.honest[:1], s.bothVotes(slowVoter, position{s.height, 3}, cmtproto.BlockID{})...)
	time.Sleep(2 * idlePatience)
	if hasPrecommitted() {
		t.Fatal("it left the prevote step, which only two of four had passed on their own word")
	}

	lied := time.Now()
	s.send(liar, s.honest[:1], s.bothVotes(liar, position{s.height, 2}, cmtproto.BlockID{})...)
	await(t, "a precommit", hasPrecommitted)
	if waited, usual := time.Since(lied), victim.cfg.consensus().Prevote(0); waited < idlePatience+usual {
		t.Errorf("it left the prevote step %v after the lie", waited)
	}
}

// Bug 166. Three validators precommit a block while the fourth is gone. Only one of them gets all three precommits.
// It commits the block, votes at the next height, and loses everything but its record of signatures.
func TestAWipedValidatorsRecordedPrecommitDecidesItsLostBlockAgain(t *testing.T) {
	s := newStage(t, 1, func(s *stage) {
		for _, v := range s.honest {
			s.sift(v, func(vote *cmtproto.Vote) bool { return vote.Height == s.height && vote.Type == cmtproto.PrecommitType })
		}
	})
	liar, wiped := s.liars[0], s.honest[0]
	s.send(liar, s.honest, s.offer(0, -1, s.draft(liar, []byte("decided")))...)
	for _, v := range s.honest {
		await(t, "a precommit", func() bool { return s.engines[v].signer.recorded().Lock.GetHeight() == s.height })
	}
	s.stopAll()
	s.wipeAtNextHeight(wiped)
	for _, v := range s.honest {
		s.configs[v].Tap = nil
		s.configs[v].ProposeTimeout = time.Second
	}

	s.start(s.honest...)
	if d := s.decided(); string(d.Txs[0]) != "decided" {
		t.Errorf("committed %q", d.Txs[0])
	}
	s.reach(int(s.height)+2, s.honest...)
}

// Two faults of four. The lost commit had the precommit of the validator that is gone, which no other peer got.
// The third validator had skipped that round. The chain waits for that precommit, and then decides the same block.
func TestABlockWhoseOnlyCommitWasWipedIsDecidedAgainWhenItsSignerReturns(t *testing.T) {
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
	s.stopAll()
	s.wipeAtNextHeight(wiped)
	for _, v := range s.honest {
		s.configs[v].ProposeTimeout = time.Second
	}

	s.start(s.honest...)
	s.reach(int(s.height)-1, s.honest...)
	time.Sleep(3 * time.Second) // time in which to decide another block, if they would
	s.start(gone)
	precommit := s.bothVotes(gone, position{s.height, 0}, block.id())[1]
	await(t, "the wiped validator to have the block again", func() bool {
		s.send(gone, s.honest, precommit) // It is lost until the connections are back.
		time.Sleep(repairTick)
		return s.apps[wiped].height() >= int(s.height)
	})
	if d := s.decided(); string(d.Txs[0]) != "decided" {
		t.Errorf("committed %q", d.Txs[0])
	}
}

// A peer may announce any height, and a vote that is not there has the height 0.
func TestAValidatorThatHasNotVotedShowsNothingOfHeightZero(t *testing.T) {
	w := newNetwork(t, 4)
	w.start(0)
	if votes := w.engines[0].ownLastVotes(0); len(votes) > 0 {
		t.Errorf("it would show %v", votes)
	}
}
