package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
)

// Bug 4144.
func TestAValidatorStartsAfterLosingTheDiskThatHadItsLog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.start(everyValidator...)
		n.ready(everyValidator...)
		n.stop(3)
		home, link := t.TempDir(), n.configs[3].data().Path(engineDir, "wal")
		n.configs[3].Record = filepath.Join(home, signrecord.FileName)
		require.NoError(t, errors.Join(os.RemoveAll(link), os.Symlink(filepath.Join(t.TempDir(), "wal"), link)))
		require.ErrorContains(t, Check(n.configs[3]), "mount that")

		require.NoError(t, errors.Join(os.Remove(link), os.Symlink(filepath.Join(home, "wal"), link)))
		require.NoError(t, Check(n.configs[3]))
		require.NoDirExists(t, filepath.Join(home, "wal"))
		n.start(3)
		n.ready(3)
	})
}
