package engine

// This file keeps the chain going when a vote that a round needs exists nowhere any more.
//
// CometBFT leaves a step only when it holds a quorum's votes of that step. But a validator may be a round ahead
// of the others, and if it then loses its log, it has only its last votes and may not sign the earlier ones again.
// So a later vote stands in for a missing one, as if that had been for nil, and repair shows a stuck peer our last votes.
//
// All that comes of it is a timeout, which is always safe: a later vote counts towards no polka and no commit. And a
// liar gains nothing by claiming one, since its real vote for nil would have started a shorter timeout.

import (
	"context"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// An exit has CometBFT leave the voting steps of a round, whatever votes it holds.
type exit struct {
	at               position
	precommit, leave func()
}

// A votingStep is the prevote step or the precommit step of a round. The zero value stands for any other step.
type votingStep struct {
	at   position
	kind cmtproto.SignedMsgType
}

// inOrder returns the step in a form that can be compared with those of votes.
func (s votingStep) inOrder() signrecord.Step {
	return signrecord.VoteStep(&cmtproto.Vote{Height: s.at.height, Round: s.at.round, Type: s.kind})
}

// noteStep records the step in which CometBFT is. It is only for the consensus goroutine.
func (e *Engine) noteStep(round *cstypes.RoundState) {
	var step votingStep
	switch at := (position{round.Height, round.Round}); round.Step {
	case cstypes.RoundStepPrevote:
		step = votingStep{at, cmtproto.PrevoteType}
	case cstypes.RoundStepPrecommit:
		step = votingStep{at, cmtproto.PrecommitType}
	}
	if last := e.step.Load(); last == nil || *last != step {
		e.step.Store(&step)
	}
}

// leavePassedSteps times out each voting step that a quorum has passed, if CometBFT has not left it by itself.
func (e *Engine) leavePassedSteps(ctx context.Context) {
	var (
		passed votingStep // the last that a quorum was seen to have passed
		since  time.Time
	)
	for watch.Sleep(ctx, repairTick) == nil {
		step, x := e.step.Load(), e.exit.Load()
		if step == nil || x == nil || x.at != step.at || !e.quorumPassed(*step) {
			continue
		}
		if *step != passed {
			passed = *step
			since = time.Now()
		}
		if time.Since(since) < e.waitForMissingVotes(x) {
			continue
		}
		if step.kind == cmtproto.PrevoteType {
			x.precommit()
		} else {
			x.leave()
		}
	}
}

// waitForMissingVotes is how long to stay in a step that a quorum has passed. Repair gets time to find the votes, and
// the usual timeout follows.
func (e *Engine) waitForMissingVotes(x *exit) time.Duration {
	return idlePatience + e.cfg.consensus().Prevote(x.at.round)
}

// quorumPassed reports whether this validator, and enough others for a quorum, have voted in a step or after it.
func (e *Engine) quorumPassed(step votingStep) bool {
	var own signrecord.Step
	for _, vote := range e.ownLastVotes(step.at.height) {
		own = own.Max(signrecord.VoteStep(&vote))
	}
	if step.inOrder().After(own) {
		return false
	}
	return e.seen.powers.Quorum(func(peer int) bool {
		return e.seen.isCounted(peer, step) || e.seen.votedAfter(peer, step)
	})
}

// ownLastVotes returns this validator's last votes of a height, from before it started and since. Some may be repeated.
func (e *Engine) ownLastVotes(height int64) (votes []cmtproto.Vote) {
	for _, vote := range append(e.poll.recalled(), e.seen.lastSent()...) {
		if vote != nil && vote.Height == height {
			votes = append(votes, e.inOwnName(*vote))
		}
	}
	return votes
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
