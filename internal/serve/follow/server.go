package follow

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/cutlog"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// stallTimeout is how long an observer may leave a message unread, or unsent, before its call is dropped.
	stallTimeout = 10 * time.Second
	// ownWait is how long an upstream waits for batches or outcomes that it does not have yet itself.
	ownWait = time.Second
	ownPoll = 10 * time.Millisecond

	maxConnections = 2048

	// runHeader comes with an upstream's status. It changes when the node is restarted, and so has lost its orders.
	runHeader = "Halyard-Run"
)

// Source is the node behind a Server. Its methods are called concurrently.
type Source interface {
	// Txs is a committed block's transactions.
	Txs(unit.Height) ([][]byte, error)
	// Batches is those that a committed block read. It does not wait for them.
	Batches(unit.Height) ([]lane.Checked, error)
	// AnswerBook answers a message of mesh.KindWant, mesh.KindGet, mesh.KindGetSteps or mesh.KindAskVouch, or returns nil.
	AnswerBook(ctx context.Context, kind mesh.Kind, request []byte) []byte
	// Admit passes envelopes through the node's gate.
	Admit(context.Context, []gate.Arrival) []error
	// Standings and Entries are those of the node's gate.
	Standings(context.Context, []unit.Fingerprint, time.Duration) []admission.Standing
	Entries(context.Context, []unit.Fingerprint, time.Duration) []admission.Standing
	// Confirm returns a read index that was taken after the call began.
	Confirm(context.Context) (unit.Height, error)
	Status() Status
}

// ServerConfig connects a Server.
type ServerConfig struct {
	Genesis   *genesis.Genesis
	Key       ed25519.PrivateKey
	Admission func() Admission
	Source    Source
	Archive   *archive.Archive
	Seats     *seating.Record // optional
	Cuts      *cutlog.Log     // optional
	Head      *watch.Value[voter.Head]
	// BookHeight is the last block that the node's book has followed.
	BookHeight func() unit.Height
	// SoughtTo is the height up to which the node has fetched all that it can of what it missed.
	SoughtTo func() unit.Height
	// Heed, if set, takes a commit that an observer has shown, and any proof of its signers. Nothing has checked either.
	Heed func(commit, seats []byte) error
	// WouldHeed, if set, reports whether Heed has any use for them now.
	WouldHeed func() bool
	// Previews is the newest preview, or nil.
	Previews *watch.Value[*Preview]
	Logger   *slog.Logger
}

// A Server is an upstream's end of the link.
type Server struct {
	ServerConfig
	greeting       greeting
	run            string // see runHeader
	downstreams    downstreams
	heeding        sync.Mutex // so that checking shown commits takes at most one core
	seatsBeingRead atomic.Int32
	strangersRoom  *semaphore.Weighted // see strangers_room.go
}

// NewServer returns one that nobody follows.
func NewServer(cfg ServerConfig) *Server {
	return &Server{
		ServerConfig:  cfg,
		greeting:      greetingOf(cfg.Genesis),
		run:           rand.Text(),
		strangersRoom: semaphore.NewWeighted(maxStrangersBytes),
		downstreams:   downstreams{admission: cfg.Admission, byKey: map[unit.Key]*downstream{}},
	}
}

// Downstreams is how many observers are following.
func (s *Server) Downstreams() int { return s.downstreams.count() }

// Serve works until ctx ends, and returns when every call has.
func (s *Server) Serve(ctx context.Context, port net.Listener) error {
	// A key that is not admitted is refused by its first call, which can say why. A failed handshake could not.
	config, err := tlsConfig(s.Key, func(unit.Key) error { return nil })
	if err != nil {
		return err
	}
	var calls sync.RWMutex // each call holds it for reading
	defer calls.Lock()
	handler := s.handler()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if calls.TryRLock() {
				defer calls.RUnlock()
				s.greeting.addTo(w.Header())
				handler.ServeHTTP(w, r)
			}
		}),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		MaxHeaderBytes:    4 << 10,
		ReadHeaderTimeout: stallTimeout,
		IdleTimeout:       time.Minute,
		ErrorLog:          slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(tls.NewListener(netutil.LimitListener(port, maxConnections), config)); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}

