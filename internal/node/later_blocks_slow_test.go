package node

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
)

func TestTheColdStoreStopsAGoAhead(t *testing.T) {
	cfg, store := localNetwork(t, 1)[0], t.TempDir()
	cfg.Settings.Store = config.Store{Location: store, LocalBlocks: 64}
	_, stop := launch(t, cfg)
	require.True(t, comebackWithin(2*time.Minute, func() bool {
		stored, _ := filepath.Glob(filepath.Join(store, "blocks", "*.vol"))
		return len(stored) > 1
	}))
	stop()
	goAheadOnce := func(says func(health.Ledger) bool) error {
		var r health.Report
		require.True(t, comebackWithin(time.Minute, func() bool {
			r, _ = health.Fetch(t.Context(), cfg.Settings.Listen.Admin) // It may not listen yet.
			return says(r.Ledger)
		}))
		return cfg.Operator().Give(t.Context(), restart.GoAhead{Height: r.Ledger.Height, Root: r.Ledger.Root})
	}

	cfg.Dir = t.TempDir()
	require.NoError(t, os.Rename(store, store+"-away"))
	_, stop = launch(t, cfg)
	require.ErrorContains(t, goAheadOnce(func(l health.Ledger) bool { return l.AllInDoubt }), "the cold store may hold")
	require.NoError(t, os.Rename(store+"-away", store))
	require.ErrorContains(t, goAheadOnce(func(l health.Ledger) bool { return l.AllInDoubt }), "holds block")

	// Bug 3914. Files that were given up, and that hide no true block, stop no later go-ahead.
	r, err := health.Fetch(t.Context(), cfg.Settings.Listen.Admin)
	require.NoError(t, err)
	givenUp := r.Ledger.Shown
	require.NoError(t, cfg.Operator().Give(t.Context(), restart.GoAhead{Root: r.Ledger.Root, GivenUpTo: givenUp}))
	require.True(t, comebackWithin(time.Minute, func() bool {
		r, _ = health.Fetch(t.Context(), cfg.Settings.Listen.Admin)
		return r.Ledger.Height > 2
	}))
	stop()
	require.NoError(t, os.Remove(cfg.RecordPath()))
	_, stop = launch(t, cfg)
	require.NoError(t, goAheadOnce(func(l health.Ledger) bool { return l.AllInDoubt }))

	// Bug 1430.
	stop()
	cfg.Dir = t.TempDir()
	stored, err := filepath.Glob(filepath.Join(store, "blocks", "*.vol"))
	require.NoError(t, err)
	for _, path := range stored {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[0] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	launch(t, cfg)
	require.ErrorContains(t, goAheadOnce(func(l health.Ledger) bool { return l.AllInDoubt }), "the cold store")
}

func TestAnEmptyMountPointStopsAGoAhead(t *testing.T) {
	err := goAheadBesideAMountPoint(t, func(cfg *Config) { require.NoError(t, os.Remove(cfg.RecordPath())) })
	require.ErrorContains(t, err, "the cold store may hold")
}

func TestAnEmptyMountPointStopsAGoAheadOnAnEmptyDisk(t *testing.T) {
	err := goAheadBesideAMountPoint(t, func(cfg *Config) { cfg.Dir = t.TempDir() })
	require.Error(t, err, "it reverts the stored blocks")
}

// goAheadBesideAMountPoint has a sole validator move a file to its store, suffer a loss, and start with an empty folder
// in the store's place. It returns the verdict on a go-ahead.
func goAheadBesideAMountPoint(t *testing.T, lose func(*Config)) error {
	cfg, store := localNetwork(t, 1)[0], t.TempDir()
	cfg.Settings.Store = config.Store{Location: store, LocalBlocks: 64}
	_, stop := launch(t, cfg)
	require.True(t, comebackWithin(2*time.Minute, func() (hasMoved bool) {
		_ = filepath.WalkDir(filepath.Join(cfg.Dir, archiveDir), func(path string, _ fs.DirEntry, _ error) error { // Files come and go.
			hasMoved = hasMoved || filepath.Ext(path) == ".stored"
			return nil
		})
		return hasMoved
	}))
	stop()
	lose(&cfg)
	cfg.Settings.Store.Location = t.TempDir()
	launch(t, cfg)
	var wanted restart.GoAhead
	require.True(t, comebackWithin(time.Minute, func() (isWanted bool) {
		wanted, isWanted = cfg.Operator().Wanted(t.Context())
		return isWanted
	}))
	return cfg.Operator().Give(t.Context(), wanted)
}
