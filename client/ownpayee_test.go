package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A familyNode is far away. It knows an owner of many subaccounts, the last of which has a trading key.
type familyNode struct {
	halyardv1connect.ExchangeClient
	owner, key unit.Address
}

func (n familyNode) GetAccount(ctx context.Context, r *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetAccountResponse], error) {
	time.Sleep(200 * time.Millisecond)
	account := &pb.GetAccountResponse{Height: 1, Owner: n.owner.String()}
	if r.Msg.Account == n.owner.Subaccount(recentTransfers).String() {
		account.Keys = []*pb.Key{{Address: n.key.String()}}
	}
	return connect.NewResponse(account), ctx.Err()
}

func (n familyNode) ListTransfers(context.Context, *connect.Request[pb.AccountHistoryRequest]) (*connect.Response[pb.ListTransfersResponse], error) {
	page := &pb.ListTransfersResponse{Coverage: &pb.Coverage{Height: 1}}
	for i := range uint16(recentTransfers) {
		page.Transfers = append(page.Transfers, &pb.Transfer{From: n.owner.String(), To: n.owner.Subaccount(i + 1).String()})
	}
	return connect.NewResponse(page), nil
}

func TestTheWithdrawalOfAnOwnerOfManySubaccountsIsCheckedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := familyNode{owner: unit.Address{1}, key: unit.Address{2}}
		c := must(New(Config{Genesis: ordinaryChain().genesis, Endpoints: []string{"http://127.0.0.1"}}))
		defer c.Close()
		c.conns[0].api = func() halyardv1connect.ExchangeClient { return node }
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // The command checks twice, and has 30 s in all.
		defer cancel()
		require.NoError(t, c.CheckWithdrawal(ctx, unit.Address{3}))
		require.ErrorContains(t, c.CheckWithdrawal(ctx, node.key), "one of your trading keys")
	})
}
