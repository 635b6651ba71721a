package history

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The marker stands for entries that are older than the archive, and so could not be indexed again.
func TestAFlippedBitInTheLogCostsNoHistory(t *testing.T) {
	c := newChain(t, 11, 2*minute)
	c.grow(60)
	v, marker := c.validator(forever), metaKey("marker")
	v.check(v.db.Set(marker, []byte{1}, nil))
	v.run().follow().stopAll()

	logs := slices.DeleteFunc(must(v.disk.List("history")), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	log := must(v.disk.OpenReadWrite("history/"+slices.Max(logs), vfs.WriteCategoryUnspecified))
	middle, b := must(log.Stat()).Size()/2, make([]byte, 1)
	must(log.ReadAt(b, middle))
	must(log.WriteAt([]byte{b[0] ^ 1}, middle))
	v.check(log.Close())

	v.boot(forever)
	if !v.replacing.Load() {
		t.Fatal("the damage was not noticed")
	}
	v.run()
	eventually(t, "a new index", func() bool { return !v.replacing.Load() })
	v.follow().whole(Page{})
	if must(v.get(marker)) == nil {
		t.Error("what the log held before the damage was not carried over")
	}
}

func TestAFullDiskStopsTheIndex(t *testing.T) {
	c := newChain(t, 11, 2*minute)
	c.grow(60)
	var isFull atomic.Bool
	options := forever
	options.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	x := must(Open("history", c.genesis, c.validator(forever).archive, options))
	isFull.Store(true)
	_ = x.db.Set(metaKey("large"), make([]byte, 100<<10), pebble.NoSync) // Its log fails in the background.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := x.Run(ctx); !errors.Is(err, syscall.ENOSPC) || ctx.Err() != nil {
		t.Fatalf("it ended with %v", err)
	}
	if err := x.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it closed with %v", err)
	}
}
