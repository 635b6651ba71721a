package intake

// An opening block (package timeline) must be empty, and yet differ from every other block in a way that released clients
// ignore. Only evidence does that. So it carries one placeholder, in the form of a double vote by nobody.

import (
	"bytes"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// clockSlack is how far before the beginning of a timeline an honest vote on it may be dated. A restart takes longer.
const clockSlack = time.Second

// Predates reports whether a signature of that date is from before a timeline that began then.
func Predates(signed, began time.Time) bool { return signed.Before(began.Add(-clockSlack)) }

// SpansRestart reports whether a double vote may be an honest validator's votes on two timelines, of which the later began then.
func SpansRestart(proof *types.DuplicateVoteEvidence, began time.Time) bool {
	return !began.IsZero() && (Predates(proof.VoteA.Timestamp, began) || Predates(proof.VoteB.Timestamp, began))
}

var nobody = make(types.Address, crypto.AddressSize)

// Opening is the evidence of an opening block that is made at that time. It names the proposer's certificate by a hash.
func Opening(height int64, made time.Time, certificate unit.Hash) *types.DuplicateVoteEvidence {
	vote := func(id types.BlockID) *types.Vote {
		return &types.Vote{Type: cmtproto.PrevoteType, Height: height, BlockID: id, ValidatorAddress: nobody, Signature: []byte{0}}
	}
	named := types.BlockID{Hash: certificate[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: certificate[:]}}
	return &types.DuplicateVoteEvidence{VoteA: vote(types.BlockID{}), VoteB: vote(named), Timestamp: made.UTC()}
}

// IsOpening reports whether an item of evidence, as the app is told of it, is the placeholder.
func IsOpening(m abci.Misbehavior) bool { return bytes.Equal(m.Validator.Address, nobody) }

// OpeningDate returns when an opening block was made, and false for the evidence of any other.
func OpeningDate(evidence types.EvidenceList) (made time.Time, isOpening bool) {
	if len(evidence) != 1 {
		return made, false
	}
	placeholder, isVote := evidence[0].(*types.DuplicateVoteEvidence)
	if !isVote || !bytes.Equal(placeholder.VoteA.ValidatorAddress, nobody) {
		return made, false
	}
	return placeholder.Timestamp, true
}
