package engine

// A block may be valid and still lack something that only some validators can supply: Config.Backs says whether this
// one can. A validator prevotes for such a block only if it backs the block itself, or if f+1 of the power
// has prevoted for it. One of those is honest, so by induction some honest validator backs it.
//
// A block's date needs more than one honest validator, since a clock can be wrong and the ledger's time never goes
// back. So a validator does not prevote for a block that Config.Premature finds too far ahead, unless a quorum has
// prevoted for it. Any block on which somebody is locked has such a quorum.
//
// CometBFT would prevote at once, so a peer's proposal is kept from it until those rules are met.
// A proposal that is held is like one that has not yet arrived, so validators that differ over it can lose a round and
// nothing more. CometBFT gets a block in only two other ways: this validator has made it, or a quorum has voted for it.
//
// The rules are not checked again when CometBFT asks for a verdict. After a restart the app has forgotten what it
// backed, and replaying the log must lead to the very votes that were signed before.

import (
	"context"
	"errors"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

func (e *Engine) backsNow(txs [][]byte) bool {
	ended, cancel := context.WithCancel(e.ctx)
	cancel()
	return e.awaitBacking(ended, txs)
}

// awaitBacking reports whether this validator needs no other's prevote for a block, or comes to need none before ctx ends.
func (e *Engine) awaitBacking(ctx context.Context, txs [][]byte) bool {
	for e.cfg.Premature(txs) {
		if watch.Sleep(ctx, proposalPoll) != nil {
			return false
		}
	}
	return e.cfg.Backs(ctx, txs)
}

// A heldProposal waits for backing. Only the newest round's is held.
type heldProposal struct {
	*types.Proposal
	txs [][]byte
	// end stops the wait. With the cause errEndorsed the proposal is passed on, and with any other it is dropped.
	end context.CancelCauseFunc
}

var errEndorsed = errors.New("enough of the power has prevoted for it")

// offerProposal gives CometBFT a peer's proposal as soon as this validator may prevote for its block.
func (e *Engine) offerProposal(proposal *types.Proposal, txs [][]byte) {
	at := position{proposal.Height, proposal.Round}
	e.offered.Store(&at)
	if e.backsNow(txs) {
		e.offerBacked(proposal, txs)
		return
	}
	if e.schedule.position().after(at) {
		return // CometBFT would ignore it.
	}
	ctx, end := context.WithCancelCause(e.ctx)
	held := &heldProposal{proposal, txs, end}
	if earlier := e.held.Swap(held); earlier != nil {
		earlier.end(nil)
	}
	if votes := e.seen.counted(proposal.Height); votes != nil {
		e.releaseIfEndorsed(held, votes)
	}
	go func() {
		defer end(nil)
		backed := e.awaitBacking(ctx, txs)
		e.held.CompareAndSwap(held, nil)
		if backed || errors.Is(context.Cause(ctx), errEndorsed) {
			e.offerBacked(proposal, txs)
		}
	}()
}

// reviewHeld is called from the consensus goroutine after every message, since that may have been a prevote.
func (e *Engine) reviewHeld() {
	held := e.held.Load()
	if held == nil {
		return
	}
	state := comet.RoundState(e.state)
	open := position{state.Height, state.Round}
	if open.after(position{held.Height, held.Round}) {
		held.end(nil)
	} else if state.Height == held.Height {
		e.releaseIfEndorsed(held, state.Votes)
	}
}

func (e *Engine) releaseIfEndorsed(held *heldProposal, votes *cstypes.HeightVoteSet) {
	if !e.rules().Endorsed(held.BlockID.Hash, votes, held.Round) {
		return
	}
	if !e.cfg.Premature(held.txs) || hasPolka(held.Proposal, votes) {
		held.end(errEndorsed)
	}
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
