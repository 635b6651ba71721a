package node

// This file tries every restore between any two places in a tree of timelines.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A stop is the data of a lone validator that was stopped somewhere in a tree.
type stop struct {
	name, dir, backup string
	timeline          int // in the order in which they began
	place             timeline.Place
	hashes            map[unit.Height]string // of all its blocks
}

func (s stop) descendsFrom(other stop) bool {
	return s.hashes[other.place.Height] == other.hashes[other.place.Height]
}

// hashesIn lists the blocks that a folder's archive and its engine have.
func hashesIn(t *testing.T, d datadir.Folder) (stores []map[unit.Height]string) {
	const aboveAll = 300
	stores = []map[unit.Height]string{{}, {}}
	archived, err := archive.OpenCopy(d.Path(archiveDir), nil)
	require.NoError(t, err)
	defer archived.Close()
	decided, engineErr := storage.OpenCopy(d.Path(engineDir))
	for h := range unit.Height(aboveAll) {
		if hash := archived.HashOf(t.Context(), testkit.ChainID, h); hash != nil {
			stores[0][h] = string(hash)
		}
		if engineErr == nil && decided.HashOf(uint64(h)) != nil {
			stores[1][h] = string(decided.HashOf(uint64(h)))
		}
	}
	if engineErr == nil {
		require.NoError(t, decided.Close())
	}
	return stores
}

// growTree stops twice on each timeline. Any three of them make one of the trees that two restarts can: the second
// goes back to before the first, to the same block, to a block that the first gave up, or to the first's own timeline.
func growTree(t *testing.T, seed uint64) (*comebackNetwork, []stop) {
	n, random := newComebackOf(t, 1), rand.New(rand.NewPCG(seed, 0))
	var stops []stop
	for i, from := range []int{-1, 0, 0, 1, 2} {
		if from >= 0 {
			n.replaceMachines(0)
			restoreBackup(t, n.configs[0], stops[from].backup)
			n.start(0)
			n.restartChain(0)
			n.stop(0)
		}
		for range 2 {
			n.start(0)
			n.ready(0)
			n.pass(0, 2+random.Uint64N(12))
			n.stop(0)
			s := stop{name: fmt.Sprint("stop ", len(stops), " on timeline ", i), dir: n.backUp(0), backup: takeBackup(t, n.configs[0]), timeline: i}
			s.place, s.hashes = newestIn(datadir.Folder(s.dir)), hashesIn(t, datadir.Folder(s.dir))[1]
			stops = append(stops, s)
		}
	}
	return n, stops
}

func newestIn(d datadir.Folder) timeline.Place {
	tips, done := d.ReadTips(nil, testkit.ChainID)
	defer done()
	return tips.Highest().Place
}

// Bugs 3001 and 3009.
func TestNoRestoreSplicesTwoTimelinesOrLosesABlockUnnamed(t *testing.T) {
	const byHand Scope = 255 // An operator copies another node's archive over this one's.
	for name, scope := range map[string]Scope{"whole": Whole, "the ledger": OnlyLedger, "the past": OnlyPast, "an archive by hand": byHand} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				n, stops := growTree(t, uint64(scope))
				for _, own := range stops {
					for _, brought := range stops {
						cfg := n.configs[0]
						cfg.Dir = copyOfKilled(t, own.dir)
						what := fmt.Sprintf("%s is given %s", own.name, brought.name)
						if scope == byHand {
							require.NoError(t, os.RemoveAll(cfg.data().Path(archiveDir)))
							copyArchive(t, brought.dir, cfg.Dir)
							require.NoError(t, os.Remove(cfg.data().Path(archiveDir, datadir.LabelFile)))
							require.NoError(t, os.WriteFile(cfg.data().Path(archiveDir, "format-5"), nil, 0o600))
						} else if isRefused := !install(t, cfg, brought.backup, scope); isRefused {
							require.True(t, scope == OnlyLedger && own.timeline > brought.timeline && !own.descendsFrom(brought), what)
							require.Empty(t, cfg.data().Copies(), what)
						}
						require.NoError(t, (&node{Config: cfg}).prepareDisk(nil, nil), what)
						requireOneChain(t, cfg, own, brought, what)
						require.NoError(t, os.RemoveAll(cfg.Dir))
					}
				}
			})
		})
	}
}

// Bug 4001.
func TestACopyThatWasMovedAwayAndBackIsStillSearched(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newComebackOf(t, 1)
		n.start(0)
		n.ready(0)
		older := takeBackup(t, n.configs[0])
		n.fill(0)
		n.stop(0)
		restoreBackup(t, n.configs[0], older)
		earlier, away := string(n.configs[0].data().Copies()[0]), filepath.Join(t.TempDir(), "away")
		require.NoError(t, os.Rename(earlier, away))
		n.start(0)
		n.setUp("it to start", func() bool { return n.ledgerOf(0).InDoubt })
		require.NoError(t, os.Rename(away, earlier))
		l := n.ledgerOf(0)
		require.ErrorContains(t, n.configs[0].Operator().Give(t.Context(), restart.GoAhead{Height: l.Height, Root: l.Root}), "--give-up")
	})
}

// install reports false if the restore is refused.
func install(t *testing.T, cfg Config, file string, scope Scope) bool {
	r, err := PrepareRestore(t.Context(), cfg, file, scope)
	if errors.Is(err, ErrOtherChain) {
		return false
	}
	require.NoError(t, err)
	defer r.Close()
	_, err = r.Install()
	require.NoError(t, err)
	return true
}

func requireOneChain(t *testing.T, cfg Config, own, brought stop, what string) {
	newest, kept := newestIn(cfg.data()), own
	if newest.Hash != own.place.Hash {
		kept = brought
	}
	require.Equal(t, kept.place.Hash, newest.Hash, what)
	for _, store := range hashesIn(t, cfg.data()) {
		for height, hash := range store {
			require.True(t, kept.hashes[height] == hash, "%s: its block %d is of another chain", what, height)
		}
	}

	report := health.Report{ChainID: testkit.ChainID, Ledger: health.Ledger{Height: newest.Height, Newest: newest, Timelines: newest.Timelines}}
	named := map[unit.Height]bool{}
	for _, f := range restart.Search(t.Context(), restart.Sources{Copies: cfg.Operator().Copies()}, &report) {
		require.NoError(t, f.Unread, "%s: %s", what, filepath.Base(f.Source))
		named[f.Height] = true
	}
	isLost := func(s stop) bool { return !kept.descendsFrom(s) && s.timeline >= kept.timeline } // Else a restart has given it up.
	if isLost(own) {
		require.True(t, named[own.place.Height], "%s: a go-ahead would revert its blocks with no --give-up", what)
	} else if !isLost(brought) {
		require.Empty(t, named, "%s: a go-ahead would need --give-up for nothing", what)
	}
}
