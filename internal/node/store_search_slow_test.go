package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

func awaitLedger(t *testing.T, cfg Config, what string, says func(health.Ledger) bool) {
	t.Helper()
	var r health.Report
	isSaid := comebackWithin(time.Minute, func() bool {
		r, _ = health.Fetch(t.Context(), cfg.Settings.Listen.Admin) // It may not listen yet.
		return says(r.Ledger)
	})
	require.True(t, isSaid, "%s: %+v", what, r.Ledger)
}

// Bugs 1501, 1630 and 1631.
func TestAValidatorWhoseOperatorWasRefusedSignsNothing(t *testing.T) {
	cfgs := localNetwork(t, 2)
	store := t.TempDir()
	cfgs[1].Settings.Store = config.Store{Location: store, LocalBlocks: 100_000}
	_, stopFirst := launch(t, cfgs[0])
	_, stopSecond := launch(t, cfgs[1])
	awaitLedger(t, cfgs[1], "a marked store", func(l health.Ledger) bool { return l.Height > 2 && hasStoreID(cfgs[1]) })
	stopFirst()
	stopSecond()

	blocks := filepath.Join(store, "blocks")
	require.NoError(t, os.Rename(blocks, blocks+"-away"))
	for _, cfg := range cfgs {
		require.NoError(t, os.Remove(cfg.RecordPath()))
		launch(t, cfg)
	}
	goAhead := func(cfg Config) error {
		awaitLedger(t, cfg, "it to ask", func(l health.Ledger) bool { return l.AllInDoubt })
		wanted, _ := cfg.Operator().Wanted(t.Context())
		return cfg.Operator().Give(t.Context(), wanted)
	}
	require.NoError(t, goAhead(cfgs[0]))
	require.ErrorContains(t, goAhead(cfgs[1]), "lacks the mark")
	awaitLedger(t, cfgs[1], "it to go on waiting", func(l health.Ledger) bool {
		return l.AllInDoubt && l.Age > 2*signguard.StallWait && len(l.GoneAhead) == 1 && l.Timelines.Count == 0
	})

	require.NoError(t, os.Rename(blocks+"-away", blocks))
	require.NoError(t, goAhead(cfgs[1]))
	awaitLedger(t, cfgs[0], "a timeline", func(l health.Ledger) bool { return l.Voting && l.Timelines.Count == 1 })
}

func TestAStoreThatIsLeftOutOfTheSettingsStopsAGoAhead(t *testing.T) {
	cfg := runUntilMarked(t, 64, 2)
	cfg.Settings.Store.Location = ""
	require.ErrorContains(t, verdictInDoubt(t, cfg), "no store.location")
}

func TestACopyThatIsHalfReadStopsAGoAhead(t *testing.T) {
	for _, hasEngine := range []bool{true, false} {
		cfg := localNetwork(t, 1)[0]
		_, stop := launch(t, cfg)
		awaitLedger(t, cfg, "some blocks", func(l health.Ledger) bool { return l.Height > 2 })
		stop()
		copied := datadir.Folder(filepath.Join(cfg.Dir, "copy"))
		require.NoError(t, os.CopyFS(copied.Path(archiveDir), os.DirFS(filepath.Join(cfg.Dir, archiveDir))))
		changeManifest(t, cfg, func(m *manifest.Manifest) { m.List("copy", manifest.Lent) })
		if hasEngine {
			require.NoError(t, os.WriteFile(copied.Path(engineDir), []byte("no database"), 0o600))
			require.ErrorContains(t, verdictInDoubt(t, cfg), copied.Path(engineDir)+" cannot be checked")
		} else {
			require.NoError(t, verdictInDoubt(t, cfg))
		}
	}
}

func TestWhatARestoreSetsAsideStopsAGoAheadOnlyIfItMayHoldABlock(t *testing.T) {
	alone := localNetwork(t, 2)[0] // It makes no block without its peer.
	_, stop := launch(t, alone)
	awaitLedger(t, alone, "a start", func(l health.Ledger) bool { return l.AwaitsStatusPoll })
	stop()
	setAside := func(dir, name string, parts ...string) datadir.Folder {
		folder := datadir.Folder(filepath.Join(dir, name))
		for _, part := range parts {
			require.NoError(t, os.CopyFS(folder.Path(part), os.DirFS(filepath.Join(alone.Dir, part))))
		}
		return folder
	}

	cfg := localNetwork(t, 1)[0]
	_, stop = launch(t, cfg)
	awaitLedger(t, cfg, "some blocks", func(l health.Ledger) bool { return l.Height > 2 })
	stop()
	lend(t, cfg, string(setAside(cfg.Dir, "a", archiveDir)), manifest.Replaced)
	lend(t, cfg, string(setAside(cfg.Dir, "b", archiveDir, engineDir)), manifest.Replaced)
	require.NoError(t, verdictInDoubt(t, cfg))

	for i, lost := range []string{"archive/ledger", "archive/outcomes", filepath.Join(engineDir, storage.DatabaseDir)} {
		folder := setAside(cfg.Dir, fmt.Sprint("earlier-", i), archiveDir, engineDir)
		require.NoError(t, os.RemoveAll(folder.Path(lost)))
		require.NoError(t, os.WriteFile(folder.Path(lost), []byte("no database"), 0o600))
		require.Len(t, restart.Search(t.Context(), restart.Sources{Copies: []string{string(folder)}}, new(health.Report)), 1, lost)
	}
}
