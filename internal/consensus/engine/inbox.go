package engine

import (
	"slices"
	"sync"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// maxHeldVotes is an inbox's room for votes: those of about 32 heights.
const maxHeldVotes = 64

// sliceHeaderBytes is the memory that a slice takes beside its contents.
const sliceHeaderBytes = 24

// A message is a vote, a proposal or a block part.
type message struct {
	p2p.Envelope
	at    position
	vote  bool
	bytes int
}

// newMessage reports false for any other kind of envelope.
func newMessage(e p2p.Envelope) (message, bool) {
	switch m := e.Message.(type) {
	case *cmtcons.Vote:
		return message{e, position{m.Vote.GetHeight(), m.Vote.GetRound()}, true, m.Size()}, true
	case *cmtcons.Proposal:
		return message{e, position{m.Proposal.Height, m.Proposal.Round}, false, m.Size()}, true
	case *cmtcons.BlockPart:
		// Nothing has checked the proof yet, and a hash in it may be two bytes on the wire.
		bytes := m.Size() + sliceHeaderBytes*cap(m.Part.Proof.Aunts)
		return message{e, position{m.Height, m.Round}, false, bytes}, true
	}
	return message{}, false
}

// early reports whether CometBFT, at open, would drop m for being ahead of it.
// It does take votes for later rounds: they are how it learns to skip.
func (m message) early(open position) bool {
	if m.vote {
		return m.at.height > open.height
	}
	return m.at.after(open)
}

// An inbox holds the messages of a peer that is a little ahead of us, in order,
// until we get there. When it is full it drops the oldest.
type inbox struct {
	maxMessages, maxBytes int

	mu    sync.Mutex
	held  []message
	bytes int
}

// receive adds m and delivers all that is due. It reads the position under its
// lock, so that a concurrent release cannot leave m behind.
func (in *inbox) receive(m message, open func() position, deliver func(p2p.Envelope)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.held, in.bytes = append(in.held, m), in.bytes+m.bytes
	in.deliverDue(open(), deliver)
	for len(in.held) > in.maxMessages || in.bytes > in.maxBytes {
		in.bytes -= in.held[0].bytes
		in.held = slices.Delete(in.held, 0, 1)
	}
}

func (in *inbox) release(open position, deliver func(p2p.Envelope)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.deliverDue(open, deliver)
}

// deliverDue also drops what belongs to decided heights.
func (in *inbox) deliverDue(open position, deliver func(p2p.Envelope)) {
	in.held = slices.DeleteFunc(in.held, func(m message) bool {
		if m.early(open) {
			return false
		}
		if m.at.height == open.height {
			deliver(m.Envelope)
		}
		in.bytes -= m.bytes
		return true
	})
}
