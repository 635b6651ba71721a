package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestLimitsGrowWithEquity(t *testing.T) {
	for equity, want := range map[unit.Micros][2]int{
		0:                {0, 20},
		1504 * unit.USD:  {300, 35},
		genesis.MaxMoney: {ledger.MaxOpenOrders, ledger.MaxMessageRate},
	} {
		g := testkit.Genesis(1, 1, "ana")
		g.Accounts[0].Collateral = equity
		c := newChain(t, g)
		c.open(0, nil)
		ana := c.draft.Trader(testkit.Address("ana"))
		if got := [2]int{ana.MaxOpenOrders(), ana.MessageRate()}; got != want {
			t.Errorf("with %v, orders and messages are %v, want %v", equity, got, want)
		}
	}
}

func TestKeysAreBoundedAndExpiredOnesMakeRoom(t *testing.T) {
	c := newChain(t, testkit.Genesis(1, 1, "ana"))
	grant := func(i int) refusal.Code {
		args := &envelope.AccountAction{Address: numbered(i), Until: c.draft.Time() + unit.Second}
		return c.draft.Act(c.sign("ana", testkit.Address("ana"), envelope.Action{Kind: envelope.GrantKey, Account: args}))
	}
	for round := range 2 {
		c.open(unit.Second, nil)
		for i := range ledger.MaxKeys + 1 {
			if code := grant(100*round + i); (code == refusal.TooManyKeys) != (i == ledger.MaxKeys) {
				t.Errorf("key %d gets %q", i, code)
			}
		}
		c.commit(c.seal())
	}
}

func TestOpenInterestIsBounded(t *testing.T) {
	g := testkit.Genesis(1, 1, "ana", "ben")
	g.Markets[0], g.Rules.MinOrderValue = genesis.NewMarket("tiny", 1, unit.Million, 100), 0
	const size = genesis.MaxOpenInterest - 1
	g.Accounts = append(g.Accounts, holding("long", genesis.MaxMoney/10, size), holding("short", genesis.MaxMoney/10, -size))
	c := newChain(t, g)
	c.open(0, nil)
	maker, taker := c.order("ana", sell(2, 100)), c.order("ben", buy(2, 100))
	for _, want := range []refusal.Code{refusal.None, refusal.OpenInterestCap} {
		if _, code := c.draft.Trade(maker, taker, 1); code != want {
			t.Errorf("got %q, want %q", code, want)
		}
	}
	c.commit(c.seal())
}

func TestTradingLeavesRoomForLiquidation(t *testing.T) {
	g := testkit.Genesis(1, 1, "ana", "ben")
	g.Accounts = append(g.Accounts, holding("weak", 0, 1), holding("short", unit.USD, -1))
	c := newChain(t, g)
	c.open(0, []unit.Ticks{start})
	c.draft.Trade(c.order("ana", buy(1, start)), c.order("ben", sell(1, start)), 1)
	maker, taker := c.order("ana", buy(block.MaxMatches, start)), c.order("ben", sell(block.MaxMatches, start))
	for range block.MaxMatches {
		c.draft.Trade(maker, taker, 1)
	}
	if fills := c.commit(c.seal()).Fills; len(fills) != ledger.MaxTrades+1 || fills[ledger.MaxTrades].Kind != block.Deleverage {
		t.Errorf("%d fills, the last %+v", len(fills), fills[len(fills)-1])
	}
}

func TestOnlyUsableReportsCount(t *testing.T) {
	c := newChain(t, testkit.Genesis(1, 1))
	c.open(60*unit.Second, []unit.Ticks{start})
	c.commit(c.seal())
	last := c.state.Time()
	for _, test := range []struct {
		wait, dated unit.Time // since the last report
		prices      []unit.Ticks
		taken       bool
	}{
		{unit.Second, 1, []unit.Ticks{7}, true},
		{unit.Second, 0, []unit.Ticks{7}, false},
		{unit.Second, 1, []unit.Ticks{7, 7}, false},
		{unit.Second, 6 * unit.Second, []unit.Ticks{7}, true},
		{unit.Second, 6*unit.Second + 1, []unit.Ticks{7}, false},
		{11 * unit.Second, unit.Second - 1, []unit.Ticks{7}, false},
	} {
		d := c.state.Begin(2, last+test.wait, c.state.Cut())
		d.Open([]block.Report{testkit.Report(0, last+test.dated, test.prices)}, nil)
		if lots := d.ImpactSize(0); lots != 1000 {
			t.Errorf("the impact size is %d, not $10,000 at the last block's index", lots)
		}
		if r := d.Seal(); (r.State.Price(0) == 7) != test.taken || (len(r.Body.Reports) == 1) != test.taken {
			t.Errorf("%+v gives an index of %d", test, r.State.Price(0))
		}
	}
}

func TestAuditSeesALostAccount(t *testing.T) {
	g := testkit.Genesis(1, 1, "flat")
	g.Accounts = append(g.Accounts, holding("long", 0, 1), holding("short", 0, -1))
	for _, a := range g.Accounts {
		disk := newChain(t, g).disk
		delete(disk, fmt.Sprintf("\x01%s", a.Address[:]))
		s := must(load(g, disk))
		if len(slices.Collect(s.Addresses())) != 2 || s.Audit() == nil {
			t.Errorf("the audit passes without %+v", a)
		}
	}
}
