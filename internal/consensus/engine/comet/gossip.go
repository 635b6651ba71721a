package comet

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// RedirectBroadcasts returns a switch to give to CometBFT's reactor. What the reactor would announce to all its
// peers goes to announce instead, from a new goroutine each time, and so in no certain order.
func RedirectBroadcasts(sw p2p.Switcher, announce func(p2p.Envelope)) p2p.Switcher {
	return quietSwitch{Switcher: sw, announce: announce}
}

type quietSwitch struct {
	p2p.Switcher
	announce func(p2p.Envelope)
}

func (s quietSwitch) BroadcastAsync(e p2p.Envelope) { s.announce(e) }
func (s quietSwitch) TryBroadcast(e p2p.Envelope)   { s.announce(e) }

// A Lease lends a peer to CometBFT's gossip for a limited time.
//
// CometBFT gossips to a peer from the moment that it is added until it stops running. A Lease stands in for the
// peer, and says that it has stopped once its time is up. The connection itself stays open.
type Lease struct {
	p2p.Peer
	term time.Duration

	mu    sync.Mutex
	until time.Time
}

// Gossip has CometBFT send a peer whatever that peer lacks, starting from a blank record of what it holds. The
// announcement is the peer's NewRoundStep message.
func Gossip(reactor *consensus.Reactor, announcement p2p.Envelope, term time.Duration) *Lease {
	lease := &Lease{Peer: announcement.Src, term: term, until: time.Now().Add(term)}
	reactor.InitPeer(lease)
	reactor.Receive(announcement)
	reactor.AddPeer(lease)
	return lease
}

// Renew starts the term again. It reports false if the lease has run out, as the gossip has then ended for good.
func (l *Lease) Renew() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if now.After(l.until) {
		return false
	}
	l.until = now.Add(l.term)
	return true
}

// IsRunning is what CometBFT's gossip asks before each message.
func (l *Lease) IsRunning() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !time.Now().After(l.until) && l.Peer.IsRunning()
}

// Send withholds this validator's own step, which the peer would take for a request to be helped in turn.
func (l *Lease) Send(e p2p.Envelope) bool {
	if _, ok := e.Message.(*cmtcons.NewRoundStep); ok {
		return true
	}
	return l.Peer.Send(e)
}

// MendFirstStep corrects a received message for which CometBFT would drop an honest peer. While a validator ingests
// a block, it announces that block's commit as the one before, and the first block has none before it.
func MendFirstStep(e p2p.Envelope) {
	if step, ok := e.Message.(*cmtcons.NewRoundStep); ok && step.Height == 1 {
		step.LastCommitRound = -1
	}
}
