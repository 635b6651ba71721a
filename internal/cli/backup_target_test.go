package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

// Bugs 1971 and 2720.
func TestABackupReplacesNoFile(t *testing.T) {
	dir := t.TempDir()
	output, succeeded := operate(t, "init", "--dir", dir, "--hosts", "a.example,b.example")
	require.True(t, succeeded, output)
	home, other := config.HomeOf(dir, 0), config.HomeOf(dir, 1)
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "data", "archive"), 0o700))
	keys, data := filepath.Join(dir, "keys.tar"), filepath.Join(dir, "data.tar")
	require.NoError(t, exec.Command("tar", "-C", dir, "-cf", data, "data").Run())
	require.NoError(t, os.WriteFile(keys, nil, 0o600)) // as mktemp leaves it
	output, succeeded = operate(t, "backup", "--home", other, "--keys", keys)
	require.True(t, succeeded, output)

	for _, file := range []string{keys, data, filepath.Join(home, config.KeyFile)} {
		for _, kind := range []string{"--keys=true", "--keys=false"} {
			before, err := os.ReadFile(file)
			require.NoError(t, err)
			output, succeeded := operate(t, "backup", "--home", home, kind, file)
			require.False(t, succeeded, file)
			require.Contains(t, output, "a backup replaces nothing")
			after, err := os.ReadFile(file)
			require.NoError(t, err)
			require.Equal(t, before, after)
		}
	}

	link := filepath.Join(dir, "link")
	require.NoError(t, os.Symlink(filepath.Join(dir, "not-mounted", "keys.tar"), link))
	_, succeeded = operate(t, "backup", "--home", home, "--keys", link)
	require.False(t, succeeded, "the backup is on the node's own disk, in the place of the link")
}

// Bug 2722. A signer has no data, by which a running node is known.
func TestARestoreOfKeysLeavesARunningSignersRecord(t *testing.T) {
	dir := t.TempDir()
	output, succeeded := operate(t, "init", "--dir", dir, "--hosts", "a.example,b.example")
	require.True(t, succeeded, output)
	home, keys := config.HomeOf(dir, 0), filepath.Join(dir, "keys.tar")
	output, succeeded = operate(t, "backup", "--home", home, "--keys", keys)
	require.True(t, succeeded, output)
	record := filepath.Join(home, signrecord.FileName)
	release, err := signrecord.Claim(record)
	require.NoError(t, err)
	defer release()

	output, succeeded = operate(t, "restore", "--home", home, "--keys", "--yes", keys)
	require.False(t, succeeded, output)
	require.FileExists(t, record)
	output, succeeded = operate(t, "restore", "--home", home, "--keys", "--check", keys)
	require.True(t, succeeded, output)
}
