package api

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// refundsPerPage come to about 100 kB.
const refundsPerPage = 4096

func (x *exchange) ListRefunds(ctx context.Context, request *connect.Request[pb.ListRefundsRequest]) (*connect.Response[pb.ListRefundsResponse], error) {
	return query(ctx, x, func(context.Context) (*pb.ListRefundsResponse, error) {
		state, _ := x.node.Ledger()
		response := new(pb.ListRefundsResponse)
		for refund := range state.Refunds(request.Msg.Skip) {
			response.Refunds = append(response.Refunds, &pb.Refund{Number: refund.Number, Amount: refund.Amount.String()})
			if len(response.Refunds) == refundsPerPage {
				break
			}
		}
		return response, nil
	})
}
