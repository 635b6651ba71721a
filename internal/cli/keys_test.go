package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
)

func TestALockedKeySignsAsBeforeAndShowsItsAddressWithNoPassphrase(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("HALYARD_HOME", dir)
	key, genesis, passphrase := filepath.Join(dir, "custodian.key"), filepath.Join(dir, "genesis.json"), filepath.Join(dir, "passphrase")
	require.NoError(t, config.WriteKey(key, testkit.CustodianKey(1)))
	require.NoError(t, config.WriteGenesis(genesis, testkit.Genesis(1, 1)))
	halyard := func(wantStatus int, args ...string) string {
		var out bytes.Buffer
		require.Equal(t, wantStatus, Run(t.Context(), args, &out, &out), "%v: %s", args, &out)
		return strings.TrimSpace(out.String())
	}
	address := halyard(0, "keys", "show", key)
	sign := []string{"deposit", "sign", "1", address, "50", "--key", key, "--genesis", genesis}
	attestation := halyard(0, sign...)
	clear, _ := os.ReadFile(key)

	t.Setenv("HALYARD_PASSPHRASE_FILE", passphrase)
	require.Contains(t, halyard(1, "keys", "lock", key), "the file is as it was")
	require.NoError(t, os.WriteFile(passphrase, []byte("right\n"), 0o600))
	halyard(0, "keys", "lock", key)
	locked, _ := os.ReadFile(key)
	require.NotContains(t, string(locked), strings.TrimSpace(string(clear)))
	require.Equal(t, attestation, halyard(0, sign...))

	require.NoError(t, os.WriteFile(passphrase, []byte("wrong\n"), 0o600))
	require.Contains(t, halyard(1, sign...), "the passphrase is wrong")
	require.Equal(t, address, halyard(0, "keys", "show", key))
}

// Bug 2725.
func TestAskingToLockABridgeKeyLeavesNoneInTheClear(t *testing.T) {
	dir := t.TempDir()
	key, passphrase := filepath.Join(dir, "hot.key"), filepath.Join(dir, "passphrase")
	t.Setenv("HALYARD_PASSPHRASE_FILE", passphrase)
	require.NoError(t, os.WriteFile(passphrase, []byte("right\n"), 0o600))
	output, succeeded := operate(t, "bridge", "key", key)
	require.True(t, succeeded, output)
	output, succeeded = operate(t, "bridge", "key", key, "--lock")
	require.False(t, succeeded, output)
	require.Contains(t, output, "halyard keys lock")
}
