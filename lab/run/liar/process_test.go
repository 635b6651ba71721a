package liar

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
)

// Bug 4361. A damaged plot ends the run before it has a node, and the collector is paced until the test ends.
func TestALiarPacesItsCollectorAsAValidatorDoes(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	home := &config.Home{Dir: t.TempDir(), Config: config.Default(), Genesis: testkit.Genesis(4, 1), Key: testkit.ValidatorKey(0)}
	require.NoError(t, os.WriteFile(filepath.Join(home.Dir, plotFile), []byte("{"), 0o600))
	require.Error(t, Run(t.Context(), home, io.Discard))
	require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) < math.MaxInt64 }, time.Minute, 10*time.Millisecond)
}
