package seats

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestARollbackOfAllToAYoungSnapshotWaitsForAGoAhead(t *testing.T) {
	only := newNetwork(t, 1, 10_000).members[0]
	only.reach(10)
	only.kill()
	rollBack := only.image()
	only.start()
	ready(only)
	only.reach(unit.Height(only.status().GetHeight()) + 10)
	only.kill()

	rollBack()
	only.lose(localmarks.Folder)
	only.start()
	only.awaitReport("it to ask for a go-ahead", isAllInDoubt)
}