func (s *Server) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /blocks/{number}", s.handle(0, s.streamBlocks))
	mux.Handle("POST /batches/{number}", s.handle(0, s.serveBatches))
	mux.Handle("POST /ledger", s.handle(0, s.serveLedger))
	mux.Handle("POST /seats", s.handle(maxAskBytes, s.serveSeats))
	mux.Handle("POST /commit", s.takeShown(s.heedCommit))
	mux.Handle("POST /seated-commit", s.takeShown(s.heedSeatedCommit))
	mux.Handle("POST /orders", s.handle(2*maxOrderBytes, s.takeOrders))
	mux.Handle("POST /standings", s.handle(maxStandingsBytes, s.serveStandings))
	mux.Handle("POST /entries", s.handle(maxStandingsBytes, s.serveEntries))
	mux.Handle("POST /ask/{number}", s.handle(maxAskBytes, s.answerAsk))
	mux.Handle("POST /lend", s.handle(backfill.MaxAnswerBytes, s.borrow))
	mux.Handle("POST /index", s.handle(0, s.serveIndex))
	mux.Handle("POST /index/{number}", s.handle(0, s.serveProvedIndex))
	mux.Handle("POST /status", s.handle(0, s.serveStatus))
	mux.HandleFunc("POST /directions", s.serveDirections)
	return mux
}

// A call is one request of an observer's.
type call struct {
	ctx     context.Context
	from    *downstream
	number  uint64 // in its path
	request []byte
	w       http.ResponseWriter
	begun   bool // some of the answer has been written

	strangersRoom *semaphore.Weighted
}

// errNotKept says that an upstream lacks something, and will never have it.
var errNotKept = errors.New("it is not kept")

// errNotYet says that an upstream lacks something for now.
var errNotYet = errors.New("it is not here yet")

