package ledger_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A block that only plans has no fills of any kind.
func TestNoBlockIsSpentOnPlanningABankruptcy(t *testing.T) {
	if knownbug.Open(t, 936, "the block only plans") {
		return
	}
	g, prices := chainOfPools(70_000)
	c := newChain(t, g)
	c.open(3600*unit.Second, prices)
	r := c.seal()
	if !r.State.Funds().Settling {
		t.Fatal("the move bankrupts too few")
	}
	if len(r.Fills) == 0 {
		t.Error("the block only plans")
	}
}
