package engine

// This file decides when a validator stops waiting for a round's block, and for its votes.
//
// With f validators down, a block needs every other vote. One validator that prevoted nil on its own clock would then
// fail the round for all. So when its clock runs out it only says so (notice.go), and it prevotes nil once a quorum
// is done. All of this only sets Tendermint's timeouts, and so cannot bear on safety.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
)

// proposalPoll is how often a validator that waits for a proposal decides whether to go on waiting.
const proposalPoll = 25 * time.Millisecond

// A reason says why a validator gives a round up. Its text is for the log.
type reason string

const (
	noReason    reason = ""
	overdue     reason = "overdue"     // a quorum is done waiting
	deserted    reason = "deserted"    // a third of the power has prevoted nil, so no block can win
	unreachable reason = "unreachable" // the proposer is silent, or its connection has closed
	mute        reason = "mute"        // the proposer has voted for no block in the last heights
	shunned     reason = "shunned"     // the proposer has been caught lying, and a halt is near
	declined    reason = "declined"    // the proposer has prevoted nil, or says that it does not sign at this height
	spoiled     reason = "spoiled"     // the proposer has signed a malformed block, or two different blocks
)

// A wait is for one round's proposal.
type wait struct {
	at      position
	arrived atomic.Bool // the block has come, and is being checked

	nudged chan struct{} // signalled when it is worth deciding again before the next poll
	nudges []atomic.Bool // by peer: it has done so

	mu            sync.Mutex
	clock         rota.Wait
	began, ticked time.Time
	extra         *rota.Wait // runs from when a quorum was first done
}

func (e *Engine) newWait(at position) *wait {
	now := time.Now()
	return &wait{
		at: at, nudged: make(chan struct{}, 1), nudges: make([]atomic.Bool, len(e.addresses)),
		clock: e.clockFor(at), began: now, ticked: now,
	}
}

// nudge wakes the wait, at most once for each peer.
func (w *wait) nudge(peer int) {
	if w.nudges[peer].Swap(true) {
		return
	}
	select {
	case w.nudged <- struct{}{}:
	default:
	}
}

// clockFor returns the clock of a round as it begins. The configured limit grows with the round, as Tendermint needs.
func (e *Engine) clockFor(at position) rota.Wait {
	limit := e.cfg.consensus().Propose(at.round)
	clock := rota.Wait{Least: limit, Most: limit, MaxUnable: e.cfg.ProposeTimeout}
	if r := e.schedule.rotaOf(at.height); r != nil {
		clock.Least = r.Timeout(at.round)
	}
	clock.Signing = e.signer.signingTime()
	clock.Match = e.matchTime(at)
	return clock
}

// matchTime is how long this validator has spent on the cut of the proposer at p.
func (e *Engine) matchTime(p position) time.Duration {
	proposer := e.schedule.proposer(p)
	if proposer < 0 {
		return 0
	}
	return e.cfg.Monitor.MatchTime(proposer, uint64(p.height))
}

// quorumHasReached reports whether a quorum is known to have left the round before p.
//
// This validator can be ahead of them only by skip.go. Over a third of the honest power has then prevoted nil, and the
// rest follow with no timeout. So liars can make this take three crossings of the network, and no more.
func (e *Engine) quorumHasReached(p position) bool {
	before := position{p.height, p.round - 1}
	return p.round == 0 || e.seen.powers.Quorum(func(peer int) bool {
		return e.seen.isCounted(peer, votingStep{before, cmtproto.PrecommitType}) || e.seen.votedAfter(peer, votingStep{before, cmtproto.PrevoteType})
	})
}

// timeLeft brings a wait's clock up to date, and reads it.
func (e *Engine) timeLeft(w *wait) time.Duration {
	doing := rota.Unable
	if proposer := e.schedule.proposer(w.at); proposer >= 0 && !e.poll.sittingOut() {
		doing = e.cfg.Monitor.Activity(proposer)
	}
	if doing == rota.Unable && e.unfair.holds(w.at) {
		doing = rota.Idle // The block is here, and to catch up would not end the objection to it.
	}
	overAThirdIsDone := e.seen.powers.OverAThirdWithoutSelf(func(peer int) bool { return e.hasLostHope(peer, w.at) })
	match, isAhead := e.matchTime(w.at), !e.quorumHasReached(w.at)

	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if w.clock.Match = match; isAhead {
		w.clock.Crossing = now.Sub(w.began) + proposalPoll
	}
	w.clock.Pass(now.Sub(w.ticked), doing)
	if w.extra != nil {
		w.extra.Pass(now.Sub(w.ticked), doing)
	}
	w.ticked = now
	return w.clock.Left(overAThirdIsDone)
}

