package api

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/halyard-exchange/halyard/internal/archive"
	"github.com/halyard-exchange/halyard/internal/census"
	"github.com/halyard-exchange/halyard/internal/conduct"
	"github.com/halyard-exchange/halyard/internal/gate"
	"github.com/halyard-exchange/halyard/internal/history"
	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/internal/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// validator is a network of one, with the real ledger, book and archive behind
// a real socket. It makes a block when the test says so.
type validator struct {
	evidence *conduct.Evidence
	t        testing.TB
	genesis  *genesis.Genesis
	disk     vfs.FS
	archive  *archive.Archive
	url      string
	stop     func()
	tune     func(*exchange, *http.Server)

	catchingUp, laneFull atomic.Bool
	bookLag              atomic.Int64
	nonce                atomic.Uint64

	mu      sync.Mutex
	state   *ledger.State
	height  unit.Height
	matcher *match.Matcher
	lane    []*envelope.Envelope
	index   *history.Index // nil unless a test opens one
	txs     map[unit.Height][][]byte
}

// start gives ana and ben $1,000,000, and poor $100. tune may be nil.
func start(t testing.TB, tune func(*exchange, *http.Server)) *validator {
	g := testkit.Genesis(1, 3, "ana", "ben")
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("poor"), Collateral: 100 * unit.USD})
	g.Rules.NonceBehind = 3600 * unit.Second // however slow the machine
	return startFrom(t, g, tune)
}

func startFrom(t testing.TB, g *genesis.Genesis, tune func(*exchange, *http.Server)) *validator {
	v := &validator{t: t, genesis: g, disk: vfs.NewMem(), tune: tune, matcher: match.New(g), txs: map[unit.Height][][]byte{}}
	var err error
	if v.evidence, err = conduct.OpenEvidence(t.TempDir(), len(g.Validators), slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	v.nonce.Store(uint64(time.Now().UnixMicro()))
	v.boot()
	return v
}

func (v *validator) History() *history.Index { return v.index }

func (v *validator) boot() {
	a := must(archive.Open("data", archive.Options{FS: v.disk}))
	state, height, err := a.LoadLedger(v.genesis)
	if err != nil {
		v.t.Fatal(err)
	}
	v.archive, v.state, v.height = a, state, height
	x := newExchange(v, a)
	server := NewServer(x.handler(slog.New(slog.DiscardHandler)))
	if v.tune != nil {
		v.tune(x, server)
	}
	v.url = serve(v.t, server)
	v.stop = func() { _ = errors.Join(server.Close(), a.Close()) }
	v.t.Cleanup(v.stop)
}

func (v *validator) restart() {
	v.stop()
	v.boot()
}

func serve(t testing.TB, server *http.Server) (url string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return "http://" + listener.Addr().String()
}

func (v *validator) Ledger() (*ledger.State, unit.Height) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.state, v.height
}

func (v *validator) CatchingUp() bool { return v.catchingUp.Load() }

func (v *validator) BookLag() time.Duration { return time.Duration(v.bookLag.Load()) }

func (v *validator) Admits(*envelope.Envelope) error {
	if v.laneFull.Load() {
		return refusal.Errorf(refusal.Overloaded, "the lane is full")
	}
	return nil
}

func (v *validator) Publish(envelopes ...*envelope.Envelope) error {
	if err := v.Admits(nil); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.lane = append(v.lane, envelopes...)
	return nil
}

func (v *validator) Network() census.View { return census.View{} }

func (v *validator) Evidence() *conduct.Evidence { return v.evidence }

func (v *validator) Status() Status {
	v.mu.Lock()
	defer v.mu.Unlock()
	return Status{Height: v.height, BookHeight: v.height, LedgerRoot: v.state.Root(), Book: v.matcher.Summary(), HasBook: true, Voting: true}
}

func (v *validator) Txs(h unit.Height) ([][]byte, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if txs, ok := v.txs[h]; ok {
		return txs, nil
	}
	return nil, errors.New("read /secret/path: input/output error")
}

func (v *validator) Depth(m unit.Market, levels int) (bids, asks []block.Level, h unit.Height, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.CatchingUp() {
		return nil, nil, 0, gate.ErrCatchingUp
	}
	bids, asks = v.matcher.Depth(m, levels)
	return bids, asks, v.height, nil
}

func (v *validator) OpenOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.matcher.OpenOrders(account), v.height, nil
}

func (v *validator) AuditBook(_ context.Context, h unit.Height) (unit.Hash, error) {
	if _, height := v.Ledger(); h < height {
		return unit.Hash{}, refusal.Errorf(refusal.BadRequest, "the book has passed it")
	}
	return unit.Hash{byte(h)}, nil
}

func (v *validator) takeLane() []*envelope.Envelope {
	v.mu.Lock()
	defer v.mu.Unlock()
	lane := v.lane
	v.lane = nil
	return lane
}

// commit makes a block of the lane.
func (v *validator) commit() *match.Result {
	lane := v.takeLane()
	v.mu.Lock()
	now := unit.TimeOf(time.Now())
	r := v.matcher.Run(v.state, match.Input{Height: v.height + 1, Time: now, Cut: v.state.Cut(), Reports: testkit.Reports(v.genesis, now), Envelopes: lane})
	v.matcher.Commit()
	v.mu.Unlock()
	v.archive.PublishBook(v.decide(r.Result), r.Statements, r.Terms, r.Depth)
	return r
}

