package kv

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// Bug 2300. A crash has come after Pebble flushed its last log, and before it began the next.
func TestACheckpointOfADatabaseThatOpenedWithNoLogIsWhole(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	db, err := Open(dir, Options{})
	require.NoError(t, err)
	require.NoError(t, db.Set([]byte("key"), []byte("value"), pebble.Sync))
	require.NoError(t, db.pebble.Flush())
	require.NoError(t, db.Close())
	logs, _ := filepath.Glob(filepath.Join(dir, "*log"))
	for _, log := range logs {
		require.NoError(t, os.Remove(log))
	}

	db, err = Open(dir, Options{})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Checkpoint(func(_, checkpoint string) error { return os.CopyFS(copied, os.DirFS(checkpoint)) }))
	restored, err := Open(copied, Options{})
	require.NoError(t, err)
	defer restored.Close()
	value, err := restored.Get([]byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
}
