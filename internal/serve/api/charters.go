package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/charter"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxEmptyBlocks is how many empty blocks GetCharters goes back past, for one whose header has the ledger's root.
const maxEmptyBlocks = 256

func (x *exchange) GetCharters(ctx context.Context, _ *connect.Request[pb.GetChartersRequest]) (*connect.Response[pb.GetChartersResponse], error) {
	if _, err := x.confirmCurrent(ctx); err != nil {
		return nil, err
	}
	state, height := x.node.Ledger()
	proof := state.ProveCharters()
	if proof == nil || height == 0 {
		return nil, refusal.Errorf(refusal.NotKept, "no block has recorded the charters yet: the first of protocol 2 that is not empty will")
	}
	// The ledger moves on a moment before the archive has its block.
	if err := x.archive.AwaitBlock(ctx, height); err != nil {
		return nil, err
	}
	return query(ctx, x, func() (*pb.GetChartersResponse, error) {
		record, err := x.lastWithHeader(height)
		if err != nil {
			return nil, err
		}
		return &pb.GetChartersResponse{
			Height: uint64(height), Charters: describeCharters(proof.Charters), Proof: proof.Append(nil),
			Block: renderer{genesis: x.genesis, leaves: true, proofs: true}.block(record),
		}, nil
	})
}

// lastWithHeader is the newest block up to a height that is not empty.
func (x *exchange) lastWithHeader(height unit.Height) (*archive.Record, error) {
	for back := range min(height, maxEmptyBlocks) {
		if record, err := x.committed(height - back); err != nil || !record.Empty() {
			return record, err
		}
	}
	return nil, refusal.Errorf(refusal.NotKept, "all recent blocks are empty, and prove nothing; ask again once trading resumes")
}

func describeCharters(charters charter.History) (all []*pb.Charter) {
	for n, c := range charters {
		described := &pb.Charter{Number: uint32(n), Height: uint64(c.Height), Protocol: uint32(charters.Protocol(charter.Number(n)))}
		if c.Decree != (unit.Hash{}) {
			described.Decree = c.Decree.String()
		}
		all = append(all, described)
	}
	return all
}
