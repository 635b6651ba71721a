package config

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 4232.
func TestARestoreOfKeysSaysThatItsStoreIsUnknown(t *testing.T) {
	settings, home := Default(), t.TempDir()
	settings.Store.Location = t.TempDir()
	card, err := Enrol(home, claims("ana"), settings)
	require.NoError(t, err)
	_, ben := enrol(t, "ben")
	dir, g, err := assemble(t, card, ben)
	require.NoError(t, err)
	_, err = Join(home, dir, g.Hash().String())
	require.NoError(t, err)
	h, err := Load(home)
	require.NoError(t, err)
	restoredID := func(written []byte, to string) string {
		r, err := PrepareKeysRestore(to, bytes.NewReader(written))
		require.NoError(t, err)
		require.NoError(t, errors.Join(r.Install(), r.Close()))
		id, err := os.ReadFile(filepath.Join(to, StoreIDFile))
		require.NoError(t, err)
		return string(id)
	}

	var before, after bytes.Buffer
	_, _, err = h.BackUpKeys(&before, "test")
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(home, StoreIDFile), []byte("ID"), 0o600)))
	_, _, err = h.BackUpKeys(&after, "test")
	require.NoError(t, err)
	require.Empty(t, restoredID(before.Bytes(), t.TempDir()))
	require.Equal(t, "ID", restoredID(after.Bytes(), t.TempDir()))
	require.Equal(t, "ID", restoredID(before.Bytes(), home), "the home has lost the ID that it had")
}
