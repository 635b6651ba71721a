package seats

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestARollbackOfAllToAYoungSnapshotWaitsForAGoAhead(t *testing.T) {
	only, snapshot := newNetwork(t, 1, 10_000).members[0], t.TempDir()
	record, sameFile := filepath.Join(only.home, signrecord.FileName), filepath.Join(t.TempDir(), "record")
	only.reach(10)
	only.kill()
	require.NoError(t, exec.Command("cp", "-a", only.home+"/.", snapshot).Run())
	require.NoError(t, os.Link(record, sameFile)) // An image of a volume keeps the record's inode, which a copy would not.
	only.start()
	ready(only)
	only.reach(unit.Height(only.status().GetHeight()) + 10)
	only.kill()

	only.lose("data")
	require.NoError(t, os.Rename(sameFile, record))
	require.NoError(t, exec.Command("cp", "-a", snapshot+"/.", only.home).Run())
	only.lose(localmarks.Folder)
	only.start()
	only.awaitReport("it to ask for a go-ahead", isAllInDoubt)
}
