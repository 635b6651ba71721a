package engine

import (
	"testing"

	"github.com/cometbft/cometbft/p2p"
)

// unstartedPeer is one whose handshake ended as the switch stopped.
type unstartedPeer struct {
	p2p.Peer
	isClosed bool
}

func (*unstartedPeer) ID() p2p.ID { return "late" }

func (p *unstartedPeer) CloseConn() error {
	p.isClosed = true
	return nil
}

func TestNoConnectionOutlivesItsEngine(t *testing.T) {
	var l lobby
	late := new(unstartedPeer)
	if err := l.leave(late); err != nil {
		t.Fatal(err)
	}
	if err := l.close(); err != nil || !late.isClosed {
		t.Errorf("a connection that the switch never took stays open (%v)", err)
	}
	if l.leave(new(unstartedPeer)) == nil {
		t.Error("a peer was let in after the stop")
	}
}
