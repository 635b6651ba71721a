package engine

import (
	"bytes"
	"context"
	"errors"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/engine/comet"
	"github.com/halyard-exchange/halyard/internal/watch"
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

// makeUpEvery is how soon after a remote signer returns its missed votes are cast.
const makeUpEvery = 100 * time.Millisecond

// maxMissed has room for one round's prevote and precommit. Votes of earlier rounds are no longer needed.
const maxMissed = 2

// ready reports whether there is a key to sign with.
func (s *signer) ready() bool { return s.remote == nil || s.remote.Connected() }

// signVoteRemotely needs s.mu.
func (s *signer) signVoteRemotely(vote *cmtproto.Vote) error {
	step := comet.PrevoteStep
	if vote.Type == cmtproto.PrecommitType {
		step = comet.PrecommitStep
	}
	var remoteErr error
	err := s.onRecord(roundOf(vote), step, func() (message, signature []byte, err error) {
		remoteErr = s.remote.SignVote(vote)
		return types.VoteSignBytes(s.chainID, vote), vote.Signature, remoteErr
	})
	// The signer may have reconnected since it failed, so the vote is kept whether or not it is there now.
	if remoteErr != nil {
		s.missed = append(s.missed[max(0, len(s.missed)+1-maxMissed):], *vote)
	}
	if err != nil && !s.ready() {
		return errSittingOut
	}
	return err
}

// signProposalRemotely needs s.mu.
func (s *signer) signProposalRemotely(proposal *cmtproto.Proposal) error {
	return s.onRecord(roundOf(proposal), comet.ProposeStep, func() (message, signature []byte, err error) {
		err = s.remote.SignProposal(proposal)
		return types.ProposalSignBytes(s.chainID, proposal), proposal.Signature, err
	})
}

// onRecord holds a signature from elsewhere to FilePV's rule, and records it.
func (s *signer) onRecord(at position, step int8, sign func() (message, signature []byte, err error)) error {
	last := &s.LastSignState
	again, err := last.CheckHRS(at.height, at.round, step)
	if err != nil {
		return err
	}
	message, signature, err := sign()
	if err != nil {
		return err
	}
	if again && !bytes.Equal(message, last.SignBytes) {
		return errors.New("the remote signer has forgotten what it signed at this step")
	}
	last.Height, last.Round, last.Step, last.SignBytes, last.Signature = at.height, at.round, step, message, signature
	last.Save()
	return nil
}

// makeUp casts the votes that were asked for while the remote signer was away.
// CometBFT asks for each only once, and a round that needs one waits for ever.
// To the peers it is a vote that was slow to arrive.
func (s *signer) makeUp(ctx context.Context) {
	for watch.Sleep(ctx, makeUpEvery) == nil {
		if !s.ready() {
			continue
		}
		s.mu.Lock()
		missed := s.missed
		s.missed = nil
		s.mu.Unlock()
		for _, vote := range missed {
			s.signAndCast(vote)
		}
	}
}
