package mesh

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/rawio"
)

const (
	// ackInterval is the least time between two acknowledgements.
	ackInterval = 700 * time.Millisecond

	// lobbySeatsPerPeer covers the dials that one peer can have under way.
	lobbySeatsPerPeer = int(handshakeTimeout/maxRedialWait) + 1

	acceptRetryWait = 50 * time.Millisecond
)

func (m *Mesh) accept() {
	config := m.accepting()
	for {
		conn, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			m.log.Warn("cannot accept a peer's connection", "err", err)
			time.Sleep(acceptRetryWait)
			continue
		}
		seat := m.lobby.enter(conn)
		m.running.Go(func() { m.serve(tls.Server(rawio.Wrap(conn), config), seat) })
	}
}

func (m *Mesh) serve(conn *tls.Conn, seat *list.Element) {
	ctx, hangUp := context.WithCancel(m.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })

	in, err := m.greet(conn)
	m.lobby.leave(seat)
	if err != nil {
		m.log.Debug("connection refused", "remote", conn.RemoteAddr(), "err", err)
		return
	}
	if in == nil {
		return
	}
	if err := in.serve(ctx, hangUp, conn); ctx.Err() == nil {
		m.log.Debug("incoming connection lost", "peer", in.peer, "err", err)
	}
}

// greet learns who has dialled, then waits for the first keepalive. A peer may
// race several dials, and sends that only on the one that it keeps. An enquiry or news is served at once, and has no inlet.
func (m *Mesh) greet(conn *tls.Conn) (*inlet, error) {
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	if err := conn.Handshake(); err != nil {
		return nil, err
	}
	dialled, state := m, conn.ConnectionState()
	if state.NegotiatedProtocol == m.annex.identity.protocol {
		dialled = m.annex
	} else if state.NegotiatedProtocol == m.identity.protocol+enquirySuffix {
		return nil, m.serveEnquiry(conn)
	} else if state.NegotiatedProtocol == m.identity.ofNews().protocol {
		return nil, m.news.serve(conn)
	} else if state.NegotiatedProtocol != m.identity.protocol {
		return nil, m.refuseMismatch(state)
	}
	peer, err := dialled.identity.peerOf(state)
	if err != nil {
		return nil, err
	}
	if m.inlet(peer).hasLeft.Load() {
		return nil, errors.New("the validator has retired")
	}
	if err := readKeepalive(conn); err != nil {
		return nil, err
	}
	return dialled.inlet(peer), conn.SetDeadline(time.Time{})
}

// A lobby holds the connections that have yet to say who they are. When it is
// full the oldest is closed, so strangers cannot lock peers out by sitting in it.
type lobby struct {
	limit   int
	mu      sync.Mutex
	waiting list.List
}

func (l *lobby) enter(conn net.Conn) *list.Element {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() >= l.limit {
		_ = l.waiting.Remove(l.waiting.Front()).(net.Conn).Close()
	}
	return l.waiting.PushBack(conn)
}

func (l *lobby) leave(seat *list.Element) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting.Remove(seat)
}

// An inlet receives from one peer, on the newest connection that the peer has made.
type inlet struct {
	mesh   *Mesh
	peer   int
	heard  instant
	warned instant       // when the peer was last refused in the log
	turn   chan struct{} // held by the one goroutine that may call handlers

	hasLeft   atomic.Bool
	isRefused atomic.Bool // see Refuse
	enquiring sync.Mutex  // held while an enquiry is answered, and for enquiryGap afterwards

	mu     sync.Mutex
	hangUp context.CancelFunc // ends the newest connection
}

func newInlet(m *Mesh, peer int) *inlet {
	return &inlet{mesh: m, peer: peer, turn: make(chan struct{}, 1), hangUp: func() {}}
}

func (in *inlet) tend(now time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.hasLeft.Load() || now.Sub(in.heard.get()) > deadAfter {
		in.hangUp()
	}
}

// serve ends the peer's previous connection and hands conn's messages to the handlers.
func (in *inlet) serve(ctx context.Context, hangUp context.CancelFunc, conn *tls.Conn) error {
	in.mu.Lock()
	in.hangUp()
	in.hangUp = hangUp
	in.heard.set(time.Now())
	in.mu.Unlock()

	select {
	case in.turn <- struct{}{}:
		defer func() { <-in.turn }()
	case <-ctx.Done():
		return nil
	}
	reader := &ackingReader{inlet: in, conn: conn}
	if err := reader.ack(time.Now()); err != nil {
		return err
	}
	frames := frameReader{r: reader}
	for ctx.Err() == nil {
		f, err := frames.next()
		if err != nil {
			return err
		}
		in.mesh.received.Add(uint64(headerSize + len(f.msg)))
		isWanted := !f.keepalive && (f.kind == KindBulletin || !in.isRefused.Load())
		if handler := in.mesh.handlers[f.kind]; handler != nil && isWanted {
			handler(in.peer, f.msg)
		}
	}
	return nil
}

// An ackingReader answers bytes rather than whole messages, so that a large
// message on a slow path is not mistaken for silence.
type ackingReader struct {
	inlet *inlet
	conn  *tls.Conn
	acked time.Time
}

func (r *ackingReader) Read(p []byte) (int, error) {
	n, err := r.conn.Read(p)
	if err != nil {
		return n, err
	}
	now := time.Now()
	r.inlet.heard.set(now)
	if now.Sub(r.acked) >= ackInterval {
		err = r.ack(now)
	}
	return n, err
}

func (r *ackingReader) ack(now time.Time) error {
	r.acked = now
	_, err := r.conn.Write([]byte{0})
	return err
}
