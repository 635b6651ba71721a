package engine

// This file tells other validators how far this one has helped to commit, for their read index (package readindex).

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// Precommitted returns a height above which this validator has never precommitted a block, in this run or any earlier.
// It reports false until the sign guard knows how far an earlier run may have come.
func (e *Engine) Precommitted() (height uint64, known bool) {
	e.poll.mu.Lock()
	lastInDoubt, settled := e.poll.guard.LastInDoubt()
	e.poll.mu.Unlock()
	return uint64(max(lastInDoubt, e.signer.precommitted.Load())), settled
}

// notePrecommit must be called before a vote is signed, and with the signer's lock.
func (s *signer) notePrecommit(vote *cmtproto.Vote) {
	isForBlock := vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0
	if isForBlock && vote.Height > s.precommitted.Load() {
		s.precommitted.Store(vote.Height)
	}
}
