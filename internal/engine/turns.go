package engine

import (
	"sync/atomic"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// A validator passes over a round whose proposer is down, in disgrace or not
// going to propose. It casts both of the round's votes at once and goes on to
// the next without waiting for anyone else's, so a run of such rounds costs no
// journey across the network.
//
// That is Tendermint with some timeouts of zero, and so is safe whatever the
// judgement. It stays live because a round is never left without both votes,
// which those who judged otherwise need in order to follow, unless a quorum has
// voted in a later one, which repair then shows them.

// lastSkippable is the last round that may be passed over. A network that can
// trade has a third of its validators fit to propose, so if two thirds of them have
// failed the judgement is wrong, and the ordinary, growing timeouts return.
func lastSkippable(validators int) int32 { return int32(2 * validators / 3) }

// skips reports whether the round at p should not be waited for.
func (e *Engine) skips(p position) bool {
	proposer := e.schedule.proposer(p)
	if proposer == e.self && e.signer.declinedAt(p) {
		return true
	}
	return p.round <= lastSkippable(len(e.cfg.Validators)) && proposer >= 0 &&
		(e.passedOver(proposer, p.height) || e.seen.gaveUp(proposer, p))
}

// deserted reports whether so many have left the round at p that it is not worth
// waiting for any longer. Unlike one that is passed over, it counts as failed.
func (e *Engine) deserted(proposer int, p position) bool {
	return p.round <= lastSkippable(len(e.cfg.Validators)) &&
		e.cfg.Monitor.Deserted(proposer, func(v int) bool { return e.seen.gaveUp(v, p) })
}

func (e *Engine) passedOver(validator int, height int64) bool {
	return e.cfg.Monitor.PassOver(validator) || validator != e.self && (e.unreachable(validator) || e.poll.sitsOut(validator, height))
}

func (e *Engine) unreachable(validator int) bool {
	return e.cfg.Absent(validator) || e.direct.links[validator].broken()
}

// awaited is the first round, from p on, that will be waited for.
func (e *Engine) awaited(p position) position {
	for e.skips(p) {
		p.round++
	}
	return p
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

// failedBefore counts the rounds before p that were not passed over. Timeouts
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
// reached the round. Otherwise a liar could have some pass it over while the
// next proposer still waited for it, and they would find that one overdue.
type wait struct {
	at      position
	timeout time.Duration
	began   time.Time
	latest  time.Time // to begin, since the quorum's votes may have been lost
}

// newWait allows the others a timeout for each round that was passed over here.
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
	reachable := func(v int) bool { return !e.unreachable(v) }
	if x := e.exit.Load(); x != nil && x.at == p && e.cfg.peerPowers(e.self).Quorum(reachable) {
		x.open.Store(true)
	}
	if e.schedule.proposer(e.awaited(position{p.height, p.round + 1})) == e.self {
		e.cfg.Monitor.NextUp()
	}
}

// voted is told that a vote of this validator's is signed and sent.
func (e *Engine) voted(vote *cmtproto.Vote) {
	switch x := e.exit.Load(); {
	case x == nil || x.at != roundOf(vote) || !x.open.Load():
	case vote.Type == cmtproto.PrevoteType:
		x.precommit()
	default:
		x.leave()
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
	first := position{height: int64(height)}
	return e.schedule.position().height+1 == first.height && e.schedule.proposer(e.awaited(first)) == validator
}

// PassesOver reports whether validator's block would not be waited for just now.
func (e *Engine) PassesOver(validator int) bool {
	at := e.schedule.position()
	return at.round <= lastSkippable(len(e.cfg.Validators)) && e.passedOver(validator, at.height)
}
