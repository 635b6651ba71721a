package engine

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/skip"
)

// This file gathers the facts from which package skip decides whether to wait for a proposer, and acts on the
// decision.
//
// To skip a round, a validator casts both of its votes at once, and goes on to the next round without waiting for
// anyone else's. So a run of skipped rounds costs no journey across the network.
//
// That is Tendermint with some timeouts of zero, and so it is safe whatever the decision. It stays live because a
// round is never left without both votes, which those who decided otherwise need in order to follow. The exception
// is a round after which a quorum has voted, and repair shows them those later votes. If a crash loses a vote,
// lostvotes.go gets the others past its step.

// facts is what is known just now about the round at p and its proposer.
func (e *Engine) facts(p position) skip.Facts {
	proposer := e.schedule.proposer(p)
	if proposer < 0 {
		return skip.Facts{Round: p.round, Validators: len(e.cfg.Validators)}
	}
	left := func(validator int) bool { return e.seen.gaveUp(validator, p) }
	facts := e.factsOf(proposer, p, left)
	facts.Declined = e.signer.declinedAt(p)
	facts.Spoiled = e.blocks.Spoiled(p.height, p.round)
	return facts
}

// factsOf is what is known about a validator if it is the proposer at p, given who has left that round.
func (e *Engine) factsOf(proposer int, p position, left func(validator int) bool) skip.Facts {
	silent := e.cfg.Absent(proposer)
	link := &e.direct.links[proposer]
	neverCameUp := silent && link.connected() == nil // since this validator started
	return skip.Facts{
		Round:        p.round,
		Validators:   len(e.cfg.Validators),
		Own:          proposer == e.self,
		Silent:       silent,
		Disconnected: link.broken() || neverCameUp,
		SittingOut:   e.poll.sitsOut(proposer, p.height),
		GaveUp:       left(proposer),
		Tally:        e.cfg.Monitor.Tally(proposer, left),
	}
}

// skips reports whether the round at p is skipped.
func (e *Engine) skips(p position) bool {
	return skip.Decide(e.facts(p)).Skips()
}

// awaited is the first round, from p on, that will be waited for.
func (e *Engine) awaited(p position) position {
	facts := func(round int32) skip.Facts { return e.facts(position{p.height, round}) }
	return position{p.height, skip.FirstAwaited(p.round, facts)}
}

// isNear reports whether an honest proposer is likely to have come to the round at p. At the open height, that
// is so up to the next round that will be waited for. At a later one, it is so up to the second.
func (e *Engine) isNear(p position) bool {
	current := e.schedule.position()
	if p.height > current.height {
		current = position{height: p.height}
	}
	current = e.awaited(current)
	return p.round <= e.awaited(position{current.height, current.round + 1}).round
}

// proposalPoll is how often a validator that waits for a proposal decides whether to go on waiting.
const proposalPoll = 25 * time.Millisecond

// awaitProposal calls timeOut as soon as there is a reason to stop waiting. To call it late is harmless, as CometBFT
// ignores a timeout for a step that it has left.
func (e *Engine) awaitProposal(w *wait, timeOut func()) {
	if e.ctx.Err() != nil || e.waiting.Load() != w || w.arrived.Load() || e.signer.votedAt(w.at) {
		return
	}
	now := time.Now()
	waited := w.elapsed(now, e.seen.quorumReached(w.at))
	facts := e.facts(w.at)
	proposer := e.schedule.proposer(w.at)
	timeout := w.timeout
	if proposer >= 0 {
		timeout += e.cfg.Monitor.Overtime(proposer, uint64(w.at.height))
	}
	facts.TimedOut = waited >= timeout
	facts.NoQuorum = waited < splitWindow && e.lacksQuorum(w.at)

	nextLook := min(timeout-waited, proposalPoll)
	isPeer := proposer >= 0 && proposer != e.self
	w.noteSittingOut(e.poll.sittingOut(), now)
	isTimed := isPeer && !w.isExcused(now) && e.canJudge()
	if isTimed && skip.Decide(facts) == skip.None {
		left := e.cfg.Monitor.Awaiting(proposer, uint64(w.at.height), min(waited, now.Sub(w.excusedUntil)))
		w.setDeadline(now.Add(left))
		facts.PastDeadline = left <= 0
		if left > 0 {
			nextLook = min(nextLook, left)
		}
	}
	reason := skip.Decide(facts)
	if reason == skip.None {
		time.AfterFunc(nextLook, func() { e.awaitProposal(w, timeOut) })
		return
	}
	e.logSkip(w.at, proposer, reason)
	if reason == skip.Overdue && isTimed {
		e.cfg.Monitor.Overdue(proposer)
	}
	if reason.Skips() {
		e.giveUp(w.at)
	} else {
		e.prepareIfNext(w.at)
	}
	timeOut()
}

// canJudge reports whether a late block may be held against its proposer. It may not while this validator is catching
// up or cut off, or while the chain has halted.
func (e *Engine) canJudge() bool {
	return e.Voting() && e.cfg.peerPowers(e.self).Quorum(e.reachable)
}

