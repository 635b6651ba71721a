package archive

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAColdStoreAloneGivesItsBlocksBack(t *testing.T) {
	const old = 5
	folder := coldstore.Folder(t.TempDir())
	options := Options{FS: vfs.NewMem(), Store: coldtest.Adopt(folder)}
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

// reclaimedBlocks has the blocks 1 to 10 that a store gives back, with nil for any that it does not.
func reclaimedBlocks(t *testing.T, folder coldstore.Folder) (blocks [][]byte, damaged []string) {
	dir := t.TempDir()
	newest, damaged, err := Reclaim(t.Context(), dir, folder)
	require.NoError(t, err)
	require.LessOrEqual(t, newest, unit.Height(10))
	reclaimed, err := OpenCopy(dir, coldtest.Adopt(folder))
	require.NoError(t, err)
	defer reclaimed.Close()
	for h := range uint64(10) {
		item, _ := reclaimed.Export(Blocks, h+1, func(h unit.Height) ([][]byte, error) { // A damaged block may fail.
			record, err := reclaimed.Block(h)
			if err != nil {
				return nil, err
			}
			return reclaimed.Txs(record)
		})
		blocks = append(blocks, item)
	}
	return blocks, damaged
}

func TestDamageToAStoredFileCostsOnlyTheBlocksThatItTouches(t *testing.T) {
	folder, last := storeOfTwoFiles(t)
	want, _ := reclaimedBlocks(t, folder)
	require.NotContains(t, want, []byte(nil))
	sound, err := os.ReadFile(last)
	require.NoError(t, err)
	keyAt := func(space byte, h unit.Height) int {
		key := numbered(space, h)
		at := bytes.Index(sound, append(key, "\x28\xb5\x2f\xfd"...)) // A Zstandard frame follows.
		require.Positive(t, at)
		return at
	}
	flipped := func(at int) []byte {
		content := bytes.Clone(sound)
		content[at] ^= 1
		return content
	}
	for name, c := range map[string]struct {
		content []byte
		costs   int // the height of a block, if any
	}{
		"the header":           {flipped(0), 0},
		"the trailer":          {flipped(len(sound) - 1), 0},
		"a key's length":       {flipped(keyAt(blockSpace, 7) - 1), 0},
		"a key's height":       {flipped(keyAt(blockSpace, 7) + 2), 7},
		"a key, now the last":  {flipped(keyAt(blockSpace, 7) + 8), 7},
		"a key, now the next":  {flipped(keyAt(blockSpace, 8) + 8), 8},
		"a frame's first byte": {flipped(keyAt(blockSpace, 7) + 9), 7},
		"a value":              {flipped(keyAt(blockSpace, 7) + 40), 7},
		"the end cut off":      {sound[:max(keyAt(blockSpace, 10), keyAt(notesSpace, 10), keyAt(txsSpace, 10))+15], 10},
	} {
		require.NoError(t, os.WriteFile(last, c.content, 0o600))
		got, damaged := reclaimedBlocks(t, folder)
		require.Len(t, damaged, 1, name)
		for i := range want {
			require.True(t, i+1 == c.costs || bytes.Equal(want[i], got[i]), "damage to %s costs block %d", name, i+1)
		}
	}
}

func TestAWorseFileOfTheSameVolumeHidesNoBlock(t *testing.T) {
	folder, last := storeOfTwoFiles(t)
	want, _ := reclaimedBlocks(t, folder)
	sound, err := os.ReadFile(last)
	require.NoError(t, err)
	volumeID := last[:strings.LastIndex(last, "-")]

	// A copy of a running node has its open volume cut short, and stores that under its own hash.
	short := sound[:99]
	hash := sha256.Sum256(short)
	require.NoError(t, os.WriteFile(fmt.Sprintf("%s-%x.vol", volumeID, hash[:8]), short, 0o600))
	clear(sound[len(sound)/2:][:40])
	require.NoError(t, os.WriteFile(volumeID+"-ffffffffffffffff.vol", sound, 0o600))
	got, damaged := reclaimedBlocks(t, folder)
	require.Len(t, damaged, 1)
	for i := range want {
		require.True(t, want[i] != nil && bytes.Equal(want[i], got[i]), "block %d is lost", i+1)
	}
}
