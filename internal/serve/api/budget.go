package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// A bound on each message is not enough: thousands of callers who each stop
// halfway through a large one would take the validator's memory, and with it
// its vote. So the bytes of requests come out of one budget, which is a Bound. Answers have another: see lease.go.
const (
	maxConnections = 1 << 13
	maxUpgrades    = 3 << 12 // beside those
	maxCalls       = 1 << 15 // in progress, streams included
	maxHeldBytes   = 256 << 20
	// freeBytes of each call are outside the budget, so that whoever exhausts it
	// still cannot keep out a cancel.
	freeBytes = 32 << 10
	// receiveWindow is what HTTP/2 holds of a connection before any call has read
	// it, so outside the budget. It lets a sender 250 ms away send 2 MiB a second.
	receiveWindow = 512 << 10
)

var (
	errBusy     = refusal.Errorf(refusal.Overloaded, "this validator is serving too much at once; try again, or try another")
	errTooLarge = refusal.Errorf(refusal.TooLarge, "the request is over %d bytes", maxRequestBytes)
)

// connectionLimit leaves half of the process's file descriptors to its disk and
// its peers. Without them a validator stops.
func connectionLimit() int64 { return min(openFiles()/2, maxConnections) }

// portLimit is for all of the public port's connections, upgrades included. It leaves the node a quarter of its files.
func portLimit() int64 { return openFiles() * 3 / 4 }

// openFiles is how many file descriptors the process may have.
func openFiles() int64 {
	const plenty = 1 << 20
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return plenty
	}
	return int64(min(files.Cur, plenty))
}

// connectionCountKey gives a call its server's *connectionCount.
type connectionCountKey struct{}

// A connectionCount has a server's open connections, and apart from those the upgrades that have a bound of their own.
type connectionCount struct {
	own, upgrades atomic.Int64

	owed    atomic.Int64 // see closing.go
	hasOwed atomic.Bool
}

func connectionsOf(ctx context.Context) *connectionCount {
	return ctx.Value(connectionCountKey{}).(*connectionCount)
}

// limitConnections makes a server close new connections beyond a limit on its own, or one on all.
func limitConnections(server *http.Server, own, all int64) {
	open := new(connectionCount)
	server.BaseContext = func(net.Listener) context.Context {
		return context.WithValue(context.Background(), connectionCountKey{}, open)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			if count := open.own.Add(1); count > own || count+open.upgrades.Load() > all {
				_ = conn.Close() // the server notices, and reports StateClosed
			}
		case http.StateClosed, http.StateHijacked:
			open.own.Add(-1)
		}
	}
}

// keepCounting counts the connection of a call that is about to take it over, until done is called.
func keepCounting(open *atomic.Int64) (done func()) {
	open.Add(1)
	return func() { open.Add(-1) }
}

// metered runs each call on a meter and a lease of its own, within the given bounds.
func metered(calls, bytes int64, answers *Bound, next http.Handler) http.Handler {
	slots, budget, refuser := semaphore.NewWeighted(calls), NewBound(bytes), connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !slots.TryAcquire(1) {
			_ = refuser.Write(w, r, connectError(refusalMessage(errBusy))) // fails only if the caller has gone
			return
		}
		defer slots.Release(1)
		m := &meter{ResponseWriter: w, ReadCloser: r.Body, controller: http.NewResponseController(w), budget: budget.ShareOf(r.Context())}
		defer func() { m.hold(-m.held) }()
		ctx, answer := withLease(r.Context(), answers, freeBytes/2)
		defer answer.release()
		m.answer = answer
		r = r.WithContext(context.WithValue(ctx, meterKey{}, m))
		r.Body = m
		if next.ServeHTTP(m, r); m.cutShort {
			panic(http.ErrAbortHandler) // how net/http is told not to end a response as if it were whole
		}
	})
}

type meterKey struct{}

// meter is one call's request body and response writer. It holds bytes from
// when they are read until the call releases them or ends, and while they are
// being written, unless the call's lease has those. One goroutine may read while another writes.
type meter struct {
	http.ResponseWriter
	io.ReadCloser
	controller *http.ResponseController
	budget     Share
	answer     *lease // the writer's

	unclaimed   int64 // the reader's: read since the last claim
	isStream    bool  // the writer's: its lease may hold further messages than the one being written
	cutShort    bool  // the writer's: part of the response was left out
	moreFollows bool  // the writer's: another message is about to be written, so this one need not be flushed

	// These are the reader's too, in a call with no time limit of its own.
	startTimeout func() *time.Timer // for a large message; nil in other calls
	timeout      *time.Timer        // nil unless such a message is being read

	mu   sync.Mutex
	held int64
}

// limitMessages has stop called if a message that is large enough to draw on the budget takes too long to arrive.
// It must come before the first Read, and the reader must call claim when it ends.
func (m *meter) limitMessages(limit time.Duration, stop func()) {
	m.startTimeout = func() *time.Timer { return time.AfterFunc(limit, stop) }
}

// hold takes n more bytes, or gives them back if n is negative.
func (m *meter) hold(n int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	more := max(m.held+n, freeBytes) - max(m.held, freeBytes)
	if more > 0 && !m.budget.TryAcquire(more) {
		return false
	}
	if m.held += n; more < 0 {
		m.budget.Release(-more)
	}
	return true
}

// claim returns how much has been read since it was last called. A stream
// releases that once it is done with the message.
func (m *meter) claim() (n int64) {
	if m.timeout != nil {
		m.timeout.Stop()
		m.timeout = nil
	}
	n, m.unclaimed = m.unclaimed, 0
	return n
}

func (m *meter) release(n int64) { m.hold(-n) }

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.ReadCloser.Read(p)
	if m.unclaimed+int64(n) > maxRequestBytes {
		return 0, connectError(refusalMessage(errTooLarge))
	}
	if !m.hold(int64(n)) {
		return 0, connectError(refusalMessage(errBusy))
	}
	m.unclaimed += int64(n)
	becameLarge := m.unclaimed > freeBytes && m.timeout == nil
	if becameLarge && m.startTimeout != nil {
		m.timeout = m.startTimeout()
	}
	return n, err
}

func (m *meter) Write(p []byte) (int, error) {
	size := int64(len(p))
	if size > freeBytes && !m.isStream {
		m.answer.shrink(int64(cap(p))) // A slow reader may take a minute over this.
	}
	if size <= freeBytes || m.answer.held > 0 {
		size = 0 // A call whose request broke the budget can still be told so.
	}
	if m.cutShort = m.cutShort || !m.hold(size); m.cutShort {
		return 0, errBusy
	}
	defer m.release(size)
	return m.ResponseWriter.Write(p)
}

// Unwrap lets a handler set its own deadlines.
func (m *meter) Unwrap() http.ResponseWriter { return m.ResponseWriter }

func (m *meter) Flush() {
	if !m.moreFollows {
		_ = m.controller.Flush() // the next Write reports a failure
	}
}

// inPieces has a handler's writes go in pieces that are too small to need any budget.
func inPieces(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { handle(pieceWriter{w}, r) }
}

type pieceWriter struct{ http.ResponseWriter }

func (w pieceWriter) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = w.ResponseWriter.Write(p[written:min(written+freeBytes, len(p))])
	}
	return written, err
}

func (w pieceWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
