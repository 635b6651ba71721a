package engine

// This file is where CometBFT calls the engine, other than as an app (abci.go) or a signer (signer.go). What makes
// these calls possible is in package comet.

import (
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// onTimeoutWanted receives every timeout that CometBFT wants to set. Since each round begins with one, they also
// tell the schedule where consensus is.
func (e *Engine) onTimeoutWanted(timeout comet.Timeout) {
	if e.isOver.Load() {
		return // CometBFT then never begins the next height.
	}
	at := position{timeout.Height, timeout.Round}
	e.schedule.reach(at)
	e.direct.noteRound(at, time.Now())
	if int(at.round) > e.excused.count(at.height) {
		e.direct.noteFailure(time.Now())
	}
	switch timeout.Step {
	case cstypes.RoundStepNewHeight:
		e.beginHeight(timeout)
	case cstypes.RoundStepPropose:
		e.beginRound(timeout)
	case cstypes.RoundStepPrevoteWait:
		timeout.Set(e.voteTimeout(at, comet.RoundState(e.state).Votes.Prevotes(at.round)))
	case cstypes.RoundStepPrecommitWait:
		e.locks.forwardPolkaIfRoundFails(at)
		timeout.Set(min(timeout.Duration, e.voteTimeout(at, comet.RoundState(e.state).Votes.Precommits(at.round))))
	default:
		timeout.Set(timeout.Duration)
	}
}

// onIdle is called from the consensus goroutine between messages.
func (e *Engine) onIdle() {
	if e.isOver.Load() {
		return
	}
	// If a height's block is already waiting, CometBFT goes straight to the prevote, and beginRound is not called.
	// A peer that restarts must still be told that this height is open, or it would never be cleared to vote in it.
	round := comet.RoundState(e.state)
	e.seen.open(round.Height, round.Votes)

	if round.Step == cstypes.RoundStepPrevote {
		e.leavePrevoteStep(position{round.Height, round.Round})
	}
	e.skipIfVoid(round)
	e.noteStep(round)
	e.noteCollecting()
	e.unfair.review(round)
	e.unbacked.review(round)
	e.unsaved.review(round)
	e.unwanted.review(round)
}

// beginHeight readies the way out of a height's first round. CometBFT does not call for beginRound if the round's
// block is whole before the height's first timeout has run out.
//
// At a start that timeout is set after the log's replay, which may have begun this round or a later one.
func (e *Engine) beginHeight(timeout comet.Timeout) {
	at := position{timeout.Height, timeout.Round}
	x := e.exit.Load()
	lacksExit := x == nil || at.after(x.at)
	if lacksExit {
		e.exit.Store(newExit(timeout))
		e.announceTurn(at)
	}
	// No wait is configured here. CometBFT subtracts two readings of the wall clock, so if that has stepped back
	// since the commit, it asks for a wait as long as the step.
	timeout.Set(0)
}

// newExit returns the way out of a timeout's round.
func newExit(timeout comet.Timeout) *exit {
	return &exit{
		at:        position{timeout.Height, timeout.Round},
		precommit: func() { timeout.Fire(cstypes.RoundStepPrevoteWait) },
		leave:     func() { timeout.Fire(cstypes.RoundStepPrecommitWait) },
	}
}

// beginRound tells CometBFT who proposes in a round, and begins to wait for the proposal.
func (e *Engine) beginRound(timeout comet.Timeout) {
	at := position{timeout.Height, timeout.Round}
	comet.SetProposer(e.state, e.addresses[e.schedule.proposer(at)])
	e.seen.open(at.height, comet.RoundState(e.state).Votes)
	e.locks.beginRound(at)
	e.showLostProof()
	e.blocks.BeginRound(at.height, at.round)
	e.exit.Store(newExit(timeout))
	e.announceTurn(at)
	w := e.newWait(at)
	e.waiting.Store(w)
	go e.awaitProposal(w, func() { timeout.Fire(cstypes.RoundStepPropose) })
}

// proposed returns the round's signed proposal and its block. It is only for the consensus goroutine.
func (e *Engine) proposed() (*cmtproto.Proposal, *cmtproto.Block) {
	round := comet.RoundState(e.state)
	if round.Proposal == nil || !round.ProposalBlock.HashesTo(round.Proposal.BlockID.Hash) {
		return nil, nil
	}
	block, err := round.ProposalBlock.ToProto()
	if err != nil {
		return nil, nil
	}
	return round.Proposal.ToProto(), block
}

// sendOwnBlock sends the proposal that this validator has just signed. It is only for the consensus goroutine.
func (e *Engine) sendOwnBlock(proposal *cmtproto.Proposal) {
	round := comet.RoundState(e.state)
	e.direct.sendBlock(proposal, round.ValidBlock, round.ValidBlockParts)
}

// resendOwnBlock sends the round's proposal if this validator signed it before a restart. It is for the same goroutine.
func (e *Engine) resendOwnBlock() {
	round := comet.RoundState(e.state)
	if round.Proposal == nil || round.ProposalBlock == nil {
		return
	}
	parts := round.ProposalBlockParts
	whole := parts.HasHeader(round.Proposal.BlockID.PartSetHeader) && parts.IsComplete()
	if whole && e.schedule.proposer(position{round.Proposal.Height, round.Proposal.Round}) == e.self {
		e.direct.sendBlock(round.Proposal.ToProto(), round.ProposalBlock, parts)
	}
}

// abort reports a fatal error met in a callback, and returns it for CometBFT.
func (e *Engine) abort(err error) error {
	e.fail(err)
	return err
}

// votingReactor is what the switch knows as the consensus reactor. It wraps direct, and any Tap around that.
type votingReactor struct {
	p2p.Reactor
	engine *Engine
}

func (r *votingReactor) AddPeer(peer p2p.Peer) {
	if r.engine.votesWith(peer) {
		r.Reactor.AddPeer(peer)
	}
}

func (r *votingReactor) Receive(m p2p.Envelope) {
	e := r.engine
	from, votes := e.indexes[m.Src.ID()]
	if !votes || e.isGivenUp(m) {
		return
	}
	e.seen.note(from, m, e.schedule.proposer)
	comet.MendFirstStep(m)
	r.Reactor.Receive(m)
}

// Stop would wait for ever for a consensus goroutine that never started.
func (r *votingReactor) Stop() error {
	if !r.engine.running.Load() {
		return nil
	}
	return r.Reactor.Stop()
}
