package engine

import (
	"bytes"
	"slices"
	"sync"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A recollection is what this validator has seen the others sign, kept to be
// handed back to one that restarts (fence.go). It has two sources. CometBFT's
// votes for the open height survive our own restart, in its log. The highest
// messages from each peer's connection cover what has not reached CometBFT.
// Those are unverified, but a peer can spoil only its own.
type recollection struct {
	mu      sync.Mutex
	height  int64
	ballots *cstypes.HeightVoteSet // of that height; it has its own lock
	highest []highestSigned        // by validator
}

type highestSigned struct {
	prevote, precommit *cmtproto.Vote
	proposal           *cmtproto.Proposal
}

func (r *recollection) open(height int64, ballots *cstypes.HeightVoteSet) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.height, r.ballots = height, ballots
}

// note looks at a message from a peer's connection, for something signed by that peer.
func (r *recollection) note(from int, address []byte, e p2p.Envelope, proposer func(position) int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	highest := &r.highest[from]
	switch m := e.Message.(type) {
	case *cmtcons.Vote:
		kept := &highest.prevote
		if m.Vote.GetType() == cmtproto.PrecommitType {
			kept = &highest.precommit
		}
		if bytes.Equal(m.Vote.GetValidatorAddress(), address) && m.Size() <= maxSignedBytes && roundOf(m.Vote).after(roundOf(*kept)) {
			*kept = m.Vote
		}
	case *cmtcons.Proposal:
		if at := roundOf(&m.Proposal); proposer(at) == from && m.Size() <= maxSignedBytes && at.after(roundOf(highest.proposal)) {
			highest.proposal = &m.Proposal
		}
	}
}

// gaveUp reports whether a validator's own prevotes show that it expects no block at p.
func (r *recollection) gaveUp(validator int, p position) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	vote := r.highest[validator].prevote
	return vote.GetHeight() == p.height && (vote.Round > p.round || vote.Round == p.round && len(vote.BlockID.Hash) == 0)
}

// quorumIn returns votes of one kind that a quorum has cast at p, if there are such. It needs r.mu.
func (r *recollection) quorumIn(p position) *types.VoteSet {
	if r.height != p.height || r.ballots == nil {
		return nil
	}
	for _, votes := range []*types.VoteSet{r.ballots.Precommits(p.round), r.ballots.Prevotes(p.round)} {
		if votes.HasTwoThirdsAny() {
			return votes
		}
	}
	return nil
}

// quorumReached reports whether a quorum is known to have come as far as p.
func (r *recollection) quorumReached(p position) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return p.round == 0 || r.height != p.height || r.ballots.Precommits(p.round-1).HasTwoThirdsAny() || r.quorumIn(p) != nil
}

// quorumBeyond returns the votes of the first round after p in which a quorum has voted.
func (r *recollection) quorumBeyond(p position) (cast []*types.Vote) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.ballots != nil && p.round >= 0 && p.round < r.ballots.Round() {
		p.round++
		if votes := r.quorumIn(p); votes != nil {
			for i := range int32(votes.Size()) { // List takes no lock
				cast = append(cast, votes.GetByIndex(i))
			}
			return slices.DeleteFunc(cast, func(v *types.Vote) bool { return v == nil })
		}
	}
	return nil
}

// roundOf is the position of a vote or proposal, and zero for a nil one.
func roundOf(signed interface {
	GetHeight() int64
	GetRound() int32
}) position {
	return position{signed.GetHeight(), signed.GetRound()}
}

// handBack fills in what a validator signed: the highest of each kind, and
// its last precommit for a block, which is its lock.
func (r *recollection) handBack(validator int, address []byte, a *answer) {
	r.mu.Lock()
	height, ballots, highest := r.height, r.ballots, r.highest[validator]
	r.mu.Unlock()
	var prevote, precommit, lock *cmtproto.Vote
	for round := int32(0); ballots != nil && round <= ballots.Round(); round++ {
		if vote := ballots.Prevotes(round).GetByAddress(address); vote != nil {
			prevote = vote.ToProto()
		}
		if vote := ballots.Precommits(round).GetByAddress(address); vote != nil {
			if precommit = vote.ToProto(); !vote.BlockID.IsZero() {
				lock = precommit
			}
		}
	}
	a.Open, a.Proposal = height, highest.proposal
	a.Votes = slices.DeleteFunc([]*cmtproto.Vote{prevote, precommit, lock, highest.prevote, highest.precommit},
		func(v *cmtproto.Vote) bool { return v == nil })
}

// polka looks up the hash for which a quorum prevoted in a round of a height.
func (r *recollection) polka(height int64) func(round int32) ([]byte, bool) {
	return func(round int32) ([]byte, bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.height != height {
			return nil, false
		}
		id, ok := r.ballots.Prevotes(round).TwoThirdsMajority()
		return id.Hash, ok
	}
}
