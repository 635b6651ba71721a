package bridge

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func programAmong[Node halyardv1connect.ExchangeHandler](t *testing.T, nodes ...Node) *program {
	p, g := new(program), testkit.Genesis(4, 1)
	for _, n := range nodes {
		c, err := NewLedger(client.Config{Genesis: g, Endpoints: []string{serve(t, n)}, Patience: time.Minute})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		p.validators = append(p.validators, c)
	}
	return p
}

// A refundingNode's traders own $1,900. It makes two blocks before each answer about the present, and each block credits $1,000
// to the refund account. Its history has one transfer to a page.
type refundingNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	height       atomic.Uint64
	trailsOnce   atomic.Bool
	hasNoHistory bool
}

func (n *refundingNode) GetMarkets(context.Context, *connect.Request[pb.GetMarketsRequest]) (*connect.Response[pb.GetMarketsResponse], error) {
	height := n.height.Add(2)
	return connect.NewResponse(&pb.GetMarketsResponse{Height: height, Custody: strconv.FormatUint(1900+1000*height, 10)}), nil
}

func (n *refundingNode) GetAccount(context.Context, *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetAccountResponse], error) {
	height := n.height.Add(2)
	return connect.NewResponse(&pb.GetAccountResponse{Height: height, Equity: strconv.FormatUint(1000*height, 10)}), nil
}

func (n *refundingNode) ListTransfers(_ context.Context, r *connect.Request[pb.AccountHistoryRequest]) (*connect.Response[pb.ListTransfersResponse], error) {
	if n.hasNoHistory {
		return nil, errors.New("the history is out of order")
	}
	indexed := n.height.Load()
	if n.trailsOnce.Swap(false) {
		indexed = 1
	}
	height := indexed
	if after := r.Msg.Range.After; len(after) > 0 {
		height = uint64(after[0]) - 1
	}
	return connect.NewResponse(&pb.ListTransfersResponse{
		Transfers: []*pb.Transfer{{Height: height, Kind: "deposit", Amount: "1000"}},
		Coverage:  &pb.Coverage{Height: indexed, Next: []byte{byte(height)}},
	}), nil
}

func TestCreditsToTheRefundAccountDuringAReadingDoNotChangeTheTotal(t *testing.T) {
	for _, trails := range []bool{false, true} {
		n := new(refundingNode)
		n.trailsOnce.Store(trails)
		total, err := ownedAt(t.Context(), programAmong(t, n).validators[0], time.Minute)
		require.NoError(t, err)
		require.Equal(t, 1900*unit.USD, total)
	}
}

func TestRefundsThatHistoryDoesNotShowCountAsOwed(t *testing.T) {
	total, err := programAmong(t, &refundingNode{hasNoHistory: true}).ownedOnLedger(t.Context())
	require.NoError(t, err)
	require.Equal(t, 3900*unit.USD, total)
}

func TestAMinorityOfLiarsNeverWinsAReadingWhileTheBackingIsInDoubt(t *testing.T) {
	p := programAmong(t, slices.Repeat([]totalNode{{custody: "500"}, {custody: "1"}}, 8)[:15]...)
	for _, past := range []string{"", "c", "ccs", "ccsc"} { // readings, short or covered
		p.shortage = shortage{}
		for i, reading := range past {
			at := time.Unix(int64(i), 0)
			p.shortage.noteBlock(at, reading == 's')
			p.shortage.note(at, reading == 's', time.Hour)
		}
		for range 10 {
			total, err := p.ownedOnLedger(t.Context())
			require.NoError(t, err)
			require.Equal(t, 500*unit.USD, total, "after %q", past)
		}
	}
}
