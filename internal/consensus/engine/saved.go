package engine

// A block may name data that it does not carry, and that must outlive the loss of a disk: Config.Saves says whether
// this validator has saved that data. A proposal that is backed (backing.go) is kept from CometBFT until it has, or
// until Config.TwoHonest of the power has prevoted for the block. The first two honest validators to prevote cannot
// have seen so many prevotes, so each has saved the data, and every quorum has two honest members.

import (
	"context"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
)

// saved is the condition that the data which a block names will outlive the loss of a disk.
type saved struct {
	cfg   Config
	rules intake.Rules
}

func (s *saved) await(ctx context.Context, held *heldProposal) bool {
	return s.cfg.Saves(ctx, held.txs)
}

func (s *saved) isShownBy(votes *cstypes.HeightVoteSet, held *heldProposal) bool {
	return held.hasPrevotes(s.cfg.TwoHonest, s.rules, votes)
}
