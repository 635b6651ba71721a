package mesh

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/rawio"
)

const (
	// handshakeTimeout leaves room for several seconds of delay each way.
	handshakeTimeout = 15 * time.Second

	// maxRedialWait is the longest wait between the starts of two dials. With
	// handshakeTimeout it bounds how many are under way at once.
	maxRedialWait = time.Second

	// busyFor is how long a host counts as busy after the mesh's timer has run late.
	busyFor = 2 * time.Second
)

// A link keeps one working connection to a peer.
//
// Silence may mean a slow path or a dead one, and only time tells which. So a
// link never waits to find out: it goes on using a suspect session while it
// dials another, starts each dial without waiting for the last to fail, and
// keeps whichever works first.
//
// A busy host is the exception. Its dials are slow because handshakes wait for
// its processors, and more of them would only make each slower, until none ends.
type link struct {
	telling sync.Mutex // held while the peer is offered news

	mesh    *Mesh
	peer    int
	current atomic.Pointer[session] // nil while the link is down
	wanted  instant                 // in an annex: when there was last something to send
	pending atomic.Int32            // dials that have neither connected nor failed

	mu        sync.Mutex
	address   string
	hasLeft   bool
	dials     context.Context // of the dials under way; nil if none has begun
	stopDials context.CancelFunc
	failures  int // dials since the peer last acknowledged anything
	nextDial  time.Time
}

func (l *link) tend(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.current.Load()
	if s != nil {
		s.tend(now)
	}
	switch {
	case l.unwanted(now):
		if l.abandonDials(); s != nil {
			s.close(nil)
		}
	case s != nil && !s.suspect(now):
		l.abandonDials()
		if s.confirmed.Load() {
			l.failures = 0
		}
	case l.isDueToDial(now):
		l.startDial(now)
	}
}

func (l *link) isDueToDial(now time.Time) bool {
	hostIsBusy := now.Before(l.mesh.busyUntil.get())
	if hostIsBusy && l.pending.Load() > 0 {
		return false
	}
	return l.address != "" && !now.Before(l.nextDial)
}

func (l *link) startDial(now time.Time) {
	if l.dials == nil {
		l.dials, l.stopDials = context.WithCancel(l.mesh.ctx)
	}
	l.failures++
	// Half an interval early, so that the ticker's jitter cannot add a whole one.
	l.nextDial = now.Add(min(time.Duration(l.failures)*2*tendInterval, maxRedialWait) - tendInterval/2)
	ctx, address := l.dials, l.address
	l.pending.Add(1)
	l.mesh.running.Go(func() { l.connect(ctx, address) })
}

func (l *link) abandonDials() {
	if l.dials != nil {
		l.stopDials()
		l.dials = nil
	}
}

// connect dials once and, if the link still needs the connection, serves it until it fails.
func (l *link) connect(ctx context.Context, address string) {
	began := time.Now()
	conn, err := l.dial(ctx, address)
	l.pending.Add(-1)
	if err != nil {
		l.mesh.log.Debug("dial failed", "peer", l.peer, "address", address, "err", err)
		return
	}
	s := newSession(l.mesh, conn, time.Since(began))
	if !l.adopt(ctx, s) {
		s.close(nil)
		return
	}
	err = s.run()
	l.current.CompareAndSwap(s, nil)
	if l.mesh.ctx.Err() == nil {
		l.mesh.log.Debug("connection lost", "peer", l.peer, "err", err)
	}
}

func (l *link) dial(ctx context.Context, address string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(rawio.Wrap(socket), l.mesh.identity.dialling(l.peer))
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

// adopt makes s the link's session, unless the dial that made it was abandoned.
func (l *link) adopt(dial context.Context, s *session) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if dial.Err() != nil {
		return false
	}
	l.abandonDials()
	if old := l.current.Swap(s); old != nil {
		old.close(errReplaced)
	}
	return true
}
