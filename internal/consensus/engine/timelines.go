package engine

// This file begins a timeline after a restart; see package timeline.

import (
	"context"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// opens reports whether a header is that of an opening block.
func (e *Engine) opens(header *types.Header) bool {
	return timeline.MayOpen(header) && e.cfg.Timelines(header.Height)
}

// proposedEvidence is the pool of evidence as a proposer draws on it.
type proposedEvidence struct {
	*intake.Evidence
	engine *Engine
}

// PendingEvidence is called before the app is asked for the block. If that is empty, real evidence costs the round, so
// it is offered only where the block is unlikely to be.
func (p proposedEvidence) PendingEvidence(maxBytes int64) ([]types.Evidence, int64) {
	e, at := p.engine, p.engine.schedule.position()
	proofs, size := p.Evidence.PendingEvidence(maxBytes)
	if certificate, isWanted := e.poll.wantsTimeline(at.height); isWanted {
		opening := types.EvidenceData{Evidence: types.EvidenceList{intake.Opening(at.height, time.Now(), certificate)}}
		return opening.Evidence, opening.ByteSize()
	}
	if len(proofs) == 0 || !e.cfg.Timelines(at.height) {
		return proofs, size
	}
	if parent := e.stores.Blocks.LoadBlockMeta(at.height - 1); at.round > 0 || parent == nil || parent.NumTxs == 0 {
		return nil, 0
	}
	began := e.timeline.Load().began
	return slices.DeleteFunc(proofs, func(proof types.Evidence) bool {
		return intake.SpansRestart(proof.(*types.DuplicateVoteEvidence), began)
	}), size
}

// offer passes a peer's proposal to the holds that apply to its kind of block.
func (e *Engine) offer(proposal *types.Proposal, txs [][]byte, evidence types.EvidenceList) {
	made, isOpening := intake.OpeningDate(evidence)
	switch {
	case isOpening:
		e.unwanted.hold(&heldProposal{Proposal: proposal, made: made})
	case len(txs) == 0 && len(evidence) > 0 && e.cfg.Timelines(proposal.Height):
		e.cfg.Logger.Warn("ignoring an empty block with evidence, which would pass for an opening block", "height", proposal.Height)
	default:
		e.unfair.offer(proposal, txs)
	}
}

// wantedOpening is the condition that an opening block is new, and that a restart calls for one.
type wantedOpening struct{ engine *Engine }

func (w wantedOpening) await(ctx context.Context, held *heldProposal) bool {
	for {
		if _, isWanted := w.engine.poll.wantsTimeline(held.Height); isWanted && isFresh(held.made) {
			return true
		}
		if watch.Sleep(ctx, proposalPoll) != nil {
			return false
		}
	}
}

func (wantedOpening) isShownBy(votes *cstypes.HeightVoteSet, held *heldProposal) bool {
	return hasPolka(held.Proposal, votes)
}

func (p *statusPoll) owesTimeline() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard.OwesTimeline()
}

func (p *statusPoll) noteOpening(height int64, hash []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.guard.NoteOpening(height, hash)
}

// noteOpened takes the opening block that the open height has decided.
func (e *Engine) noteOpened(height int64) {
	made, _ := intake.OpeningDate(e.stores.Blocks.LoadBlock(height).Evidence.Evidence)
	e.poll.mu.Lock()
	defer e.poll.mu.Unlock()
	e.poll.guard.ForgetLaterTimeline()
	if made.After(e.poll.began) {
		e.cfg.Logger.Warn("a timeline begins: the chain has been restarted by its operators", "last_block_kept", height-1)
		e.poll.guard.Opened()
	}
}
