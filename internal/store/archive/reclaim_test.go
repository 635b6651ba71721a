package archive

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAColdStoreAloneGivesItsBlocksBack(t *testing.T) {
	const old = 5
	folder := coldstore.Folder(t.TempDir())
	options := Options{FS: vfs.NewMem(), Store: coldstore.New(folder, slog.New(slog.DiscardHandler))}
	c := newChain(t, options)
	c.trade(old, true)
	require.NoError(t, c.SyncBooks())
	require.NoError(t, c.gatherSome(old, c.engineTxs))
	require.NoError(t, c.moveVolumes(t.Context(), old, 0))
	junk := "blocks/" + strings.Repeat("f", 24) + "-0000000000000000.vol"
	require.NoError(t, os.WriteFile(filepath.Join(string(folder), junk), make([]byte, 100), 0o600))

	dir := t.TempDir()
	newest, damaged, err := Reclaim(t.Context(), dir, folder)
	require.NoError(t, err)
	require.EqualValues(t, old, newest)
	require.Equal(t, []string{junk}, damaged)
	reclaimed, err := OpenCopy(dir, options.Store)
	require.NoError(t, err)
	defer reclaimed.Close()
	txs := func(h unit.Height) ([][]byte, error) { return reclaimed.Txs(c.copyOf(h)) }
	for h := uint64(1); h <= old; h++ {
		for _, part := range []Part{Blocks, Endings} {
			want, _ := c.Export(part, h, c.engineTxs)
			got, err := reclaimed.Export(part, h, txs)
			require.NoError(t, err)
			require.NotNil(t, want)
			require.Equal(t, want, got, "the %v of block %d", part, h)
		}
	}
}
