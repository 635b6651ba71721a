package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxAccountStreams bounds the accounts that are valued after every block.
const maxAccountStreams = 1024

var errTooManyAccountStreams = refusal.Errorf(refusal.Overloaded,
	"a node serves %d streams of accounts, and %d to one address; try another", maxAccountStreams, maxAccountStreams/shares)

// StreamAccount sends states, each of which replaces the last. So a slow reader gets fewer, and none waits for it.
func (x *exchange) StreamAccount(ctx context.Context, request *connect.Request[pb.GetAccountRequest], stream *connect.ServerStream[pb.AccountUpdate]) error {
	address, err := parseAddress(request.Msg.Account)
	if err != nil {
		return err
	}
	streams := x.accountStreams.ShareOf(ctx)
	if !streams.TryAcquire(1) {
		return errTooManyAccountStreams
	}
	defer streams.Release(1)
	if _, err := x.confirmCurrent(ctx); err != nil {
		return err
	}
	call := prolong(ctx, x.stallTimeout)
	call.release(call.claim())
	for !x.node.CatchingUp() {
		var shown unit.Height
		err := sendRendered(ctx, x, call, stream, func() (*pb.AccountUpdate, error) {
			account, err := x.account(address)
			if err != nil {
				return nil, err
			}
			shown = unit.Height(account.Height)
			rate, err := x.rate(address)
			return &pb.AccountUpdate{Account: account, Rate: rate}, err
		})
		if err != nil {
			return err
		}
		if err := x.archive.AwaitBlock(ctx, shown+1); err != nil {
			return err
		}
	}
	return gate.ErrCatchingUp
}

func (x *exchange) GetRate(ctx context.Context, request *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.Rate], error) {
	address, err := parseAddress(request.Msg.Account)
	if err != nil {
		return nil, err
	}
	return queryNow(ctx, x, func(ctx context.Context) (*pb.Rate, error) { return x.rate(address) })
}

func (x *exchange) rate(address unit.Address) (*pb.Rate, error) {
	state, height := x.node.Ledger()
	left, exists := x.gate.RateLeft(state, address)
	if !exists {
		return nil, noSuchAccount(address, height)
	}
	return &pb.Rate{
		Height: uint64(height), ActionsPerSecond: uint32(left.PerSecond), MaxActions: uint32(left.MaxActions),
		ActionsLeft: uint32(left.Actions), CancelsLeft: uint32(left.Cancels), ClosesLeft: uint32(left.Closes),
	}, nil
}
