package restart

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// Bug 4237.
func TestForgettingEmptiesALinkedLogAndKeepsTheLink(t *testing.T) {
	home, engine, disk := t.TempDir(), t.TempDir(), t.TempDir()
	record, link, plain := filepath.Join(home, signrecord.FileName), filepath.Join(engine, "wal"), filepath.Join(engine, "wal-old")
	require.NoError(t, errors.Join(os.Symlink(disk, link), os.Mkdir(plain, 0o700)))
	for _, file := range []string{record, link + "/wal", plain + "/wal"} {
		require.NoError(t, os.WriteFile(file, nil, 0o600))
	}
	_, err := Forget(record, engine)
	require.NoError(t, err)
	require.NoFileExists(t, record)
	require.NoDirExists(t, plain)
	left, err := os.ReadDir(link)
	require.NoError(t, err, "the votes would go back to the bulk disk")
	require.Empty(t, left)
}
