package mesh

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// MaxMessage is the size in bytes of the largest message.
const MaxMessage = 32 << 20

// tendInterval paces the one timer that looks after all of a mesh's connections.
const tendInterval = 250 * time.Millisecond

// Config describes one validator's place in a mesh.
type Config struct {
	Self      int                 // this validator's number
	Key       ed25519.PrivateKey  // the private half of Keys[Self]
	Keys      []ed25519.PublicKey // every validator's key, by number
	ChainID   string              // peers that name another are refused
	Upgrade   [32]byte            // the hash of upgrade.json; likewise
	Listen    string              // the host:port to bind
	Listener  net.Listener        // optional: a port already bound, used instead of Listen
	Addresses []string            // where to dial each validator, by number; an empty one is not dialled
	Logger    *slog.Logger        // optional
}

func (c Config) validate() error {
	switch {
	case c.Self < 0 || c.Self >= len(c.Keys):
		return fmt.Errorf("validator %d is not one of the %d in the set", c.Self, len(c.Keys))
	case len(c.Addresses) != len(c.Keys):
		return fmt.Errorf("%d addresses for %d validators", len(c.Addresses), len(c.Keys))
	case len(c.Key) != ed25519.PrivateKeySize || !c.Keys[c.Self].Equal(c.Key.Public()):
		return fmt.Errorf("the private key is not validator %d's", c.Self)
	}
	return nil
}

// Stats counts a mesh's traffic since it started. Bytes include framing but not TLS.
type Stats struct {
	BytesSent, BytesReceived uint64
	Dropped                  uint64 // messages refused because a link was down or backed up
}

// A Mesh connects one validator to all the others. Apart from Handle, its
// methods may be called from any goroutine.
type Mesh struct {
	identity *identity
	listener net.Listener
	log      *slog.Logger
	handlers [256]func(from int, msg []byte)
	peers    atomic.Pointer[peerTable]
	lobby    lobby
	annex    *Mesh // nil in an annex
	onDemand bool  // it is an annex

	answerEnquiry  func(question []byte) []byte
	answerStranger func(question []byte) []byte
	strangers      strangerLine
	news           *newsDesk // nil if it takes none
	busyUntil      instant   // see noteTick

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup

	sent, received, dropped atomic.Uint64
}

// Listen binds the mesh's port. Nothing is sent or received until Start.
func Listen(cfg Config) (*Mesh, error) {
	if err := cfg.validate(); err != nil {
		return nil, fmt.Errorf("mesh: %w", err)
	}
	id, err := newIdentity(cfg)
	if err != nil {
		return nil, fmt.Errorf("mesh: %w", err)
	}
	m := &Mesh{
		identity: id,
		listener: cfg.Listener,
		log:      cfg.Logger,
		lobby:    lobby{limit: lobbySeatsPerPeer * len(cfg.Keys)},
	}
	if m.log == nil {
		m.log = slog.New(slog.DiscardHandler)
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.annex = newAnnex(m)
	peers := make([]Peer, len(cfg.Keys))
	for i := range peers {
		peers[i] = Peer{Key: cfg.Keys[i], Address: cfg.Addresses[i]}
	}
	if err = m.SetPeers(peers); err == nil && m.listener == nil {
		m.listener, err = net.Listen("tcp", cfg.Listen)
	}
	if err != nil {
		return nil, fmt.Errorf("mesh: %w", err)
	}
	return m, nil
}

// Addr is the address that the mesh listens on.
func (m *Mesh) Addr() net.Addr { return m.listener.Addr() }

// Handle names the handler for one kind of message, and must be called before
// Start. Messages of a kind with no handler are ignored.
//
// A handler owns msg. It runs on the goroutine that reads from that peer, so
// calls for one peer never overlap, and a slow call holds up that peer alone.
func (m *Mesh) Handle(kind Kind, handler func(from int, msg []byte)) {
	m.handlers[kind] = handler
}

// Start begins accepting and dialling, and keeps at it until Close.
func (m *Mesh) Start() {
	m.running.Go(m.accept)
	m.running.Go(m.tend)
}

// Send queues msg for one peer and never blocks. It reports false if the message
// was dropped because the peer's link is down or backed up, msg is longer than
// MaxMessage, or to is not a peer. The caller must not change msg afterwards.
func (m *Mesh) Send(to int, kind Kind, msg []byte) bool {
	if !m.isPeer(to) {
		return false
	}
	if m.onDemand {
		m.link(to).want(time.Now())
	}
	if s := m.link(to).current.Load(); s != nil && len(msg) <= MaxMessage && s.enqueue(kind, msg) {
		return true
	}
	m.dropped.Add(1)
	return false
}

// Broadcast sends msg to every peer. The queues share msg rather than copy it.
func (m *Mesh) Broadcast(kind Kind, msg []byte) {
	for peer := range m.peers.Load().links {
		m.Send(peer, kind, msg)
	}
}

// Connected reports whether peer has, in the last two seconds, acknowledged
// receiving something from this validator.
func (m *Mesh) Connected(peer int) bool {
	if !m.isPeer(peer) {
		return false
	}
	s := m.link(peer).current.Load()
	return s != nil && s.confirmed.Load() && !s.suspect(time.Now())
}

// Queued is the number of bytes that wait to be written to peer.
func (m *Mesh) Queued(peer int) int {
	if !m.isPeer(peer) {
		return 0
	}
	if s := m.link(peer).current.Load(); s != nil {
		return int(s.queued.Load())
	}
	return 0
}

// LastHeard is when anything last arrived from peer, or the zero time. A live
// peer is heard from more than once a second, even when it has nothing to say.
// Only the result's age is right: its date ignores any step of the wall clock.
func (m *Mesh) LastHeard(peer int) time.Time {
	if !m.isPeer(peer) {
		return time.Time{}
	}
	return m.inlet(peer).heard.get()
}

// Stats returns the traffic counters.
func (m *Mesh) Stats() Stats {
	return Stats{BytesSent: m.sent.Load(), BytesReceived: m.received.Load(), Dropped: m.dropped.Load()}
}

// Close drops every connection and waits for running handlers to return.
func (m *Mesh) Close() error {
	m.cancel()
	err := m.listener.Close()
	m.running.Wait()
	m.annex.running.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// tend does all timed work from one ticker, so that an idle mesh wakes four
// times a second however many peers it has.
func (m *Mesh) tend() {
	ticker := time.NewTicker(tendInterval)
	defer ticker.Stop()
	for {
		now := time.Now()
		for _, table := range []*peerTable{m.peers.Load(), m.annex.peers.Load()} {
			for peer, l := range table.links {
				if l != nil {
					l.tend(now)
					table.inlets[peer].tend(now)
				}
			}
		}
		select {
		case due := <-ticker.C:
			m.noteTick(due, time.Now())
		case <-m.ctx.Done():
			return
		}
	}
}

// noteTick takes the host to be busy if a tick was read over a whole interval late.
func (m *Mesh) noteTick(due, now time.Time) {
	if now.Sub(due) > tendInterval {
		m.busyUntil.set(now.Add(busyFor))
		m.annex.busyUntil.set(now.Add(busyFor))
	}
}

// An instant is a reading of the monotonic clock that goroutines can share.
type instant struct{ sinceOrigin atomic.Int64 }

var clockOrigin = time.Now().Add(-time.Second) // so that no reading is zero

func (i *instant) set(t time.Time) { i.sinceOrigin.Store(int64(t.Sub(clockOrigin))) }

func (i *instant) get() time.Time {
	if d := i.sinceOrigin.Load(); d != 0 {
		return clockOrigin.Add(time.Duration(d))
	}
	return time.Time{}
}
