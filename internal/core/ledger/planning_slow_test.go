package ledger_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The plan has twice the fills that a body has room for. The block of the move makes them all, and the winner trades and pays in it.
func TestNoBlockIsSpentOnPlanningABankruptcy(t *testing.T) {
	const pools = 70_000
	g, prices := chainOfPools(pools)
	g.Accounts[pools+1].Address = testkit.Address("winner")
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("ana"), Collateral: 1000 * unit.USD})
	c := newChain(t, g)
	roomBefore := c.state.Begin(1, c.state.Time()+unit.Second, c.state.Cut()).TradeRoom()
	c.open(3600*unit.Second, prices)
	closed := len(c.draft.OpeningFills())
	if closed < 2*pools || c.draft.TradeRoom() != roomBefore {
		t.Fatalf("the block opens with %d fills, and has room for %d trades of %d", closed, c.draft.TradeRoom(), roomBefore)
	}
	payment := &envelope.AccountAction{Address: testkit.Address("ana"), Amount: unit.USD}
	if code := c.draft.Act(c.sign("winner", testkit.Address("winner"), envelope.Action{Kind: envelope.Transfer, Account: payment})); code != refusal.None {
		t.Errorf("the winner's transfer gets %q", code)
	}
	bid, ask := c.order("winner", buy(1, prices[0])), c.order("ana", sell(1, prices[0]))
	if maker, taker := c.draft.Trade(bid, ask, 1); maker != refusal.None || taker != refusal.None {
		t.Errorf("the winner's trade gets %q and %q", maker, taker)
	}
	r := c.commit(c.seal())
	if r.State.Funds().Settling || r.Body.Unmatched(len(r.Fills)) != closed || r.Fills[closed].Kind != block.Trade {
		t.Fatalf("%d fills have %d matches, and the funds are %+v", len(r.Fills), len(r.Body.Matches), r.State.Funds())
	}
	if maker, _ := r.Body.OrdersOf(0); !maker.Equal(bid) {
		t.Errorf("the first match is of %+v", maker)
	}
}

// Under protocol 3, (positions + 12 × fills) / 1,048,576 decides how many blocks a large plan takes.
func TestProtocol3SpendsBlocksOnALargePlan(t *testing.T) {
	for pools, want := range map[int][]int{80_659: {32_768, 32_768, 15_123}, 80_660: {0, 32_768, 32_768, 15_124}} {
		g := dueCrowd(pools)
		g.Upgrade.Founding = genesis.Protocol3
		w := stopwatch{state: ledger.New(g)}
		for i, fills := range want {
			if made := len(w.block(0, []unit.Ticks{start * 8 / 10}).Fills); made != fills {
				t.Errorf("with %d pools, block %d has %d fills, not %d", pools, i+1, made, fills)
			}
		}
	}
}
