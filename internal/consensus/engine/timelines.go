package engine

// This file begins a timeline after a restart (package timeline), and keeps out what earlier timelines have left behind.

import (
	"context"
	"errors"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrGivenUp is wrapped by the failure of a node whose newest block the network has given up. It must start again without its data.
var ErrGivenUp = errors.New("the network has restarted from an earlier block, and has given this node's newest blocks up")

var errOfEarlierTimeline = errors.New("its votes are from before the last restart, so its block was given up")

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
	if made.After(e.poll.began) {
		e.cfg.Logger.Warn("a timeline begins: the chain has been restarted by its operators", "last_block_kept", height-1)
		e.poll.mu.Lock()
		defer e.poll.mu.Unlock()
		e.poll.guard.Opened()
	}
}

// A presentTimeline is the one that the open height is on. It is immutable.
//
// A vote names no timeline, so those for given-up blocks stay validly signed, at heights that the chain has yet to reach.
// Only their dates tell. With them one liar could halt the chain, or make honest validators seem to have voted twice.
type presentTimeline struct {
	timeline.List
	opened int64     // the height of its opening block
	began  time.Time // or zero, for the timeline of the genesis
}

// followTimeline takes the app's hash after the block of a height.
func (e *Engine) followTimeline(height int64, appHash []byte) {
	present := new(presentTimeline)
	if _, present.List = timeline.Split(appHash); present.Count > 0 {
		start := present.Last()
		present.opened, present.began = int64(start.Kept)+1, start.Began.Clock()
		if start.Began == 0 { // The next header will say.
			present.began, _ = sm.MedianTime(e.stores.Blocks.LoadSeenCommit(height), e.commits.at(height).validators)
		}
	}
	e.timeline.Store(present)
}

// gaveUp reports whether something that was signed for a height at that date is of an earlier timeline.
// It cannot tell while the chain's time is ahead of this validator's clock, as when it has inherited a wrong date.
func (t *presentTimeline) gaveUp(height int64, signed time.Time) bool {
	return t.Count > 0 && height > t.opened && intake.Predates(signed, t.began) && !intake.Predates(time.Now(), t.began)
}

// isGivenUp reports whether a peer's message is a vote or a proposal of an earlier timeline.
func (e *Engine) isGivenUp(m p2p.Envelope) bool {
	switch m := m.Message.(type) {
	case *cmtcons.Vote:
		return m.Vote != nil && e.timeline.Load().gaveUp(m.Vote.Height, m.Vote.Timestamp)
	case *cmtcons.Proposal:
		return e.timeline.Load().gaveUp(m.Proposal.Height, m.Proposal.Timestamp)
	}
	return false
}

// checkPresent refuses the votes, in the form of a commit, of an earlier timeline. It takes old dates on a third of the power, which is more than liars have.
func (e *Engine) checkPresent(encoded *cmtproto.Commit) error {
	present := e.timeline.Load()
	if present.Count == 0 || encoded == nil {
		return nil
	}
	validators := e.commits.at(encoded.Height).validators
	var earlier int64
	for i, vote := range encoded.Signatures[:min(len(encoded.Signatures), validators.Size())] {
		if vote.BlockIdFlag == cmtproto.BlockIDFlagCommit && present.gaveUp(encoded.Height, vote.Timestamp) {
			earlier += validators.Validators[i].VotingPower
		}
	}
	if 3*earlier >= validators.TotalVotingPower() {
		return errOfEarlierTimeline
	}
	return nil
}

// sift takes out of a peer's answer what is of an earlier timeline. It reports false if the peer is still on one, or this validator is.
func (e *Engine) sift(a *answer) (isOfUse bool) {
	if e.heedHeader(a.Newest) {
		return false
	}
	present := e.timeline.Load()
	a.Votes = slices.DeleteFunc(a.Votes, func(vote *cmtproto.Vote) bool { return present.gaveUp(vote.Height, vote.Timestamp) })
	if a.Proposal != nil && present.gaveUp(a.Proposal.Height, a.Proposal.Timestamp) {
		a.Proposal = nil
	}
	return e.checkPresent(a.Commit) == nil && e.checkPresent(a.Lock) == nil
}

// newestHeader returns the newest SignedHeader for a peer that is on another timeline, and otherwise nil.
func (e *Engine) newestHeader(askers timeline.ID) []byte {
	if askers == e.timeline.Load().Newest() {
		return nil
	}
	meta := e.stores.Blocks.LoadBlockMeta(e.stores.Blocks.Height())
	if meta == nil {
		return nil
	}
	newest, _ := e.decided(&meta.Header, nil) // Without a commit there is nothing to show.
	return newest.Commit
}

// heedHeader stops the engine, and reports true, if a peer's SignedHeader shows that the newest block here was given up.
func (e *Engine) heedHeader(signed []byte) (hasFailed bool) {
	if len(signed) == 0 {
		return false
	}
	header, err := handover.ParseHeader(e.cfg.ChainID, signed)
	own := e.stores.Blocks.LoadBlockMeta(e.stores.Blocks.Height())
	if err != nil || own == nil || !timeline.GivesUp(&header, &own.Header) {
		return false
	}
	isOutlived := e.cfg.Ancestry != nil && e.cfg.Ancestry.IsOutlived(unit.Height(header.Height))
	if isOutlived || comet.Catch(func() error { _, err := e.commits.checkHeader(signed); return err }) != nil {
		return false
	}
	e.fail(ErrGivenUp)
	return true
}
