package ledger_test

import (
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A settling block liquidates nobody. So if one bankrupt pool were enough to make an exchange settle,
// each step of a falling price would bankrupt the next due pool, and prices would lag for as long as the fall lasted.
func TestOneBankruptPoolDoesNotMakeALargeExchangeSettle(t *testing.T) {
	const markets, bystanders, rungs = 40, 27_000, 10
	g := testkit.Genesis(1, markets)
	for i := range bystanders {
		a := genesis.Account{Address: numbered(i), Collateral: 100 * unit.USD}
		for m := range unit.Market(markets) {
			a.Positions = append(a.Positions, genesis.Position{Market: m, Size: unit.Lots(1 - i%2*2)})
		}
		g.Accounts = append(g.Accounts, a)
	}
	// Each rung of the ladder is long $10,000, and can bear a fall of 0.1% more than the last.
	g.Accounts = append(g.Accounts, holding("whale", 1_000_000*unit.USD, -1000*rungs))
	for i := range rungs {
		g.Accounts = append(g.Accounts, holding(fmt.Sprint("rung", i), unit.Micros(995+10*i)*unit.USD, 1000))
	}

	w := stopwatch{state: ledger.New(g)}
	settling := 0
	for step := range unit.Ticks(rungs) {
		price := start*90/100 - step*start/1000
		w.block(0, []unit.Ticks{price})
		indexStoodStill := w.state.Price(0) != price
		if w.state.Funds().Settling || indexStoodStill {
			settling++
		}
	}
	if settling > 0 {
		t.Errorf("the exchange was settling in %d of the %d blocks of the fall", settling, rungs)
	}
	if err := w.state.Audit(); err != nil {
		t.Error(err)
	}
}

// Two crowds are due, each in its own market, and each would fill the list. The indexes wobble by a tick, so the
// crowds take turns at being the worse, and no pool is listed in two blocks in a row.
func TestDuePoolsThatTakeTurnsOnTheListAreDeleveraged(t *testing.T) {
	g := testkit.Genesis(1, 2)
	short := []genesis.Position{{Market: 0, Size: -ledger.MaxListed}, {Market: 1, Size: -ledger.MaxListed}}
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("whale"), Collateral: 1_000_000 * unit.USD, Positions: short})
	for i := range 2 * ledger.MaxListed {
		position := genesis.Position{Market: unit.Market(i % 2), Size: 1}
		g.Accounts = append(g.Accounts, genesis.Account{Address: numbered(i), Collateral: unit.USD, Positions: []genesis.Position{position}})
	}
	w := stopwatch{state: ledger.New(g)}
	for openLots := unit.Lots(1); openLots > 0; {
		prices := []unit.Ticks{start * 91 / 100, start * 91 / 100}
		prices[w.blocks%2]--
		w.block(0, prices)
		openLots = w.state.Market(0).OpenInterest + w.state.Market(1).OpenInterest
		if rounds := 2; w.blocks > rounds*int(g.Rules.LiquidationGrace+1) {
			t.Fatalf("%d lots are left after %d blocks", openLots, w.blocks)
		}
		if w.blocks == int(g.Rules.LiquidationGrace) {
			w.state = reloaded(w.state)
		}
	}
	if err := w.state.Audit(); err != nil {
		t.Error(err)
	}
}

// Each due pool needs three counterparties, so the block's share of fills ends before its list does.
func TestAMassLiquidationTakesABoundedShareOfEachBlockWorstFirst(t *testing.T) {
	const pools, lots = 2 * ledger.MaxListed, 3
	g := testkit.Genesis(1, 1)
	rank := map[unit.Address]int{}
	for i := range pools { // The later, the more money.
		long := genesis.Account{Address: numbered(pools - i), Collateral: 3*unit.USD + unit.Micros(2*i), Positions: []genesis.Position{{Size: lots}}}
		g.Accounts, rank[long.Address] = append(g.Accounts, long), i
	}
	for i := range lots * pools {
		g.Accounts = append(g.Accounts, genesis.Account{Address: numbered(pools + 1 + i), Collateral: 10 * unit.USD, Positions: []genesis.Position{{Size: -1}}})
	}
	w := stopwatch{state: ledger.New(g)}
	last := 0
	for w.state.Market(0).OpenInterest > 0 {
		fills := w.block(0, []unit.Ticks{start * 91 / 100}).Fills
		// The last pools to be listed get a grace of their own, once the list is no longer full.
		isOnTime := w.blocks <= 2*int(g.Rules.LiquidationGrace)+lots*pools/ledger.MaxForcedFills+1
		if len(fills) > ledger.MaxForcedFills || !isOnTime || w.state.Funds().Settling {
			t.Fatalf("block %d has %d fills", w.blocks, len(fills))
		}
		for _, f := range fills {
			if f.Kind != block.Deleverage || rank[f.Taker.Account] < last {
				t.Fatalf("block %d closes pool %d after pool %d: %+v", w.blocks, rank[f.Taker.Account], last, f)
			}
			last = rank[f.Taker.Account]
		}
	}
	if err := w.state.Audit(); err != nil {
		t.Error(err)
	}
}