// voteTimeout is how long to wait for more votes at p, once a quorum has voted without agreeing.
//
// A liar can cause that by sending its block to some validators just in time, and its accomplices then never vote.
// But every honest validator prevotes by about the deadline, so there is little use in waiting long past that.
func (e *Engine) voteTimeout(p position, usual time.Duration) time.Duration {
	w := e.waiting.Load()
	if w == nil || w.at != p || p.round > skip.LastRound(len(e.cfg.Validators)) {
		return usual
	}
	deadline := w.deadline.Load()
	if deadline == nil {
		return usual
	}
	return min(usual, max(time.Until(*deadline)+e.cfg.Monitor.VoteGrace(), 0))
}

// untilDeserted returns a context that ends once so many have left the round at p that no block can win it.
func (e *Engine) untilDeserted(ctx context.Context, p position) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for watch.Sleep(ctx, proposalPoll) == nil {
			if e.isDeserted(p) {
				return
			}
		}
	}()
	return ctx, cancel
}

func (e *Engine) isDeserted(p position) bool {
	left := func(validator int) bool { return e.seen.gaveUp(validator, p) }
	return e.cfg.peerPowers(e.self).OverAThirdWithoutSelf(left)
}

// splitWindow is how long after a round has begun those who left it are taken to have skipped it. Those who leave
// later have found its proposer late, and the others must find that for themselves, or it would never be suspected.
const splitWindow = 400 * time.Millisecond

// lacksQuorum reports whether a quorum can be reached, but so many have left the round at p that the rest are none.
func (e *Engine) lacksQuorum(p position) bool {
	powers := e.cfg.peerPowers(e.self)
	stillThere := func(validator int) bool { return e.reachable(validator) && !e.seen.gaveUp(validator, p) }
	return powers.Quorum(e.reachable) && !powers.Quorum(stillThere)
}

// logSkip logs at the level INFO when the reason differs from that of the proposer's last skip, or at most once a
// minute if it does not. Otherwise, with f validators down, there would be several lines for each block.
func (e *Engine) logSkip(p position, proposer int, reason skip.Reason) {
	level := slog.LevelDebug
	isNews := e.skipLog.note(proposer, reason, time.Now())
	if isNews {
		level = slog.LevelInfo
	}
	e.cfg.Logger.Log(e.ctx, level, "not waiting for a proposer",
		"proposer", proposer, "reason", reason, "height", p.height, "round", p.round)
}

// A skipLog remembers what was last logged about each proposer.
type skipLog struct {
	mu   sync.Mutex
	last map[int]loggedSkip
}

type loggedSkip struct {
	reason skip.Reason
	when   time.Time
}

// note reports whether a skip is news.
func (l *skipLog) note(proposer int, reason skip.Reason, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := l.last[proposer]; last.reason == reason && now.Sub(last.when) < time.Minute {
		return false
	}
	if l.last == nil {
		l.last = map[int]loggedSkip{}
	}
	l.last[proposer] = loggedSkip{reason, now}
	return true
}

// An exit leads from a round straight to the next.
type exit struct {
	at     position
	failed int32       // how many rounds before it were waited for in vain
	open   atomic.Bool // the round is given up
	// It is taken in two steps, so that the precommit is in the log before the next
	// round's proposal is signed. After that the signer would not sign it again.
	precommit, leave func()
}

// failedBefore counts the rounds before p that were not skipped. Timeouts
// grow with those alone, or a liar behind a run of the dead could hold its turn
// for several times as long.
func (e *Engine) failedBefore(p position) int32 {
	last := e.exit.Load()
	switch {
	case last == nil || last.at.height != p.height || last.at.round > p.round:
		return p.round
	case last.at.round < p.round && last.open.Load():
		return last.failed + p.round - last.at.round - 1
	}
	return last.failed + p.round - last.at.round
}

// A wait is for one round's proposal. Its clock starts only when a quorum has
// reached the round. Otherwise a liar could have some skip it while the
// next proposer still waited for it, and they would find that one overdue.
type wait struct {
	at      position
	timeout time.Duration
	began   time.Time
	latest  time.Time // to begin, since the quorum's votes may have been lost

	satOut       bool      // this validator was sitting out when it last looked
	excusedUntil time.Time // the proposer may have been sitting out too, and is timed only from then

	arrived  atomic.Bool               // the block has come, and is being checked
	deadline atomic.Pointer[time.Time] // nil unless the Monitor has set one
}

// noteSittingOut excuses the proposer while this validator sits out. If they restarted together, the proposer's sign
// guard may clear the height as much as StragglerWait later than this one's.
func (w *wait) noteSittingOut(sitsOut bool, now time.Time) {
	if sitsOut || w.satOut {
		w.excusedUntil = now.Add(signguard.StragglerWait)
	}
	w.satOut = sitsOut
}

func (w *wait) isExcused(now time.Time) bool { return now.Before(w.excusedUntil) }

func (w *wait) setDeadline(deadline time.Time) { w.deadline.Store(&deadline) }

