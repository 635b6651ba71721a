package bridge

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// A refusingNode refuses one deposit with its code.
type refusingNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	code refusal.Code
}

func (n refusingNode) Submit(context.Context, *connect.Request[pb.SubmitRequest]) (*connect.Response[pb.SubmitResponse], error) {
	refused := &pb.Refusal{Code: n.code.String()}
	return connect.NewResponse(&pb.SubmitResponse{Receipts: []*pb.Receipt{{Refusal: refused}}}), nil
}

func TestOneLiarHidesNoUncreditedDepositFromTheAudit(t *testing.T) {
	liar, honest, busy := refusingNode{code: refusal.Replayed}, refusingNode{code: refusal.BadDeposit}, refusingNode{code: refusal.Overloaded}
	uncredited, err := programAmong(t, busy, liar, honest, honest, honest).neverCredited(t.Context(), []uint64{7})
	require.NoError(t, err)
	require.Equal(t, []uint64{7}, uncredited)

	_, err = programAmong(t, busy, liar, busy, busy).neverCredited(t.Context(), []uint64{7})
	require.ErrorContains(t, err, "too few validators agree")
}
