package seats

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestARollbackOfAllToAYoungSnapshotWaitsForAGoAhead(t *testing.T) {
	if knownbug.Open(t, 1011, "votes after block") {
		return
	}
	only, snapshot := newNetwork(t, 1, 10_000).members[0], t.TempDir()
	only.kill()
	require.NoError(t, exec.Command("cp", "-a", only.home+"/.", snapshot).Run())
	only.start()
	ready(only)
	only.reach(unit.Height(only.status().GetHeight()) + 10)
	only.kill()

	only.lose("data", signrecord.FileName)
	require.NoError(t, exec.Command("cp", "-a", snapshot+"/.", only.home).Run())
	only.lose(localmarks.Folder)
	only.start()
	only.awaitReport("it to ask for a go-ahead", isAllInDoubt)
}
