package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxEmptyBlocks is how many empty blocks GetCharters goes back past, for one whose header has the ledger's root.
const maxEmptyBlocks = 256

func (x *exchange) GetCharters(ctx context.Context, request *connect.Request[pb.GetChartersRequest]) (*connect.Response[pb.GetChartersResponse], error) {
	if !request.Msg.Unconfirmed {
		if _, err := x.confirmCurrent(ctx); err != nil {
			return nil, err
		}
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
	return query(ctx, x, func(ctx context.Context) (*pb.GetChartersResponse, error) {
		record, err := x.lastWithHeader(ctx, height)
		if err != nil {
			return nil, err
		}
		response := &pb.GetChartersResponse{
			Height: uint64(height), Charters: describeCharters(state.Charters()), Proof: proof.Append(nil),
			Block: renderer{charters: x.charters, leaves: true, proofs: true}.block(record),
		}
		if bridge := state.ProveToBridge(); bridge != nil {
			response.BridgeProof = bridge.Append(nil)
		}
		return response, nil
	})
}

// lastWithHeader is the newest block up to a height that is not empty.
func (x *exchange) lastWithHeader(ctx context.Context, height unit.Height) (*archive.Record, error) {
	for back := range min(height, maxEmptyBlocks) {
		if record, err := x.committed(ctx, height-back); err != nil || !record.Empty() {
			return record, err
		}
	}
	return nil, refusal.Errorf(refusal.NotKept, "all recent blocks are empty, and prove nothing; ask again once trading resumes")
}

func describeCharters(charters charter.History) (all []*pb.Charter) {
	for n, c := range charters {
		described := &pb.Charter{Number: uint32(n), Height: uint64(c.Height), Protocol: uint32(charters.Protocol(charter.Number(n)))}
		described.Changes = charters.Describe(charter.Number(n))
		if c.Decree != (unit.Hash{}) {
			described.Decree = c.Decree.String()
		}
		all = append(all, described)
	}
	return all
}

// terms are the newest, whose markets' names, ticks and lots are right for every height.
func (x *exchange) terms() *genesis.Genesis { return x.charters().Newest() }

func (x *exchange) charters() charter.History {
	state, _ := x.node.Ledger()
	return state.Charters()
}

func settlementPrice(m *genesis.Market) string {
	if !m.IsSettled() {
		return ""
	}
	return m.FormatPrice(m.Settlement)
}

func describeScheduled(m *genesis.Market, now unit.Time) (all []*pb.ScheduledMargins) {
	for _, ms := range m.AsOf(now).Scheduled {
		all = append(all, &pb.ScheduledMargins{
			From: int64(ms.From), InitialMargin: ms.InitialMargin.String(), MaintenanceMargin: ms.MaintenanceMargin.String(),
			MinMargin: ms.MinMargin.String(), Tiers: describeTiers(new(m.With(ms))),
		})
	}
	return all
}
