package ledger_test

import (
	"runtime"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// chainOfPools is a genesis of pools of $8, which a rise of 20% in M0 to M2 bankrupts. Each is paid last by the next,
// and has a surplus of its gain in M3, which rises by a tick. So every refund runs down the rest of the chain.
func chainOfPools(pools int) (*genesis.Genesis, []unit.Ticks) {
	g := testkit.Genesis(1, 4)
	var net [4]unit.Lots
	open := func(address unit.Address, dollars unit.Micros, sizes [4]unit.Lots) {
		a := genesis.Account{Address: address, Collateral: dollars * unit.USD}
		for market, size := range sizes {
			if size != 0 {
				a.Positions = append(a.Positions, genesis.Position{Market: unit.Market(market), Size: size})
				net[market] += size
			}
		}
		g.Accounts = append(g.Accounts, a)
	}
	for i := range pools {
		sizes := [4]unit.Lots{2: -20, 3: 1}
		sizes[i%2] = -10
		if i > 0 {
			sizes[1-i%2] = 10
		}
		open(unit.Address{0, byte(i >> 16), byte(i >> 8), byte(i)}, 8, sizes)
	}
	// The last pool's counterparty is bankrupt too, and so is not ahead of the others in rank.
	open(unit.Address{1}, 8, [4]unit.Lots{-net[0], -net[1], -20, 0})
	open(unit.Address{2}, 100_000_000, [4]unit.Lots{2: -net[2], 3: -net[3]})
	const high = start * 12 / 10
	return g, []unit.Ticks{high, high, high, start + 1}
}

// No smaller cut lessens the work of a plan, and every voter repeats it. The bytes that it allocates stand for that work.
func TestAPlansWorkGrowsInProportionToItsPools(t *testing.T) {
	bytesPerPool := func(pools int) uint64 {
		g, prices := chainOfPools(pools)
		c := newChain(t, g)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.open(0, prices)
		runtime.ReadMemStats(&after)
		if fills := len(c.draft.OpeningFills()); fills < 2*pools {
			t.Fatalf("%d pools were closed in %d fills", pools, fills)
		}
		c.commit(c.seal())
		return (after.TotalAlloc - before.TotalAlloc) / uint64(pools)
	}
	if few, many := bytesPerPool(500), bytesPerPool(4000); many > 2*few {
		t.Errorf("a plan allocates %d bytes for each of 500 pools, and %d for each of 4,000", few, many)
	}
}
