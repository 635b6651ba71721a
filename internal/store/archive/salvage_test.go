package archive

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 239. The old archive has blocks 1 to 7, of which 3 is empty. It has lost the transactions of 5, and has wrong ones for 6.
func TestOnlyABlocksOwnTxsAreSalvaged(t *testing.T) {
	old := newChain(t, Options{FS: vfs.NewMem(), KeepTxs: true})
	c := newChain(t, Options{FS: vfs.NewMem()})
	for _, each := range []*chain{old, c} {
		each.trade(2, true)
		each.idle()
		each.trade(4, true)
	}
	c.trade(1, true)
	other, err := old.ledgerStore.get(numbered(txsSpace, unit.Height(7)))
	if err != nil {
		t.Fatal(err)
	}
	err = old.ledgerStore.write(func(b *batch) {
		b.put(numbered(txsSpace, unit.Height(5)), nil)
		b.put(numbered(txsSpace, unit.Height(6)), other)
	})
	lacksTxs := func(unit.Height) bool { return true }
	if err := errors.Join(err, c.MakeGapOfLacking(t.Context(), lacksTxs), c.SalvageTxs(t.Context(), old.Archive)); err != nil {
		t.Fatal(err)
	}

	for h, isWhole := range map[unit.Height]bool{1: true, 2: true, 3: true, 4: true, 5: false, 6: false, 7: true, 8: false} {
		record, err := c.Block(h)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Txs(record); (err == nil) != isWhole {
			t.Errorf("asking for the transactions of block %d gives the error %v", h, err)
		}
		if held, err := c.LastHeld(Blocks, uint64(h)); err != nil || (held == uint64(h)) != isWhole {
			t.Errorf("the last block held up to %d is %d (%v)", h, held, err)
		}
	}
}
