package node

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Every operator replaces a disk once, and waits for the one before to be whole again. So at most one validator is
// ever down, and all keep every block (keep_blocks is 0). The signed orders behind a fill, and the record of a
// transfer, cannot be made again. Somebody must still have them.
func TestReplacingDisksOneAtATimeLosesNoCommittedBlock(t *testing.T) {
	const validators = 4
	for _, replaced := range []int{validators - 1, validators} { // the first is the control
		t.Run(fmt.Sprint(replaced, " of ", validators), func(t *testing.T) {
			t.Parallel()
			configs := localNetwork(t, validators)
			g := configs[0].Genesis
			g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("ben"), Collateral: 1_000_000 * unit.USD})
			apis := make([]halyardv1connect.ExchangeClient, validators)
			stops := make([]func(), validators)
			for v := range configs {
				configs[v].Logger = slog.New(slog.DiscardHandler)
				cfg := configs[v]
				cfg.Taps.App = func(app engine.App, parts Parts) engine.App {
					go reportPrice(t.Context(), parts, 100_000)
					return app
				}
				apis[v], stops[v] = launch(t, cfg)
			}
			status := func(v int, good func(*pb.GetStatusResponse) bool) *pb.GetStatusResponse {
				return await(t, "a status", apis[v].GetStatus, &pb.GetStatusRequest{}, good)
			}
			status(0, func(s *pb.GetStatusResponse) bool { return s.Height > 15 })

			now := unit.ID(unit.TimeOf(time.Now()))
			order := envelope.Order{Side: unit.Sell, Price: 100_000, Size: 100, Expiry: 10_000}
			transfer := envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: testkit.Address("ben"), Amount: 500 * unit.USD}}
			sell := testkit.Sign(testkit.Key("ana"), now, testkit.Place(order), transfer)
			order.Side = unit.Buy
			buy := testkit.Sign(testkit.Key("ben"), now, testkit.Place(order))
			await(t, "receipts", apis[0].Submit, &pb.SubmitRequest{Envelopes: [][]byte{sell.Raw, buy.Raw}}, func(r *pb.SubmitResponse) bool {
				return isReceived(r.Receipts[0]) && isReceived(r.Receipts[1])
			})
			var fill *pb.Fill
			await(t, "the fill", apis[0].ListFills, &pb.FillsRequest{From: &pb.Cursor{Height: 1}}, func(r *pb.ListFillsResponse) bool {
				for _, page := range r.Pages {
					if len(page.Fills) > 0 {
						fill = page.Fills[0]
					}
				}
				return fill != nil
			})
			signedFill := &pb.GetFillRequest{Height: fill.Height, WithOrders: true}
			payments := &pb.AccountHistoryRequest{Account: testkit.Address("ben").String()}
			await(t, "the signed orders", apis[0].GetFill, signedFill, nil)
			await(t, "the transfer", apis[0].ListTransfers, payments, func(r *pb.ListTransfersResponse) bool { return len(r.Transfers) == 1 })
			status(0, func(s *pb.GetStatusResponse) bool { return s.Height > fill.Height+40 })

			for v := range replaced {
				stops[v]()
				configs[v].Dir = t.TempDir()
				// A real chain is over state_sync_after blocks long after a minute, and a validator then jumps. Here it is made to.
				apis[v], stops[v] = launch(t, jumping(configs[v]))
				status(v, func(s *pb.GetStatusResponse) bool { return s.Voting && s.HasBook && !s.CatchingUp })
				await(t, "the first block", apis[v].GetBlock, &pb.GetBlockRequest{Height: 1}, nil)
				// Whatever else it fetches in the background has time to come.
				for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					if _, err := apis[v].GetFill(t.Context(), connect.NewRequest(signedFill)); err == nil {
						break
					}
				}
			}

			var haveOrders, haveTransfer int
			var refused error
			for _, api := range apis {
				if _, refused = api.GetFill(t.Context(), connect.NewRequest(signedFill)); refused == nil {
					haveOrders++
				}
				if list, err := api.ListTransfers(t.Context(), connect.NewRequest(payments)); err == nil && len(list.Msg.Transfers) == 1 {
					haveTransfer++
				}
			}
			if haveOrders == 0 {
				t.Errorf("no validator has the signed orders behind the fill of block %d any more: %v", fill.Height, refused)
			}
			if haveTransfer == 0 {
				t.Error("no validator lists the committed transfer of $500 any more")
			}
		})
	}
}
