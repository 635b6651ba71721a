package engine

// This file says what each part of the engine may use of the others. The parts hold only these functions, so each
// can be read and tested without the rest.

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// signerNeeds may be called before the other parts exist, as its functions look them up when they run.
func (e *Engine) signerNeeds() signerNeeds {
	return signerNeeds{
		admitVote:  func(vote *cmtproto.Vote) bool { return e.poll.admitVote(vote) },
		mayPropose: func(at position) bool { return e.poll.mayPropose(at) },
		beforeVote: e.sendOwnBlock,
		afterVote: func(vote *cmtproto.Vote) {
			e.direct.sendVote(*vote)
			e.voted(vote)
		},
		cast: e.cast,
		fail: e.fail,
	}
}

func (e *Engine) pollNeeds() pollNeeds {
	return pollNeeds{
		blocks:      e.stores.blocks,
		seen:        e.seen,
		checkCommit: e.checkCommit,
		replayed:    e.running.Load,
		cast:        e.cast,
		signAndCast: e.signer.signAndCast,
		reviewed:    func() { e.fetcher.poke() },
	}
}

func (e *Engine) fetcherNeeds() fetcherNeeds {
	return fetcherNeeds{
		open:   func() int64 { return e.schedule.position().height },
		survey: e.poll.survey,
		load:   e.stores.encodedBlock,
		prove:  e.prove,
		ingest: e.ingest,
		fail:   e.fail,
	}
}

// cast sends a signed vote of ours that CometBFT did not get from SignVote. It goes to the peers, and to CometBFT,
// which logs it as it would any of its own.
func (e *Engine) cast(signed cmtproto.Vote) {
	// A peer that handed the vote back could have changed the fields that the signature does not cover.
	signed.ValidatorAddress = e.addresses[e.self]
	signed.ValidatorIndex, _ = e.validators.GetByAddress(signed.ValidatorAddress)
	signed.Extension = nil
	signed.ExtensionSignature = nil
	vote, err := types.VoteFromProto(&signed)
	if err != nil {
		return
	}
	e.direct.sendVote(signed)
	_, _ = e.state.AddVote(vote, "") // only queues it
}
