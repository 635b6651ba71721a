package api

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// admin implements the Admin service.
type admin struct{ node Node }

func (a admin) AuditBook(ctx context.Context, request *connect.Request[pb.AuditBookRequest]) (*connect.Response[pb.AuditBookResponse], error) {
	prolong(ctx, stallTimeout)
	hash, err := a.node.AuditBook(ctx, unit.Height(request.Msg.Height))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.AuditBookResponse{Height: request.Msg.Height, Hash: hash.String()}), nil
}
