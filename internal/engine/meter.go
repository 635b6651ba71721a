package engine

import (
	"sync"

	"github.com/cometbft/cometbft/p2p"
)

// A meter totals the bytes that peers have sent. CometBFT counts them for each
// connection, and forgets the count with it. It is a reactor with no channels.
type meter struct {
	p2p.BaseReactor

	mu       sync.Mutex
	peers    map[p2p.Peer]struct{}
	departed uint64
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
		m.departed += bytesFrom(peer)
		delete(m.peers, peer)
	}
}

func bytesFrom(peer p2p.Peer) uint64 { return uint64(peer.Status().RecvMonitor.Bytes) }

// BytesReceived counts the votes and blocks that peers have sent since Start.
func (e *Engine) BytesReceived() uint64 {
	e.meter.mu.Lock()
	defer e.meter.mu.Unlock()
	total := e.meter.departed
	for peer := range e.meter.peers {
		total += bytesFrom(peer)
	}
	return total
}