// awaitProposal calls timeOut as soon as there is a reason to give the round up. To call it late is harmless, as
// CometBFT ignores a timeout for a step that it has left.
func (e *Engine) awaitProposal(w *wait, timeOut func()) {
	for e.ctx.Err() == nil && e.waiting.Load() == w && !w.arrived.Load() && !e.signer.votedAt(w.at) {
		proposer := e.schedule.proposer(w.at)
		if proposer < 0 {
			return // The height has been decided.
		}
		nextLook, left := proposalPoll, e.timeLeft(w)
		if left > 0 {
			nextLook = min(nextLook, max(left, time.Millisecond))
		} else if e.done.advance(w.at) {
			e.direct.sendNotice(w.at)
		}
		if why := e.reasonToGiveUp(w, proposer, left); why != noReason {
			e.cfg.Logger.Info("giving up on a proposer", "proposer", proposer, "reason", why, "height", w.at.height, "round", w.at.round)
			if why == unreachable || why == mute || why == shunned || why == declined {
				e.excused.note(w.at)
			}
			e.expectNextRound(w.at)
			timeOut()
			return
		}
		select {
		case <-w.nudged:
		case <-time.After(nextLook):
		}
	}
}

func (e *Engine) reasonToGiveUp(w *wait, proposer int, left time.Duration) reason {
	at := w.at
	mayGuess := proposer != e.self && at.round <= e.schedule.spareRounds
	isGone := proposer != e.self && e.cfg.Absent(proposer) && e.direct.links[proposer].connected() == nil
	switch {
	case e.signer.declinedAt(at), e.seen.gaveUp(proposer, at), mayGuess && e.poll.sitsOut(proposer, at.height):
		return declined
	case isGone, mayGuess && !e.reachable(proposer):
		return unreachable
	case e.isMute(proposer):
		return mute
	case e.isShunned(proposer):
		return shunned
	case e.blocks.Spoiled(at.height, at.round):
		return spoiled
	case left == 0 && e.isOverdue(w):
		return overdue
	case e.isDeserted(at):
		return deserted
	}
	return noReason
}

// isMute reports whether a peer takes no part in deciding blocks. It is then too slow for them, or a liar that makes
// each wait for the slowest honest validator. So nobody waits for its block, or spends a match on its cut.
func (e *Engine) isMute(peer int) bool {
	at := e.schedule.position()
	return e.mayPassOver(peer, at) && !slices.Contains(e.cfg.Rota.Network.Pardoned, peer) && e.seen.isMute(peer, at.height)
}

// isShunned reports whether a peer is treated as a mute one is, for a lie that it has told.
func (e *Engine) isShunned(peer int) bool {
	return e.mayPassOver(peer, e.schedule.position()) && e.cfg.Shunned(peer)
}

func (e *Engine) mayPassOver(peer int, at position) bool {
	return e.cfg.Rota.covers(at.height) && peer != e.self && at.round <= e.schedule.spareRounds
}

// isOverdue reports whether a quorum is done waiting.
//
// A validator whose gossip lags gets the block last, and may prevote only after the slowest witness has. That very vote
// can complete the quorum. So a block for which a third has prevoted is allowed one more timeout. That clock stops
// as the first does, or a laggard whose vote the block needs would fail it just before its batches came.
func (e *Engine) isOverdue(w *wait) bool {
	if !e.quorumIsDone(w.at) {
		return false
	}
	hasTimeLeft := w.extraLeft() > 0
	hasSupport := e.seen.powers.ThirdWithoutSelf(func(peer int) bool { return e.seen.prevotedForABlock(peer, w.at) })
	mayStillWin := hasSupport && e.expectsBlock(w.at)
	return !mayStillWin || !hasTimeLeft
}

// extraLeft reads the clock of the one more timeout, which its first call starts.
func (w *wait) extraLeft() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.extra == nil {
		timeout := w.clock.Timeout()
		w.extra = &rota.Wait{Least: timeout, Most: timeout, MaxUnable: w.clock.MaxUnable}
	}
	return w.extra.Left(false)
}

// expectsBlock reports whether the round's block is here, or is probably on its way. After a wasted turn only the first
// counts, or each of a row of liars could gain time by showing its block to a few.
//
// A sketch stands for its block. It is all that an honest proposer sends to a validator that has just begun to lag.
func (e *Engine) expectsBlock(p position) bool {
	if offered := e.offered.Load(); offered != nil && *offered == p {
		return true
	}
	if e.direct.hasSketch(p) {
		return true
	}
	r := e.schedule.rotaOf(p.height)
	return r != nil && r.IsUntroubled(p.round)
}

