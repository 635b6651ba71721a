package archive

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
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

// run runs a Saver until the test ends.
func (c *chain) run(saver *Saver) {
	ended := make(chan error)
	go func() { ended <- saver.Run(c.t.Context()) }()
	c.t.Cleanup(func() {
		if err := errors.Join(<-ended, saver.Flush()); !errors.Is(err, context.Canceled) {
			c.t.Errorf("the saver ended with %v", err)
		}
	})
}

// Bug 243. One block a second is the slowest pace that a genesis may set.
func TestTheLastBlocksAreSavedOnlyOnceBlocksStopComing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newChain(t, Options{FS: vfs.NewMem()})
		saver := c.NewSaver(c.height, c.state, 0)
		c.run(saver)
		// The archive is not opened again: Pebble would write tables, with pooled channels that cannot enter a bubble.
		onDisk := func() unit.Height {
			synctest.Wait()
			height, err := c.savedHeight()
			if err != nil {
				t.Fatal(err)
			}
			return height
		}
		saved := unit.Height(1)
		for range 2 {
			for range 6 {
				c.apply(saver)
				time.Sleep(time.Second)
			}
			if got := onDisk(); got != saved {
				t.Errorf("while blocks came, the disk went from height %d to %d", saved, got)
			}
			time.Sleep(2 * idleAfter)
			if saved = onDisk(); saved != c.height {
				t.Errorf("the chain has halted at height %d, but the disk has only %d", c.height, saved)
			}
		}
	})
}

func TestAStalledWriteInAHaltDoesNotDelayTheNextBlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
		c.run(saver)
		c.apply(saver)
		stalled.Store(true)
		for range 2 {
			c.apply(saver)
			time.Sleep(4 * idleAfter)
		}
		if saver.Saved() != 1 {
			t.Errorf("height %d is called saved while the disk is stalled", saver.Saved())
		}
		close(resume)
		time.Sleep(3 * idleAfter)
		if saver.Saved() != c.height {
			t.Errorf("at height %d it has saved %d", c.height, saver.Saved())
		}
	})
}

func TestABlockOutlastsAPowerCutOnceItHasBeenAskedFor(t *testing.T) {
	disk := vfs.NewCrashableMem()
	c := newChain(t, Options{FS: disk})
	saver := c.NewSaver(c.height, c.state, 5)
	for range saveEvery {
		saved, next := make(chan error), c.height+1
		go func() { saved <- saver.SaveThrough(next) }()
		c.apply(saver)
		err := <-saved
		restarted := *c
		restarted.open(Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
		if err != nil || restarted.height != next {
			t.Fatalf("after block %d it came back at %d: %v", next, restarted.height, err)
		}
	}
}
