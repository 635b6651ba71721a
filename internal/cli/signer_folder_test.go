package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

func mustOperate(t *testing.T, args ...string) string {
	t.Helper()
	output, succeeded := operate(t, args...)
	require.True(t, succeeded, output)
	return output
}

// Bug 3008. A signer's folder is only enrolled, or has no more than its key and the genesis.
func TestTheOperatorsCommandsServeASignersFolder(t *testing.T) {
	dir := t.TempDir()
	signer, network := filepath.Join(dir, "signer"), filepath.Join(dir, "network")
	mustOperate(t, "enrol", "--home", signer, "--chain-id", "trial-1", "--name", "ana", "--host", "ana.example",
		"--prices", "binance,bitstamp,coinbase,cryptocom,kraken,okx", "--signer", "tcp://10.0.0.2:8085")
	mustOperate(t, "genesis", "--chain-id", "trial-1", "--dir", network, filepath.Join(signer, config.CardFile))
	require.NoError(t, os.Rename(filepath.Join(network, config.GenesisFile), filepath.Join(signer, config.GenesisFile)))

	for _, isBare := range []bool{false, true} {
		if isBare {
			require.NoError(t, os.Remove(filepath.Join(signer, config.ConfigFile)))
			require.NoError(t, signrecord.Create(filepath.Join(signer, signrecord.FileName)))
		}
		require.Contains(t, mustOperate(t, "check", "--home", signer), "remote signer")
		keys, restored := filepath.Join(t.TempDir(), "keys.tar"), filepath.Join(t.TempDir(), "home")
		mustOperate(t, "backup", "--home", signer, "--keys", keys)
		mustOperate(t, "restore", "--home", restored, "--keys", "--yes", keys)
		require.FileExists(t, filepath.Join(restored, config.KeyFile))

		require.FileExists(t, filepath.Join(signer, signrecord.FileName))
		mustOperate(t, "recover", "--home", signer, "--forget")
		require.NoFileExists(t, filepath.Join(signer, signrecord.FileName))
	}
	_, succeeded := operate(t, "recover", "--home", dir, "--forget")
	require.False(t, succeeded, "a folder with no key passed for a signer's")
}

// Bug 3018.
func TestCheckRefusesWhatAStartRefuses(t *testing.T) {
	for want, spoil := range map[string]func(*config.Home) error{
		"mount it": func(h *config.Home) error {
			h.Config.SecondMark = filepath.Join(h.Dir, "not-mounted")
			return config.WriteConfig(h.Dir, h.Config)
		},
		"must be retired": func(h *config.Home) error {
			return os.WriteFile(filepath.Join(h.Dir, signrecord.SecondMarkNote), []byte(filepath.Join(h.Dir, "not-mounted", "mark")), 0o600)
		},
		"other_format": func(h *config.Home) error { return os.WriteFile(h.Record(), []byte(`{"version": 99}`), 0o600) },
	} {
		dir := t.TempDir()
		mustOperate(t, "init", "--dir", dir, "--hosts", "a.example")
		home, err := config.Load(config.HomeOf(dir, 0))
		require.NoError(t, err)
		require.NoError(t, spoil(home))
		for _, command := range []string{"check", "node"} {
			output, succeeded := operate(t, command, "--home", home.Dir)
			require.False(t, succeeded, "%s: %s", command, output)
			require.Contains(t, output, want, command)
		}
		require.NoDirExists(t, home.DataDir())
	}
}
