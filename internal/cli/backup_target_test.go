package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
)

func TestABackupReplacesOnlyAnotherOfItsKind(t *testing.T) {
	dir := t.TempDir()
	output, succeeded := operate(t, "init", "--dir", dir, "--hosts", "a.example,b.example")
	require.True(t, succeeded, output)
	home := config.HomeOf(dir, 0)
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "data", "archive"), 0o700))
	keys, data, empty := filepath.Join(dir, "keys.tgz"), filepath.Join(dir, "data.tar"), filepath.Join(dir, "empty")
	require.NoError(t, exec.Command("tar", "-C", home, "-czf", keys, ".").Run()) // as earlier releases' guides had them
	require.NoError(t, exec.Command("tar", "-C", dir, "-cf", data, "data").Run())
	require.NoError(t, os.WriteFile(empty, nil, 0o600))

	for _, file := range []string{empty, keys, keys} {
		output, succeeded := operate(t, "backup", "--home", home, "--keys", file)
		require.True(t, succeeded, output)
	}
	for _, words := range [][]string{
		{filepath.Join(home, config.KeyFile), "--keys"}, {filepath.Join(home, config.KeyFile)}, {data, "--keys"}, {keys},
	} {
		before, err := os.ReadFile(words[0])
		require.NoError(t, err)
		output, succeeded := operate(t, append([]string{"backup", "--home", home}, words...)...)
		require.False(t, succeeded, words)
		require.Contains(t, output, "a backup replaces only")
		after, err := os.ReadFile(words[0])
		require.NoError(t, err)
		require.Equal(t, before, after)
	}
}
