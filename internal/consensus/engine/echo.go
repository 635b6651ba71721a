package engine

// With f validators down, each of the others needs every vote of every step. That is over 3,000 messages a block among
// 60, and one of them is often held up on its link, by a lost packet or behind a block. Repair begins too late for
// that. So while few votes are to spare, a validator that has completed a quorum echoes it to one neighbour.

import (
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// echo follows the end of a voting step. It sends nothing unless a quorum has agreed in that step.
func (e *Engine) echo(step votingStep) {
	votes := e.seen.votesOf(step)
	if !votes.HasTwoThirdsMajority() || !e.needsEveryVoter() {
		return
	}
	neighbour := e.neighbour()
	for i := range int32(votes.Size()) {
		if vote := votes.GetByIndex(i); vote != nil {
			e.direct.links[neighbour].send(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()}})
		}
	}
}

// needsEveryVoter reports whether a quarter of the validators are mute, so that a quorum needs nearly all the others.
func (e *Engine) needsEveryVoter() bool {
	mutes := 0
	for _, v := range e.direct.indexes {
		if e.isMute(v) {
			mutes++
		}
	}
	return 4*mutes >= len(e.direct.indexes)+1
}

// neighbour is the next voter of this validator's region, or else the next of any region.
func (e *Engine) neighbour() int {
	validators, neighbour := e.seatsAt(e.from), e.self
	for offset := 1; offset < len(validators); offset++ {
		switch v := (e.self + offset) % len(validators); {
		case validators[v].Power == 0 || e.isMute(v):
		case validators[v].Region == validators[e.self].Region:
			return v
		case neighbour == e.self:
			neighbour = v
		}
	}
	return neighbour
}
