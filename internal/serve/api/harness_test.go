package api

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// validator is a network of one behind a real socket.
type validator struct {
	*solo.Chain
	evidence *conduct.Evidence
	t        testing.TB
	url      string
	server   *http.Server
	tune     func(*exchange, *http.Server)
	nonce    atomic.Uint64

	handovers *handover.History
}

// start gives ana and ben $1,000,000, and poor $100. tune may be nil.
func start(t testing.TB, tune func(*exchange, *http.Server)) *validator {
	g := testkit.Genesis(1, 3, "ana", "ben")
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("poor"), Collateral: 100 * unit.USD})
	g.Rules.NonceBehind = 3600 * unit.Second // however slow the machine
	return startFrom(t, g, tune)
}

func startFrom(t testing.TB, g *genesis.Genesis, tune func(*exchange, *http.Server)) *validator {
	v := &validator{Chain: solo.New(t, g), t: t, tune: tune, handovers: handover.Founding(g)}
	var err error
	if v.evidence, err = conduct.OpenEvidence(t.TempDir(), len(g.Validators), slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	v.nonce.Store(uint64(time.Now().UnixMicro()))
	v.boot()
	return v
}

func (v *validator) boot() {
	x := newExchange(v, v.Archive)
	x.maxBacklog = time.Hour // however slow the machine
	v.server = NewServer(x.handler(slog.New(slog.DiscardHandler)))
	if v.tune != nil {
		v.tune(x, v.server)
	}
	v.url = serve(v.t, v.server)
}

func (v *validator) restart() {
	_ = v.server.Close()
	v.Restart()
	v.boot()
}

func serve(t testing.TB, server *http.Server) (url string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return "http://" + listener.Addr().String()
}

func (v *validator) Network() census.View { return census.View{} }

func (v *validator) Evidence() *conduct.Evidence { return v.evidence }

func (v *validator) Handovers() *handover.History { return v.handovers }

func (v *validator) Status() Status {
	state, height := v.Ledger()
	return Status{Height: height, BookHeight: height, LedgerRoot: state.Root(), Book: v.Book(), HasBook: true, Voting: true}
}

func (v *validator) AuditBook(_ context.Context, h unit.Height) (unit.Hash, error) {
	if _, height := v.Ledger(); h < height {
		return unit.Hash{}, refusal.Errorf(refusal.BadRequest, "the book has passed it")
	}
	return unit.Hash{byte(h)}, nil
}

// invent commits a block with made-up contents, for shapes that would take long to trade.
func (v *validator) invent(fills []block.Fill, statements []block.Statement, depth []block.Level) {
	state, height := v.Ledger()
	r := &ledger.Result{State: state, Fills: fills}
	r.Header = block.Header{
		Height: height + 1, Body: unit.Sum(r.Body.Append(nil)),
		Fills: block.ListOf(merkle.Of(fills)), Statements: block.ListOf(merkle.Of(statements)),
	}
	v.Archive.PublishBook(v.Apply(r), statements, nil, depth)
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
