package api

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestChartersAreProvedByTheNewestBlockWithAHeader(t *testing.T) {
	v := start(t, nil)
	v.Commit()
	empty := v.Apply(nil)
	outsider := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{v.url}}))
	defer outsider.Close()

	charters, asOf, err := outsider.Charters(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the height of the proof", asOf.Height, empty-1)
	equal(t, "the protocol", charters.ProtocolAt(empty), genesis.Newest)
	proof := call(t, v.client().GetCharters, &pb.GetChartersRequest{}).Proof
	for i := range proof {
		if _, err := asOf.Charters(flip(proof, i)); !errors.Is(err, client.ErrBadProof) {
			t.Fatalf("a proof with byte %d changed: %v", i, err)
		}
	}
}

func TestTheEpochIsProvedWithTheCharters(t *testing.T) {
	v := start(t, nil)
	v.Commit()
	v.Pass(genesis.EpochGap + unit.Second)
	first := v.Commit()
	v.Commit()
	outsider := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{v.url}}))
	defer outsider.Close()

	_, epoch, _, err := outsider.ChartersAndEpoch(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the epoch", epoch, first.Header.Time)
}

func TestAClientsTermsHaveOverriddenMarginsOnlyIfTheyBegan(t *testing.T) {
	const day = 24 * 3600 * unit.Second
	for decreedAfter, want := range map[unit.Time]unit.Decimal{0: 25_000, 3 * day: 40_000} {
		v := startWithOperators(t)
		present := v.Genesis.Markets[0].Margins()
		rise := present
		rise.From, rise.MaintenanceMargin = unit.TimeOf(time.Now())+2*day, 40_000
		v.Enact(charter.Amendment{Margins: charter.MarginChanges{charter.ChangeMargins("M0", rise)}})
		v.Pass(decreedAfter)
		state, _ := v.Ledger()
		decree := testkit.Amend(state.Charters(), charter.Amendment{Margins: charter.MarginChanges{charter.ChangeMargins("M0", present)}})
		sent := testkit.Sign(testkit.Key("clerk"), unit.ID(unit.TimeOf(time.Now())+decreedAfter), testkit.Enact(decree))
		equal(t, "whether the decree commits", v.Commit(sent).Body.Decree != nil, true)
		v.Pass(3 * day)
		v.Commit()

		outsider := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{v.url}}))
		defer outsider.Close()
		equal(t, "the client's margin", must(outsider.Terms(t.Context())).Markets[0].MaintenanceMargin, want)
		equal(t, "the node's", call(t, v.client().GetMarkets, &pb.GetMarketsRequest{}).Markets[0].MaintenanceMargin, want.String())

		ofJumped := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{serveWithoutOldBlocks(t, v)}}))
		defer ofJumped.Close()
		terms, err := ofJumped.Terms(t.Context())
		if err != nil {
			t.Fatalf("at a node that lacks the decree's block: %v", err)
		}
		equal(t, "the margin at a node that lacks the decree's block", terms.Markets[0].MaintenanceMargin, want)
	}
}

// serveWithoutOldBlocks serves v as a node that has just jumped would.
func serveWithoutOldBlocks(t *testing.T, v *validator) (url string) {
	whole := v.server.Handler
	return serve(t, NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == halyardv1connect.ExchangeGetBlockProcedure {
			_ = connect.NewErrorWriter().Write(w, r, connectError(&pb.Refusal{Code: refusal.NotKept.String()}))
			return
		}
		whole.ServeHTTP(w, r)
	})))
}

// Bug 3928.
func TestAClientProvesTheRefundsPastALiar(t *testing.T) {
	v := start(t, nil)
	var want []block.Refund
	for number := range uint64(3) {
		want = append(want, block.Refund{Number: 9 - number, Amount: 10*unit.USD + 1})
		v.Commit(testkit.Sign(testkit.Key("courier"), unit.ID(unit.TimeOf(time.Now())), testkit.Deposit(9-number, block.RefundAccount, 10*unit.USD+1)))
	}
	honest := call(t, v.client().ListRefunds, &pb.ListRefundsRequest{}).Refunds
	for name, lie := range map[string][]*pb.Refund{"none": nil, "one twice": {honest[0], honest[0], honest[2]}} {
		mux := http.NewServeMux()
		mux.Handle("/", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(must(url.Parse(v.url))) }})
		mux.Handle(halyardv1connect.ExchangeListRefundsProcedure, connect.NewUnaryHandler(halyardv1connect.ExchangeListRefundsProcedure,
			func(context.Context, *connect.Request[pb.ListRefundsRequest]) (*connect.Response[pb.ListRefundsResponse], error) {
				return connect.NewResponse(&pb.ListRefundsResponse{Refunds: lie}), nil
			}))
		liar := httptest.NewUnstartedServer(mux)
		liar.Config.Protocols = new(http.Protocols)
		liar.Config.Protocols.SetUnencryptedHTTP2(true)
		liar.Start()
		outsider := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{liar.URL, v.url}}))
		if got, err := outsider.Refunds(t.Context()); !slices.Equal(got, want) {
			t.Errorf("beside a liar that lists %s, the refunds are %v: %v", name, got, err)
		}
		outsider.Close()
		liar.Close()
	}
}
