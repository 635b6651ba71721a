package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtstore "github.com/cometbft/cometbft/proto/tendermint/store"
	"github.com/cometbft/cometbft/store"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
)

// grow adds empty blocks to the folder's archive, and returns its height.
func grow(t *testing.T, d dataFolder, blocks int) int {
	t.Helper()
	a, err := archive.Open(d.path(archiveDir), archive.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	state, _, err := a.LoadLedger(testkit.Genesis(4, 1))
	for range blocks {
		a.PublishBlock(archive.Block{Height: a.Height() + 1})
	}
	if err := errors.Join(err, a.Save(state, state)); err != nil {
		t.Fatal(err)
	}
	return int(a.Height())
}

func TestWhatIsSetAsideComesBackUnlessPeersReplacedIt(t *testing.T) {
	d, now := dataFolder(t.TempDir()), time.Now()
	setAside := func() error {
		now = now.Add(time.Second)
		_, err := d.setAside(now)
		return err
	}
	grow(t, d, 5)
	if err := setAside(); err != nil || grow(t, d, 0) != 0 {
		t.Fatalf("the folder is not empty: %v", err)
	}
	if err := d.reconsider(); err != nil || grow(t, d, 0) != 5 || len(d.asides()) != 0 {
		t.Fatalf("with no block from peers, the old data did not come back: %v", err)
	}
	for i := range maxSetAside {
		if err := setAside(); err != nil {
			t.Fatal(err)
		}
		grow(t, d, 1)
		if err := d.reconsider(); err != nil || grow(t, d, 0) != 1 || len(d.asides()) != i+1 {
			t.Fatalf("the old data displaced the new: %v", err)
		}
	}
	if setAside() == nil || grow(t, d, 0) != 1 {
		t.Error("a disk that keeps failing was set aside again")
	}
	if grow(t, dataFolder(d.path(d.asides()[0])), 0) != 5 {
		t.Error("the first data set aside is gone")
	}
}

func TestOnlyWrongBytesCountAsDamage(t *testing.T) {
	d := dataFolder(t.TempDir())
	grow(t, d, 1)
	a, err := archive.Open(d.path(archiveDir), archive.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	_, _, otherGenesis := a.LoadLedger(testkit.Genesis(7, 1))
	for _, err := range []error{otherGenesis, fmt.Errorf("saving: %w", syscall.ENOSPC), os.ErrPermission} {
		if err == nil || damaged(err) {
			t.Errorf("would be set aside, or started, after: %v", err)
		}
	}
}

// The empty archive is removed file by file to make way, and what a kill leaves of it cannot be opened.
func TestAKillWhileTheEmptyStoresAreRemovedStillBringsTheOldOnesBack(t *testing.T) {
	d := dataFolder(t.TempDir())
	grow(t, d, 5)
	aside, err := d.setAside(time.Now())
	grow(t, d, 0)
	manifests, _ := filepath.Glob(d.path(archiveDir, "ledger", "MANIFEST-*"))
	for _, manifest := range manifests {
		err = errors.Join(err, os.Remove(manifest))
	}
	if err := errors.Join(err, os.Rename(aside, d.path(returningDir)), d.reconsider()); err != nil || grow(t, d, 0) != 5 {
		t.Errorf("the old data did not come back: %v", err)
	}
}

// giveEngine makes the folder an engine's store, which says that it has the blocks up to a height.
func giveEngine(t *testing.T, d dataFolder, height int64) {
	t.Helper()
	db, err := dbm.NewGoLevelDB("chain", d.path(engineDir))
	if err != nil {
		t.Fatal(err)
	}
	batch := dbm.NewPrefixDB(db, []byte("b/")).NewBatch()
	store.SaveBlockStoreStateBatch(&cmtstore.BlockStoreState{Base: min(1, height), Height: height}, batch)
	if err := errors.Join(batch.Write(), batch.Close(), db.Close()); err != nil {
		t.Fatal(err)
	}
}

// An operator has moved the archive away, long after the validator recovered from damage.
func TestWhatIsSetAsideDoesNotDisplaceAnEngineThatHoldsBlocks(t *testing.T) {
	for engineHeight, comesBack := range map[int64]bool{0: true, 9: false} {
		d := dataFolder(t.TempDir())
		grow(t, d, 5)
		giveEngine(t, d, 5)
		if _, err := d.setAside(time.Now()); err != nil {
			t.Fatal(err)
		}
		giveEngine(t, d, engineHeight)
		if err := d.reconsider(); err != nil {
			t.Fatal(err)
		}
		if cameBack := len(d.asides()) == 0; cameBack != comesBack {
			t.Errorf("with an engine at height %d, whether the old data came back is %v", engineHeight, cameBack)
		}
	}
}

func TestStoresOnDisksOfTheirOwnStayThere(t *testing.T) {
	d := dataFolder(t.TempDir())
	for _, store := range []string{archiveDir, engineDir} {
		require.NoError(t, errors.Join(os.Symlink(t.TempDir(), d.path(store)), os.Mkdir(d.path(store, "lost+found"), 0o700)))
	}
	require.NoError(t, CheckFormat(string(d)), "new disks are taken for old data")
	grow(t, d, 5)
	giveEngine(t, d, 5)
	_, err := d.setAside(time.Now())
	require.NoError(t, err)
	require.Zero(t, grow(t, d, 0))
	_, err = os.Readlink(d.path(archiveDir))
	require.NoError(t, err, "the new archive is not on its own disk")
	require.Len(t, d.copies(), 1)

	require.NoError(t, d.reconsider())
	require.Equal(t, 5, grow(t, d, 0))
	require.Zero(t, d.keptAside())
}
