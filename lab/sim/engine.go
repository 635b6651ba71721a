package main

import (
	"context"
	"sync/atomic"
	"time"

	consensus "github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These are as in package engine.
const (
	proposeDelta = 250 * time.Millisecond
	proposalPoll = 25 * time.Millisecond
)

// An engine is one validator's part in the chain. It calls the validator's App
// as the real engine does: one call at a time.
type engine struct {
	*process
	applied int
	round   int
}

// newEngine replays the blocks that the validator lost.
func newEngine(p *process) *engine {
	height, root := p.App.Last()
	e := &engine{process: p, applied: int(height)}
	if e.applied < p.saved || e.applied < p.stored-archive.MaxUnsaved-1 || e.applied > p.stored {
		p.fail("%v restarted at height %d, but had saved %d and stored %d", p, height, p.saved, p.stored)
	}
	p.judge.CheckLedger(p.id, unit.Height(height), root)
	for e.applied < p.stored {
		p.count("blocks replayed after a crash")
		e.apply()
	}
	return e
}

func (e *engine) Round() (uint64, int32) { return uint64(e.applied + 1), int32(e.round) }

func (e *engine) MayPropose(validator int, height uint64) bool {
	r := e.rota()
	isNear := r.Proposer(int32(e.round)) == validator || r.Proposer(int32(e.round+1)) == validator
	return isNear && height == uint64(e.applied+1)
}

func (e *engine) OpensNext(validator int, height uint64) bool {
	return height == uint64(e.applied+2) && e.Opens(validator, height)
}

func (e *engine) Opens(validator int, height uint64) bool {
	ahead := int(height) - (e.applied + 1)
	return 0 <= ahead && ahead < rota.Lookahead && e.rota().Opener(ahead) == validator
}

// rota is that of the height which is open here.
func (e *engine) rota() *rota.Rota { return e.chain.rotas[e.applied] }

// timeoutLimit is the longest timeout of a round.
func (e *engine) timeoutLimit(round int) time.Duration {
	return e.settings.ProposeTimeout.Duration + time.Duration(round)*proposeDelta
}

// turn describes a round of the height which is open here.
func (e *engine) turn(round int) consensus.Turn {
	timeout := min(e.rota().Timeout(int32(round)), e.timeoutLimit(round))
	voters := make([]bool, len(e.machines))
	for _, m := range e.machines {
		voters[m.id] = e.chain.lastAye[m.id] >= e.applied-1
	}
	return consensus.Turn{Rota: e.rota(), Height: uint64(e.applied + 1), Round: int32(round), Timeout: timeout, Voters: voters}
}

func (e *engine) run() {
	c := e.chain
	var played *round
	for {
		behind := func() bool { return c.offers(e.machine, e.applied+1) }
		due := func() bool {
			return c.round != played && c.round.height == e.applied+1 && (c.round.number == 0 || c.quorate(e.machine))
		}
		e.await(context.Background(), func() bool { return behind() || due() })
		if behind() {
			e.learn()
		} else {
			played = c.round
			e.play(played)
		}
	}
}

// learn stores and applies the next block. News of the newest takes time to come.
func (e *engine) learn() {
	if e.applied+1 == len(e.chain.decided) {
		time.Sleep(e.latency(dice.OneOf(e.machines...)) + dice.Between(0, e.ailing.lateBlocks))
		if e.chain.mishap() {
			time.Sleep(dice.Between(0, time.Second))
		}
	}
	e.yield()
	e.stored = e.applied + 1
	e.apply()
}

func (e *engine) apply() {
	height, b := e.applied+1, e.chain.decided[e.applied]
	root, err := e.App.Apply(consensus.Decided{Height: uint64(height), Proposer: int(b.author), Time: b.time, Txs: b.txs})
	if err == nil {
		e.judge.CheckLedger(e.id, unit.Height(height), root)
		err = e.App.Commit()
	}
	if e.yield(); err != nil {
		e.fail("%v cannot apply block %d: %v", e.process, height, err)
	}
	e.saved = int(e.Saver.Saved())
	e.applied = height
	e.round = 0
	e.change()
}

func (e *engine) play(r *round) {
	c := e.chain
	if r.number > 0 {
		time.Sleep(e.latency(dice.OneOf(e.machines...)))
	}
	e.yield()
	e.round = r.number
	e.Monitor.Expect(e.turn(r.number))
	proposer := c.proposer(r.height, r.number)
	if _, voted := r.votes[e.id]; proposer == e.machine && r.proposal == nil && !voted {
		r.isDeclined = e.rota().MayDecline(int32(r.number)) && e.Monitor.Declines()
		if !r.isDeclined {
			r.proposal = e.propose(r, e.timeoutLimit(r.number))
		}
		e.change()
	}
	yes := false
	hasBlock := e.awaitProposal(r, proposer)
	r.done[e.id] = true
	if hasBlock {
		time.Sleep(e.latency(proposer))
		e.yield()
		err := e.App.Check(uint64(r.height), r.proposal.txs)
		e.judge.checked(e.process, r.proposal, err)
		yes = err == nil || e.liar != nil
	}
	time.Sleep(e.latency(dice.OneOf(e.machines...)))
	e.await(context.Background(), func() bool { return c.round != r || c.quorate(e.machine) })
	e.yield()
	c.vote(r, e.id, yes)
}

func (e *engine) propose(r *round, timeout time.Duration) *proposal {
	if earlier := e.chain.earlier; earlier != nil && r == e.chain.round && dice.Chance(0.5) {
		return earlier
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	p := &proposal{author: e.id, txs: e.App.Propose(ctx, uint64(r.height), int32(r.number)), time: now(), honest: e.liar == nil}
	p.ayes = map[unit.Validator]bool{}
	if e.yield(); !p.honest {
		p.txs = e.liar.propose(p.txs)
	}
	return p
}

// watchFloors is the engine's rule for the floors: a round's block reaches this validator's, or nearly a quorum has
// voted for it. The first call of isFair begins the wait, which lasts until ctx ends.
func (e *engine) watchFloors(ctx context.Context, r *round, proposer *machine) (isFair func() bool) {
	ended, cancel := context.WithCancel(ctx)
	cancel()
	var begun bool
	var fair atomic.Bool
	return func() bool {
		p := r.proposal
		offer := consensus.Offer{Round: int32(r.number), Proposer: int(proposer.id), Txs: p.txs}
		ayes := e.world.power(func(m *machine) bool { return p.ayes[m.id] })
		isOwnAndNew := p.author == e.id && p != e.chain.earlier
		if e.liar != nil || isOwnAndNew || fair.Load() || ayes >= e.Waiver(uint64(r.height)) || !begun && e.Fair(ended, offer) {
			return true
		}
		if !begun {
			begun = true
			go func() { fair.Store(e.Fair(ctx, offer)) }()
		}
		return false
	}
}

// mayVoteFor is the engine's rule for a block that has no certificate: this validator has witnessed it, or a
// third of the power has voted for it. No block gets a vote while it is dated too far ahead, unless it has a quorum's.
func (e *engine) mayVoteFor(p *proposal) bool {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	ayes := e.world.power(func(m *machine) bool { return p.ayes[m.id] })
	if e.liar == nil && e.Untimely(p.txs) {
		return ayes >= e.genesis.Validators.Quorum()
	}
	if e.liar != nil || e.Backs(ended, p.txs) {
		return true
	}
	endorsed := ayes >= e.genesis.Validators.OneHonest()
	if endorsed {
		e.count("votes on the word of other voters")
	}
	return endorsed
}

// watchSaving is the engine's rule for the batches of a round's block: this validator has saved them, or f+2 have
// voted for it. The first call of isSafe begins the saving, which lasts until ctx ends.
func (e *engine) watchSaving(ctx context.Context, r *round) (isSafe func() bool) {
	ended, cancel := context.WithCancel(ctx)
	cancel()
	var begun bool
	var saved atomic.Bool
	return func() bool {
		p := r.proposal
		ayes := e.world.power(func(m *machine) bool { return p.ayes[m.id] })
		isOwn := p.author == e.id
		if e.liar != nil || isOwn || saved.Load() || ayes >= e.genesis.Validators.TwoHonest() || e.Saves(ended, p.txs) {
			return true
		}
		if !begun {
			begun = true
			go func() { saved.Store(e.Saves(ctx, p.txs)) }()
		}
		return false
	}
}

// awaitProposal reports whether the round's block came while it was worth waiting for.
func (e *engine) awaitProposal(r *round, proposer *machine) bool {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	isFair, isSafe := e.watchFloors(ctx, r, proposer), e.watchSaving(ctx, r)
	arrived := func() bool {
		return r.proposal != nil && proposer.side == e.side && isFair() && e.mayVoteFor(r.proposal) && isSafe()
	}
	wait := rota.Wait{Least: e.rota().Timeout(int32(r.number)), Most: e.timeoutLimit(r.number), MaxUnable: e.settings.ProposeTimeout.Duration}
	validators := e.genesis.Validators
	done := func() int64 { return e.world.power(func(m *machine) bool { return r.done[m.id] && m.side == e.side }) }
	for e.chain.round == r && !arrived() {
		wait.Match = e.Monitor.MatchTime(int(proposer.id), uint64(r.height))
		isDone := wait.Left(3*done() > validators.Power()) == 0
		if isDone {
			r.done[e.id] = true
		}
		quorumIsDone := isDone && done() >= validators.Quorum()
		if quorumIsDone {
			time.Sleep(e.latency(dice.OneOf(e.machines...))) // The last notice is on its way.
		}
		if (quorumIsDone || r.isDeclined || e.Absent(int(proposer.id))) && !arrived() {
			e.Monitor.Expect(e.turn(r.number + 1))
			if e.chain.proposer(r.height, r.number+1) == e.machine {
				e.Monitor.NextUp()
			}
			return false
		}
		time.Sleep(proposalPoll)
		wait.Pass(proposalPoll, e.Monitor.Activity(int(proposer.id)))
	}
	return arrived()
}
