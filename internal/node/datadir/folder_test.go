package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	cmtstore "github.com/cometbft/cometbft/proto/tendermint/store"
	"github.com/cometbft/cometbft/store"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var own = manifest.LabelOf(testkit.Genesis(4, 1), "me")

// A disk is a data folder under test.
type disk struct {
	Folder
	t       *testing.T
	grafted []Folder
}

func newDisk(t *testing.T) *disk { return &disk{Folder: Folder(t.TempDir()), t: t} }

func (d *disk) try(event manifest.Event) (*manifest.Manifest, error) {
	graft := func(from Folder) (unit.Height, error) {
		d.grafted = append(d.grafted, from)
		require.Len(d.t, d.grafted, 1, "what it has grafted is taken for another node's")
		grow(d.t, d.Folder, 7)
		return 7, nil
	}
	return d.Prepare(manifest.Facts{Event: event, Own: own}, graft, slog.New(slog.DiscardHandler))
}

func (d *disk) prepare(event manifest.Event) *manifest.Manifest {
	d.t.Helper()
	m, err := d.try(event)
	require.NoError(d.t, err)
	return m
}

// grow adds empty blocks to a folder's archive, and returns its height.
func grow(t *testing.T, d Folder, blocks int) int {
	t.Helper()
	a, err := archive.Open(d.Path(manifest.Archive), archive.Options{})
	require.NoError(t, err)
	defer a.Close()
	state, _, err := a.LoadLedger(testkit.Genesis(4, 1))
	for range blocks {
		a.PublishBlock(archive.Block{Height: a.Height() + 1})
	}
	require.NoError(t, errors.Join(err, a.Save(state, state)))
	return int(a.Height())
}

func (d *disk) height() int { return grow(d.t, d.Folder, 0) }

// giveEngine makes a folder an engine's store, which says that it has the blocks up to a height.
func giveEngine(t *testing.T, d Folder, height int64) {
	t.Helper()
	db, err := dbm.NewGoLevelDB("chain", d.Path(manifest.Engine))
	require.NoError(t, err)
	batch := dbm.NewPrefixDB(db, []byte("b/")).NewBatch()
	store.SaveBlockStoreStateBatch(&cmtstore.BlockStoreState{Base: min(1, height), Height: height}, batch)
	require.NoError(t, errors.Join(batch.Write(), batch.Close(), db.Close(), storage.MoveOldBlocks(t.Context(), d.Path(manifest.Engine), func(int64) {})))
}

// used is a disk on which a node has run up to block 5.
func used(t *testing.T) *disk {
	d := newDisk(t)
	d.prepare(manifest.Start)
	grow(t, d.Folder, 5)
	giveEngine(t, d.Folder, 5)
	return d
}

func (d *disk) touch(names ...string) {
	for _, name := range names {
		require.NoError(d.t, errors.Join(os.MkdirAll(filepath.Dir(d.Path(name)), 0o700), os.WriteFile(d.Path(name), nil, 0o600)))
	}
}

// ofA55afadd is a folder with blocks, as that release leaves it.
func ofA55afadd(t *testing.T, d *disk, name string, blocks int) {
	folder := Folder(d.Path(name))
	grow(t, folder, blocks)
	giveEngine(t, folder, int64(blocks))
	for _, marker := range []string{"format-5", "genesis-" + own.Genesis, fmt.Sprintf("upgrade-%d-%s", own.UpgradeHeight, own.Upgrade)} {
		d.touch(filepath.Join(name, manifest.Archive, marker))
	}
	d.touch("format-5", "book/format-5")
}

func (d *disk) contents() map[string]string {
	files := map[string]string{}
	require.NoError(d.t, filepath.WalkDir(string(d.Folder), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(path)
		files[path] = string(text)
		return err
	}))
	return files
}

