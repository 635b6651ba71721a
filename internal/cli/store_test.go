package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
)

func TestCommandsReadAStoresCredentialsAsAStartDoes(t *testing.T) {
	dir := t.TempDir()
	out, ok := operate(t, "init", "--dir", dir, "--hosts", "a.example")
	require.True(t, ok, out)
	home, err := config.Load(config.HomeOf(dir, 0))
	require.NoError(t, err)
	home.Config.Store.Location, home.Config.Store.Credentials = "https://store.example/bucket", "store.toml" // Neither command dials it.
	require.NoError(t, config.WriteConfig(home.Dir, home.Config))

	out, ok = operate(t, "check", "--home", home.Dir)
	require.False(t, ok, out)
	require.Contains(t, out, "store.credentials")

	require.NoError(t, os.WriteFile(filepath.Join(home.Dir, "store.toml"), []byte("access_key = 'a'\nsecret_key = 'b'\n"), 0o600))
	out, ok = operate(t, "check", "--home", home.Dir)
	require.True(t, ok, out)
	out, _ = operate(t, "reindex", "--home", home.Dir)
	require.Contains(t, out, "there is no archive to index", "it looked for the credentials in the current folder")
}
