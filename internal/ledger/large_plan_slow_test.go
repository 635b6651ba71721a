package ledger_test

import (
	"runtime"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// Once a settlement fills a block, more bankrupt pools should take more blocks, and not make the first one slower.
// Otherwise enough of them stop the chain for any length of time. The bytes that a block allocates stand for its work.
func TestABlocksWorkIsBoundedHoweverManyPoolsAreBankrupt(t *testing.T) {
	if knownbug.Open(t, 115, "the first block of a settlement allocates") {
		return
	}
	firstBlockBytes := func(pools int) uint64 {
		g, prices := chainOfPools(pools)
		c := newChain(t, g)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.open(0, prices)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	const fullBlock = block.MaxMatches / 2 // Each pool takes two fills.
	if few, many := firstBlockBytes(fullBlock), firstBlockBytes(4*fullBlock); many > few*3/2 {
		t.Errorf("the first block of a settlement allocates %d MiB for %d pools, and %d MiB for four times as many", few>>20, fullBlock, many>>20)
	}
}
