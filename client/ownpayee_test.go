package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A blocklessNode gives no blocks.
type blocklessNode struct {
	halyardv1connect.ExchangeClient
}

func (blocklessNode) GetBlock(context.Context, *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	return nil, notKept(1)
}

// A familyNode is far away. It knows an owner of many subaccounts, the last of which has a trading key.
type familyNode struct {
	blocklessNode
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

// A keysNode answers each query about an account with the keys that it is then given, and has no history.
type keysNode struct {
	halyardv1connect.ExchangeClient
	keys func() []*pb.Key
}

func (n keysNode) GetAccount(context.Context, *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetAccountResponse], error) {
	return connect.NewResponse(&pb.GetAccountResponse{Height: 1, Owner: trader.String(), Keys: n.keys()}), nil
}

func (n keysNode) ListTransfers(context.Context, *connect.Request[pb.AccountHistoryRequest]) (*connect.Response[pb.ListTransfersResponse], error) {
	return connect.NewResponse(&pb.ListTransfersResponse{Coverage: &pb.Coverage{Height: 1}}), nil
}

func (c *Client) answerWithKeys(keys func() []*pb.Key) {
	node := keysNode{c.conns[0].API(), keys}
	c.conns[0].api = func() halyardv1connect.ExchangeClient { return node }
}

func TestACancelDoesNotWaitForTheCheckOfAWithdrawalBesideIt(t *testing.T) {
	key, wallet := unit.Address{2}, unit.Address{3}
	for _, payee := range []unit.Address{wallet, key} {
		v := &validator{chain: ordinaryChain()}
		c, ctx := connectTo(t, patient, v), deadline(t)
		c.answerWithKeys(func() []*pb.Key {
			select {
			case e := <-v.received:
				require.Equal(t, []envelope.Action{CancelAll()}, e.Actions)
			case <-ctx.Done():
				t.Fatal("the cancel waits for the check")
			}
			return []*pb.Key{{Address: key.String()}}
		})
		actions := []envelope.Action{Withdraw(unit.USD, payee.String()), CancelAll(), Transfer(low, 1), DepositInVault(low, 5*unit.USD)}
		tickets, err := c.Send(ctx, actions...)
		for i, action := range actions {
			require.Equal(t, action.Kind, tickets[i].Action.Kind)
		}
		if payee == wallet {
			require.NoError(t, err)
			require.Len(t, (<-v.received).Actions, 3, "the payments stay together")
			continue
		}
		require.ErrorIs(t, err, ErrUnknownOutcome)
		require.Empty(t, v.received)
		_, err = tickets[0].Wait(ctx)
		require.Equal(t, refusal.Malformed, refusal.CodeOf(err))
	}
}

func TestWithdrawalsThatAreCheckedTogetherShareQueriesAndMissNoNewKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := must(New(Config{Genesis: ordinaryChain().genesis, Endpoints: []string{"http://127.0.0.1"}, Key: traderKey}))
		defer c.Close()
		key := unit.Address{2}
		var queries atomic.Int64
		c.answerWithKeys(func() []*pb.Key {
			defer time.Sleep(time.Second)
			if queries.Add(1) == 1 {
				return nil // The key is granted while this answer is on its way.
			}
			return []*pb.Key{{Address: key.String()}}
		})
		var checks sync.WaitGroup
		var refused atomic.Int64
		for range 40 {
			checks.Go(func() {
				if refusal.CodeOf(c.CheckWithdrawal(t.Context(), key)) == refusal.Malformed {
					refused.Add(1)
				}
			})
			synctest.Wait()
		}
		checks.Wait()
		require.EqualValues(t, 39, refused.Load())
		require.EqualValues(t, 2, queries.Load())
	})
}

func TestNoWithdrawalGoesToAKeyThatItsOwnCallGrantsOrRevokes(t *testing.T) {
	key, v := unit.Address{2}, &validator{chain: ordinaryChain()}
	c := connectTo(t, patient, v)
	c.answerWithKeys(func() []*pb.Key { return nil })
	for _, action := range []envelope.Action{GrantKey(key, time.Now().Add(time.Hour)), RevokeKey(key)} {
		_, err := c.Send(deadline(t), action, Withdraw(unit.USD, key.String()))
		require.ErrorContains(t, err, "one of your trading keys")
		require.Empty(t, v.received)
	}
}

// A forgetfulNode has a history that names no subaccount. Its ledger has one with a trading key.
type forgetfulNode struct {
	familyNode
	coverage *pb.Coverage // or nil, if the history fails
	isOld    bool
}

func (n forgetfulNode) GetAccount(ctx context.Context, r *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetAccountResponse], error) {
	account, err := n.familyNode.GetAccount(ctx, r)
	if r.Msg.WithKeyedSubaccounts && !n.isOld {
		account.Msg.KeyedSubaccounts = &pb.Subaccounts{Addresses: []string{n.owner.Subaccount(recentTransfers).String()}}
	}
	return account, err
}

func (n forgetfulNode) ListTransfers(context.Context, *connect.Request[pb.AccountHistoryRequest]) (*connect.Response[pb.ListTransfersResponse], error) {
	if n.coverage == nil {
		return nil, refusal.Errorf(refusal.NotKept, "there is no history")
	}
	return connect.NewResponse(&pb.ListTransfersResponse{Coverage: n.coverage}), nil
}

func TestASubaccountsKeyIsKnownWithoutAWholeHistory(t *testing.T) {
	for name, coverage := range map[string]*pb.Coverage{
		"failed": nil,
		"missed": {Height: 1, Gaps: []*pb.Gap{{Cause: "missed"}}},
		"pruned": {Height: 1, Gaps: []*pb.Gap{{Cause: "pruned"}}},
		"longer": {Height: 1, Next: []byte{1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := forgetfulNode{familyNode: familyNode{owner: unit.Address{1}, key: unit.Address{2}}, coverage: coverage}
				c := must(New(Config{Genesis: ordinaryChain().genesis, Endpoints: []string{"http://127.0.0.1"}}))
				defer c.Close()
				c.conns[0].api = func() halyardv1connect.ExchangeClient { return node }
				require.ErrorContains(t, c.CheckWithdrawal(t.Context(), node.key), "one of your trading keys")
				require.NoError(t, c.CheckWithdrawal(t.Context(), unit.Address{3}))
				node.isOld = true
				require.NoError(t, c.CheckWithdrawal(t.Context(), unit.Address{3}), "money leaves through a node that cannot search")
			})
		})
	}
}
