package check

import (
	"testing"

	"github.com/halyard-exchange/halyard/audit/wire"
)

// A twapScene is a block at the time of a TWAP's last slice. The TWAP buys up to 10 ticks above the index of
// 10,000, and its rich owner has an ask at just that price.
type twapScene struct {
	*checker
	twap, ask *action
}

func newTWAPScene() twapScene {
	const height, owner = 5, "ana"
	twap := &action{name: name{owner, 0}, armed: 1, slicesGone: 3, Action: wire.Action{
		Kind: wire.Place, TimeInForce: wire.IOC, Price: 20_000, Size: 40,
		Trigger: wire.Clock, Slices: 4, Seconds: 1, Slippage: 1000,
	}}
	ask := &action{name: name{owner, 1}, rested: 1, Action: wire.Action{Kind: wire.Place, Sell: true, Price: 10_010, Size: 100}}
	return twapScene{twap: twap, ask: ask, checker: &checker{
		last:     &block{Block: &wire.Block{Height: height, Time: 3 * wire.Million}},
		index:    map[int64]int64{height: 10_000},
		book:     map[name]*action{twap.name: twap, ask.name: ask},
		accounts: map[wire.Address]*account{owner: {balance: 1_000_000 * wire.Million}},
	}}
}

func (s twapScene) mayDrop(o *action, reason int64) bool {
	drop := report{o, wire.Outcome{Status: wire.Dropped, Reason: reason}}
	return s.fairDrop(drop, []report{drop})
}

func TestATWAPExcusesOnlyTheDropsThatASliceCanCause(t *testing.T) {
	tookTheMost := func(s twapScene) {
		s.last.fills = []wire.Fill{{Size: 30, Taker: wire.Party{Account: s.twap.account, Order: s.twap.id}}}
	}
	for _, c := range []struct {
		when                   string
		change                 func(twapScene)
		selfTrade, noLiquidity bool // whether the ask may be dropped for the one, and the TWAP for the other
	}{
		{"the ask is within reach", func(twapScene) {}, true, false},
		{"the slice took the most that one may", tookTheMost, true, true},
		{"the ask is beyond the slippage", func(s twapScene) { s.ask.Price++ }, false, true},
		{"the ask is beyond the TWAP's price", func(s twapScene) { s.twap.Price = 10_009 }, false, true},
		{"no slice is due", func(s twapScene) { s.last.Time-- }, false, false},
		{"the block is cancel-only", func(s twapScene) { s.last.CancelOnly = true }, false, false},
	} {
		s := newTWAPScene()
		c.change(s)
		if fair := s.mayDrop(s.ask, selfTrade); fair != c.selfTrade {
			t.Errorf("when %s, a drop for self_trade is fair: %t", c.when, fair)
		}
		if fair := s.mayDrop(s.twap, noLiquidity); fair != c.noLiquidity {
			t.Errorf("when %s, a drop for no_liquidity is fair: %t", c.when, fair)
		}
		if s.mayDrop(s.twap, insufficientMargin) {
			t.Errorf("when %s, a rich account's TWAP may be dropped for margin", c.when)
		}
	}
}
