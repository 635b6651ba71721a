package engine

// This file holds all that leans on how CometBFT v0.40 behaves rather than on
// what it documents. Each hook has a test; read both again before an upgrade.

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// ticker is consensus.TimeoutTicker, generic because its message type is private.
type ticker[T any] interface {
	Start() error
	Stop() error
	Chan() <-chan T
	ScheduleTimeout(T)
	SetLogger(cmtlog.Logger)
}

// A timeoutWatcher sees every timeout that CometBFT sets. Since each round
// begins with one, they tell the schedule where consensus is. It cuts short the
// two that would wait for an absent proposer, and sets the last two of a round
// early to leave it: CometBFT then precommits, and starts the next.
type timeoutWatcher[T any] struct {
	ticker[T]
	engine   *Engine
	timeouts map[cstypes.RoundStepType]func(round int32) time.Duration
	unlogged reflect.Value // CometBFT's queue of this validator's own messages
}

func watchTimeouts[T any](t ticker[T], e *Engine) *timeoutWatcher[T] {
	cfg := e.cfg.consensus()
	unlogged := reflect.ValueOf(e.state).Elem().FieldByName("internalMsgQueue")
	return &timeoutWatcher[T]{ticker: t, engine: e, unlogged: unlogged, timeouts: map[cstypes.RoundStepType]func(int32) time.Duration{
		cstypes.RoundStepPropose: cfg.Propose, cstypes.RoundStepPrevoteWait: cfg.Prevote, cstypes.RoundStepPrecommitWait: cfg.Precommit,
	}}
}

// Chan is asked for at each turn of CometBFT's loop. It holds timeouts back until
// this validator's own messages are in the log. Otherwise one that passes over
// rounds signs faster than it logs, and a crash loses votes that the signer will
// not sign again and that a round may need.
func (w *timeoutWatcher[T]) Chan() <-chan T {
	if w.unlogged.Len() > 0 {
		return nil
	}
	w.engine.noteCollecting()
	return w.ticker.Chan()
}

func (w *timeoutWatcher[T]) ScheduleTimeout(timeout T) {
	fields := reflect.ValueOf(&timeout).Elem()
	at := position{fields.FieldByName("Height").Int(), int32(fields.FieldByName("Round").Int())}
	step, duration := cstypes.RoundStepType(fields.FieldByName("Step").Uint()), fields.FieldByName("Duration")
	fire := func() {
		duration.SetInt(0)
		w.ticker.ScheduleTimeout(timeout)
	}
	w.engine.schedule.reach(at)
	failed := w.engine.failedBefore(at)
	if grown := w.timeouts[step]; grown != nil {
		duration.SetInt(int64(grown(failed)))
	}
	switch {
	case step == cstypes.RoundStepPropose:
		w.engine.seen.open(at.height, w.engine.state.Votes) // only this step is always set under the lock
		w.engine.exit.Store(&exit{
			at: at, failed: failed,
			precommit: w.firing(timeout, cstypes.RoundStepPrevoteWait), leave: w.firing(timeout, cstypes.RoundStepPrecommitWait),
		})
		wait := newWait(at, failed, time.Duration(duration.Int()), time.Now())
		w.engine.waiting.Store(wait)
		w.engine.awaitProposal(wait, fire)
	case step == cstypes.RoundStepPrecommitWait && w.engine.skips(at):
		fire()
	default:
		w.ticker.ScheduleTimeout(timeout)
	}
}

// firing returns what fires a later timeout of the round that began with this one.
func (w *timeoutWatcher[T]) firing(timeout T, step cstypes.RoundStepType) func() {
	fields := reflect.ValueOf(&timeout).Elem()
	fields.FieldByName("Step").SetUint(uint64(step))
	fields.FieldByName("Duration").SetInt(0)
	return func() { w.ticker.ScheduleTimeout(timeout) }
}

// proposed is the round's signed proposal and its block. Like sendOwnBlock, it
// is only for callbacks from the consensus goroutine.
func (e *Engine) proposed() (*cmtproto.Proposal, *cmtproto.Block) {
	if e.state.Proposal == nil || !e.state.ProposalBlock.HashesTo(e.state.Proposal.BlockID.Hash) {
		return nil, nil
	}
	block, err := e.state.ProposalBlock.ToProto()
	if err != nil {
		return nil, nil
	}
	return e.state.Proposal.ToProto(), block
}

