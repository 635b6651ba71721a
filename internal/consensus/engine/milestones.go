package engine

// This file tells package milestone how far the vote on a block has got. Votes for no block are left out.

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
)

// notePolka is called when CometBFT asks for a vote. It asks to precommit a block as soon as a quorum has prevoted for it.
func notePolka(vote *cmtproto.Vote) {
	if vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0 {
		milestone.Polka.Passed(vote.Height, vote.Round)
	}
}

// noteVote is called when a vote has been sent.
func noteVote(vote *cmtproto.Vote) {
	switch {
	case len(vote.BlockID.Hash) == 0:
	case vote.Type == cmtproto.PrevoteType:
		milestone.Prevoted.Passed(vote.Height, vote.Round)
	default:
		milestone.Precommitted.Passed(vote.Height, vote.Round)
	}
}

// notedBlocks is the store in which CometBFT saves a block as soon as a quorum has precommitted it.
type notedBlocks struct{ sm.BlockStore }

func (b notedBlocks) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	milestone.Decided.Passed(commit.Height, commit.Round)
	b.BlockStore.SaveBlock(block, parts, commit)
}
