package engine

// A block may be valid and still lack something that only some validators can supply: Config.Backs says whether this
// one can. A validator prevotes for such a block only if it backs the block itself, or if f+1 of the power
// has prevoted for it. One of those is honest, so by induction some honest validator backs it.
//
// A block's date needs more than one honest validator, since a clock can be wrong and the ledger's time never goes
// back. And f+1 prevotes may be from before a halt. So a validator does not prevote for a block that Config.Untimely
// finds too far from its clock, unless a quorum has prevoted for it. Any block on which somebody is locked has such a quorum.
//
// CometBFT would prevote at once, so a peer's proposal is kept from it until those rules are met.
// A proposal that is held is like one that has not yet arrived, so validators that differ over it can lose a round and
// nothing more. CometBFT gets a block in only two other ways: this validator has made it, or a quorum has voted for it.
//
// The rules are not checked again when CometBFT asks for a verdict. After a restart the app has forgotten what it
// backed, and replaying the log must lead to the very votes that were signed before.

import (
	"context"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
)

// backed is the condition that some honest validator backs a block, and that its date has come.
type backed struct {
	cfg   Config
	rules intake.Rules
}

func (b *backed) await(ctx context.Context, held *heldProposal) bool {
	for b.cfg.Untimely(held.txs) {
		if watch.Sleep(ctx, proposalPoll) != nil {
			return false
		}
	}
	return b.cfg.Backs(ctx, held.txs)
}

func (b *backed) isShownBy(votes *cstypes.HeightVoteSet, held *heldProposal) bool {
	return b.rules.Endorsed(held.BlockID.Hash, votes, held.Round) && (!b.cfg.Untimely(held.txs) || hasPolka(held.Proposal, votes))
}

// hasPolka reports whether a quorum has prevoted for a proposal's block, in its round or an earlier one.
func hasPolka(proposal *types.Proposal, votes *cstypes.HeightVoteSet) bool {
	for round := proposal.Round; round >= 0; round-- {
		id, agreed := votes.Prevotes(round).TwoThirdsMajority()
		if agreed && id.Equals(proposal.BlockID) {
			return true
		}
	}
	return false
}
