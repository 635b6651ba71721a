package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxHandovers bounds a page. With 60 validators a handover has about 9 KB.
const maxHandovers = 64

// ListHandovers answers even while the node is catching up, since a handover proves itself. Only the list's end can be out of date.
func (x *exchange) ListHandovers(ctx context.Context, request *connect.Request[pb.ListHandoversRequest]) (*connect.Response[pb.ListHandoversResponse], error) {
	isCurrent := x.isCurrent(ctx)
	return query(ctx, x, func(ctx context.Context) (*pb.ListHandoversResponse, error) {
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
		response.Incomplete = response.NextHeight == 0 && !isCurrent
		return response, nil
	})
}

// GetAncestry answers while the node is catching up too, and while the chain is halted.
func (x *exchange) GetAncestry(ctx context.Context, request *connect.Request[pb.GetAncestryRequest]) (*connect.Response[pb.GetAncestryResponse], error) {
	height, from := unit.Height(request.Msg.Height), unit.Height(request.Msg.FromHeight)
	if height == 0 || from != 0 && from <= height {
		return nil, refusal.Errorf(refusal.BadRequest, "height must be at least 1, and from_height above it or 0")
	}
	response, err := query(ctx, x, func(ctx context.Context) (*pb.GetAncestryResponse, error) {
		if from == 0 {
			newest, err := x.committed(ctx, max(x.archive.Height(), 1))
			if err != nil {
				return nil, err
			}
			return &pb.GetAncestryResponse{Headers: [][]byte{newest.Commit}}, nil
		}
		if from > x.archive.Height() {
			if _, err := x.committed(ctx, from); err != nil {
				return nil, err
			}
		}
		headers, err := x.archive.AncestryWithin(ctx, from, height)
		return &pb.GetAncestryResponse{Headers: headers}, err
	})
	voucher, canAsk := x.node.(Voucher)
	if _, isGone := errors.AsType[*archive.NotKeptError](err); isGone && canAsk && request.Msg.TakesVouched {
		if vouched := voucher.VouchedHash(ctx, height); vouched != nil { // It waits for peers, and so holds no turn.
			return connect.NewResponse(&pb.GetAncestryResponse{Vouched: vouched}), nil
		}
	}
	return response, err
}

// A Voucher is a Node that can ask the validators for their word.
type Voucher interface {
	// VouchedHash is an encoded block.Vouched in which a quorum gives the hash of a block, or nil.
	VouchedHash(context.Context, unit.Height) []byte
}
