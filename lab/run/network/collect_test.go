package network

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// A lateExchange says catching_up to its first few questions, and then answers.
type lateExchange struct {
	halyardv1connect.UnimplementedExchangeHandler
	refusalsLeft atomic.Int64
}

func (x *lateExchange) refuse() error {
	if x.refusalsLeft.Add(-1) < 0 {
		return nil
	}
	detail, err := connect.NewErrorDetail(&halyardv1.Refusal{Code: refusal.CatchingUp.String()})
	if err != nil {
		return err
	}
	refused := connect.NewError(connect.CodeUnavailable, errors.New("behind"))
	refused.AddDetail(detail)
	return refused
}

func (x *lateExchange) ListLies(context.Context, *connect.Request[halyardv1.ListLiesRequest]) (*connect.Response[halyardv1.ListLiesResponse], error) {
	return connect.NewResponse(&halyardv1.ListLiesResponse{}), x.refuse()
}

// StreamOutcomes gives one block's outcomes, and then refuses to go on.
func (x *lateExchange) StreamOutcomes(_ context.Context, q *connect.Request[halyardv1.OutcomesRequest], stream *connect.ServerStream[halyardv1.OutcomesPage]) error {
	for height := q.Msg.From.Height; height <= 2; height++ {
		if height == 2 {
			if err := x.refuse(); err != nil {
				return err
			}
		}
		page := &halyardv1.OutcomesPage{Height: height, Next: &halyardv1.Cursor{Height: height + 1}}
		if err := stream.Send(page); err != nil {
			return err
		}
	}
	return nil
}

func lateValidator(t *testing.T, refusals int64) *validator {
	exchange := new(lateExchange)
	exchange.refusalsLeft.Store(refusals)
	_, handler := halyardv1connect.NewExchangeHandler(exchange)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &validator{api: halyardv1connect.NewExchangeClient(http.DefaultClient, server.URL)}
}

func TestAValidatorThatIsCatchingUpIsAskedAgain(t *testing.T) {
	dir := t.TempDir()
	if err := record.ClearNetwork(dir); err != nil {
		t.Fatal(err)
	}
	blocks := make([]record.ServedBlock, 2)
	err := lateValidator(t, 2).collectOutcomes(t.Context(), dir, blocks, time.Minute)
	if err != nil || blocks[1].Statements == record.NotKept {
		t.Errorf("the outcomes of a validator that was late are %q, with %v", blocks[1].Statements, err)
	}
	if err := lateValidator(t, 2).collectLies(t.Context(), new(record.Served)); err != nil {
		t.Errorf("the lies of a validator that was late: %v", err)
	}
	if err := lateValidator(t, 1<<40).collectOutcomes(t.Context(), dir, blocks, 0); !catchingUp(err) {
		t.Errorf("a validator that never catches up gives %v", err)
	}
}

// A distantExchange takes a second over each account, as a validator may whose quorum is far away and busy.
type distantExchange struct {
	halyardv1connect.UnimplementedExchangeHandler
}

func (distantExchange) GetMarkets(context.Context, *connect.Request[halyardv1.GetMarketsRequest]) (*connect.Response[halyardv1.GetMarketsResponse], error) {
	return connect.NewResponse(&halyardv1.GetMarketsResponse{}), nil
}

func (distantExchange) GetAccount(ctx context.Context, _ *connect.Request[halyardv1.GetAccountRequest]) (*connect.Response[halyardv1.GetAccountResponse], error) {
	return connect.NewResponse(&halyardv1.GetAccountResponse{Height: 1}), watch.Sleep(ctx, time.Second)
}

func distantValidator(t *testing.T) *validator {
	_, handler := halyardv1connect.NewExchangeHandler(distantExchange{})
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &validator{api: halyardv1connect.NewExchangeClient(newClient(), server.URL)}
}

func TestAccountsAreCollectedSoonThoughEachAnswerWaitsForAQuorum(t *testing.T) {
	const accounts = 1000 // a twentieth of the design peak's
	n := &Network{Config: Config{Dir: t.TempDir(), Genesis: &genesis.Genesis{Accounts: make([]genesis.Account, accounts)}}}
	if err := record.ClearNetwork(n.Dir); err != nil {
		t.Fatal(err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := n.collectAccounts(ctx, []*validator{distantValidator(t)}); err != nil {
		t.Fatal(err)
	}
	collected, err := record.ReadAccounts(n.Dir)
	if err != nil || len(collected) != accounts {
		t.Errorf("the record has %d accounts of %d, with %v", len(collected), accounts, err)
	}
}

func TestAccountsAreSampledAsOftenThoughEachAnswerWaitsForAQuorum(t *testing.T) {
	const seconds = 6
	w, err := workload.Parse(fmt.Appendf(nil, "phase = [{duration_s = %d}]", seconds), workload.Overrides{Scale: 0.001, Validators: 4})
	if err != nil {
		t.Fatal(err)
	}
	v := distantValidator(t)
	n := &Network{Config: Config{Workload: w}, validators: []*validator{v}}
	if err := n.sampleAccounts(t.Context(), time.Now()); err != nil {
		t.Fatal(err)
	}
	if len(v.accountSamples) <= seconds {
		t.Errorf("%d accounts were sampled in %d s, as if each question waited for the last", len(v.accountSamples), seconds)
	}
}

// A crowdedExchange has blocks with more fills than it gives in one answer.
type crowdedExchange struct {
	halyardv1connect.UnimplementedExchangeHandler
	fills uint32
}

func (x crowdedExchange) GetBlock(_ context.Context, q *connect.Request[halyardv1.GetBlockRequest]) (*connect.Response[halyardv1.GetBlockResponse], error) {
	if q.Msg.Limit == 0 {
		refused := connect.NewError(connect.CodeResourceExhausted, errors.New("too many fills"))
		detail, err := connect.NewErrorDetail(&halyardv1.Refusal{Code: refusal.TooLarge.String()})
		refused.AddDetail(detail)
		return nil, errors.Join(refused, err)
	}
	page, end := new(halyardv1.GetBlockResponse), min(q.Msg.FromSequence+q.Msg.Limit, x.fills)
	for i := q.Msg.FromSequence; i < end; i++ {
		page.FillLeaves = append(page.FillLeaves, &halyardv1.Leaf{Index: i})
	}
	page.NextSequence = end % x.fills
	return connect.NewResponse(page), nil
}

func TestABlockWithVeryManyFillsIsCollectedWhole(t *testing.T) {
	const fills = 2*fillsPerPage + 1
	_, handler := halyardv1connect.NewExchangeHandler(crowdedExchange{fills: fills})
	server := httptest.NewServer(handler)
	defer server.Close()
	v := &validator{api: halyardv1connect.NewExchangeClient(http.DefaultClient, server.URL)}
	b, err := v.wholeBlock(t.Context(), 1, true)
	if err != nil || len(b.FillLeaves) != fills || b.FillLeaves[fills-1].Index != fills-1 {
		t.Errorf("%d fills of %d, with %v", len(b.GetFillLeaves()), fills, err)
	}
}

func TestADiskWithNoDataCanBeDamaged(t *testing.T) {
	var v validator
	v.home.Dir = filepath.Join(t.TempDir(), "home")
	if err := v.inflict(garbled); err != nil {
		t.Error(err)
	}
}
