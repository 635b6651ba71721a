package ledger_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// It holds three times as much in one market as in the other, and either book has more bids than a block can fill.
func TestTheBackstopSharesABlocksRoomAmongItsMarkets(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(4, 2))
	g.Rules.DecreeNotice = 16
	for name, sign := range map[string]unit.Lots{"hal": 1, "ben": -1} {
		positions := []genesis.Position{{Market: 0, Size: sign * 10_000}, {Market: 1, Size: sign * 30_000}}
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(name), Collateral: 1_000_000 * unit.USD, Positions: positions})
	}
	c := newChain(t, g)
	c.open(0, nil)
	c.draft.Act(c.sign("hal", testkit.Address("hal"), testkit.AgreeToBackstop()))
	enact(c.draft, testkit.Amend(c.state.Charters(), charter.Amendment{Backstop: charter.Backstop{Account: testkit.Address("hal")}}))
	c.commit(c.seal())
	c.height += g.Rules.DecreeNotice

	c.open(0, nil)
	for i := range 2 * block.MaxLiquidations {
		bid := buy(1, start)
		bid.Market = unit.Market(i % 2)
		c.book = append(c.book, &order{*c.order("ben", bid), 1})
	}
	var fills [2]int
	for _, f := range c.commit(c.seal()).Fills {
		fills[f.Market]++
	}
	if want := [2]int{block.MaxLiquidations / 4, block.MaxLiquidations * 3 / 4}; fills != want {
		t.Errorf("the markets have %v fills, not %v", fills, want)
	}
}

func TestNoStrangerCanKeepAWalletFromAgreeingToBeTheBackstop(t *testing.T) {
	c := newWalletChain(t)
	c.want("a stranger's approval", c.approve("mal", genesis.BackstopKey, "backstop"), refusal.None)
	deposit := testkit.Deposit(1, genesis.BackstopKey, 10*unit.USD)
	c.want("a deposit to the address", c.draft.Act(c.sign("ana", testkit.Address("ana"), deposit)), refusal.None)
	c.next(0)
	c.want("the consent", c.approve("eve", genesis.BackstopKey, "backstop"), refusal.None)
	if c.next(0); !c.state.MayTrade(wallet("eve"), genesis.BackstopKey, c.state.Time()) {
		t.Error("it does not count")
	}
}
