package history

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
)

func (v *validator) hasEveryTradeAndOrder() {
	t := v.chain.t
	t.Helper()
	trades, gaps := all(t, v.Trades, 1, Page{})
	same(t, "trades", trades, v.chain.trades(1))
	same(t, "their gaps", gaps, nil)
	orders, gaps := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	same(t, "orders", orders, v.chain.orders(ana, block.Status.Ends))
	same(t, "their gaps", gaps, nil)
}

// After a long stop the validator gets its new blocks faster than the index reads the old ones again.
func TestARebuildThatWasCutShortLosesNothingToPruning(t *testing.T) {
	c := newChain(t, 11, 2*minute)
	v := c.validator(forever)
	c.grow(40)
	v.run().follow().stopAll()

	a, options := must(archive.Open("archive", archive.Options{FS: v.archiveDisk})), forever
	options.FS = v.disk
	interrupted, interrupt := context.WithCancel(t.Context())
	x := must(Open("history", c.genesis, a, options))
	interrupt()
	if err := errors.Join(x.reindex(interrupted), x.Close(), a.Close()); !errors.Is(err, context.Canceled) {
		t.Fatalf("the rebuild ended with %v", err)
	}

	v.keepBlocks = 40
	v.boot(forever)
	v.apply(c.grow(30), true)
	v.run().follow().hasEveryTradeAndOrder()

	v.apply(c.grow(16), true)
	if _, err := v.archive.Block(1); !notKept(err) {
		t.Errorf("the index has caught up, and the first block is not pruned: %v", err)
	}
}

// The archive was set aside and the index was not. The new archive's book followed the first blocks, and skipped the next.
func TestARebuildKeepsTheOrdersOfBlocksThatTheBookSkipped(t *testing.T) {
	c := newChain(t, 11, 2*minute)
	v := c.validator(forever)
	c.grow(60)
	v.run().follow().stopAll()

	v.archiveDisk = vfs.NewMem()
	v.boot(forever)
	v.apply(3, true)
	v.apply(30, false)
	v.apply(c.height(), true)
	v.stopAll()

	v.rebuild()
	v.boot(forever)
	v.run().follow().hasEveryTradeAndOrder()
}
