package engine

// A block may be valid and still leave out something that this validator has promised to insist on: Config.Fair says
// whether it does. Such a proposal is kept from CometBFT (hold.go) until so much power has prevoted for the block that
// an honest validator which had made the same promise must be among it.
//
// That power is at most a quorum, so a block on which somebody is locked always passes, as long as the prevotes
// behind the lock can be shown. lockproof.go sees to that.

import (
	"context"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
)

// An Offer is a block as it was proposed in one turn.
type Offer struct {
	Height   uint64
	Round    int32
	Proposer int
	Txs      [][]byte
}

// fair is the condition that a block breaks no promise of this validator's.
type fair struct {
	cfg      Config
	rules    intake.Rules
	schedule *schedule
	waiver   int64
}

func (f *fair) await(ctx context.Context, held *heldProposal) bool {
	return f.cfg.Fair(ctx, Offer{uint64(held.Height), held.Round, f.schedule.proposer(position{held.Height, held.Round}), held.txs})
}

// mayOfferEmpty reports whether an empty block is fair just now. This validator's own proposals are not held.
func (e *Engine) mayOfferEmpty(at position) bool {
	ended, cancel := context.WithCancel(e.ctx)
	cancel()
	return e.cfg.Fair(ended, Offer{Height: uint64(at.height), Round: at.round, Proposer: e.schedule.proposer(at)})
}

func (f *fair) isShownBy(votes *cstypes.HeightVoteSet, held *heldProposal) bool {
	return held.hasPrevotes(f.waiver, f.rules, votes) || hasPolka(held.Proposal, votes)
}
