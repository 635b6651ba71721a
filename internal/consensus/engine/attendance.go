package engine

// This file tells who votes, for validators' pay and for their operators. Consensus does not depend on it.

import (
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const (
	// silentAfter is how long a peer may send no vote for a block before it counts as not voting. A slow link does not take so long.
	silentAfter = 5 * time.Second
	// timelyHeights is how far from the open height a vote may be, and still count. It is about that long.
	timelyHeights = 25
	// proveAfter is how old a peer's last proved vote must be for its newest to be checked.
	proveAfter = silentAfter - time.Second
)

// A timelyVote is a peer's own for a block, with the time at which it came.
type timelyVote struct {
	*cmtproto.Vote
	came time.Time
}

// attendance is a peer's record. CometBFT checks no vote that comes after its height has ended, so a sample is checked here.
type attendance struct{ newest, checked, proved timelyVote }

func (a *attendance) note(vote *cmtproto.Vote, openHeight int64) {
	isTimely := max(openHeight-vote.Height, vote.Height-openHeight) <= timelyHeights
	if isTimely && len(vote.BlockID.Hash) > 0 && vote.Height > a.newest.GetHeight() {
		a.newest = timelyVote{vote, time.Now()}
	}
}

// Silent lists in order the peers that have stopped voting. It is empty unless this validator votes, and so could tell.
func (e *Engine) Silent() []int {
	e.seen.prove(func(peer int, vote *cmtproto.Vote) bool {
		key := cmted25519.PubKey(e.cfg.Validators[peer].PubKey)
		decoded, err := types.VoteFromProto(vote)
		return err == nil && decoded.ValidateBasic() == nil && decoded.Verify(e.cfg.ChainID, key) == nil
	})
	return e.seen.silent(e.self)
}

// prove checks the newest vote of each peer whose last proved one is about to stop counting. Votes do not wait for the lock meanwhile.
func (s *seenVotes) prove(isSigned func(peer int, vote *cmtproto.Vote) bool) {
	for peer := range s.highest {
		s.mu.Lock()
		a := &s.highest[peer].attendance
		vote := a.newest
		isDue := vote.Vote != a.checked.Vote && time.Since(a.proved.came) >= proveAfter
		if isDue {
			a.checked = vote
		}
		s.mu.Unlock()
		if isDue && isSigned(peer, vote.Vote) {
			s.mu.Lock()
			a.proved = vote
			s.mu.Unlock()
		}
	}
}

func (s *seenVotes) silent(self int) (peers []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.couldHear(s.height) {
		return nil
	}
	for peer := range s.highest {
		last := s.highest[peer].attendance.proved
		keepsUp := max(s.height-last.GetHeight(), last.GetHeight()-s.height) <= muteHeights
		if peer != self && !keepsUp && time.Since(last.came) >= silentAfter {
			peers = append(peers, peer)
		}
	}
	return peers
}

// missedVote reports whether this validator has cast no vote for a block at a height.
func (e *Engine) missedVote(height int64) bool {
	e.seen.mu.Lock()
	defer e.seen.mu.Unlock()
	return e.seen.sent.backedHeight < height
}
