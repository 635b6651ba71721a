package engine

// This file says what each part of the engine may use of the others. The parts hold only these functions, so each
// can be read and tested without the rest.

import (
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// signerNeeds may be called before the other parts exist, as its functions look them up when they run.
func (e *Engine) signerNeeds() signerNeeds {
	return signerNeeds{
		admitVote:  func(vote *cmtproto.Vote) bool { return !e.isOver.Load() && e.poll.admitVote(vote) },
		mayPropose: func(at position) bool { return !e.isOver.Load() && e.poll.mayPropose(at) },
		beforeVote: func(vote *cmtproto.Vote) error {
			e.resendOwnBlock()
			awaitProof := e.keepProofOf(vote)
			return errors.Join(e.syncLogFor(vote), awaitProof())
		},
		afterVote: func(vote *cmtproto.Vote) {
			e.direct.sendVote(*vote)
			e.writeBehind(vote)
		},
		afterProposal: e.sendOwnBlock,
		withheld: func(vote *cmtproto.Vote) {
			e.withheld(vote)
			e.writeBehind(vote)
		},
		remember: func(record signrecord.Record) { e.poll.remember(record) },
		cast:     e.cast,
		fail:     e.fail,
	}
}

func (e *Engine) pollNeeds() pollNeeds {
	return pollNeeds{
		blocks:      e.stores.Blocks,
		seen:        e.seen,
		checkCommit: e.commits.checkCommit,
		isPolka:     e.commits.isPolka,
		forward: func(shown *cmtproto.Commit) {
			_ = e.keepProof(shown) // The engine has failed otherwise.
			e.locks.forwardShownPolka(shown)
		},
		lock:         func() *cmtproto.Vote { return e.signer.recorded().Lock },
		replayed:     e.running.Load,
		reachable:    e.reachable,
		cast:         e.cast,
		signAndCast:  e.signer.signAndCast,
		learn:        e.signer.learn,
		timeline:     func() timeline.ID { return e.timeline.Load().Newest() },
		newestHeader: e.newestHeader,
		sift:         e.sift,
		recheck:      e.checkStillProven,
		reviewed:     func() { e.fetcher.poke() },
	}
}

func (e *Engine) fetcherNeeds() fetcherNeeds {
	return fetcherNeeds{
		open:   func() int64 { return e.schedule.position().height },
		survey: e.poll.survey,
		load:   e.load,
		prove:  e.prove,
		ingest: e.ingest,
		fail:   e.fail,

		checkTimeline: e.checkTimelineOf,
		takeCandidate: func(height int64, id types.BlockID, encoded []byte) error {
			return e.locks.takeCandidate(height, id, encoded)
		},
	}
}

func (e *Engine) newLocks() *locks {
	return &locks{
		self: e.self, spareRounds: e.schedule.spareRounds, rules: e.rules(),
		state: e.state, schedule: e.schedule, candidates: e.candidates,

		guardsLock:    e.poll.guardsLock,
		validPrevotes: e.commits.validPrevotes,
		seekCandidate: e.fetcher.seekCandidate,
		send:          func(peer int, m p2p.Envelope) { e.direct.links[peer].send(m) },
		sendToAll:     func(m p2p.Envelope) { e.direct.sendToAll(m) },
		fail:          e.fail,
	}
}

func (e *Engine) newHold(until condition, then func(*types.Proposal, [][]byte)) *hold {
	return &hold{until: until, then: then, ctx: e.ctx, schedule: e.schedule, seen: e.seen}
}

// ingest has consensus commit a block that was decided without it. The block's commit has been checked, so if it is
// invalid, this validator has diverged. Its last commit is not checked again, since the intake's rules have done that.
func (e *Engine) ingest(b *proved) error {
	if e.commits.seating.from(b.Height) > e.from {
		<-e.ctx.Done() // The block is for the next engine.
		return nil
	}
	if err := comet.Ingest(e.state, b.decided(), e.executor.ValidateBlockSkipLastCommit); err != nil {
		return fmt.Errorf("decided block %d: %w", b.Height, err)
	}
	return nil
}

// cast sends a signed vote of ours that CometBFT did not get from SignVote. It goes to the peers, and to CometBFT,
// which logs it as it would any of its own.
func (e *Engine) cast(signed cmtproto.Vote) {
	signed = e.inOwnName(signed)
	vote, err := types.VoteFromProto(&signed)
	if err != nil {
		return
	}
	e.direct.sendVote(signed)
	comet.QueueOwnVote(e.state, vote)
}

// inOwnName sets the fields of our vote that its signature does not cover. A peer that handed it back could have
// changed them.
func (e *Engine) inOwnName(signed cmtproto.Vote) cmtproto.Vote {
	signed.ValidatorAddress = e.addresses[e.self]
	signed.ValidatorIndex, _ = e.validators.GetByAddress(signed.ValidatorAddress)
	signed.Extension = nil
	signed.ExtensionSignature = nil
	return signed
}
