package intake

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// maxFarRounds is how many rounds far beyond the open one each peer can have
// this validator count votes for. One that has fallen behind needs them.
const maxFarRounds = 2

// Votes decides which of the peers' votes CometBFT is given.
//
// CometBFT writes each vote to its log before it looks at it, and checks it again
// at every restart. A flood would thus fill the disk and delay every start. So a
// vote needs a ticket, and each validator has these for each step of each round:
//
//   - One for a vote that comes over its own connection. That is the usual case,
//     and the signature is left for CometBFT to check.
//   - One for a vote with a valid signature, whoever sends it. That carries a vote
//     around a broken link, or shows CometBFT a double vote.
//   - One for each block, or nil, that over a third has voted for. A liar's second vote
//     may be part of a quorum that others have seen, and then it has to count here too.
//
// It forgets the tickets when the next height begins, and is safe for concurrent use.
type Votes struct {
	rules Rules

	mu        sync.Mutex
	height    int64
	spent     map[ticket]bool
	farRounds map[int32]bool
	farOpened map[string]int // by the address of the peer that opened them
}

type ticket struct {
	validator int32
	round     int32
	step      cmtproto.SignedMsgType
	direct    bool
	backed    bool   // Over a third has voted for the same block, or for nil.
	block     string // That block, if it is backed. It is empty for nil too.
}

// An Arrival is a well-formed vote for the open height, and what is needed to judge it.
type Arrival struct {
	Vote *types.Vote
	// From is the address of the validator whose connection brought the vote.
	From types.Address
	// LastNearRound is the last round that a validator in step with this one can have reached.
	LastNearRound int32
	// Counted is CometBFT's votes for the height, or nil if it has not begun it.
	Counted *cstypes.HeightVoteSet
}

// NewVotes returns a Votes for which no height has begun.
func NewVotes(rules Rules) *Votes { return &Votes{rules: rules} }

// Admit reports whether to give a vote to CometBFT. No honest peer sends a vote
// for which it returns an error.
func (v *Votes) Admit(a Arrival) (bool, error) {
	vote := a.Vote
	address, voter := v.rules.Validators.GetByIndex(vote.ValidatorIndex)
	if voter == nil || !bytes.Equal(address, vote.ValidatorAddress) {
		return false, errors.New("a vote whose index and address are not one validator's")
	}
	if len(vote.Extension) > 0 || len(vote.ExtensionSignature) > 0 {
		return false, errors.New("a vote with an extension")
	}
	if bytes.Equal(a.From, address) {
		t := ticketFor(vote)
		t.direct = true
		admitted := v.spend(t, a)
		if admitted {
			return true, nil
		}
	}

	t := ticketFor(vote)
	counted := votesOf(a.Counted, vote.Round, vote.Type)
	voters := counted.BitArrayByBlockID(vote.BlockID)
	if voters.GetIndex(int(vote.ValidatorIndex)) {
		return false, nil
	}
	backed := v.rules.overAThird(v.rules.powerOf(voters.GetIndex))
	if backed {
		t.backed = true
		t.block = vote.BlockID.Key()
	}
	if v.isSpent(t, vote.Height) {
		return false, nil
	}
	if err := vote.Verify(v.rules.ChainID, voter.PubKey); err != nil {
		return false, fmt.Errorf("a forged vote: %w", err)
	}
	if backed {
		// CometBFT counts a second vote only for a block that some peer claims to have
		// a quorum. The claim's name is the block's, so it cannot contradict another.
		_ = counted.SetPeerMaj23(types.P2PID(t.block), vote.BlockID)
	}
	return v.spend(t, a), nil
}

func ticketFor(vote *types.Vote) ticket {
	return ticket{validator: vote.ValidatorIndex, round: vote.Round, step: vote.Type}
}

func (v *Votes) isSpent(t ticket, height int64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return height == v.height && v.spent[t]
}

// spend reports false if the ticket is spent already, or its round is out of bounds.
func (v *Votes) spend(t ticket, a Arrival) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if a.Vote.Height > v.height {
		v.height = a.Vote.Height
		v.spent = map[ticket]bool{}
		v.farRounds = map[int32]bool{}
		v.farOpened = map[string]int{}
	}
	if a.Vote.Height < v.height || v.spent[t] {
		return false
	}
	if t.round > a.LastNearRound && !v.farRounds[t.round] {
		if v.farOpened[string(a.From)] == maxFarRounds {
			return false
		}
		v.farOpened[string(a.From)]++
		v.farRounds[t.round] = true
	}
	v.spent[t] = true
	return true
}

// votesOf returns nil if CometBFT has no votes for that round. A nil set reads as empty.
func votesOf(counted *cstypes.HeightVoteSet, round int32, step cmtproto.SignedMsgType) *types.VoteSet {
	switch {
	case counted == nil:
		return nil
	case step == cmtproto.PrevoteType:
		return counted.Prevotes(round)
	default:
		return counted.Precommits(round)
	}
}

// powerOf adds up the voting power of some validators, by their index in CometBFT's set.
func (r Rules) powerOf(counts func(index int) bool) (power int64) {
	for i, validator := range r.Validators.Validators {
		if counts(i) {
			power += validator.VotingPower
		}
	}
	return power
}

// Endorsed reports whether an honest validator has prevoted for a header in any
// round up to last, as shown by the prevotes of at least a third of the power.
//
// That is f+1, or 20 of 60. With 19 down and 20 lagging only 21 can witness, and one more would be the slowest of them.
func (r Rules) Endorsed(hash []byte, counted *cstypes.HeightVoteSet, last int32) bool {
	for round := last; round >= 0; round-- {
		if 3*r.PrevotingPower(hash, counted, round) >= r.Validators.TotalVotingPower() {
			return true
		}
	}
	return false
}

// PrevotingPower is the power that has prevoted for a header in one round.
func (r Rules) PrevotingPower(hash []byte, counted *cstypes.HeightVoteSet, round int32) int64 {
	prevotes := counted.Prevotes(round)
	return r.powerOf(func(index int) bool {
		vote := prevotes.GetByIndex(int32(index))
		return vote != nil && bytes.Equal(vote.BlockID.Hash, hash)
	})
}
