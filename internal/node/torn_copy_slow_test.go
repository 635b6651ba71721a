package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/serve/health"
)

// The copy's archive is so much older than its engine, that this has pruned the blocks between.
func TestATornCopysNewestBlocksAreNotGivenUpUnasked(t *testing.T) {
	n := newComebackNetwork(t)
	n.configs[0].Settings.KeepBlocks = 64
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.stop(0)
	early := n.backUp(0)
	n.start(0)
	n.pass(0, 100)
	n.stop(0, 1, 2, 3)

	cfg := n.configs[0]
	giveArchive := func(dir string) {
		require.NoError(t, os.RemoveAll(filepath.Join(dir, archiveDir)))
		copyArchive(t, early, dir)
	}
	giveArchive(cfg.Dir)
	require.NoError(t, errors.Join(os.Remove(cfg.RecordPath()), os.RemoveAll(filepath.Join(cfg.Dir, bookDir))))
	n.start(0)
	n.setUp("the copy to be set aside", func() bool { return len(dataFolder(cfg.Dir).asides()) > 0 && n.status(0) != nil })
	n.stop(0)
	n.wipe(1, 2, 3)
	for _, c := range n.configs {
		giveArchive(c.Dir)
	}
	n.start(0, 1, 2, 3)

	var r health.Report
	isTold := comebackWithin(30*time.Second, func() bool {
		r, _ = health.Fetch(t.Context(), cfg.Settings.Listen.Admin) // It may not listen yet.
		return r.Ledger.Shown >= 100
	})
	require.True(t, isTold, "it says only: %s", r.WhyNotVoting())
	require.ErrorContains(t, GoAhead{Height: r.Ledger.Height, Root: r.Ledger.Root}.Give(t.Context(), cfg.Dir), "--give-up")
}
