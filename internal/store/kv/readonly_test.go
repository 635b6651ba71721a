package kv

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 2727. A restored database has no lock file, and one that root makes keeps the node's own user out.
func TestReadingADatabaseMakesNoLockFile(t *testing.T) {
	dir := t.TempDir()
	db, err := Open(dir, Options{})
	require.NoError(t, err)
	_, err = Open(dir, Options{ReadOnly: true})
	require.Error(t, err, "it was read beside its writer")
	require.NoError(t, db.Close())
	lock := filepath.Join(dir, "LOCK")
	require.NoError(t, os.Remove(lock))

	db, err = Open(dir, Options{ReadOnly: true})
	require.NoError(t, err)
	require.NoError(t, db.Close())
	require.NoFileExists(t, lock)
}