func TestWhatIsSetAsideComesBackUnlessPeersReplacedIt(t *testing.T) {
	d := used(t)
	require.Len(t, d.prepare(manifest.Damage).Damaged(), 1)
	require.Zero(t, d.height())
	require.Len(t, d.prepare(manifest.Reopen).Damaged(), 1, "it is tried again within one process")
	require.Empty(t, d.prepare(manifest.Start).Copies)
	require.Equal(t, 5, d.height(), "with no block from peers, the old data did not come back")
	for i := range manifest.MaxDamaged {
		d.prepare(manifest.Damage)
		grow(t, d.Folder, 1)
		require.Len(t, d.prepare(manifest.Start).Damaged(), i+1)
		require.Equal(t, 1, d.height(), "the old data displaced the new")
	}
	_, err := d.try(manifest.Damage)
	require.ErrorIs(t, err, manifest.ErrDamaged)
	require.Equal(t, 1, d.height(), "a disk that keeps failing was set aside again")
	require.Equal(t, 5, grow(t, d.Copies()[0], 0), "the first data set aside is gone")

	require.NoError(t, os.RemoveAll(string(d.Copies()[0])))
	require.Len(t, d.prepare(manifest.Damage).Damaged(), manifest.MaxDamaged, "a copy that the operator has removed still counts")
}

// An operator has moved the archive away, long after the validator recovered from damage.
func TestWhatIsSetAsideDoesNotDisplaceAnEngineThatHoldsBlocks(t *testing.T) {
	for engineHeight, comesBack := range map[int64]bool{0: true, 9: false} {
		d := used(t)
		d.prepare(manifest.Damage)
		giveEngine(t, d.Folder, engineHeight)
		require.Equal(t, comesBack, len(d.prepare(manifest.Start).Damaged()) == 0, "with an engine at height %d", engineHeight)
	}
}

// A crash may come after any of a move's renames, and while a store that is to be replaced is half deleted.
func TestAMoveIsFinishedWhereverItWasCutShort(t *testing.T) {
	stores := []string{manifest.Engine, manifest.Archive}
	for _, isLinked := range []bool{false, true} {
		for done := range 2*len(stores) + 1 {
			d := newDisk(t)
			for _, store := range stores {
				if isLinked {
					require.NoError(t, os.Symlink(t.TempDir(), d.Path(store)))
				}
			}
			m := d.prepare(manifest.Start)
			grow(t, d.Folder, 5)
			giveEngine(t, d.Folder, 5)
			from := Folder(d.Path("new"))
			require.NoError(t, os.Mkdir(string(from), 0o700))
			for _, store := range stores {
				require.NoError(t, d.Place(store).Prepare(from.Path(store)))
			}
			grow(t, from, 9)
			giveEngine(t, from, 9)
			to := d.PlanMoveOut(m, manifest.Replaced, stores...)
			m.Move.In, m.Move.From = stores, "new"
			require.NoError(t, errors.Join(d.write(m), os.Mkdir(d.Path(to), 0o700)))
			for step := range done {
				if store := stores[step%len(stores)]; step < len(stores) {
					require.NoError(t, d.Place(store).MoveTo(d.Path(to, store)))
				} else {
					require.NoError(t, d.Place(store).ReplaceWith(from.Path(store)))
				}
			}
			require.False(t, d.IsSettled())
			require.Nil(t, d.prepare(manifest.Start).Move)
			require.Equal(t, 9, d.height(), "after %d steps", done)
			require.Equal(t, 5, grow(t, d.Copies()[0], 0))
			require.False(t, d.Has("new") || storage.HasNoBlock(d.Path(manifest.Engine)) || len(d.grafted) > 0)
		}
	}
}

func TestStoresOnDisksOfTheirOwnStayThere(t *testing.T) {
	d := newDisk(t)
	for _, store := range []string{manifest.Archive, manifest.Engine} {
		require.NoError(t, errors.Join(os.Symlink(t.TempDir(), d.Path(store)), os.Mkdir(d.Path(store, "lost+found"), 0o700)))
	}
	d.prepare(manifest.Start)
	grow(t, d.Folder, 5)
	giveEngine(t, d.Folder, 5)
	d.prepare(manifest.Damage)
	require.Zero(t, d.height())
	_, err := os.Readlink(d.Path(manifest.Archive))
	require.NoError(t, err, "the new archive is not on its own disk")
	require.Len(t, d.Copies(), 1)

	d.prepare(manifest.Start)
	require.Equal(t, 5, d.height())
	require.Zero(t, d.KeptAside())
}

