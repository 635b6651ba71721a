package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

// storeOfTwoFiles has blocks 1 to 5 in one file, and 6 to 10 in the last.
func storeOfTwoFiles(t *testing.T) (folder coldstore.Folder, last string) {
	folder = coldstore.Folder(t.TempDir())
	c := newChain(t, Options{FS: vfs.NewMem(), Store: coldtest.Adopt(folder)})
	for range 2 {
		c.trade(5, true)
		require.NoError(t, c.SyncBooks())
		require.NoError(t, c.gatherSome(c.Height(), c.engineTxs))
		require.NoError(t, c.moveVolumes(t.Context(), c.Height(), 0))
		files, err := filepath.Glob(filepath.Join(string(folder), blocksClass, "*"))
		require.NoError(t, err)
		files = slices.DeleteFunc(files, func(file string) bool { return file == last })
		require.Len(t, files, 1)
		last = files[0]
	}
	return folder, last
}

func TestADraftThatACrashLeftHidesNoStoredBlock(t *testing.T) {
	folder, last := storeOfTwoFiles(t)
	require.NoError(t, os.Rename(last, last+".draft"))
	newest, reaches, err := NewestStored(t.Context(), t.TempDir(), folder)
	require.NoError(t, err)
	require.NotNil(t, newest)
	require.EqualValues(t, 5, newest.Height)
	require.EqualValues(t, 10, reaches)
}

func TestADamagedLastFileIsNotTakenForAnEmptyStore(t *testing.T) {
	folder, last := storeOfTwoFiles(t)
	content, err := os.ReadFile(last)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(last, content, 0o600))
	_, reaches, err := NewestStored(t.Context(), t.TempDir(), folder)
	require.NoError(t, err)
	require.EqualValues(t, 10, reaches)

	files, err := filepath.Glob(filepath.Join(filepath.Dir(last), "*"))
	require.NoError(t, err)
	for _, file := range files {
		require.NoError(t, os.Truncate(file, 100))
	}
	_, _, err = NewestStored(t.Context(), t.TempDir(), folder)
	require.ErrorContains(t, err, "is damaged")
}

func TestASearchNeedNotReadTheArchivesOwnFiles(t *testing.T) {
	folder := coldstore.Folder(t.TempDir())
	c := newChain(t, Options{FS: vfs.NewMem(), Store: coldtest.Adopt(folder)})
	c.trade(5, true)
	require.NoError(t, c.SyncBooks())
	require.NoError(t, c.gatherSome(c.Height(), c.engineTxs))
	require.NoError(t, c.moveVolumes(t.Context(), c.Height(), 0))
	moved := c.MovedFiles()
	require.NotEmpty(t, moved)
	require.NoError(t, os.Truncate(filepath.Join(string(folder), moved[0]), 100))
	_, _, err := NewestStored(t.Context(), t.TempDir(), folder, moved...)
	require.NoError(t, err)
}

// beginFirst gives a stored file the name of one that another node began before all others.
func beginFirst(t *testing.T, file string, content []byte) (renamed string) {
	require.NoError(t, os.Remove(file))
	renamed = filepath.Join(filepath.Dir(file), fmt.Sprintf("%024x-%.8x.vol", 1, sha256.Sum256(content)))
	require.NoError(t, os.WriteFile(renamed, content, 0o600))
	return renamed
}

func TestAFileWithNoTrailerIsNotHiddenByALowerOneThatWasBegunLater(t *testing.T) {
	const trailerBytes = 24
	folder, last := storeOfTwoFiles(t)
	content, err := os.ReadFile(last)
	require.NoError(t, err)
	crashed := beginFirst(t, last, content[:len(content)-trailerBytes])
	newest, reaches, err := NewestStored(t.Context(), t.TempDir(), folder)
	require.NoError(t, err)
	require.EqualValues(t, 10, reaches)
	require.EqualValues(t, 10, newest.Height)

	require.NoError(t, os.Truncate(crashed, 100))
	_, _, err = NewestStored(t.Context(), t.TempDir(), folder)
	require.ErrorContains(t, err, "is damaged")
}

// withUnreadableFile lists a file that it does not give.
type withUnreadableFile struct {
	coldstore.Folder
	file string
}

func (s withUnreadableFile) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if filepath.Base(name) == filepath.Base(s.file) {
		return nil, os.ErrPermission
	}
	return s.Folder.Get(ctx, name, offset, length)
}

func TestABadLastFileHidesNoBlockOfTheSoundOnes(t *testing.T) {
	folder, last := storeOfTwoFiles(t)
	search := func(store coldstore.Lister, wantReaches int) error {
		newest, reaches, err := NewestStored(t.Context(), t.TempDir(), store)
		require.NotNil(t, newest)
		require.EqualValues(t, 5, newest.Height)
		require.EqualValues(t, wantReaches, reaches)
		return err
	}
	require.ErrorIs(t, search(withUnreadableFile{folder, last}, 5), os.ErrPermission)

	content, err := os.ReadFile(last)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(last, content, 0o600))
	require.NoError(t, search(folder, 10))

	require.NoError(t, os.Truncate(last, int64(len(content)-100)))
	require.ErrorContains(t, search(folder, 5), "is damaged")
}
