package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/node/room"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func bytesIn(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// The disk is a large one, of which others have taken all but a quota.
func TestAFullDiskIsWarnedOfStopsTheNodeAndIsPruned(t *testing.T) {
	cfg := localNetwork(t, 1)[0]
	cfg.Genesis.Rules.BlockInterval = unit.Second / 100
	var quota atomic.Int64
	cfg.DiskUsage = func(string) (vfs.DiskUsage, error) {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: uint64(max(quota.Load()-bytesIn(cfg.Dir), 0))}, nil
	}
	var parts atomic.Pointer[Parts]
	cfg.Taps.App = func(app engine.App, p Parts) engine.App {
		parts.Store(&p)
		return app
	}
	reach := func(height unit.Height) {
		t.Helper()
		for deadline := time.Now().Add(2 * time.Minute); parts.Load() == nil || parts.Load().Replica.Position.Load().Height < height; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) || t.Failed() {
				t.Fatalf("gave up waiting for block %d", height)
			}
		}
	}
	hasReserve := func() bool {
		_, err := os.Stat(filepath.Join(cfg.Dir, room.ReserveFile))
		return err == nil
	}

	quota.Store(100 << 20)
	ended := make(chan error, 1)
	go func() { ended <- Run(t.Context(), cfg) }()
	reach(300)
	report := (&node{Config: cfg, running: watch.New[*served](nil)}).report()
	report.Started = true
	if !hasReserve() || !strings.Contains(report.String(), "90% full") {
		t.Errorf("it has a reserve: %v, and warns %q", hasReserve(), report.String())
	}

	quota.Store(0)
	if err := <-ended; !errors.Is(err, ErrDiskFull) || hasReserve() {
		t.Fatalf("it stopped with %v, and has a reserve: %v", err, hasReserve())
	}
	stoppedAt := parts.Load().Replica.Position.Load().Height
	for range 3 { // Restarts get it no further, even with nearly enough room.
		if err := Run(t.Context(), cfg); !errors.Is(err, ErrDiskFull) {
			t.Fatalf("a restart ended with %v", err)
		}
		quota.Store(bytesIn(cfg.Dir) + 24<<20 - 100<<10)
	}

	cfg.Settings.KeepBlocks = 64
	blocks := filepath.Join(cfg.Dir, engineDir, "chain")
	before := bytesIn(blocks)
	if err := cfg.makeRoomToStart(t.Context()); err != nil || bytesIn(blocks) > before/4 {
		t.Fatalf("pruning took the blocks from %d bytes to %d: %v", before, bytesIn(blocks), err)
	}
	launch(t, cfg)
	reach(stoppedAt + 10)
}