func TestDataOfAnotherFormatOrChainIsRefusedAndLeftAlone(t *testing.T) {
	relabel := func(store string, change func(*manifest.Label)) func(*disk) {
		return func(d *disk) {
			label := own
			change(&label)
			require.NoError(t, os.WriteFile(d.Path(store, LabelFile), manifest.Encode(&label), 0o600))
		}
	}
	for name, c := range map[string]struct {
		change func(*disk)
		want   error
	}{
		"a newer book":    {relabel(manifest.Book, func(l *manifest.Label) { l.Format++ }), manifest.ErrOtherFormat},
		"another genesis": {relabel(manifest.Archive, func(l *manifest.Label) { l.Genesis = "00" }), manifest.ErrOtherGenesis},
		"another upgrade": {relabel(manifest.Engine, func(l *manifest.Label) { l.Upgrade = "00" }), manifest.ErrOtherUpgrade},
		"format 3":        {func(d *disk) { d.touch("archive/format-3") }, manifest.ErrOtherFormat},
		"format 4":        {func(d *disk) { d.touch("archive/format-4", "archive/format-5") }, manifest.ErrNotMigrated},
		"a newer marker":  {func(d *disk) { d.touch("format-6") }, manifest.ErrOtherFormat},
		"a newer manifest": {func(d *disk) {
			later := &manifest.Manifest{Version: manifest.Version + 1, Move: &manifest.Move{Out: Stores, To: "x"}}
			require.NoError(t, os.WriteFile(d.Path(ManifestFile), manifest.Encode(later), 0o600))
		}, manifest.ErrOtherFormat},
		"no marker at all": {func(d *disk) {
			for _, name := range []string{ManifestFile, "format-5", "archive/LABEL", "engine/LABEL", "book/LABEL"} {
				require.NoError(t, os.Remove(d.Path(name)))
			}
		}, manifest.ErrOtherFormat},
	} {
		t.Run(name, func(t *testing.T) {
			d := used(t)
			require.NoError(t, d.Check(own))
			c.change(d)
			before := d.contents()
			_, err := d.try(manifest.Start)
			require.ErrorIs(t, err, c.want)
			require.ErrorIs(t, d.Check(own), c.want)
			require.Equal(t, before, d.contents())
		})
	}
}

func TestTheLossOfTheManifestOrOfOneLabelCostsNoBlock(t *testing.T) {
	for _, name := range []string{ManifestFile, "format-5", "engine/LABEL", "book/LABEL", "archive/LABEL"} {
		d := used(t)
		d.prepare(manifest.Damage)
		grow(t, d.Folder, 2)
		require.NoError(t, os.WriteFile(d.Path(name), []byte("garbled"), 0o600))
		require.Len(t, d.prepare(manifest.Start).Damaged(), 1, name)
		if name == "archive/LABEL" { // Nothing shows whose it is.
			require.Equal(t, 2, grow(t, d.grafted[0], 0))
		} else {
			require.Equal(t, 2, d.height(), name)
		}
	}
}

