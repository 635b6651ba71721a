package signguard

import (
	"bytes"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A Polka returns the hash that a quorum prevoted for in a round of the open height, and reports false if no such
// quorum is known. The hash is empty if the quorum prevoted nil.
type Polka func(round int32) (hash []byte, ok bool)

// noRound comes before every round.
const noRound = -1

// signedBefore is what the validator is known to have signed at one height. Any of its fields may be nil.
type signedBefore struct {
	proposal  *cmtproto.Proposal // the last proposal
	prevote   *cmtproto.Vote     // the last prevote
	precommit *cmtproto.Vote     // the last precommit
	lock      *cmtproto.Vote     // the last precommit that was for a block, and not for nil
}

// lacks reports whether add would change anything.
func (s signedBefore) lacks(vote *cmtproto.Vote) bool {
	after := s
	after.add(vote)
	return after != s
}

// add keeps a vote if it is the last of its kind.
func (s *signedBefore) add(vote *cmtproto.Vote) {
	switch vote.Type {
	case cmtproto.PrevoteType:
		s.prevote = later(s.prevote, vote)
	case cmtproto.PrecommitType:
		s.precommit = later(s.precommit, vote)
		if len(vote.BlockID.Hash) > 0 {
			s.lock = later(s.lock, vote)
		}
	}
}

// later returns the vote with the higher round, or kept if the rounds are equal.
func later(kept, vote *cmtproto.Vote) *cmtproto.Vote {
	if vote.Round > roundOf(kept) {
		return vote
	}
	return kept
}

func roundOf(vote *cmtproto.Vote) int32 {
	if vote == nil {
		return noRound
	}
	return vote.Round
}

func (s signedBefore) proposalRound() int32 {
	if s.proposal == nil {
		return noRound
	}
	return s.proposal.Round
}

// lastRound returns the last round in which anything was signed.
func (s signedBefore) lastRound() int32 {
	return max(s.proposalRound(), roundOf(s.prevote), roundOf(s.precommit))
}

// precedes reports whether every vote that was signed is of an earlier step than this one. Within a round, the
// prevote comes before the precommit.
func (s signedBefore) precedes(vote *cmtproto.Vote) bool {
	if vote.Round <= roundOf(s.precommit) {
		return false
	}
	if vote.Type == cmtproto.PrevoteType {
		return vote.Round > roundOf(s.prevote)
	}
	return vote.Round >= roundOf(s.prevote)
}

// lockedIn applies Tendermint's locking rule: a validator that has precommitted a block prevotes that block in every
// later round, until a quorum prevotes something else in one of those rounds.
func (s signedBefore) lockedIn(round int32, polka Polka) bool {
	if s.lock == nil {
		return false
	}
	for r := s.lock.Round + 1; r <= round; r++ {
		hash, ok := polka(r)
		if ok && !bytes.Equal(hash, s.lock.BlockID.Hash) {
			return false
		}
	}
	return true
}

// undercutsLock reports whether a vote is for another block than the lock's, in the lock's round or an earlier one.
// Only a lock that was adopted from a peer can be so far ahead.
func (s signedBefore) undercutsLock(vote *cmtproto.Vote) bool {
	return vote.Round <= roundOf(s.lock) && !bytes.Equal(vote.BlockID.Hash, s.lock.BlockID.Hash)
}

// signedVote reports whether a vote bears this validator's signature.
func (c Config) signedVote(vote *cmtproto.Vote) bool {
	return wellFormed(vote.BlockID) && c.verify(types.VoteSignBytes(c.ChainID, vote), vote.Signature)
}

// signedProposal reports whether a proposal bears this validator's signature.
func (c Config) signedProposal(proposal *cmtproto.Proposal) bool {
	return wellFormed(proposal.BlockID) && c.verify(types.ProposalSignBytes(c.ChainID, proposal), proposal.Signature)
}

func (c Config) verify(message, signature []byte) bool {
	return cmted25519.PubKey(c.Key).VerifySignature(message, signature)
}

// wellFormed must hold before CometBFT is asked for the bytes that a signature covers, or it panics.
func wellFormed(id cmtproto.BlockID) bool {
	_, err := types.BlockIDFromProto(&id)
	return err == nil
}
