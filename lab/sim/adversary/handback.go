package main

// This file follows which of a validator's votes its peers could hand back. Only the others may be signed again
// after the loss of a record.

import (
	"encoding/hex"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// A voteTap notes the last vote that a process has had from each peer in that peer's own name.
type voteTap struct {
	p2p.Reactor
	owner *process
}

func (p *process) tapVotes(real p2p.Reactor) p2p.Reactor { return voteTap{real, p} }

func (t voteTap) Receive(e p2p.Envelope) {
	m, isVote := e.Message.(*cmtcons.Vote)
	if from := e.Src.ID(); isVote && string(from) == hex.EncodeToString(m.Vote.GetValidatorAddress()) {
		t.owner.lastVotes[from] = t.owner.lastVotes[from].Max(signrecord.VoteStep(m.Vote))
	}
	t.Reactor.Receive(e)
}

// noteKeptVotes is called as a machine loses its record.
func (m *machine) noteKeptVotes() {
	id := p2p.PubKeyToID(cmted25519.PrivKey(m.key).PubKey())
	m.keptBy = map[*process]signrecord.Step{}
	for _, peer := range m.honest() {
		if peer.process != nil {
			m.keptBy[peer.process] = peer.process.lastVotes[id]
		}
	}
}

// peerHasKept reports whether an honest process that still runs had a vote of that step, or of a later one, when
// the machine last lost its record.
func (m *machine) peerHasKept(step signrecord.Step) bool {
	for peer, kept := range m.keptBy {
		if peer.alive() && !step.After(kept) {
			return true
		}
	}
	return false
}
