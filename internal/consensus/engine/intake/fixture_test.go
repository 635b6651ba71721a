package intake

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const (
	testHeight = 200
	partBytes  = int(types.BlockPartSizeBytes)
)

var testTime = time.Unix(1_700_000_000, 0).UTC()

// A chain signs as any of its equal validators, which are numbered as CometBFT numbers them.
type chain struct {
	Rules
	keys []crypto.PrivKey
}

func newChain(validators int) *chain {
	var members []*types.Validator
	keys := map[string]crypto.PrivKey{}
	for i := range validators {
		key := ed25519.GenPrivKeyFromSecret(fmt.Append(nil, i))
		keys[string(key.PubKey().Address())] = key
		members = append(members, types.NewValidator(key.PubKey(), 1))
	}
	c := &chain{Rules: Rules{ChainID: "test", Validators: types.NewValidatorSet(members), MaxBlockBytes: 2 << 20}}
	for _, member := range c.Validators.Validators {
		c.keys = append(c.keys, keys[string(member.Address)])
	}
	return c
}

func (c *chain) address(validator int) types.Address { return c.keys[validator].PubKey().Address() }

func idOf(name any) types.BlockID {
	hash := sha256.Sum256(fmt.Append(nil, name))
	return types.BlockID{Hash: hash[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash[:]}}
}

func (c *chain) sign(vote *types.Vote) *types.Vote {
	vote.Timestamp = testTime
	vote.ValidatorAddress = c.address(int(vote.ValidatorIndex))
	vote.Signature = must(c.keys[vote.ValidatorIndex].Sign(types.VoteSignBytes(c.ChainID, vote.ToProto())))
	return vote
}

func (c *chain) prevote(validator int, height int64, round int32, block any) *types.Vote {
	return c.sign(&types.Vote{
		Type: cmtproto.PrevoteType, Height: height, Round: round, BlockID: idOf(block), ValidatorIndex: int32(validator),
	})
}

func (c *chain) doubleVote(validator int, height int64) *types.DuplicateVoteEvidence {
	a, b := c.prevote(validator, height, 0, "a"), c.prevote(validator, height, 0, "b")
	return must(types.NewDuplicateVoteEvidence(a, b, testTime, c.Validators))
}

// block returns a block that passes the rules, unless its evidence does not.
func (c *chain) block(height int64, tx []byte, evidence ...types.Evidence) *types.Block {
	commit := &types.Commit{}
	if height > 1 {
		commit = &types.Commit{Height: height - 1, Round: 1, BlockID: idOf("parent")}
		for v := range c.keys {
			vote := c.sign(&types.Vote{
				Type: cmtproto.PrecommitType, Height: height - 1, Round: 1, BlockID: commit.BlockID, ValidatorIndex: int32(v),
			})
			commit.Signatures = append(commit.Signatures, vote.CommitSig())
		}
	}
	block := types.MakeBlock(height, []types.Tx{tx}, commit, evidence)
	block.ChainID = c.ChainID
	block.Time = testTime
	block.LastBlockID = commit.BlockID
	block.ValidatorsHash = c.Validators.Hash()
	block.ProposerAddress = c.address(0)
	return block
}

// propose signs as validator 0.
func (c *chain) propose(round int32, hash []byte, parts *types.PartSet) *types.Proposal {
	proposal := types.NewProposal(testHeight, round, -1, types.BlockID{Hash: hash, PartSetHeader: parts.Header()})
	proposal.Signature = must(c.keys[0].Sign(types.ProposalSignBytes(c.ChainID, proposal.ToProto())))
	return proposal
}

func encode(block *types.Block) []byte { return must(must(block.ToProto()).Marshal()) }

func split(encoded []byte) *types.PartSet {
	return types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
