package api

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxHandovers bounds a page. With 60 validators a handover has about 9 KB.
const maxHandovers = 64

// ListHandovers answers even while the node is catching up, since a handover proves itself and is never out of date.
func (x *exchange) ListHandovers(ctx context.Context, request *connect.Request[pb.ListHandoversRequest]) (*connect.Response[pb.ListHandoversResponse], error) {
	return query(ctx, x, func() (*pb.ListHandoversResponse, error) {
		history, next := x.node.Handovers(), unit.Height(request.Msg.FromHeight)
		response := new(pb.ListHandoversResponse)
		for i, h := range history.From(next) {
			if i == maxHandovers {
				response.NextHeight = uint64(next)
				break
			}
			response.Handovers = append(response.Handovers, h.Proto())
			next = history.At(next).Last + 1
		}
		return response, nil
	})
}
