package api

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func (x *exchange) ListLies(context.Context, *connect.Request[pb.ListLiesRequest]) (*connect.Response[pb.ListLiesResponse], error) {
	response := new(pb.ListLiesResponse)
	for _, c := range x.node.Evidence().Charges() {
		response.Lies = append(response.Lies, &pb.Lie{
			Validator: uint32(c.Validator), Kind: c.Kind.String(), Time: int64(c.Time), Detail: c.Detail, Count: c.Count,
		})
	}
	return connect.NewResponse(response), nil
}

func (x *exchange) GetEvidence(ctx context.Context, request *connect.Request[pb.GetEvidenceRequest]) (*connect.Response[pb.GetEvidenceResponse], error) {
	return query(ctx, x, func(context.Context) (*pb.GetEvidenceResponse, error) { // A proof may hold a whole block.
		evidence := x.node.Evidence()
		for _, c := range evidence.Charges() {
			if uint32(c.Validator) == request.Msg.Validator && c.Kind.String() == request.Msg.Kind {
				if lie, err := evidence.Proof(c.Validator, c.Kind); err == nil {
					return &pb.GetEvidenceResponse{Proof: lie.Proof}, nil
				}
			}
		}
		return nil, refusal.Errorf(refusal.NotKept, "this validator holds no such evidence; ListLies says what it has")
	})
}
