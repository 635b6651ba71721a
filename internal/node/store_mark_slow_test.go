package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// runUntilMarked runs a sole validator that has a store, until it has marked that and stored so many files of blocks.
func runUntilMarked(t *testing.T, localBlocks uint64, files int) Config {
	cfg := localNetwork(t, 1)[0]
	cfg.Settings.Store = config.Store{Location: t.TempDir(), LocalBlocks: localBlocks}
	_, stop := launch(t, cfg)
	defer stop()
	require.True(t, comebackWithin(2*time.Minute, func() bool {
		stored, _ := filepath.Glob(filepath.Join(cfg.Settings.Store.Location, "blocks", "*.vol"))
		return len(stored) >= files && hasStoreID(cfg)
	}))
	return cfg
}

// verdictInDoubt starts a validator without its record, and returns its verdict on a go-ahead that gives nothing up.
func verdictInDoubt(t *testing.T, cfg Config) error {
	require.NoError(t, os.Remove(cfg.RecordPath()))
	_, stop := launch(t, cfg)
	defer stop()
	var wanted restart.GoAhead
	require.True(t, comebackWithin(time.Minute, func() (isWanted bool) {
		wanted, isWanted = cfg.Operator().Wanted(t.Context())
		return isWanted
	}))
	return cfg.Operator().Give(t.Context(), wanted)
}

func TestAYoungNetworksEmptyStoreStopsNoGoAhead(t *testing.T) {
	require.NoError(t, verdictInDoubt(t, runUntilMarked(t, 100_000, 0)))
}

func TestARestartBesideABareMountPointDoesNotMarkIt(t *testing.T) {
	cfg := runUntilMarked(t, 100_000, 0)
	require.NoError(t, os.RemoveAll(filepath.Join(cfg.Settings.Store.Location, "blocks")))
	_, stop := launch(t, cfg)
	require.True(t, comebackWithin(time.Minute, func() bool {
		r, _ := health.Fetch(t.Context(), cfg.Settings.Listen.Admin) // It may not listen yet.
		return r.Ledger.Voting && r.Ledger.Height > 20
	}))
	stop()
	require.ErrorContains(t, verdictInDoubt(t, cfg), "lacks the mark")
}

func TestAValidatorThatHasLostItsBlocksMarksNothing(t *testing.T) {
	cfg := runUntilMarked(t, 64, 1)
	cfg.Record, cfg.Dir, cfg.Settings.Store.Location = cfg.RecordPath(), t.TempDir(), t.TempDir()
	_, stop := launch(t, cfg)
	require.True(t, comebackWithin(time.Minute, func() bool {
		r, _ := health.Fetch(t.Context(), cfg.Settings.Listen.Admin) // It may not listen yet.
		return r.Ledger.SignedAt > 0 && r.Ledger.Age > 2*time.Second
	}))
	stop()
	require.ErrorContains(t, verdictInDoubt(t, cfg), "lacks the mark")
}

func TestAStoreWithFilesNeedsTheMark(t *testing.T) {
	cfg := runUntilMarked(t, 64, 2)
	require.NoError(t, os.Remove(filepath.Join(cfg.Settings.Store.Location, "blocks", "mark")))
	require.ErrorContains(t, verdictInDoubt(t, cfg), "half copied")
}

// The copy has the mark and nothing else yet, just as the store had when the validator was young.
func TestACopyOfTheStoreThatHasOnlyItsMarkStopsAGoAhead(t *testing.T) {
	if knownbug.Open(t, 1600, "it reverts the stored blocks") {
		return
	}
	cfg, copied := runUntilMarked(t, 64, 1), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(copied, "blocks"), 0o700))
	require.NoError(t, os.Link(filepath.Join(cfg.Settings.Store.Location, "blocks", "mark"), filepath.Join(copied, "blocks", "mark")))
	cfg.Record, cfg.Dir, cfg.Settings.Store.Location = cfg.RecordPath(), t.TempDir(), copied
	require.Error(t, verdictInDoubt(t, cfg), "it reverts the stored blocks")
}
