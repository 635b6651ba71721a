package archive

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A withdrawal has debited its account, and its receipt is the trader's only claim on that money. protocol/spec/proofs.md
// says that "a receipt is good for ever and anyone can fetch it", and docs/operating/install.md sizes a disk for keep_blocks.
func TestAWithdrawalsReceiptOutlivesThePruningOfOldBlocks(t *testing.T) {
	for _, keep := range []uint64{0, 64} { // 0 keeps everything, and is the control
		t.Run(fmt.Sprint("keep_blocks=", keep), func(t *testing.T) {
			options := Options{FS: vfs.NewMem(), KeepBlocks: keep}
			c := newChain(t, options)
			c.trade(1, false) // it has withdrawal 1
			for c.height < 64+2*pruneEvery {
				c.idle()
			}
			c.reopen(options)
			record, index, err := c.Withdrawal(1)
			if err != nil {
				t.Fatalf("at height %d, the receipt of withdrawal 1 is gone: %v", c.height, err)
			}
			if got, want := record.Withdrawals[index], c.results[1].Withdrawals[0]; got != want {
				t.Errorf("the receipt is for %+v, want %+v", got, want)
			}
		})
	}
}
