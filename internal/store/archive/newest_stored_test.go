package archive

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

// storeOfTwoFiles has blocks 1 to 5 in one file, and 6 to 10 in the last.
func storeOfTwoFiles(t *testing.T) (folder coldstore.Folder, last string) {
	folder = coldstore.Folder(t.TempDir())
	c := newChain(t, Options{FS: vfs.NewMem(), Store: coldstore.New(folder, slog.New(slog.DiscardHandler))})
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
