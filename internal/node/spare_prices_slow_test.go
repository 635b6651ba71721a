package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/serve/health"
)

func TestNoValidatorMayStopWhoseReportsAnIndexNeeds(t *testing.T) {
	n := newComebackNetwork(t)
	n.quiet = map[int]bool{3: true}
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.fill(0)
	var r health.Report
	othersAreUp := func(v int) func() bool {
		return func() bool {
			r, _ = health.Fetch(t.Context(), n.configs[v].Settings.Listen.Admin) // The caller waits for a report that says more than none.
			return r.Network.OthersPower == 3 && r.Ledger.StaleMarkets == 0
		}
	}
	n.setUp("the others to be up", othersAreUp(0))
	require.False(t, r.CanBeSpared(), "only three report prices")
	require.Contains(t, r.String(), "too few of the others report a price")

	n.setUp("the others to be up", othersAreUp(3))
	require.True(t, r.CanBeSpared(), "it reports none:\n%s", &r)
	require.Contains(t, r.String(), "it reports no price for")
}