// prevoted moves the deadline up to now if it has passed, since the others may have needed as long for the block.
func (w *wait) prevoted(now time.Time) {
	if deadline := w.deadline.Load(); deadline != nil && deadline.Before(now) {
		w.setDeadline(now)
	}
}

// newWait allows the others a timeout for each round that was skipped here.
func newWait(at position, failed int32, timeout time.Duration, now time.Time) *wait {
	return &wait{at: at, timeout: timeout, began: now, latest: now.Add(timeout * time.Duration(at.round-failed))}
}

func (w *wait) elapsed(now time.Time, quorumReached bool) time.Duration {
	if !quorumReached && now.Before(w.latest) {
		w.began = now
	}
	return now.Sub(w.began)
}

// giveUp has this validator leave the round at p as soon as it has prevoted.
//
// One that cannot reach a quorum stays. It may be the one that is cut off, and
// every round that it voted away would fail once the others needed it again.
func (e *Engine) giveUp(p position) {
	if x := e.exit.Load(); x != nil && x.at == p && e.cfg.peerPowers(e.self).Quorum(e.reachable) {
		x.open.Store(true)
	}
	e.prepareIfNext(p)
}

// prepareIfNext lets the app begin on its block, if this validator's is the next awaited round after p.
func (e *Engine) prepareIfNext(p position) {
	if e.schedule.proposer(e.awaited(position{p.height, p.round + 1})) == e.self {
		e.cfg.Monitor.NextUp()
	}
}

// reachable reports whether a validator has been heard from lately, and its connection has not closed.
func (e *Engine) reachable(validator int) bool {
	return !e.cfg.Absent(validator) && !e.direct.links[validator].broken()
}

// voted is told that a vote of this validator's is signed and sent.
func (e *Engine) voted(vote *cmtproto.Vote) {
	if w := e.waiting.Load(); w != nil && w.at == roundOf(vote) && vote.Type == cmtproto.PrevoteType {
		w.prevoted(time.Now())
	}
	switch x := e.exit.Load(); {
	case x == nil || x.at != roundOf(vote) || !x.open.Load():
	case vote.Type == cmtproto.PrevoteType:
		x.precommit()
	default:
		x.leave()
	}
}

// withheld is told that CometBFT has asked for a vote that will not be signed now.
func (e *Engine) withheld(vote *cmtproto.Vote) {
	if vote.Type == cmtproto.PrevoteType {
		e.withheldPrevote.Store(&position{vote.Height, vote.Round})
	}
}

// leavePrevoteStep is called between messages while CometBFT is in the prevote step.
//
// CometBFT leaves that step only when a prevote arrives, and it counts on its own to be one. After a restart,
// its own may have been signed before and have arrived already, with all the others. It would then wait for ever.
func (e *Engine) leavePrevoteStep(at position) {
	withheld, x := e.withheldPrevote.Load(), e.exit.Load()
	if withheld == nil || *withheld != at || x == nil || x.at != at {
		return
	}
	prevotes := e.seen.counted(at.height).Prevotes(at.round)
	if prevotes.HasTwoThirdsAny() && prevotes.GetByAddress(e.addresses[e.self]) != nil {
		e.withheldPrevote.Store(nil)
		x.precommit()
	}
}

// MayPropose reports whether height is the open one and validator is its
// proposer in some round up to the next that will be waited for. Height H+1 is
// open from the moment that App.Apply is called for H.
//
// Like the next two methods, it never waits for consensus.
func (e *Engine) MayPropose(validator int, height uint64) bool {
	at := e.schedule.position()
	if at.height != int64(height) {
		return false
	}
	for p := e.awaited(position{at.height, at.round + 1}); p.round >= 0; p.round-- {
		if e.schedule.proposer(p) == validator {
			return true
		}
	}
	return false
}

// OpensNext reports whether height is the one after the open one, and validator
// will be its first proposer that is waited for.
func (e *Engine) OpensNext(validator int, height uint64) bool {
	return e.schedule.position().height+1 == int64(height) && e.Opens(validator, height)
}

// Opens reports whether validator will be the first proposer that is waited for, at one of the next few heights.
func (e *Engine) Opens(validator int, height uint64) bool {
	return e.schedule.proposer(e.awaited(position{height: int64(height)})) == validator
}

// Upcoming lists the proposers that will be waited for next: those of the open height so far, who may have the next
// height's turns too, and then up to so many more.
func (e *Engine) Upcoming(more int) (proposers []int) {
	at := e.schedule.position()
	for round := int32(0); more > 0; round++ {
		proposer := e.schedule.proposer(position{at.height, round})
		if proposer < 0 {
			break
		}
		if e.Skips(proposer) {
			continue
		}
		proposers = append(proposers, proposer)
		if round > at.round {
			more--
		}
	}
	return proposers
}

// Skips reports whether a turn of that validator's would be skipped just now, whoever has voted in it.
func (e *Engine) Skips(validator int) bool {
	nobody := func(int) bool { return false }
	return skip.Decide(e.factsOf(validator, e.schedule.position(), nobody)).Skips()
}