// decide commits a block, which is empty if r is nil. The book does not follow.
func (v *validator) decide(r *ledger.Result) unit.Height {
	v.mu.Lock()
	defer v.mu.Unlock()
	previous := v.state
	var txs [][]byte
	var parent *ledger.State
	if v.index != nil { // made-up blocks have no body to take notes from
		parent = previous
	}
	if v.height++; r != nil {
		v.state, txs = r.State, testkit.Certify(v.genesis, r.Header, r.Body).Txs()
		v.txs[v.height] = txs
	}
	v.archive.PublishBlock(archive.Block{Height: v.height, Commit: signedHeader(v.height, txs), Txs: txs, Result: r, Parent: parent})
	if err := v.archive.Save(previous, v.state); err != nil {
		v.t.Error(err)
	}
	return v.height
}

// invent commits a block with made-up contents, for shapes that would take long to trade.
func (v *validator) invent(fills []block.Fill, statements []block.Statement, depth []block.Level) {
	state, height := v.Ledger()
	r := &ledger.Result{State: state, Fills: fills}
	r.Header = block.Header{
		Height: height + 1, Body: unit.Sum(r.Body.Append(nil)),
		Fills: block.ListOf(merkle.Of(fills)), Statements: block.ListOf(merkle.Of(statements)),
	}
	v.archive.PublishBook(v.decide(r), statements, nil, depth)
}

// signedHeader is what CometBFT would have made for a block with these transactions.
func signedHeader(height unit.Height, txs [][]byte) []byte {
	key := cmted25519.PrivKey(testkit.ValidatorKey(0))
	address := key.PubKey().Address()
	header := &cmt.Header{
		ChainID: testkit.ChainID, Height: int64(height), Time: testkit.Start, DataHash: cmt.ToTxs(txs).Hash(), ProposerAddress: address,
		ValidatorsHash: cmt.NewValidatorSet([]*cmt.Validator{cmt.NewValidator(key.PubKey(), 1)}).Hash(),
	}
	header.Version.Block = version.BlockProtocol
	id := cmt.BlockID{Hash: header.Hash(), PartSetHeader: cmt.PartSetHeader{Total: 1, Hash: header.Hash()}}
	vote := &cmt.Vote{Type: cmtproto.PrecommitType, Height: header.Height, BlockID: id, Timestamp: testkit.Start, ValidatorAddress: address}
	vote.Signature = must(key.Sign(cmt.VoteSignBytes(testkit.ChainID, vote.ToProto())))
	commit := &cmt.Commit{Height: header.Height, BlockID: id, Signatures: []cmt.CommitSig{vote.CommitSig()}}
	return must((&cmt.SignedHeader{Header: header, Commit: commit}).ToProto().Marshal())
}

func (v *validator) sign(name string, actions ...envelope.Action) *envelope.Envelope {
	n := uint64(len(actions))
	return testkit.Sign(testkit.Key(name), unit.ID(v.nonce.Add(n)-n), actions...)
}

func order(side unit.Side, size unit.Lots, price unit.Ticks) envelope.Action {
	return testkit.Place(envelope.Order{Side: side, Size: size, Price: price, Expiry: 1000})
}

var cancelAll = envelope.Action{Kind: envelope.CancelAll}

// client speaks gRPC, unless options say otherwise.
func (v *validator) client(options ...connect.ClientOption) halyardv1connect.ExchangeClient {
	if len(options) == 0 {
		options = append(options, connect.WithGRPC())
	}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	v.t.Cleanup(transport.CloseIdleConnections)
	return halyardv1connect.NewExchangeClient(&http.Client{Transport: transport}, v.url, options...)
}

// submit gives each envelope's refusal code, or "received".
func submit(t testing.TB, c halyardv1connect.ExchangeClient, envelopes ...[]byte) string {
	t.Helper()
	return verdicts(call(t, c.Submit, &pb.SubmitRequest{Envelopes: envelopes}))
}

func verdicts(response *pb.SubmitResponse) string {
	var codes []string
	for _, r := range response.Receipts {
		switch code, _ := refusal.Parse(r.GetRefusal().GetCode()); {
		case r.Received && r.Refusal == nil:
			codes = append(codes, "received")
		case !r.Received && code != refusal.None && r.Refusal.Detail != "" && r.Refusal.Retryable == code.Retryable():
			codes = append(codes, code.String())
		default:
			codes = append(codes, "BAD RECEIPT "+r.String())
		}
	}
	return strings.Join(codes, " ")
}

func call[Q, R any](t testing.TB, method func(context.Context, *connect.Request[Q]) (*connect.Response[R], error), request *Q) *R {
	t.Helper()
	response, err := method(t.Context(), connect.NewRequest(request))
	if err != nil {
		t.Fatal(err)
	}
	return response.Msg
}

func failure[Q, R any](t testing.TB, method func(context.Context, *connect.Request[Q]) (*connect.Response[R], error), request *Q) error {
	_, err := method(t.Context(), connect.NewRequest(request))
	return err
}

// refusalIn is the detail that an error carries, or nil.
func refusalIn(err error) *pb.Refusal {
	if e, ok := errors.AsType[*connect.Error](err); ok && len(e.Details()) == 1 {
		if r := must(e.Details()[0].Value()).(*pb.Refusal); strings.HasPrefix(e.Message(), r.Code+": ") {
			return r
		}
	}
	return nil
}

func flip(raw []byte, i int) []byte {
	raw = bytes.Clone(raw)
	raw[i] ^= 1
	return raw
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
