package volume

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

// storedInAFolder moves one volume to a store. It returns its file there, and a way to start the node and survey the store.
func storedInAFolder(t *testing.T) (file string, stored refs, start func() *Set) {
	folder, disk, stored := t.TempDir(), vfs.NewMem(), refs{}
	start = func() *Set {
		s := must(Open("v", Options{FS: disk, Name: "v", Store: coldtest.Adopt(coldstore.Folder(folder))}))
		require.NoError(t, s.Survey(t.Context()))
		return s
	}
	s := start()
	require.NoError(t, errors.Join(stored.add(s, 1, 3), s.MoveBelow(t.Context(), 4)))
	return must(filepath.Glob(folder + "/v/*" + localSuffix))[0], stored, start
}

func TestASurveyFindsAFileThatIsCutShort(t *testing.T) {
	file, stored, start := storedInAFolder(t)
	whole := must(os.ReadFile(file))
	half := len(whole) / 2
	for name, cut := range map[string][]byte{
		"by a byte":          whole[:len(whole)-1],
		"by half":            whole[:half],
		"at its full length": append(bytes.Clone(whole[:half]), make([]byte, len(whole)-half)...),
	} {
		require.NoError(t, os.WriteFile(file, cut, 0o600))
		s := start()
		require.Equal(t, valueAt(1), must(s.Read(stored[1])), "what is left is still read")
		require.Equal(t, 1, s.Usage().Lost, name)

		require.NoError(t, errors.Join(os.WriteFile(file, whole, 0o600), s.Survey(t.Context())))
		require.Zero(t, s.Usage().Lost, "it has been put back")
	}
}

func TestAWrongByteIsRememberedUntilTheFileIsPutBack(t *testing.T) {
	file, stored, start := storedInAFolder(t)
	whole, wrong := must(os.ReadFile(file)), must(os.ReadFile(file))
	second, _ := decodeRef(stored[2])
	wrong[second.offset] ^= 1
	require.NoError(t, os.WriteFile(file, wrong, 0o600))
	_, err := start().Read(stored[2])
	require.ErrorIs(t, err, coldstore.ErrLost)
	require.Equal(t, 1, start().Usage().Lost, "after a restart")

	require.NoError(t, os.WriteFile(file, whole, 0o600))
	s := start()
	require.Zero(t, s.Usage().Lost, "it has been put back")
	require.Len(t, must(s.FS.List("v")), 1, "only the volume's marker is left")
}
