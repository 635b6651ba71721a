package archive

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// apply commits a block as a node does, through a Saver.
func (c *chain) apply(saver *Saver) {
	c.t.Helper()
	c.state = c.publish().State
	if err := saver.Applied(c.height, c.state); err != nil {
		c.t.Fatal(err)
	}
}

// The power is cut after every block, perhaps in the middle of a write. The ledger that
// comes back must be that of a recent block, with exactly the records up to that block.
func TestPowerLossTakesOnlyTheLastFewBlocks(t *testing.T) {
	disk := vfs.NewCrashableMem()
	c := newChain(t, Options{FS: disk})
	saver := c.NewSaver(c.height, c.state, 5)
	for range 3 * saveEvery {
		c.apply(saver)
		restarted := *c
		restarted.open(Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
		height := restarted.height
		if height < max(saver.Saved(), 1) || height+MaxUnsaved < c.height {
			t.Fatalf("after block %d, with %d saved, it came back at %d", c.height, saver.Saved(), height)
		}
		if restarted.state.Root() != c.results[height].State.Root() {
			t.Fatalf("it came back at height %d with another height's ledger", height)
		}
		restarted.checkBlock(height)
		if _, err := restarted.Block(height + 1); !errors.Is(err, ErrNotYet) {
			t.Fatalf("the block after the saved ledger: %v", err)
		}
	}
	if err := saver.Flush(); err != nil || saver.Saved() != c.height {
		t.Errorf("a flush at height %d saved %d: %v", c.height, saver.Saved(), err)
	}
}

func TestAStalledWriteOfTheLedgerDelaysNeitherBlocksNorReaders(t *testing.T) {
	var stalled atomic.Bool
	resume := make(chan struct{})
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stalled.Load() && strings.Contains(op.Path, "ledger") {
			<-resume
		}
		return nil
	}))
	c := newChain(t, Options{FS: disk})
	saver := c.NewSaver(c.height, c.state, 0)
	c.apply(saver)
	stalled.Store(true)
	for c.height < 2*saveEvery-1 {
		c.apply(saver)
	}
	for h := unit.Height(1); h <= c.height; h++ {
		c.checkBlock(h)
		if encoded, err := c.Encoded(h); encoded == nil {
			t.Errorf("block %d is not served to peers: %v", h, err)
		}
	}
	if saver.Saved() != 1 {
		t.Errorf("height %d is called saved while the disk is stalled", saver.Saved())
	}
	close(resume)
	if err := saver.Flush(); err != nil {
		t.Error(err)
	}
}
