package engine

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
)

// A condition is something that must be true of a block before this validator prevotes for it.
// See fairness.go, backing.go, saved.go and timelines.go.
type condition interface {
	// await reports whether this validator knows it to be true, or comes to before ctx ends.
	await(ctx context.Context, held *heldProposal) bool
	// isShownBy reports whether the others' prevotes show it to be true.
	isShownBy(votes *cstypes.HeightVoteSet, held *heldProposal) bool
}

// A hold keeps a peer's proposal back until a condition is met. It keeps only the newest round's.
type hold struct {
	until condition
	then  func(*types.Proposal, [][]byte)

	ctx      context.Context
	schedule *schedule
	seen     *seenVotes

	held atomic.Pointer[heldProposal]
}

type heldProposal struct {
	*types.Proposal
	txs  [][]byte
	made time.Time // of an opening block
	// end stops the wait. With the cause errEndorsed the proposal is passed on, and with any other it is dropped.
	end context.CancelCauseFunc
}

// hasPrevotes reports whether so much power has prevoted for the block in one round, the proposal's or an earlier.
func (p *heldProposal) hasPrevotes(power int64, rules intake.Rules, votes *cstypes.HeightVoteSet) bool {
	for round := p.Round; round >= 0; round-- {
		if rules.PrevotingPower(p.BlockID.Hash, votes, round) >= power {
			return true
		}
	}
	return false
}

var errEndorsed = errors.New("enough of the power has prevoted for it")

// offer passes a proposal on at once if it can, and otherwise waits in the background.
func (h *hold) offer(proposal *types.Proposal, txs [][]byte) {
	h.hold(&heldProposal{Proposal: proposal, txs: txs})
}

func (h *hold) hold(held *heldProposal) {
	proposal, txs := held.Proposal, held.txs
	ended, cancel := context.WithCancel(h.ctx)
	cancel()
	if h.until.await(ended, held) {
		h.then(proposal, txs)
		return
	}
	if h.schedule.position().after(position{proposal.Height, proposal.Round}) {
		return // CometBFT would ignore it.
	}
	ctx, end := context.WithCancelCause(h.ctx)
	held.end = end
	if earlier := h.held.Swap(held); earlier != nil {
		earlier.end(nil)
	}
	if votes := h.seen.counted(proposal.Height); votes != nil && h.until.isShownBy(votes, held) {
		end(errEndorsed)
	}
	go func() {
		defer end(nil)
		isMet := h.until.await(ctx, held)
		h.held.CompareAndSwap(held, nil)
		if isMet || errors.Is(context.Cause(ctx), errEndorsed) {
			h.then(proposal, txs)
		}
	}()
}

// holds reports whether the proposal of that round is being kept back.
func (h *hold) holds(at position) bool {
	held := h.held.Load()
	return held != nil && (position{held.Height, held.Round}) == at
}

// review is called from the consensus goroutine after every message, since that may have been a prevote.
func (h *hold) review(state *cstypes.RoundState) {
	held := h.held.Load()
	if held == nil {
		return
	}
	open := position{state.Height, state.Round}
	if open.after(position{held.Height, held.Round}) {
		held.end(nil)
	} else if state.Height == held.Height && h.until.isShownBy(state.Votes, held) {
		held.end(errEndorsed)
	}
}
