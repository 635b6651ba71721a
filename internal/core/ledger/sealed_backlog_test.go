package ledger_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// cancelOnlyWhileALaneIsRead is how long blocks stay cancel-only after a halt. Three validators of four report at once.
// Blocks read the lane of the fourth for so long before they come to a report of its, which they never do if it is silent.
func cancelOnlyWhileALaneIsRead(t *testing.T, quorumWasLost bool, backlog unit.Time, thenSilent bool) unit.Time {
	const slowLane = 3
	g := testkit.Genesis(4, 1, "maker")
	g.Upgrade.Founding = genesis.Protocol3 // Later ones pause, whatever the lanes hold.
	g.Rules.HaltGap = 5 * unit.Second
	c := newChain(t, g)
	c.open(0, nil)
	c.commit(c.seal())

	resumed := c.state.Time() + 15*unit.Second
	for now := resumed; ; now += unit.Second {
		isBacklog := now-resumed < backlog
		reports := testkit.Reports(g, now)
		if isBacklog || thenSilent {
			reports = reports[:slowLane]
		}
		cut := slices.Clone(c.state.Cut())
		for i := range reports {
			reports[i].Load.Unsettled = quorumWasLost && now == resumed
			reports[i].Signature = signature.Sign(testkit.ValidatorKey(i), reports[i].Message(g.ChainID))
			cut[i].Number++
		}
		if isBacklog {
			cut[slowLane].Number++
		}
		c.height++
		c.draft = c.state.Begin(c.height, now, cut)
		c.draft.Open(reports, nil)
		if !c.commit(c.seal()).Header.CancelOnly {
			return now - resumed
		}
	}
}

// A validator's report goes behind the cancels that it has sealed, so it cannot tell of those in time.
func TestAfterAHaltTradingWaitsForABacklogThatIsAlreadySealed(t *testing.T) {
	const backlog, forEver = 6 * unit.Second, 3600 * unit.Second
	for _, c := range []struct {
		when                      string
		quorumWasLost, thenSilent bool
		backlog, want             unit.Time
	}{
		{"one lane has a backlog", true, false, backlog, backlog},
		{"its validator has crashed since", true, true, backlog, backlog},
		{"it has crashed and left none", true, true, 0, unit.Second},
		{"a liar never ends its backlog", true, false, forEver, 10 * unit.Second},
		{"liars made the gap too", false, false, forEver, unit.Second},
	} {
		if got := cancelOnlyWhileALaneIsRead(t, c.quorumWasLost, c.backlog, c.thenSilent); got != c.want {
			t.Errorf("when %s, trading resumed after %v; want %v", c.when, got.Duration(), c.want.Duration())
		}
	}
}
