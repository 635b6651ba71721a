package engine

import (
	"sync"

	"github.com/cometbft/cometbft/p2p"
)

// A meter totals the bytes exchanged with peers. CometBFT counts them for each
// connection, and forgets the count with it. It is a reactor with no channels.
type meter struct {
	p2p.BaseReactor

	mu       sync.Mutex
	peers    map[p2p.Peer]struct{}
	departed traffic
}

type traffic struct{ sent, received uint64 }

func (t *traffic) add(peer p2p.Peer) {
	status := peer.Status()
	t.sent += uint64(status.SendMonitor.Bytes)
	t.received += uint64(status.RecvMonitor.Bytes)
}

func newMeter() *meter {
	m := &meter{peers: map[p2p.Peer]struct{}{}}
	m.BaseReactor = *p2p.NewBaseReactor("meter", m)
	return m
}

func (m *meter) AddPeer(peer p2p.Peer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if peer.IsRunning() { // or else it has been removed already
		m.peers[peer] = struct{}{}
	}
}

func (m *meter) RemovePeer(peer p2p.Peer, _ any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, ok := m.peers[peer]; ok {
		m.departed.add(peer)
		delete(m.peers, peer)
	}
}

func (m *meter) total() traffic {
	m.mu.Lock()
	defer m.mu.Unlock()
	total := m.departed
	for peer := range m.peers {
		total.add(peer)
	}
	return total
}

// BytesReceived counts the votes and blocks that peers have sent since Start.
func (e *Engine) BytesReceived() uint64 { return e.meter.total().received }

// BytesSent counts the votes and blocks that have been sent to peers since Start.
func (e *Engine) BytesSent() uint64 { return e.meter.total().sent }
