package decrees

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// reportedBy has only those validators report, each its own price.
func (c *chain) reportedBy(prices map[int]unit.Ticks) {
	c.now += c.g.Rules.ReportLife
	c.reports = func() (reports []block.Report) {
		for _, v := range slices.Sorted(maps.Keys(prices)) {
			reports = append(reports, testkit.Report(v, c.now, []unit.Ticks{prices[v]}))
		}
		return reports
	}
}

func TestASeatCountsFromItsCharterUntilItRetires(t *testing.T) {
	c := newChain(t, governed(1))
	c.send(testkit.Replace(0, 4))
	require.Error(t, c.state.CheckCut(c.now+unit.Second, c.state.Cut()), "a cut without the new lane")

	c.reportedBy(map[int]unit.Ticks{1: start, 2: start + 1, 4: start + 2})
	c.commit()
	require.True(t, c.state.Market(0).Stale, "the newcomer's report made a quorum too soon")
	require.Positive(t, c.state.Budget().Lanes[4].Credit)

	// What it reported while it waited counts from the first block, so no market goes stale at the change.
	c.reports = func() []block.Report { return nil }
	c.skipToCharter()
	c.commit()
	require.False(t, c.state.Market(0).Stale)
	require.Equal(t, start+1, c.state.Price(0))
	require.Zero(t, c.state.Budget().Lanes[0])

	c.reportedBy(map[int]unit.Ticks{0: start, 1: start, 2: start})
	require.Len(t, c.commit().Body.Reports, 2)
	require.True(t, c.state.Market(0).Stale, "the leaver's report made a quorum")

	byFounders := testkit.Amend(c.state.Charters(), testkit.Replace(1, 5))
	byFounders.Signatures = byFounders.Signatures[:2]
	byNewcomer := *byFounders
	byNewcomer.Signatures = slices.Clone(byFounders.Signatures)
	byFounders.Sign(c.g.ChainID, 0, testkit.OperatorKey(0))
	byNewcomer.Sign(c.g.ChainID, 4, testkit.OperatorKey(4))
	c.expect("clerk", testkit.Enact(byFounders), refusal.BadSignature)
	c.expect("clerk", testkit.Enact(&byNewcomer), refusal.None)
}

// The charter may begin in an empty block, which leaves the ledger under the one before.
func TestALeaverCannotConsentToAReset(t *testing.T) {
	c := newChain(t, governed(1))
	c.send(testkit.Replace(0, 4))
	c.skipToCharter()
	for height, isValid := range map[unit.Height]bool{c.height: true, c.height + 1: false} {
		reset := c.state.Reset(height)
		_, err := c.state.Check(height, testkit.Certify(c.g, reset.Header, reset.Body))
		require.Equal(t, isValid, err == nil, "at height %d: %v", height, err)
	}
}

func TestOnlyTheBlocksAroundAChangeOfSeatsHoldTheBooksHash(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		c.expect("ana", order(0, unit.Buy, 10, start-500), refusal.None)
		equal(c, "the bits at another decree", len(c.enact(charter.Amendment{Listings: testkit.Listing("NEW")}).Body.Closed), 0)
		c.send(testkit.Replace(0, 4))
		c.skipToCharter()
		c.height -= 10
		var holds string
		for range 13 {
			c.restoreBook()
			holds += map[bool]string{false: ".", true: "#"}[len(c.commit().Body.Closed) > 0]
		}
		want := "............."
		if c.state.Protocol() == genesis.Protocol3 { // Later ones vote on snapshots instead.
			want = "..#########.."
		}
		equal(c, "the blocks that hold it", holds, want)
	})
}
