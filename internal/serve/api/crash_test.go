package api

import (
	"context"
	"io"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/statement"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The block of the fall has more fills than a body has room for, and then a trade. The backstop takes over a due pool in the next.
func TestACrashIsServedWithProofsAndItsStatementsAddUp(t *testing.T) {
	const pools = block.MaxMatches + 10
	g := testkit.WithOperators(testkit.Genesis(1, 1, "ana", "hal"))
	g.Rules.DecreeNotice, g.Rules.LiquidationGrace = 16, 1
	g.Accounts = append(g.Accounts,
		genesis.Account{Address: testkit.Address("whale"), Collateral: 1_000_000 * unit.USD, Positions: []genesis.Position{{Size: -pools - 1000}}},
		genesis.Account{Address: testkit.Address("poor"), Collateral: 2150 * unit.USD, Positions: []genesis.Position{{Size: 1000}}})
	for i := range pools {
		address := unit.Address{byte(i), byte(i >> 8), byte(i >> 16), 1}
		g.Accounts = append(g.Accounts, genesis.Account{Address: address, Collateral: 3 * unit.USD / 2, Positions: []genesis.Position{{Size: 1}}})
	}
	v := startFrom(t, g, nil)
	index := v.OpenHistory()
	ctx, stop := context.WithCancel(t.Context())
	var indexing sync.WaitGroup
	indexing.Go(func() { _ = index.Run(ctx) })
	defer indexing.Wait()
	defer stop()
	c := must(client.New(client.Config{Genesis: g, Endpoints: []string{v.url}}))
	defer c.Close()

	terms := charter.Backstop{Account: testkit.Address("hal"), FeeShare: 800_000, MarginShare: 500_000, Slippage: 4000, Cap: 100_000 * unit.USD}
	v.Commit(v.sign("hal", testkit.AgreeToBackstop()), v.sign("ana", testkit.Enact(testkit.Amend(charter.Founding(g), charter.Amendment{Backstop: terms}))))
	for range g.Rules.DecreeNotice {
		v.Commit()
	}
	v.SetPrices(80_000)
	v.Commit(v.sign("ana", order(unit.Sell, 1, 80_000)), v.sign("whale", order(unit.Buy, 1, 80_000)))
	_, fall := v.Ledger()
	v.Commit()
	v.Commit(v.sign("ana", order(unit.Buy, 100, 79_900)))
	v.awaitHistory()

	handover, trade := must(c.SignedFill(ctx, client.Cursor{Height: fall})), must(c.SignedFill(ctx, client.Cursor{Height: fall, Sequence: pools}))
	equal(t, "whether a handover has orders", handover.MakerOrder != nil || handover.TakerOrder != nil, false)
	equal(t, "the signer of the trade's taker", trade.TakerOrder.Account, trade.Taker.Account)
	_, err := v.client().GetFill(ctx, connect.NewRequest(&pb.GetFillRequest{Height: uint64(fall), Sequence: pools, WithOrders: true}))
	equal(t, "the answer to a client that would take the wrong match", refusalIn(err).Code, refusal.BadRequest.String())

	now, _ := v.Ledger()
	for name, entries := range map[string]int{"whale": pools + 1, "poor": 1, "hal": 2} {
		r := statement.Request{Account: testkit.Address(name)}
		whole := must(statement.Write(ctx, c, io.Discard, r))
		equal(t, name+"'s entries", whole.Entries, entries)
		equal(t, name+"'s closing balance", whole.Closing, cashOf(now.View(r.Account)))
	}
}
