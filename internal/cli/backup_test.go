package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
)

func TestABackupOfKeysHasNoOperatorsKeyAndBringsBackNoRecord(t *testing.T) {
	must := func(args ...string) string {
		output, succeeded := operate(t, args...)
		require.True(t, succeeded, output)
		return output
	}
	dir := t.TempDir()
	must("init", "--dir", dir, "--hosts", "a.example,b.example")
	home, other, file := config.HomeOf(dir, 0), config.HomeOf(dir, 1), filepath.Join(dir, "keys.tar")
	for _, name := range []string{config.OperatorKeyFile, "renamed.key"} {
		_ = os.Remove(filepath.Join(home, name))
		require.NoError(t, config.WriteKey(filepath.Join(home, name), testkit.Key("operator")))
	}
	operatorKey, err := os.ReadFile(filepath.Join(home, "renamed.key"))
	require.NoError(t, err)

	require.Contains(t, must("backup", "--home", home, "--keys", file), "renamed.key", "it does not say what it left out")
	written, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NotContains(t, string(written), string(operatorKey))
	require.NotContains(t, string(written), signrecord.FileName)
	info, err := os.Stat(file)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())

	_, succeeded := operate(t, "backup", "--home", home, file) // It has no data yet.
	require.False(t, succeeded)
	after, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Equal(t, written, after, "a backup that failed replaced the last")

	plain := filepath.Join(dir, "plain.tgz")
	require.NoError(t, exec.Command("tar", "-C", home, "-czf", plain, ".").Run())
	for _, source := range []string{file, plain} {
		fresh := filepath.Join(t.TempDir(), "home")
		_, succeeded := operate(t, "restore", "--home", fresh, "--keys", source)
		require.False(t, succeeded, "it did not ask")
		require.NoFileExists(t, filepath.Join(fresh, config.KeyFile))

		must("restore", "--home", fresh, "--keys", "--yes", source)
		must("check", "--home", fresh)
		require.NoFileExists(t, filepath.Join(fresh, signrecord.FileName))
		require.NoFileExists(t, filepath.Join(fresh, config.OperatorKeyFile))

		output, _ := operate(t, "restore", "--home", other, "--keys", "--yes", source)
		require.Contains(t, output, "a restore replaces none")
	}
	must("restore", "--home", home, "--keys", "--yes", file)
	require.NoFileExists(t, filepath.Join(home, signrecord.FileName), "a record that may be old has stayed")
}
