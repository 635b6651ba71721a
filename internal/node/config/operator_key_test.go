package config

import (
	"crypto/ed25519"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 3019. The service's user may not write beside its home. Tests may run as root, so the refusal is staged.
func TestAnOperatorKeyThatMayNotLieBesideTheHomeGoesIntoIt(t *testing.T) {
	home := t.TempDir()
	failBeside := func(why error) func(string, ed25519.PrivateKey) error {
		return func(path string, key ed25519.PrivateKey) error {
			if filepath.Dir(path) != home {
				return why
			}
			return WriteKey(path, key)
		}
	}
	require.ErrorIs(t, writeOperatorKey(home, NewKey(), failBeside(fs.ErrExist)), fs.ErrExist)
	require.NoError(t, writeOperatorKey(home, NewKey(), failBeside(fs.ErrPermission)))
	require.FileExists(t, filepath.Join(home, OperatorKeyFile))
}
