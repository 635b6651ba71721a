package handover

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtmath "github.com/cometbft/cometbft/libs/math"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Set is the validators of a range of heights. It is immutable.
type Set struct {
	First, Last unit.Height // Last is 0 while no handover from it is known
	Members     []Member
	Validators  *cmt.ValidatorSet // safe for concurrent reads
	Hash        []byte            // as headers have it
}

// newSet is safe on hostile members, on which CometBFT would panic.
func newSet(first unit.Height, members []Member) (*Set, error) {
	if len(members) == 0 || len(members) > genesis.MaxValidators {
		return nil, fmt.Errorf("it has %d validators", len(members))
	}
	validators, seen := make([]*cmt.Validator, len(members)), map[unit.Key]bool{}
	for i, m := range members {
		if seen[m.Key] || m.Power < 1 || m.Power > genesis.MaxPower {
			return nil, fmt.Errorf("validator %d is repeated, or its power is out of range", i)
		}
		seen[m.Key] = true
		validators[i] = cmt.NewValidator(cmted25519.PubKey(m.Key[:]), m.Power)
	}
	set := cmt.NewValidatorSet(validators)
	// These fill the caches that would otherwise make concurrent reads race.
	set.TotalVotingPower()
	set.GetProposer()
	return &Set{First: first, Members: slices.Clone(members), Validators: set, Hash: set.Hash()}, nil
}

// CheckCommit checks that a SignedHeader has the signatures of over two thirds of s, for the header with that hash.
func (s *Set) CheckCommit(chainID string, encoded, hash []byte) error {
	commit, err := parseCommit(chainID, encoded, hash, len(s.Members))
	if err != nil {
		return err
	}
	return s.Validators.VerifyCommitLight(chainID, commit.BlockID, commit.Height, commit)
}

// CheckWitnessed is CheckCommit for a block of any set. It asks for over a third of s, so that one signer is honest.
func (s *Set) CheckWitnessed(chainID string, encoded, hash []byte) error {
	commit, err := parseCommit(chainID, encoded, hash, genesis.MaxValidators)
	if err != nil {
		return err
	}
	return s.Validators.VerifyCommitLightTrusting(chainID, commit, cmtmath.Fraction{Numerator: 1, Denominator: 3})
}

// parseCommit checks all but the signatures.
func parseCommit(chainID string, encoded, hash []byte, validators int) (*cmt.Commit, error) {
	if len(encoded) > maxSignedHeaderBytes(validators) {
		return nil, errors.New("it is too large for these validators")
	}
	var message cmtproto.SignedHeader
	if err := message.Unmarshal(encoded); err != nil {
		return nil, err
	}
	signed, err := cmt.SignedHeaderFromProto(&message)
	if err != nil {
		return nil, err
	}
	if err := signed.ValidateBasic(chainID); err != nil {
		return nil, err
	}
	if !bytes.Equal(signed.Commit.BlockID.Hash, hash) {
		return nil, errors.New("its commit is for another block")
	}
	return signed.Commit, nil
}

// IsBoundBy reports whether every quorum of s includes an honest member of a later set, given that under a third of
// that set's power is faulty. If not, keys that have been retired since could sign another block for one of s's heights.
func (s *Set) IsBoundBy(later *Set) bool {
	stays := map[unit.Key]int64{}
	for _, m := range later.Members {
		stays[m.Key] = m.Power
	}
	forgers := (later.Validators.TotalVotingPower() - 1) / 3
	for _, m := range s.Members {
		forgers += max(m.Power-stays[m.Key], 0)
	}
	return 3*forgers <= 2*s.Validators.TotalVotingPower()
}

// maxSignedHeaderBytes is checked before decoding, which can take forty times the size.
func maxSignedHeaderBytes(validators int) int {
	return int(cmt.MaxHeaderBytes + cmt.MaxCommitBytes(validators))
}

// ParseHeader decodes the header of a SignedHeader, and checks its form and its chain. The commit, which is
// most of the bytes, is left for CheckCommit, since a block that is already known does not need it.
func ParseHeader(chainID string, encoded []byte) (cmt.Header, error) {
	header, err := decodeHeader(encoded)
	if err == nil && header.ChainID != chainID {
		return cmt.Header{}, fmt.Errorf("it is of the chain %q", header.ChainID)
	}
	return header, err
}

func decodeHeader(encoded []byte) (cmt.Header, error) {
	encoded = WithoutCommit(encoded)
	const maxRotaBytes = 6 * genesis.MaxValidators // The app's hash carries a few for each validator.
	if len(encoded) > maxSignedHeaderBytes(0)+LinksBytes+maxRotaBytes {
		return cmt.Header{}, errors.New("it is too large for a header")
	}
	var message cmtproto.SignedHeader
	if err := message.Unmarshal(encoded); err != nil {
		return cmt.Header{}, err
	}
	return cmt.HeaderFromProto(message.Header)
}

// WithoutCommit cuts a SignedHeader off after its header, if it begins with that as all that CometBFT encodes do.
func WithoutCommit(encoded []byte) []byte {
	const headerField = 1
	if field, _, length := protowire.ConsumeField(encoded); length > 0 && field == headerField {
		return encoded[:length]
	}
	return encoded
}

// Canonical is a SignedHeader's header as CometBFT encodes it, without any bytes that its hash does not cover.
func Canonical(encoded []byte) ([]byte, error) {
	header, err := decodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	return (&cmt.SignedHeader{Header: &header}).ToProto().Marshal()
}
