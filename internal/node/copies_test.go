package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The steps for restoring an archive move the old one aside even if there is none. A copy that shows no block stops go-aheads.
func TestAnArchiveRestoredOntoAnEmptyDiskLeavesNoCopy(t *testing.T) {
	d := dataFolder(t.TempDir())
	for _, name := range []string{"replaced-empty", "earlier-1/replaced-empty", "replaced-full", "replaced-engine", "unmounted"} {
		require.NoError(t, os.MkdirAll(d.path(name, archiveDir), 0o755))
	}
	require.NoError(t, os.WriteFile(d.path("replaced-full", archiveDir, seatsFile), nil, 0o644))
	require.NoError(t, os.Mkdir(d.path("replaced-engine", engineDir), 0o755))
	want := []dataFolder{dataFolder(d.path("replaced-engine")), dataFolder(d.path("replaced-full")), dataFolder(d.path("unmounted"))}
	require.Equal(t, want, d.copies())
	require.Len(t, d.replaced(), 3, "the restore is still noticed")
}
