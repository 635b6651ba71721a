package engine

import (
	"slices"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// prevote has every liar send its prevote for a round of the stage's height.
func (s *stage) prevote(round int32, id cmtproto.BlockID, to ...int) {
	for _, liar := range s.liars {
		s.send(liar, to, s.bothVotes(liar, position{s.height, round}, id)[0])
	}
}

// abstain has every liar send both of its votes for nil.
func (s *stage) abstain(round int32, to ...int) {
	for _, liar := range s.liars {
		s.send(liar, to, s.bothVotes(liar, position{s.height, round}, cmtproto.BlockID{})...)
	}
}

// blind uses up the liars' tickets at a validator, with prevotes for blocks that do not exist.
func (s *stage) blind(round int32, victim int) {
	for _, tx := range []string{"junk", "more junk"} {
		s.prevote(round, s.draft(s.liars[0], []byte(tx)).id(), victim)
	}
}

func (s *stage) awaitPrevotes(round int32, from ...int) {
	for _, v := range from {
		await(s.t, "a prevote", func() bool { return s.engines[v].signer.votedAt(position{s.height, round}) })
	}
}

// lockOnly has round 0 end with one honest validator locked. Of the others, only those that are shown get the block.
func (s *stage) lockOnly(locked int, others []int, shown ...int) {
	block := s.draft(s.liars[0], []byte("locked"))
	s.send(s.liars[0], slices.Concat(shown, []int{locked}), s.offer(0, -1, block)...)
	s.prevote(0, block.id(), locked)
	s.awaitPrevotes(0, locked)
	s.awaitPrevotes(0, shown...)
	s.abstain(0, others...)
}

// Two liars among seven lock the honest validator whose turn is last. In the next round they complete a quorum of
// prevotes for nil, which would release that lock, for everyone but that validator. They then vote no more.
func TestALockThatOthersBelieveReleasedDoesNotWaitForItsTurn(t *testing.T) {
	s := newStage(t, 2)
	locked, others := s.honest[4], s.honest[:4]
	s.blind(1, locked)
	s.lockOnly(locked, others, s.honest[2], s.honest[3])
	s.abstain(1, others...)

	const turnOfLocked = 6
	if d := s.decided(); d.Round >= turnOfLocked {
		t.Errorf("the block was decided in round %d", d.Round)
	}
}

// Four liars among thirteen have turns in a row. The first locks the honest validator whose turn is last. The other
// three each show a valid block to the rest, in the hope that they forget the first.
func TestLaterBlocksDoNotMakeValidatorsForgetTheLockedOne(t *testing.T) {
	s := newStage(t, 4)
	locked, others := s.honest[8], s.honest[:8]
	s.lockOnly(locked, others, s.honest[4:8]...)
	for round := int32(1); round < 4; round++ {
		liar := s.liars[round]
		s.send(liar, s.honest, s.offer(round, -1, s.draft(liar, []byte{byte(round)}))...)
		s.awaitPrevotes(round, s.honest...)
		s.abstain(round, s.honest...)
	}

	const turnOfLocked = 12
	if d := s.decided(); d.Round >= turnOfLocked {
		t.Errorf("the block was decided in round %d", d.Round)
	}
}
