package engine

// A block may name data that it does not carry, and that must outlive the loss of a disk: Config.Saves says whether
// this validator has saved that data. A proposal that is backed (backing.go) is kept from CometBFT until it has, or
// until Config.TwoHonest of the power has prevoted for the block. The first two honest validators to prevote cannot
// have seen so many prevotes, so each has saved the data, and every quorum has two honest members.

import (
	"context"
	"errors"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// offerBacked gives CometBFT a proposal that is backed, as soon as what its block names is safe.
func (e *Engine) offerBacked(proposal *types.Proposal, txs [][]byte) {
	ended, cancel := context.WithCancel(e.ctx)
	cancel()
	if e.cfg.Saves(ended, txs) {
		comet.QueueProposal(e.state, proposal)
		return
	}
	if e.schedule.position().after(position{proposal.Height, proposal.Round}) {
		return // CometBFT would ignore it.
	}
	ctx, end := context.WithCancelCause(e.ctx)
	held := &heldProposal{Proposal: proposal, txs: txs, end: end}
	if earlier := e.unsaved.Swap(held); earlier != nil {
		earlier.end(nil)
	}
	if votes := e.seen.counted(proposal.Height); votes != nil {
		e.releaseIfSavedByOthers(held, votes)
	}
	go func() {
		defer end(nil)
		saved := e.cfg.Saves(ctx, txs)
		e.unsaved.CompareAndSwap(held, nil)
		if saved || errors.Is(context.Cause(ctx), errEndorsed) {
			comet.QueueProposal(e.state, proposal)
		}
	}()
}

// reviewUnsaved is called from the consensus goroutine after every message, since that may have been a prevote.
func (e *Engine) reviewUnsaved() {
	held := e.unsaved.Load()
	if held == nil {
		return
	}
	state := comet.RoundState(e.state)
	open := position{state.Height, state.Round}
	if open.after(position{held.Height, held.Round}) {
		held.end(nil)
	} else if state.Height == held.Height {
		e.releaseIfSavedByOthers(held, state.Votes)
	}
}

func (e *Engine) releaseIfSavedByOthers(held *heldProposal, votes *cstypes.HeightVoteSet) {
	for round := held.Round; round >= 0; round-- {
		if e.rules().PrevotingPower(held.BlockID.Hash, votes, round) >= e.cfg.TwoHonest {
			held.end(errEndorsed)
			return
		}
	}
}
