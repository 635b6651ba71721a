package engine

// This file has neighbours, who are the validators of one region, make up for each other's long links.
//
// With f validators down, each of the others needs every vote of every step. That is over 3,000 messages a block among
// 60, and one of them is often held up on its link, by a lost packet or behind a block. Repair begins too late for
// that. So while few votes are to spare, a validator that has completed a quorum echoes it to one neighbour.
//
// A validator that cannot complete sketches needs whole blocks, and a long link that has been idle takes several round
// trips to carry one. So the nearest witness before it in its region hands it each block too.

import (
	"iter"
	"sync"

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

// needsEveryVoter reports whether a quarter of the power is mute, so that a quorum needs nearly all the others.
func (e *Engine) needsEveryVoter() bool { return needsEveryVoter(e.cfg.Validators, e.isMute) }

func needsEveryVoter(seats []Validator, isMute func(peer int) bool) bool {
	var mutes, all int64
	for v, seat := range seats {
		if all += seat.Power; seat.Power > 0 && isMute(v) {
			mutes += seat.Power
		}
	}
	return 4*mutes >= all
}

// neighbour is the next voter of this validator's region, or else the next of any region.
func (e *Engine) neighbour() int {
	neighbour := e.self
	for v, isNeighbour := range e.peersAfterSelf() {
		switch {
		case e.isMute(v):
		case isNeighbour:
			return v
		case neighbour == e.self:
			neighbour = v
		}
	}
	return neighbour
}

// peersAfterSelf goes round the other validators by number, and says of each whether it is in this one's region.
func (e *Engine) peersAfterSelf() iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		validators := e.seatsAt(e.from)
		for offset := 1; offset < len(validators); offset++ {
			v := (e.self + offset) % len(validators)
			if validators[v].Power > 0 && !yield(v, validators[v].Region == validators[e.self].Region) {
				return
			}
		}
	}
}

// A handout is the last block that this validator has completed from a sketch.
type handout struct {
	mu       sync.Mutex
	messages []p2p.Envelope // its proposal and parts
	height   int64
	given    map[int]bool
}

// handOut keeps a block that has just been completed, and gives it to the neighbours that wish for parts.
func (d *direct) handOut(height int64, messages []p2p.Envelope) {
	if !d.engine.cfg.Rota.covers(height) || !d.wellFormed(messages[0]) {
		return
	}
	d.handout.mu.Lock()
	d.handout.messages, d.handout.height, d.handout.given = messages, height, map[int]bool{}
	d.handout.mu.Unlock()
	d.supplyNeighbours()
}

// supplyNeighbours serves those between this validator and the next neighbour that needs no parts, each once.
func (d *direct) supplyNeighbours() {
	h := &d.handout
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.messages == nil || h.height < d.engine.schedule.position().height || d.need.wishesForParts() {
		return
	}
	for v, isNeighbour := range d.engine.peersAfterSelf() {
		switch l := &d.links[v]; {
		case !isNeighbour || l.connected() == nil || h.given[v]:
		case l.declinesParts.Load() || len(h.given) == d.groupSize():
			return
		default:
			h.given[v] = true
			for _, m := range h.messages {
				l.send(m)
			}
		}
	}
}
