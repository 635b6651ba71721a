package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueued is the backlog in bytes at which a peer's queue refuses more.
	// The last message let in may overshoot it, so that any size can pass.
	maxQueued = 16 << 20

	// queueEntryCost is charged for each frame, so that empty ones are bounded too.
	queueEntryCost = 64

	// keepaliveAfter is how long a session may be idle. Rounded up to
	// tendInterval, it gives a keepalive every 750 ms.
	keepaliveAfter = 600 * time.Millisecond

	// After suspectAfter with no acknowledgement a replacement is dialled.
	// After deadAfter of silence either end closes the connection.
	suspectAfter = 2 * time.Second
	deadAfter    = 15 * time.Second

	tlsRecordSize = 16 << 10
)

var (
	errReplaced = errors.New("replaced by a newer connection")
	errSilent   = errors.New("peer fell silent")
)

// writeBuffers are borrowed for one write, so an idle session holds none.
var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordSize) }}

// A session is one dialled connection and the frames waiting to go out on it.
// All that comes back is a byte now and then, to say that frames are arriving.
type session struct {
	mesh   *Mesh
	conn   *tls.Conn
	ctx    context.Context
	cancel context.CancelCauseFunc

	acked     instant
	confirmed atomic.Bool // the peer has acknowledged something
	wrote     instant
	queued    atomic.Int64 // cost of the frames queued or being written

	mu    sync.Mutex
	queue []frame
	wake  chan struct{}
}

// newSession expects the first acknowledgement to take as long as the handshake did.
func newSession(m *Mesh, conn *tls.Conn, handshake time.Duration) *session {
	s := &session{mesh: m, conn: conn, wake: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancelCause(m.ctx)
	s.acked.set(time.Now().Add(handshake))
	s.push(frame{keepalive: true}) // tells the peer that this is the connection we kept
	return s
}

func (s *session) suspect(now time.Time) bool { return now.Sub(s.acked.get()) > suspectAfter }

func (s *session) tend(now time.Time) {
	switch {
	case now.Sub(s.acked.get()) > deadAfter:
		s.close(errSilent)
	case now.Sub(s.wrote.get()) > keepaliveAfter && s.queued.Load() == 0:
		s.push(frame{keepalive: true})
	}
}

// close skips TLS's farewell, which could block on a dead path.
func (s *session) close(cause error) {
	s.cancel(cause)
	_ = s.conn.NetConn().Close()
}

func (s *session) enqueue(kind Kind, msg []byte) bool { return s.push(frame{kind: kind, msg: msg}) }

func (s *session) push(f frame) bool {
	s.mu.Lock()
	if s.queued.Load() >= maxQueued {
		s.mu.Unlock()
		return false
	}
	s.queued.Add(int64(len(f.msg) + queueEntryCost))
	s.queue = append(s.queue, f)
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return true
}

// run serves the connection until it ends, and returns why it did.
func (s *session) run() error {
	defer context.AfterFunc(s.mesh.ctx, func() { s.close(nil) })()
	s.mesh.running.Go(func() { s.close(s.readAcks()) })
	s.close(s.writeFrames())
	return context.Cause(s.ctx)
}

func (s *session) readAcks() error {
	var acks [8]byte
	for {
		if _, err := s.conn.Read(acks[:]); err != nil {
			return err
		}
		s.acked.set(time.Now())
		s.confirmed.Store(true)
	}
}

func (s *session) writeFrames() error {
	var frames []frame
	for {
		select {
		case <-s.wake:
		case <-s.ctx.Done():
			return nil
		}
		s.mu.Lock()
		frames, s.queue = s.queue, frames[:0]
		s.mu.Unlock()
		if err := s.write(frames); err != nil {
			return err
		}
		clear(frames)
	}
}

// write packs frames into as few TLS records, and so system calls, as they fit.
func (s *session) write(frames []frame) error {
	w := writeBuffers.Get().(*bufio.Writer)
	defer writeBuffers.Put(w)
	w.Reset(s.conn)
	defer w.Reset(nil)
	for _, f := range frames {
		f.writeTo(w)
		s.queued.Add(-int64(len(f.msg) + queueEntryCost))
		s.mesh.sent.Add(uint64(headerSize + len(f.msg)))
	}
	s.wrote.set(time.Now())
	return w.Flush()
}
