package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/orders/mirror"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Node is the validator behind the API. All methods are called concurrently.
// Errors that are refusals reach the client; others are logged.
type Node interface {
	gate.Node

	// Confirm waits until the ledger has every block that was committed before the call, and returns a height that
	// none of those is above. If it cannot be sure of that, it refuses with CatchingUp.
	Confirm(context.Context) (unit.Height, error)
	Status() Status
	// Network is how this validator sees all of them.
	Network() census.View
	// Evidence is the lies that this validator has caught.
	Evidence() *conduct.Evidence
	// Handovers has every change of validators up to the ledger's height.
	Handovers() *handover.History
	// History is the index of what has happened.
	History() *history.Index
	// Txs is a committed block's transactions.
	Txs(unit.Height) ([][]byte, error)
	// BookLag is how long a committed block has been waiting for the book. It
	// must not wait for the book.
	BookLag() time.Duration
	// Depth and OpenOrders read the committed book, and give its height. The
	// caller owns the slices. Without a book they refuse with CatchingUp.
	Depth(m unit.Market, levels int) (bids, asks []block.Level, height unit.Height, err error)
	OpenOrders(unit.Address) (byID []match.OpenOrder, height unit.Height, err error)
	// Mirrors gives the committed book order by order.
	Mirrors() *mirror.Set
	// AuditBook waits for the book to reach a height, and hashes its checkpoint.
	AuditBook(context.Context, unit.Height) (unit.Hash, error)
}

// Status is how a validator is doing.
type Status struct {
	Validator          unit.Validator // out of range for an observer
	Observer           bool
	Height, BookHeight unit.Height
	Time               unit.Time
	LedgerRoot         unit.Hash
	Book               block.BookSummary

	HasBook, Voting, Witnessing bool
	Peers                       int
	ReceivedBytes, SentBytes    uint64
	Gossip                      *pb.GossipTotals
}

// Bounds on all calls together, beside those in budget.go. A call beyond one is refused as overloaded.
const (
	// maxFollowed bounds the accounts named by all open streams together.
	maxFollowed = 1 << 21
	// maxQueries bounds the reads of the book or of history that run at once.
	// Others wait their turn for up to queryWait.
	maxQueries = 4
	queryWait  = 5 * time.Second
	// maxSearches bounds the searches for one order, or for an owner's subaccounts. They take turns apart from other queries, since one may read much of a busy account's history.
	maxSearches = 2
	// maxReplays bounds the streams and sessions that read an old block from the disk at once, and maxRenders
	// the streams that make a page of much of a new block. See replays.go.
	maxReplays = 2
	maxRenders = 4
	// maxStoreReads bounds the queries, searches and replays that read from the cold store. They hold no other turn meanwhile.
	maxStoreReads = 4
)

// maxRequestBytes bounds one message: the largest submission, in JSON's base64.
const maxRequestBytes = 6 << 20

// exchange implements the Exchange service.
type exchange struct {
	node    Node
	archive *archive.Archive
	genesis *genesis.Genesis
	gate    *gate.Gate
	waker   *waker
	// genesisResponse is built once: with its accounts, a genesis is megabytes.
	genesisResponse func() (*pb.GetGenesisResponse, error)

	answers                              *Bound // see lease.go
	followed, orderFeeds, accountStreams *Bound
	queries, searches, replays, renders  *Turns
	storeReads                           *Turns
	sharedReplays                        sharedTurns
	stallTimeout, maxPause               time.Duration
	messageTimeout, replayWait           time.Duration
	maxBacklog                           time.Duration

	patience patience
}

func newExchange(node Node, archive *archive.Archive) *exchange {
	state, _ := node.Ledger()
	g := state.Genesis()
	x := &exchange{
		node: node, archive: archive, genesis: g, gate: gate.New(node), waker: newWaker(archive),
		genesisResponse: sync.OnceValues(func() (*pb.GetGenesisResponse, error) { return describeGenesis(g) }),
		answers:         NewBound(maxAnswerBytes),
		followed:        NewBound(maxFollowed), orderFeeds: NewBound(maxOrderFeeds), accountStreams: NewBound(maxAccountStreams),
		queries: NewTurns(maxQueries), searches: NewTurns(maxSearches),
		replays: NewTurns(maxReplays), renders: NewTurns(maxRenders), storeReads: NewTurns(maxStoreReads),
		stallTimeout: stallTimeout, maxPause: maxPause, messageTimeout: messageTimeout, replayWait: replayWait,
		maxBacklog: gate.MaxBacklog,
	}
	if node.CatchingUp() {
		x.patience.exhaust(time.Now())
	}
	return x
}

// Handler serves the Exchange service. node.Ledger must already work.
func Handler(node Node, archive *archive.Archive, logger *slog.Logger, interceptors ...connect.Interceptor) *Port {
	return newExchange(node, archive).handler(logger, interceptors...)
}

func (x *exchange) handler(logger *slog.Logger, interceptors ...connect.Interceptor) *Port {
	mux := http.NewServeMux()
	mux.Handle(halyardv1connect.NewExchangeHandler(x, handlerOptions(logger), connect.WithInterceptors(interceptors...)))
	mux.Handle("GET "+sessionPath, x.sessionHandler(logger, interceptors))
	port := &Port{exchange: x, calls: mux, all: http.NewServeMux()}
	port.all.Handle("/", allowBrowsers(metered(maxCalls, maxHeldBytes, x.answers, mux)))
	return port
}

// AdminHandler serves the Admin service. It asks for no credentials, and must
// be reachable by the operator alone.
func AdminHandler(node Node) http.Handler {
	const maxAudits = 16
	mux := http.NewServeMux()
	mux.Handle(halyardv1connect.NewAdminHandler(admin{node}, handlerOptions(slog.Default())))
	mux.HandleFunc("GET "+milestone.Path, inPieces(milestone.ServeRecent))
	mux.HandleFunc("/debug/pprof/", inPieces(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", inPieces(pprof.Profile))
	mux.HandleFunc("/debug/pprof/trace", inPieces(pprof.Trace))
	return metered(maxAudits, 0, NewBound(0), mux)
}

func handlerOptions(logger *slog.Logger) connect.HandlerOption {
	return connect.WithHandlerOptions(
		// The meter refuses first, and with a code. This stops Connect from
		// believing a length prefix.
		connect.WithReadMaxBytes(2*maxRequestBytes),
		// No compression: hashes and signatures do not shrink, a validator has no
		// CPU to spare, and a small request must not be able to grow.
		connect.WithCompression("gzip", nil, nil),
		connect.WithCodec(protoCodec()),
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
		connect.WithInterceptors(translator{logger}),
	)
}