func TestTheFirstStartReadsTheMarkersOfA55afadd(t *testing.T) {
	d := newDisk(t)
	ofA55afadd(t, d, "", 9)
	for _, name := range []string{"damaged-1", "copy-x", "any name", "earlier-a", "earlier-a/damaged-0", "replaced-a"} {
		ofA55afadd(t, d, name, 1)
	}
	d.touch("replaced-a/noticed")
	require.NoError(t, os.WriteFile(d.Path("marked-store"), []byte("/cold"), 0o600))
	m := d.prepare(manifest.Start)
	require.ElementsMatch(t, []manifest.Copy{
		{Folder: "damaged-1", Why: manifest.Damaged}, {Folder: "copy-x", Why: manifest.Lent}, {Folder: "any name", Why: manifest.Lent},
		{Folder: "earlier-a", Why: manifest.Replaced}, {Folder: "earlier-a/damaged-0", Why: manifest.Replaced}, {Folder: "replaced-a", Why: manifest.Replaced},
	}, m.Copies)
	require.Equal(t, "/cold", m.MarkedStore)
	require.True(t, d.height() == 9 && len(d.grafted) == 0)
	require.Equal(t, []string{"format-5"}, slices.Concat(d.glob("format-*"), d.glob("archive/*-*"), d.glob("book/*-*")), "a55afadd needs that one to start again")

	ofA55afadd(t, d, "copy-later", 1)
	require.Len(t, d.prepare(manifest.Start).Copies, 6, "a folder's name still tells the node something")
	d.touch("archive/format-5") // The operator has gone back to a55afadd for a time.
	require.Len(t, d.prepare(manifest.Start).Copies, 7)
	require.Empty(t, d.grafted)
}

func TestWhatA55afaddLeftHalfMovedIsFinished(t *testing.T) {
	for _, half := range []string{"returning", "damaged-1"} {
		d := newDisk(t)
		ofA55afadd(t, d, "", 5)
		require.NoError(t, errors.Join(os.Mkdir(d.Path(half), 0o700), os.Rename(d.Path(manifest.Engine), d.Path(half, manifest.Engine))))
		if half == "returning" {
			require.NoError(t, os.Rename(d.Path(manifest.Archive), d.Path(half, manifest.Archive)))
		}
		require.Empty(t, d.prepare(manifest.Start).Copies)
		require.True(t, d.height() == 5 && !storage.HasNoBlock(d.Path(manifest.Engine)), half)
	}
}

func TestAnotherNodesArchiveBecomesACopyThatIsGrafted(t *testing.T) {
	for name, swap := range map[string]func(*disk){
		"by hand": func(d *disk) {
			other := own
			other.NodeKey = "another"
			require.NoError(t, os.WriteFile(d.Path(manifest.Archive, LabelFile), manifest.Encode(&other), 0o600))
		},
		"by the steps of a55afadd": func(d *disk) {
			require.NoError(t, errors.Join(os.Remove(d.Path(ManifestFile)), os.MkdirAll(d.Path("replaced-a", manifest.Archive), 0o700)))
			require.NoError(t, errors.Join(os.Remove(d.Path(manifest.Archive, LabelFile)), os.Remove(d.Path(manifest.Engine, LabelFile))))
		},
	} {
		d := used(t)
		swap(d)
		require.EqualValues(t, 7, d.prepare(manifest.Start).RestoredTo, name)
		require.True(t, len(d.grafted) == 1 && grow(t, d.grafted[0], 0) == 5 && d.height() == 7, name)
		grow(t, d.Folder, 1)
		d.prepare(manifest.Start)
		require.Len(t, d.grafted, 1, name)
	}
}

func TestWhatTheNetworkHasGivenUpIsNeverPutBack(t *testing.T) {
	d := used(t)
	d.prepare(manifest.Damage)
	grow(t, d.Folder, 9)
	d.prepare(manifest.Rollback)
	m := d.prepare(manifest.Start)
	require.True(t, d.height() == 0 && len(m.Copies) == 2 && m.HasLostChain())
}

// The adversary found it: the power failed while the first label was being written.
func TestAFirstStartThatWasCutShortIsNoUnknownFormat(t *testing.T) {
	d := newDisk(t)
	require.NoError(t, d.Update(func(*manifest.Manifest) error { return d.markFormat() }))
	d.touch("archive/LABEL.draft-1")
	d.prepare(manifest.Start)
}

// Bug 2727.
func TestTheLockThatRootLeavesCanBeTakenWhateverItsUmask(t *testing.T) {
	d := newDisk(t)
	defer syscall.Umask(syscall.Umask(0o077))
	require.NoError(t, d.Update(func(*manifest.Manifest) error { return nil }))
	for _, name := range []string{"LOCK", ManifestFile} {
		info, err := os.Stat(d.Path(name))
		require.NoError(t, err)
		require.EqualValues(t, 0o644, info.Mode(), name)
	}
}
