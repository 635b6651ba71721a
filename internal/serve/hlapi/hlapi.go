package hlapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Node is the validator behind the API. Its methods are as in api.Node.
type Node interface {
	Ledger() (*ledger.State, unit.Height)
	CatchingUp() bool
	BookLag() time.Duration
	Depth(m unit.Market, levels int) (bids, asks []block.Level, height unit.Height, err error)
	OpenOrders(unit.Address) (byID []match.OpenOrder, height unit.Height, err error)
	// OwesOutcome reports whether an order of the account has expired in an empty block, and has had no outcome yet.
	OwesOutcome(unit.Address) bool
	// HasForgotten reports whether the committed book is sure to pass over a request with that ID.
	HasForgotten(account unit.Address, id unit.ID) bool
}

// Config connects a Server.
type Config struct {
	Node    Node
	Port    *api.Port
	Archive *archive.Archive
	History *history.Index
	Logger  *slog.Logger
}

// maxRequestBytes bounds a request, posted or on a socket: twice the largest batch.
const maxRequestBytes = 64 << 10

// Server takes requests and sockets, sends actions on and waits for their outcomes. All that it shows of
// the exchange comes from its presenter. It is safe for concurrent use.
type Server struct {
	*presenter
	Port   *api.Port
	Logger *slog.Logger

	answers *answers
	pulse   pulse
	feed    *feed
	lookups *rate.Limiter // of orders whose request may be a replay

	sockets *semaphore.Weighted
	queued  *api.Bound // bytes
	stop    context.CancelFunc
}

// timeouts are fields so that tests need not sit them out.
type timeouts struct {
	answer  time.Duration // then the outcome is unknown, unless the answer is held; some clients give up at 10 s
	suspect time.Duration // with no outcome by then, a request may be a replay
	trail   time.Duration // how far the book or the history may trail the blocks
	silence time.Duration // a validator whose newest block is older has lost touch
	stall   time.Duration // how long a socket may leave a write unread
	idle    time.Duration // a socket with nothing to say for this long is closed
	// reconnect is how long a socket outlives a subscription that may be had later. It paces clients that come back at once.
	reconnect time.Duration
	// acknowledge is how long a subscription may wait for its acknowledgement. A stock client forgets one that takes 10 s.
	acknowledge time.Duration
}

var defaultTimeouts = timeouts{
	answer: 8 * time.Second, suspect: 1500 * time.Millisecond, trail: 2 * time.Second,
	silence: 10 * time.Second, stall: 10 * time.Second, idle: 2 * time.Minute, reconnect: time.Second,
	acknowledge: 7 * time.Second,
}

// New adds the API to the port. It adds it again under /early and /early-all, with early acknowledgements,
// and under /strict, for which see strictExchange. Nothing is answered from a block until Run.
func New(cfg Config) *Server {
	state, _ := cfg.Node.Ledger()
	s := &Server{
		presenter: &presenter{
			describer: &describer{genesis: state.Genesis(), ledger: cfg.Node.Ledger},
			Node:      cfg.Node, Archive: cfg.Archive, History: cfg.History, rateLeft: cfg.Port.RateLeft, times: defaultTimeouts,
		},
		Port: cfg.Port, Logger: cfg.Logger,
		answers: newAnswers(cfg.Archive, state.Genesis()), lookups: rate.NewLimiter(lookupRate, lookupRate),
		sockets: semaphore.NewWeighted(api.UpgradeLimit()), queued: api.NewBound(maxQueuedBytes),
	}
	s.stopped, s.stop = context.WithCancel(context.Background())
	s.feed = newFeed(s)
	s.feed.statesBudget = min(accountsBudget, s.genesis.Rules.BlockInterval.Duration()/10)
	for prefix, early := range map[string]earliness{"": neverEarly, "/early": earlyOrders, "/early-all": earlyAll, "/strict": neverEarly} {
		exchange := s.exchange(early)
		if prefix == "/strict" {
			exchange = s.strictExchange
		}
		cfg.Port.Handle("POST "+prefix+"/info", s.post(s.info, statusOfInfo))
		cfg.Port.Handle("POST "+prefix+"/exchange", s.mayHold(s.post(exchange, statusOfAction)))
		cfg.Port.HandleUpgrade("GET "+prefix+"/ws", s.upgrade(early))
	}
	return s
}

// Run follows the blocks until ctx ends, and then closes every socket.
func (s *Server) Run(ctx context.Context) error {
	defer s.stop()
	var loops sync.WaitGroup
	loops.Go(func() { s.answers.run(ctx, s.answers.orders, s.Logger) })
	loops.Go(func() { s.answers.run(ctx, s.answers.others, s.Logger) })
	loops.Go(func() { s.feed.run(ctx) })
	loops.Go(func() { s.feed.runOverflow(ctx) })
	loops.Go(func() { s.pulse.follow(ctx, s.Archive, s.genesis.Rules.BlockInterval.Duration()) })
	loops.Wait()
	return ctx.Err()
}

// post serves a call that takes JSON and gives JSON, even when it fails.
func (s *Server) post(call func(context.Context, []byte) (json.RawMessage, error), statusOf func(refusal.Code) int) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply json.RawMessage
		body, err := readBody(w, r)
		if err == nil {
			reply, err = call(r.Context(), body)
		}
		w.Header().Set("Content-Type", "application/json")
		if err != nil {
			f := s.failureOf(err)
			w.WriteHeader(f.overHTTP(statusOf))
			reply = encode(f)
		}
		_, _ = w.Write(reply) // fails only if the caller has gone
	})
}

// mayHold lifts the server's limit on the time until an answer is written, and puts one on the write itself.
func (s *Server) mayHold(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer api.OweAnswer(r.Context())()
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // fails only if the connection has gone
		next.ServeHTTP(heldWriter{w, s.times.stall}, r)
	})
}

type heldWriter struct {
	http.ResponseWriter
	stall time.Duration
}

func (w heldWriter) Write(b []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(w.stall))
	return w.ResponseWriter.Write(b)
}

func readBody(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, refusal.Errorf(refusal.TooLarge, "the request is over %d bytes", maxRequestBytes)
	} else if err != nil {
		return nil, refusal.Errorf(refusal.Overloaded, "the request could not be read: %v", err)
	}
	return body, nil
}

// object is a reply that is too small or too rare to earn a type.
type object = map[string]any

// encode is for this package's own replies, which always can be.
func encode(reply any) json.RawMessage {
	if raw, ok := reply.(json.RawMessage); ok {
		return raw
	}
	raw, err := json.Marshal(reply)
	if err != nil {
		panic("hlapi: " + err.Error())
	}
	return raw
}
