package archive

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (c *chain) overwrite(s *store, key, value []byte) {
	require.NoError(c.t, s.write(func(b *batch) { b.put(key, value) }))
}

func TestAHeaderInAStoreThatIsDownIsNotSaidToBeGone(t *testing.T) {
	backend := new(coldtest.Memory)
	options := Options{FS: vfs.NewMem(), Store: backend.Store()}
	c := newChain(t, options)
	c.stowFrom(16)
	c.trade(2*MaxUnsaved, true)
	c.offloadUntil("the gathering", func() bool { return c.Gathered() > MaxUnsaved })
	c.trade(MaxUnsaved, true)
	c.offloadUntil("the move", func() bool { return c.ledgerStore.classOf([]byte{blockSpace}).volumes.Usage().Stored > 0 })
	c.overwrite(c.ledgerStore, numbered(receiptSpace, unit.Height(1)), nil) // as if it had no withdrawal
	c.reopen(options)
	backend.Set(coldtest.Down)
	_, err := c.header(t.Context(), 1)
	require.ErrorIs(t, err, coldstore.ErrUnavailable)
}

// A page of protocol 1's headers comes from whole records, until they have been copied.
func BenchmarkAPageOfAncestry(b *testing.B) {
	const top = 4096
	c := &handovertest.Chain{ID: "test", Upgrade: top, Sitting: handovertest.Of(0)}
	c.GrowTo(top)
	for _, test := range []struct {
		fills    int
		isCopied bool
	}{{0, false}, {1000, false}, {1000, true}} {
		b.Run(fmt.Sprintf("%+v", test), func(b *testing.B) {
			a, err := Open(b.TempDir(), Options{FS: vfs.Default})
			require.NoError(b, err)
			defer a.Close()
			for h := unit.Height(1); h <= top; h++ {
				a.PublishBlock(Block{Height: h, Commit: c.Signed(h)})
				record := a.unsaved[len(a.unsaved)-1]
				record.Header.Height, record.Fills = h, make([]block.Fill, test.fills)
				record.RawHeader = record.Header.Append(nil)
			}
			require.NoError(b, a.ledgerStore.write(func(batch *batch) {
				for _, record := range a.unsaved {
					if record.put(batch); test.isCopied {
						record.putHeader(batch)
					}
				}
			}))
			a.blocks.stored(top)
			served := 0
			for b.Loop() {
				headers, err := a.Ancestry(top-unit.Height(served%(top-1)), 1)
				require.NoError(b, err)
				served += len(headers)
			}
			b.ReportMetric(float64(served)/b.Elapsed().Seconds(), "headers/s")
		})
	}
}
