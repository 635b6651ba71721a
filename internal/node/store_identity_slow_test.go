package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func awaitReport(t *testing.T, cfg Config, what string, says func(health.Report) bool) (r health.Report) {
	t.Helper()
	isSaid := comebackWithin(5*time.Minute, func() bool {
		r, _ = health.Fetch(t.Context(), cfg.Settings.Listen.Admin) // It may not listen yet.
		return says(r)
	})
	require.True(t, isSaid, "%s: %+v %+v", what, r.Backfill, r.Storage)
	return r
}

// runBesideABareMountPoint starts a node with an empty folder in its store's place, and lets volumes fall due to move.
// It returns where the store went.
func runBesideABareMountPoint(t *testing.T, cfg Config) (away string, stop func()) {
	store := cfg.Settings.Store.Location
	away = filepath.Join(t.TempDir(), "away")
	require.NoError(t, os.Rename(store, away))
	require.NoError(t, os.Mkdir(store, 0o700))
	_, stop = launch(t, cfg)
	began := awaitReport(t, cfg, "a start", func(r health.Report) bool { return r.Ledger.Voting })
	r := awaitReport(t, cfg, "blocks", func(r health.Report) bool { return r.Ledger.Height > began.Ledger.Height+128 })
	strays, err := os.ReadDir(store)
	require.NoError(t, err)
	require.Empty(t, strays, "files went to the bare mount point")
	require.NotEmpty(t, r.Storage.WrongStore)
	return away, stop
}

// Bug 3907.
func TestANodeThatHasLostItsDataAdoptsNoBareMountPoint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { loseDataBesideABareMountPoint(t, true) })
}

// Bug 4232.
func TestANodeWhoseKeysLackTheStoresIDAdoptsNoBareMountPoint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { loseDataBesideABareMountPoint(t, false) })
}

func loseDataBesideABareMountPoint(t *testing.T, knowsID bool) {
	n := newSimulatedComeback(t)
	n.configs[3].Record = filepath.Join(t.TempDir(), signrecord.FileName)
	require.NoError(t, signrecord.Create(n.configs[3].Record))
	store := t.TempDir()
	n.configs[3].Settings.Store = config.Store{Location: store, LocalBlocks: 64}
	n.start(everyValidator...)
	awaitMoreStored(t, n.configs[3])
	n.stop(3)
	n.wipe(3)
	if !knowsID { // A restore of the keys leaves this.
		require.NoError(t, os.WriteFile(n.configs[3].rememberedStore(), nil, 0o600))
	}

	away, _ := runBesideABareMountPoint(t, n.configs[3])
	require.NoError(t, errors.Join(os.Remove(store), os.Rename(away, store)))
	awaitMoreStored(t, n.configs[3])
}

func awaitMoreStored(t *testing.T, cfg Config) {
	const moreThanLabels = 1000
	awaitReport(t, cfg, "more to move", func(r health.Report) bool { return r.Storage.WrongStore == "" && r.Storage.SavedBytes > moreThanLabels })
}

func TestVolumesStayOffABareMountPointAndMoveOnceTheStoreIsBack(t *testing.T) {
	for name, c := range map[string]struct {
		localBlocks uint64
		files       int
		hadNoID     bool
	}{
		"of this release":                  {64, 1, false},
		"of an earlier one, with files":    {64, 2, true},
		"of an earlier one, only its mark": {100_000, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				cfg := runUntilMarked(t, c.localBlocks, c.files)
				store := cfg.Settings.Store.Location
				if c.hadNoID {
					ids, _ := filepath.Glob(store + "/store-*") // The pattern is sound.
					require.NoError(t, os.Remove(ids[0]))
					changeManifest(t, cfg, func(m *manifest.Manifest) { m.ColdStore = "" })
					changeManifest(t, cfg, func(m *manifest.Manifest) { m.MarkedStore = store })
				}
				cfg.Settings.Store.LocalBlocks = 64
				away, _ := runBesideABareMountPoint(t, cfg)
				require.NoError(t, os.Remove(store))
				require.NoError(t, os.Rename(away, store))
				awaitMoreStored(t, cfg)
				awaitReport(t, cfg, "all of its files", func(r health.Report) bool { return !r.Storage.LacksFiles() })
			})
		})
	}
}

func TestAStoreThatIsReplacedIsUsedOnceItIsAdopted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cfg := runUntilMarked(t, 100_000, 0)
		cfg.Settings.Store.LocalBlocks = 64
		isNew, err := AdoptStore(t.Context(), cfg)
		require.NoError(t, err)
		require.False(t, isNew)
		_, stop := runBesideABareMountPoint(t, cfg)
		isNew, err = AdoptStore(t.Context(), cfg)
		require.NoError(t, err)
		require.True(t, isNew)
		awaitMoreStored(t, cfg)
		stop()
		require.NoError(t, verdictInDoubt(t, cfg))
	})
}

// The store is swapped for an empty one under a running validator, whose operator then adopts that.
func TestWhatAnAdoptedStoreLacksIsFetchedAgainBeforeTheNodeIsReady(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n, store := newSimulatedComeback(t), filepath.Join(t.TempDir(), "store")
		require.NoError(t, os.Mkdir(store, 0o700))
		n.configs[1].Settings.Store = config.Store{Location: store, LocalBlocks: 64}
		cfg := n.configs[1]
		n.start(everyValidator...)
		n.ready(everyValidator...)
		height := n.fill(0).Block.Height
		n.pass(0, 256)

		require.NoError(t, os.Rename(store, store+"-old"))
		require.NoError(t, os.Mkdir(store, 0o700))
		n.pass(0, 128)
		r := awaitReport(t, cfg, "a report", func(health.Report) bool { return true })
		require.NotEmpty(t, r.Storage.WrongStore)
		require.NotEmpty(t, r.WhyNotWhole())

		_, err := AdoptStore(t.Context(), cfg)
		require.NoError(t, err)
		time.Sleep(2 * watchStoreEvery)
		r = awaitReport(t, cfg, "it to be ready", func(r health.Report) bool { return r.WhyStillFetching() == "" })
		require.Empty(t, r.WhyNotWhole())
		_, err = comebackAsk(n.apis[1].GetFill, &pb.GetFillRequest{Height: height, WithOrders: true})
		require.NoError(t, err)
		awaitReport(t, cfg, "its warnings to end", func(r health.Report) bool { return r.Storage.ReadError+r.Storage.SaveError == "" })
	})
}