// sendOwnBlock sends this validator's proposal, if it has just made one. It
// reads the round's state without the lock, so it is only for callbacks from
// the consensus goroutine, which holds it.
func (e *Engine) sendOwnBlock() {
	proposal, parts := e.state.Proposal, e.state.ProposalBlockParts
	if proposal != nil && parts.HasHeader(proposal.BlockID.PartSetHeader) && parts.IsComplete() && e.state.ProposalBlock != nil &&
		e.schedule.proposer(position{proposal.Height, proposal.Round}) == e.self {
		e.direct.sendBlock(proposal, e.state.ProposalBlock.Txs, parts)
	}
}

// noteFailure watches the log: it is the only place where CometBFT says why its
// consensus goroutine has died.
func (e *Engine) noteFailure(msg string, keyvals []any) {
	if msg == "CONSENSUS FAILURE!!!" && len(keyvals) >= 2 {
		e.fail(asError(keyvals[1]))
	}
}

// abort reports a fatal error met in a callback, and returns it for CometBFT.
func (e *Engine) abort(err error) error {
	e.fail(err)
	return err
}

// ingest has consensus commit a block that was decided without it. The block's
// commit has been checked, so if it is invalid this validator has diverged.
// Its last commit is not checked again, since the intake's rules have done that.
func (e *Engine) ingest(b *proved) error {
	state := e.state.GetState()
	if b.Height <= state.LastBlockHeight {
		return nil
	}
	candidate, err := consensus.NewIngestCandidate(b.Block, b.parts, b.commit, nil, e.executor.ValidateBlockSkipLastCommit)
	if err == nil {
		err = candidate.Verify(state)
	}
	if err == nil {
		err = e.state.IngestVerifiedBlock(candidate)
	}
	if err == nil || errors.Is(err, consensus.ErrAlreadyIncluded) {
		return nil
	}
	return fmt.Errorf("decided block %d: %w", b.Height, err)
}

// firstState is CometBFT's state before any block, with the rotation set to follow
// Turns. CometBFT starts all priorities at zero and breaks ties by address. Here they
// start a step apart, so equal validators never tie. No hash or vote covers them.
func (c Config) firstState(genesis *types.GenesisDoc) (sm.State, error) {
	state, err := sm.MakeGenesisState(genesis)
	if err != nil {
		return state, err
	}
	roster := newRoster(c.Validators)
	for _, v := range state.Validators.Validators {
		v.ProposerPriority = -int64(slices.Index(c.Turns, roster.index(v.Address)))
	}
	state.Validators.IncrementProposerPriority(1)
	state.NextValidators = state.Validators.CopyIncrementProposerPriority(1)
	return state, nil
}

// sharedSet copies a set, and fills the caches that would make concurrent reads race.
func sharedSet(set *types.ValidatorSet) *types.ValidatorSet {
	set = set.Copy()
	set.TotalVotingPower()
	set.GetProposer()
	return set
}

// votingReactor is what the switch knows as the consensus reactor. It wraps direct, and any Tap around that.
type votingReactor struct {
	p2p.Reactor
	engine *Engine
}

func (r *votingReactor) Receive(m p2p.Envelope) {
	e := r.engine
	from := e.indexes[m.Src.ID()]
	e.seen.note(from, m, e.schedule.proposer)
	mendFirstStep(m)
	r.Reactor.Receive(m)
}

// mendFirstStep corrects a message for which CometBFT would drop an honest peer. While
// it ingests a block, it announces that block's commit as the one before, and the first
// block has none before it.
func mendFirstStep(m p2p.Envelope) {
	if step, ok := m.Message.(*cmtcons.NewRoundStep); ok && step.Height == 1 {
		step.LastCommitRound = -1
	}
}

// Stop would wait for ever for a consensus goroutine that never started.
func (r *votingReactor) Stop() error {
	if !r.engine.running.Load() {
		return nil
	}
	return r.Reactor.Stop()
}

// silentEventBus returns a bus that has been stopped, on which publishing is a
// no-op. CometBFT needs one, and a running one wakes a goroutine for each vote.
func silentEventBus() (*types.EventBus, error) {
	bus := types.NewEventBus()
	return bus, errors.Join(bus.Start(), bus.Stop())
}
