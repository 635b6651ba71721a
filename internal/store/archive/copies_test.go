package archive

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

// contentsOf reads every file in a folder but the databases' locks.
func contentsOf(t *testing.T, dir string) map[string]string {
	files, contents := os.DirFS(dir), map[string]string{}
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == "LOCK" {
			return err
		}
		content, err := fs.ReadFile(files, name)
		contents[name] = string(content)
		return err
	}))
	return contents
}

// A block's record and its finished orders have no file in common.
func TestACopyWithOneDamagedFileGivesTheRestAndIsLeftAsItIs(t *testing.T) {
	t.Chdir(t.TempDir())
	c := newChain(t, Options{})
	c.trade(3, true)
	c.reopen(Options{})
	c.trade(1, true)
	want := map[Part][]byte{}
	for _, part := range []Part{Records, Endings} {
		want[part], _ = c.Export(part, 2, nil)
		require.NotEmpty(t, want[part])
	}
	require.NoError(t, c.Close())

	testkit.DamageEachFile(t, "data", ErrDamaged, func(dir, what string) (damage error) {
		before := contentsOf(t, dir)
		a, err := OpenCopy(dir, nil)
		require.NoError(t, err, what)
		for part := range want {
			if item, _ := a.Export(part, 2, nil); item != nil {
				require.Equal(t, want[part], item, what)
				continue
			}
			require.NoError(t, damage, "%s, and both are lost", what)
			damage = ErrDamaged
		}
		_ = a.Close() // It may report the damage.
		require.Equal(t, before, contentsOf(t, dir), what)
		return damage
	})
}