// hasLostHope reports whether a peer has said that it is done waiting for the block at p, or has prevoted nil.
func (e *Engine) hasLostHope(peer int, p position) bool {
	return e.direct.links[peer].done.covers(p) || e.seen.gaveUp(peer, p)
}

// quorumIsDone reports whether this validator, and enough others for a quorum, are done waiting at p or have voted.
func (e *Engine) quorumIsDone(p position) bool {
	prevote := votingStep{p, cmtproto.PrevoteType}
	return e.done.covers(p) && e.seen.powers.Quorum(func(peer int) bool {
		return e.hasLostHope(peer, p) || e.seen.isCounted(peer, prevote) || e.seen.votedAfter(peer, prevote)
	})
}

// voteTimeout is how long to wait for more votes of a step, once a quorum has voted without agreeing.
//
// A liar can cause that by sending its block to some validators just in time, and its accomplices then never vote.
// But every honest validator prevotes by about the end of the timeout, so there is little use in waiting long past that.
// Liars can also cause it in an honest turn, with early nil votes. So the limit allows for slower disks and matches.
func (e *Engine) voteTimeout(at position, votes *types.VoteSet) time.Duration {
	if noBlockCanWin(e.validators, votes) {
		return 0
	}
	clock := e.clockFor(at)
	grace := clock.Timeout() / 3
	if w := e.waiting.Load(); w != nil && w.at == at {
		grace += e.timeLeft(w)
	} else {
		grace += clock.Left(false) // The block was here before its round began.
	}
	return min(grace, e.cfg.consensus().Prevote(at.round)+clock.Signing+clock.Match)
}

// noBlockCanWin reports whether so many of a step's votes are for nil that the rest are no quorum.
func noBlockCanWin(validators *types.ValidatorSet, votes *types.VoteSet) bool {
	forNil := votes.BitArrayByBlockID(types.BlockID{})
	var against int64
	for i, validator := range validators.Validators {
		if forNil.GetIndex(i) {
			against += validator.VotingPower
		}
	}
	return 3*against >= validators.TotalVotingPower()
}

// TakesTurns is Voting, but for a validator whose clock is behind the others' votes, which may be the right one.
func (e *Engine) TakesTurns() bool { return e.poll.keepsUp() && e.sits() && e.signer.ready() }

// errTurnLost ends the making of a block that would be of no use.
var errTurnLost = errors.New("the turn is lost")

// untilLost returns a context for this validator's turn at p. It ends with errTurnLost once so many have left the round
// that no block can win it, or once the app finds that it must decline after all.
//
// A proposer whose gossip has just begun to lag learns that only as it waits for its book. If it kept silent, the
// others would need their timeout and their notices to give the round up, and with f down its own vote after that.
func (e *Engine) untilLost(ctx context.Context, p position) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for watch.Sleep(ctx, proposalPoll) == nil {
			isStuck := e.cfg.Monitor.Activity(e.self) == rota.Unable && e.leavesTurn(p)
			if isStuck || e.isDeserted(p) {
				cancel(errTurnLost)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (e *Engine) isDeserted(p position) bool {
	return e.seen.powers.ThirdWithoutSelf(func(peer int) bool { return e.seen.gaveUp(peer, p) })
}

// expectNextRound lets the app get ready for the round after p, while the votes of p are still being cast.
func (e *Engine) expectNextRound(p position) {
	next := position{p.height, p.round + 1}
	e.announceTurn(next)
	if e.schedule.proposer(next) == e.self {
		e.cfg.Monitor.NextUp()
	}
}

func (e *Engine) announceTurn(p position) {
	if r := e.schedule.rotaOf(p.height); r != nil {
		clock := e.clockFor(p)
		e.cfg.Monitor.Expect(Turn{
			Rota: r, Height: uint64(p.height), Round: p.round, Timeout: clock.Timeout(),
			Excused: e.excused.count(p.height), Voters: e.seen.voters(e.self, p.height),
		})
	}
}

// excusedRounds counts the rounds of the newest height that were given up for want of a proposer. It is safe for concurrent use.
type excusedRounds struct {
	mu     sync.Mutex
	height int64
	rounds int
}

func (x *excusedRounds) note(p position) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.height != p.height {
		x.height, x.rounds = p.height, 0
	}
	x.rounds++
}

func (x *excusedRounds) count(height int64) int {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.height != height {
		return 0
	}
	return x.rounds
}

// reachable reports whether a validator has been heard from lately, and its connection has not closed.
func (e *Engine) reachable(validator int) bool {
	return validator < len(e.direct.links) && !e.cfg.Absent(validator) && !e.direct.links[validator].broken()
}
