package engine

import (
	"bytes"
	"context"
	"errors"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// A RemoteSigner holds the consensus key in another process. It may change the
// timestamp of what it signs. The sign guard and the signer's record stand between it
// and the network, so it need not be trusted to remember anything.
type RemoteSigner interface {
	// Connected must not block. While it is false, the others fail at once.
	Connected() bool
	SignVote(*cmtproto.Vote) error
	SignProposal(*cmtproto.Proposal) error
}

// A recordKeeper is a RemoteSigner that can show its own record. That makes up for the loss of the validator's.
type recordKeeper interface {
	Record() (signrecord.Record, error)
}

// makeUpEvery is how soon after a remote signer returns its missed votes are cast.
const makeUpEvery = 100 * time.Millisecond

// maxMissed has room for one round's prevote and precommit. Votes of earlier rounds are no longer needed.
const maxMissed = 2

// connected reports whether there is a key to sign with.
func (s *signer) connected() bool { return s.remote == nil || s.remote.Connected() }

// ready reports whether a vote would be signed, as far as the last one shows.
func (s *signer) ready() bool { return s.connected() && !s.refused.Load() }

// signVoteRemotely needs s.mu.
func (s *signer) signVoteRemotely(vote *cmtproto.Vote) error {
	var remoteErr error
	err := s.record.SignVote(vote, func() error {
		remoteErr = s.remote.SignVote(vote)
		s.refused.Store(errors.Is(remoteErr, signrecord.ErrRefused))
		return remoteErr
	})
	// The signer may have reconnected since it failed, so the vote is kept whether or not it is there now.
	if remoteErr != nil {
		s.missed = append(s.missed[max(0, len(s.missed)+1-maxMissed):], *vote)
	}
	if err != nil && !s.connected() {
		return errSittingOut
	}
	return err
}

// makeUp casts the votes that the remote signer did not sign when they were asked for.
// CometBFT asks for each only once, and a round that needs one waits for ever.
// To the peers it is a vote that was slow to arrive.
func (s *signer) makeUp(ctx context.Context) {
	consulted := false
	for watch.Sleep(ctx, makeUpEvery) == nil {
		if !s.connected() {
			consulted = false
			continue
		}
		if !consulted || s.refused.Load() {
			consulted = s.consultRemote()
		}
		s.mu.Lock()
		missed := s.missed
		s.missed = nil
		s.mu.Unlock()
		for _, vote := range missed {
			s.signAndCast(vote)
			s.retrieveNil(vote)
		}
	}
}

// consultRemote takes over what the remote signer has on record, and reports whether it could. The signer may have
// signed a vote that nobody else heard, and it signs no other at that step.
func (s *signer) consultRemote() bool {
	keeper, keepsRecord := s.remote.(recordKeeper)
	if !keepsRecord {
		return true
	}
	theirs, err := keeper.Record()
	if err != nil {
		return false
	}
	s.mu.Lock()
	ownLast := s.record.Record().Last()
	err = s.stopIfUnsaved(s.record.Adopt(theirs))
	s.mu.Unlock()
	if err != nil {
		return false
	}
	s.remember(theirs)
	for _, vote := range []*cmtproto.Vote{theirs.Prevote, theirs.Precommit} {
		if signrecord.VoteStep(vote).After(ownLast) {
			s.cast(*vote)
		}
	}
	if theirs.Last().After(ownLast) {
		s.refused.Store(false) // That explains any refusal, and there will be no more.
	}
	return true
}

// retrieveNil asks for nil in place of a vote that has just been refused. A signer that shows no record may have
// signed nil at that step, for a validator that was cut off, and then it repeats its signature.
//
// A signer may also refuse for a passing reason, and would then sign nil afresh. So a prevote for the lock is left
// as it is, since a quorum's prevotes for nil release every lock.
func (s *signer) retrieveNil(vote cmtproto.Vote) {
	if !s.refused.Load() || len(vote.BlockID.Hash) == 0 {
		return
	}
	lock := s.recorded().Lock
	isForLock := lock != nil && bytes.Equal(vote.BlockID.Hash, lock.BlockID.Hash)
	if vote.Type == cmtproto.PrevoteType && isForLock {
		return
	}
	vote.BlockID = cmtproto.BlockID{}
	s.mu.Lock()
	err := s.stopIfUnsaved(s.record.SignVote(&vote, func() error { return s.remote.SignVote(&vote) }))
	s.mu.Unlock()
	if err == nil {
		s.refused.Store(false)
		s.cast(vote)
	}
}
