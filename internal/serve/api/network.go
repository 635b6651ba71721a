package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// GetNetwork answers even while the validator is catching up or the chain has
// halted, since that is when it is most wanted.
func (x *exchange) GetNetwork(ctx context.Context, _ *connect.Request[pb.GetNetworkRequest]) (*connect.Response[pb.GetNetworkResponse], error) {
	return query(ctx, x, func(ctx context.Context) (*pb.GetNetworkResponse, error) {
		return describeNetwork(x.genesis, x.node.Status(), x.node.Network()), nil
	})
}

func describeNetwork(g *genesis.Genesis, status Status, view census.View) *pb.GetNetworkResponse {
	seats := view.Seats
	if seats == nil {
		seats = g.Validators
	}
	response := &pb.GetNetworkResponse{
		Validator: uint32(status.Validator), Height: uint64(status.Height), Clock: time.Now().UnixMicro(),
		BlockIntervalUs: view.BlockInterval().Microseconds(), FillsPerSecond: view.FillsPerSecond(), OutcomesPerSecond: view.OutcomesPerSecond,
		QuorumPower: seats.Quorum(), VotingPower: view.VotingPower(seats),
	}
	for _, record := range view.Blocks {
		response.Blocks, response.Proposer = append(response.Blocks, renderer{}.block(record)), uint32(record.Proposer)
	}
	for i, m := range view.Members {
		v := &pb.NetworkValidator{
			Index: uint32(i), Name: seats[i].Name, Region: seats[i].Region, Power: seats[i].Power,
			State: string(m.State), CaughtLying: m.Lied, PassedOver: m.PassedOver, Book: string(m.Agreement),
			Height: uint64(m.Height), Voting: m.Voting, Witnessing: m.Witnessing, Api: m.API, Version: m.Version,
			NewestProtocol: uint32(m.NewestProtocol),
		}
		if m.HasBook {
			v.BookHeight = uint64(m.BookHeight)
		}
		if !m.Heard.IsZero() {
			v.LastHeard = m.Heard.UnixMicro()
		}
		response.Validators = append(response.Validators, v)
	}
	return response
}