func statusOf(err error) int {
	switch {
	case errors.Is(err, errNotKept):
		return http.StatusGone
	case errors.Is(err, errNotAdmitted):
		return http.StatusForbidden
	case errors.Is(err, wire.ErrMalformed):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

// handle admits a call, reads a request of at most limit bytes, and has it served.
func (s *Server) handle(limit int, serve func(*call) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := &call{ctx: r.Context(), w: w, strangersRoom: s.strangersRoom}
		c.number, _ = strconv.ParseUint(r.PathValue("number"), 10, 64) // 0 names nothing
		controller := http.NewResponseController(w)
		_ = controller.SetReadDeadline(time.Now().Add(stallTimeout)) // fails only on a dead connection
		_ = controller.SetWriteDeadline(time.Now().Add(stallTimeout))
		var err error
		if c.from, err = s.identify(r); err != nil {
			turnAway(w, err)
			return
		}
		defer s.downstreams.leave(c.from)
		c.from.noteAddress(r)
		if limit > maxAskBytes {
			select {
			case c.from.ordering <- struct{}{}:
				defer func() { <-c.from.ordering }()
			default:
				turnAway(w, errTooManyCalls)
				return
			}
		}
		if c.request, err = readExactly(r.Body, r.ContentLength, limit); err == nil {
			_ = controller.SetReadDeadline(time.Time{})
			err = serve(c)
		}
		if err == nil {
			return
		}
		if c.begun {
			panic(http.ErrAbortHandler) // how net/http is told not to end a response as if it were whole
		}
		if c.from.spend(c.ctx, 0) == nil {
			http.Error(w, err.Error(), statusOf(err))
		}
	}
}

// turnAway refuses a call without reading its request.
func turnAway(w http.ResponseWriter, err error) {
	w.Header().Set("Connection", "close")
	http.Error(w, err.Error(), statusOf(err))
}

func (s *Server) identify(r *http.Request) (*downstream, error) {
	key, err := s.keyOfCaller(r)
	if err != nil {
		return nil, err
	}
	return s.downstreams.enter(key)
}

// keyOfCaller fails unless the caller is of this network.
func (s *Server) keyOfCaller(r *http.Request) (unit.Key, error) {
	key, err := keyOf(r.TLS)
	if err != nil {
		return key, err
	}
	return key, s.greeting.check(r.Header)
}

// Write sends part of an answer, at the observer's expense. It fails if the observer has stopped reading.
func (c *call) Write(p []byte) (int, error) {
	if err := c.from.spend(c.ctx, len(p)); err != nil {
		return 0, err
	}
	c.begun = true
	if err := http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.w.Write(p)
}

func (c *call) flush() error { return http.NewResponseController(c.w).Flush() }

// reply sends a whole answer.
func (c *call) reply(message []byte) error {
	c.w.Header().Set("Content-Length", strconv.Itoa(len(message)))
	_, err := c.Write(message)
	return err
}

// replyLarge builds and sends an answer that may be megabytes, once the observer has read enough of its others.
// The reserve is that of sendWithinRoom.
func (c *call) replyLarge(reserve int, build func() ([]byte, error)) error {
	select {
	case c.from.holding <- struct{}{}:
		defer func() { <-c.from.holding }()
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
	return c.sendWithinRoom(reserve, build, c.reply)
}

// streamBlocks sends the blocks from a height on, and between two of them the previews of the second.
// An observer has one such stream, so a new one ends the last.
func (s *Server) streamBlocks(c *call) error {
	c.ctx = c.from.blockStream.begin(c.ctx)
	var previewed *Preview
	for next := unit.Height(c.number); s.downstreams.stillAdmits(c.from); {
		head, advanced := s.Head.Watch()
		preview, replaced := s.Previews.Watch()
		var err error
		switch {
		case next <= head.Height:
			err = s.sendBlock(c, next)
			next++
		case c.from.admitted && preview != previewed && preview != nil && preview.Height == next:
			err = writeFrame(c, previewFrame, preview.Append(nil))
			previewed = preview
		default:
			c.begun = true
			if err := c.flush(); err != nil {
				return err
			}
			select {
			case <-advanced:
			case <-replaced:
			case <-c.ctx.Done():
				return c.ctx.Err()
			}
		}
		if err != nil {
			return err
		}
	}
	return errNotAdmitted
}

// sendBlock writes the frame of a block that the ledger has reached.
func (s *Server) sendBlock(c *call, height unit.Height) error {
	if err := s.Archive.AwaitBlock(c.ctx, height); err != nil {
		return err
	}
	build := func() ([]byte, error) { return s.encodeBlock(height) }
	if err := c.sendWithinRoom(maxFrameBytes, build, func(message []byte) error { return writeFrame(c, blockFrame, message) }); err != nil {
		return err
	}
	return c.flush()
}

func (s *Server) encodeBlock(height unit.Height) ([]byte, error) {
	record, err := s.Archive.Block(height)
	if err != nil {
		return nil, whyNotSent(err)
	}
	b := Block{Commit: record.Commit}
	if !record.Empty() {
		if b.Txs, err = s.Source.Txs(height); err != nil {
			return nil, whyNotSent(err)
		}
	}
	return b.Append(nil), nil
}

// whyNotSent is what an observer is told of a block that could not be read.
func whyNotSent(err error) error {
	if errors.Is(err, coldstore.ErrUnavailable) {
		return errNotYet
	}
	return errNotKept
}

// serveLedger sends the newest block, and then the ledger after it.
// An old ledger takes much memory, so a new request ends the observer's last.
func (s *Server) serveLedger(c *call) error {
	if !c.from.ledgers.Allow() {
		return errNotYet
	}
	c.ctx = c.from.ledgerDownload.begin(c.ctx)
	head := s.Head.Load()
	if err := s.sendBlock(c, head.Height); err != nil {
		return err
	}
	w := bufio.NewWriterSize(c, 256<<10)
	if err := statesync.WriteLedger(w, head.State); err != nil {
		return err
	}
	return w.Flush()
}

func (s *Server) takeOrders(c *call) error {
	envelopes, err := wire.DecodeMessage[orders](c.request)
	if err != nil {
		return err
	}
	answer := verdicts(s.Source.Admit(c.from.credit, *envelopes))
	return c.reply(answer.Append(nil))
}

func asRefusal(verdict error) *refusal.Error {
	if refused, ok := errors.AsType[*refusal.Error](verdict); ok {
		return refused
	}
	return &refusal.Error{Code: refusal.Overloaded, Detail: verdict.Error()} // our fault, so another may do better
}

func (s *Server) answerAsk(c *call) error {
	kind := mesh.Kind(c.number)
	if kind == mesh.KindAskStatements {
		return s.serveStatements(c)
	}
	reserve := 0 // An answer about the book may wait for its turn, or for this node's upstream.
	if kind == mesh.KindGetPage {
		reserve = exchanges[kind].limit
	}
	return c.replyLarge(reserve, func() (answer []byte, err error) {
		switch kind {
		case mesh.KindWant, mesh.KindGet, mesh.KindGetSteps, mesh.KindAskVouch:
			answer = s.Source.AnswerBook(c.ctx, kind, c.request)
		case mesh.KindGetPage:
			answer = backfill.AnswerGetPage(s.Archive, s.Source.Txs, s.SoughtTo(), c.request)
		}
		if answer == nil {
			return nil, errNotYet
		}
		return answer, nil
	})
}

func (s *Server) serveStatements(c *call) error {
	height := wire.Uint[unit.Height](wire.NewReader(c.request))
	if height > s.Archive.BookHeight() {
		patience, cancel := context.WithTimeout(c.ctx, ownWait)
		defer cancel()
		_ = s.Archive.AwaitOutcomes(patience, height) // if it fails, nothing is found below
	}
	return c.replyLarge(exchanges[mesh.KindAskStatements].limit, func() ([]byte, error) {
		encoded, err := s.Archive.EncodedOutcomes(height)
		if encoded == nil || err != nil {
			return nil, errNotYet
		}
		return encoded, nil
	})
}

func (s *Server) serveStatus(c *call) error {
	status := s.Source.Status()
	c.w.Header().Set(runHeader, s.run)
	if len(c.from.borrowing.question) > 0 {
		c.w.Header().Set(asksHeader, "1")
	}
	return c.reply(status.Append(nil))
}
