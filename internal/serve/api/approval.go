package api

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (x *exchange) GetApproval(ctx context.Context, request *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetApprovalResponse], error) {
	address, err := parseAddress(request.Msg.Account)
	if err != nil {
		return nil, err
	}
	return queryNow(ctx, x, func(context.Context) (*pb.GetApprovalResponse, error) {
		state, height := x.node.Ledger()
		approval := state.ApprovalOf(address)
		response := &pb.GetApprovalResponse{Height: uint64(height), Used: approval.Used, Freed: approval.Freed}
		if approval.Holder != (unit.Address{}) {
			response.Holder = approval.Holder.String()
		}
		return response, nil
	})
}
