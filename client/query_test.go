package client

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (v *validator) height(ctx context.Context) uint64 {
	return uint64(must(v.chain.await(ctx, 0)).signed.Height)
}

// GetAccount knows the trader from block 2 on.
func (v *validator) GetAccount(ctx context.Context, _ *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetAccountResponse], error) {
	if height := v.height(ctx); height >= 2 {
		return connect.NewResponse(&pb.GetAccountResponse{Height: height}), nil
	}
	err := connect.NewError(connect.CodeNotFound, nil)
	err.AddDetail(must(connect.NewErrorDetail(&pb.Refusal{Code: "unknown_account", Height: 1})))
	return nil, err
}

// ListTransfers has a gap if the validator lacks old blocks.
func (v *validator) ListTransfers(ctx context.Context, _ *connect.Request[pb.AccountHistoryRequest]) (*connect.Response[pb.ListTransfersResponse], error) {
	coverage := &pb.Coverage{Height: v.height(ctx)}
	if v.keptFrom != 0 {
		coverage.Gaps = []*pb.Gap{{Cause: "missed"}}
	}
	return connect.NewResponse(&pb.ListTransfersResponse{Coverage: coverage}), nil
}

// upTo is an honest validator that has stopped at a height.
func upTo(c *chain, height int) *validator {
	return &validator{chain: &chain{genesis: c.genesis, blocks: c.blocks[:height], grown: make(chan struct{})}}
}

func TestNoAnswerIsOlderThanAProvedBlock(t *testing.T) {
	chain, _ := tradingChain()
	for name, heightOf := range map[string]func(context.Context, *Client) (uint64, error){
		"the newest block": func(ctx context.Context, c *Client) (uint64, error) {
			b, err := c.Head(ctx)
			return uint64(b.Height), err
		},
		"an account": func(ctx context.Context, c *Client) (uint64, error) {
			account, err := c.Holdings(ctx, trader)
			return account.GetHeight(), err
		},
		"history": func(ctx context.Context, c *Client) (uint64, error) {
			page, err := c.TransferHistory(ctx, trader, nil)
			return page.GetCoverage().GetHeight(), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			ask := func(validators ...*validator) (uint64, error) {
				c := connectTo(t, patient, validators...)
				must(c.conns[0].verify(t.Context(), &pb.Block{Proof: chain.blocks[lastHeight-1].proof}, unit.Height(lastHeight)))
				return heightOf(deadline(t), c)
			}
			if height, err := ask(upTo(chain, 1), upTo(chain, 1), upTo(chain, 3), &validator{chain: chain}); err != nil || height != lastHeight {
				t.Errorf("with a current validator in reach: height %d, %v", height, err)
			}
			if height, err := ask(upTo(chain, 3)); refusal.CodeOf(err) != refusal.CatchingUp {
				t.Errorf("with none: height %d, %v", height, err)
			}
		})
	}
}

func TestAPageWithAGapIsGivenOnlyIfNoOtherIsWhole(t *testing.T) {
	chain := ordinaryChain()
	for wantGaps, second := range []*validator{{chain: chain}, pruned(chain, 2)} {
		page, err := connectTo(t, patient, pruned(chain, 2), second).TransferHistory(deadline(t), trader, nil)
		if err != nil || len(page.Coverage.Gaps) != wantGaps {
			t.Errorf("got %v, %v; want %d gaps", page, err, wantGaps)
		}
	}
}
