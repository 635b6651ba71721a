package durable

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// linkedPlace has the files a and b.
func linkedPlace(t *testing.T) Place {
	p := Place{vfs.Default, filepath.Join(t.TempDir(), "store")}
	require.NoError(t, os.Symlink(t.TempDir(), p.Path))
	require.NoError(t, errors.Join(os.WriteFile(p.Path+"/a", nil, 0o600), os.WriteFile(p.Path+"/b", nil, 0o600)))
	return p
}

func requireContents(t *testing.T, dir string, want ...string) {
	t.Helper()
	got, err := contentsOf(vfs.Default, dir)
	require.NoError(t, err)
	require.ElementsMatch(t, want, got)
}

func TestALinkStaysWhileItsContentsLeaveAndReturn(t *testing.T) {
	p := linkedPlace(t)
	require.NoError(t, p.MoveTo(p.Path+".old"))
	require.True(t, p.IsEmpty() && p.isFixed())
	requireContents(t, p.Path+".old", "a", "b")

	require.NoError(t, errors.Join(os.WriteFile(p.Path+"/new", nil, 0o600), p.ReplaceWith(p.Path+".old")))
	require.True(t, p.isFixed())
	requireContents(t, p.Path, "a", "b")
	requireContents(t, filepath.Dir(p.Path), "store")
}

func TestAMoveThatWasCutShortIsUndone(t *testing.T) {
	p := linkedPlace(t)
	unsettled := filepath.Join(p.Path, unsettledDir)
	require.NoError(t, errors.Join(os.Mkdir(unsettled, 0o700), os.Rename(p.Path+"/a", unsettled+"/a"), p.Settle()))
	requireContents(t, p.Path, "a", "b")
}

func TestContentsComeInFromAnotherDisk(t *testing.T) {
	p, other := linkedPlace(t), filepath.Join(t.TempDir(), "other")
	require.NoError(t, errors.Join(os.Mkdir(other, 0o700), os.WriteFile(other+"/c", nil, 0o600), p.ReplaceWith(other)))
	requireContents(t, p.Path, "c")
	require.NoDirExists(t, other)
}

// Bug 4235. Root's move ends midway, either before it has given its folder away or after.
func TestAMoveThatRootLeftUnfinishedLocksNobodyOut(t *testing.T) {
	p := linkedPlace(t)
	unsettled := filepath.Join(p.Path, unsettledDir)
	require.NoError(t, os.Mkdir(unsettled, 0))
	require.NoError(t, p.Settle())
	requireContents(t, p.Path, "a", "b")

	if os.Geteuid() == 0 { // Nobody else can give files away.
		const user = 12345
		require.NoError(t, os.Chown(filepath.Dir(p.Path), user, user))
		require.Error(t, p.MoveTo(filepath.Join(t.TempDir(), "absent", "old")))
		requireContents(t, unsettled, "a", "b")
		info, err := os.Stat(unsettled)
		require.NoError(t, err)
		require.EqualValues(t, user, info.Sys().(*syscall.Stat_t).Uid)
	}
}
