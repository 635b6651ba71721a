package engine

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// Commits checks that the validators decided a block. It needs no running engine, so an observer uses it too.
// It is safe for concurrent use, and on hostile bytes.
type Commits struct {
	chainID string
	seating seating
	*bench           // the founders'
	later   sync.Map // of *bench, by first height
}

// NewCommits trusts the validators of a genesis.
func NewCommits(chainID string, validators []Validator) *Commits {
	return newCommits(chainID, seating{founders: validators})
}

// CommitsUnder judges each commit by the validators that the charters give for its height.
func CommitsUnder(charters func() charter.History) *Commits {
	g := charters().Terms(charter.OfGenesis)
	return newCommits(g.ChainID, seating{ValidatorsOf(g.Validators), charters})
}

func newCommits(chainID string, s seating) *Commits {
	return &Commits{chainID: chainID, seating: s, bench: newBench(1, s.founders)}
}

// Verify checks the Commit of a Decided that a peer supplied. It returns the
// block without its txs, and their Merkle root.
func (c *Commits) Verify(commit []byte) (d Decided, txsRoot []byte, err error) {
	signed, err := c.checkHeader(commit)
	if err != nil {
		return d, nil, err
	}
	d, err = c.decidedBy(signed, nil)
	return d, signed.DataHash, err
}

// Proven is a decided block, with what else its commit proves.
type Proven struct {
	Decided
	// Hash is that of its header.
	Hash []byte
	// Voted is the median time of the votes that decided it.
	Voted time.Time
	// VotedIsInherited says that Voted tells nothing of when they were cast. See isInherited.
	VotedIsInherited bool
	// RootBefore is the app's root after the block before.
	RootBefore []byte
	// Header is CometBFT's.
	Header *types.Header
}

// Prove checks the Commit and the Txs of a Decided that a peer supplied.
func (c *Commits) Prove(commit []byte, txs [][]byte) (Proven, error) {
	signed, err := c.checkHeader(commit)
	if err != nil {
		return Proven{}, err
	}
	if !bytes.Equal(types.ToTxs(txs).Hash(), signed.DataHash) {
		return Proven{}, errors.New("its commit is for other transactions")
	}
	voted, err := sm.MedianTime(signed.Commit, c.at(signed.Height).validators)
	if err != nil {
		return Proven{}, err
	}
	d, err := c.decidedBy(signed, txs)
	root, _ := splitAppHash(signed.AppHash)
	return Proven{Decided: d, Hash: signed.Commit.BlockID.Hash, Voted: voted, VotedIsInherited: isInherited(voted, signed.Time), RootBefore: root, Header: signed.Header}, err
}

// isInherited reports whether the median time of a block's votes comes from the block, and not from the voters' clocks.
// CometBFT dates a vote at least a millisecond after its block, and dates a block by the votes for the one before.
// So once enough clocks have been ahead, all later votes carry their date until it has come.
func isInherited(voted, blockTime time.Time) bool {
	return !voted.After(blockTime.Add(time.Millisecond))
}

func (c *Commits) checkHeader(commit []byte) (signed types.SignedHeader, err error) {
	if int64(len(commit)) > types.MaxHeaderBytes+int64(timeline.MaxBytes)+types.MaxCommitBytes(c.seating.count()) {
		return signed, errors.New("an oversized signed header") // Decoding it could take forty times its size.
	}
	var encoded cmtproto.SignedHeader
	if err := encoded.Unmarshal(commit); err != nil || encoded.Header == nil {
		return signed, errors.New("a malformed signed header")
	}
	header, err := types.HeaderFromProto(encoded.Header)
	if err != nil {
		return signed, err
	}
	signed.Header = &header
	if signed.Commit, err = c.checkCommit(encoded.Commit); err != nil {
		return signed, err
	}
	return signed, signed.ValidateBasic(c.chainID)
}

// checkCommit verifies that a quorum precommitted a block. It needs no other block.
func (c *Commits) checkCommit(encoded *cmtproto.Commit) (commit *types.Commit, err error) {
	err = comet.Catch(func() error {
		if commit, err = types.CommitFromProto(encoded); err != nil {
			return err
		}
		validators := c.at(commit.Height).validators
		if err := validators.VerifyCommit(c.chainID, commit.BlockID, commit.Height, commit); err != nil {
			return err
		}
		for i, sig := range commit.Signatures { // the signatures do not cover these
			if sig.BlockIDFlag != types.BlockIDFlagAbsent && !slices.Equal(sig.ValidatorAddress, validators.Validators[i].Address) {
				return errors.New("a signature names the wrong validator")
			}
		}
		return nil
	})
	return commit, err
}

// isPolka reports whether the signatures in the form of a commit are a quorum's prevotes for its block.
func (c *Commits) isPolka(encoded *cmtproto.Commit) bool {
	validators := c.at(encoded.GetHeight()).validators
	var power int64
	for _, vote := range c.validPrevotes(encoded) {
		power += validators.Validators[vote.ValidatorIndex].VotingPower
	}
	return 3*power > 2*validators.TotalVotingPower()
}

// validPrevotes returns those of the signatures in the form of a commit that are true prevotes for its block.
func (c *Commits) validPrevotes(encoded *cmtproto.Commit) (votes []*cmtproto.Vote) {
	validators := c.at(encoded.GetHeight()).validators
	polka, err := types.CommitFromProto(encoded)
	if err != nil || !polka.BlockID.IsComplete() || polka.Size() != validators.Size() {
		return nil
	}
	for i, validator := range validators.Validators {
		if polka.Signatures[i].BlockIDFlag != types.BlockIDFlagCommit {
			continue
		}
		vote := polka.GetVote(int32(i)).ToProto()
		vote.Type = cmtproto.PrevoteType
		vote.ValidatorAddress = validator.Address // The signature does not cover it.
		if validator.PubKey.VerifySignature(types.VoteSignBytes(c.chainID, vote), vote.Signature) {
			votes = append(votes, vote)
		}
	}
	return votes
}

func (c *Commits) decidedBy(header types.SignedHeader, txs [][]byte) (Decided, error) {
	signed, err := header.ToProto().Marshal()
	return Decided{
		Height:   uint64(header.Height),
		Round:    header.Commit.Round,
		Proposer: c.at(header.Height).roster.index(header.ProposerAddress),
		Time:     header.Time,
		Txs:      txs,
		Commit:   signed,
	}, err
}
