package match

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestASettledMarketShowsNoOrdersWhileTheyWaitToBeDropped(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(1, 1, "ana"))
	m, state := New(g), ledger.New(g)
	m.limits.settled = 1
	commit := func(height unit.Height, actions ...envelope.Action) *Result {
		now := state.Time() + unit.Second
		in := Input{Height: height, Time: now, Cut: state.NextCut(), Reports: testkit.Reports(g, now)}
		if len(actions) > 0 {
			in.Envelopes = append(in.Envelopes, testkit.Sign(testkit.Key("ana"), unit.ID(now), actions...))
		}
		made := m.Run(state, in)
		m.Commit()
		state = made.State
		return made
	}
	bid := testkit.Place(envelope.Order{Size: 5, Price: 99_000, Expiry: 1000})
	commit(1, bid, bid, bid)
	settlement := charter.Amendment{Settlements: charter.Settlements{{Name: "M0", Price: 1000 * unit.USD}}}
	commit(2, testkit.Enact(testkit.Amend(state.Charters(), settlement)))
	for i := range unit.Height(3) {
		require.EqualValues(t, 3-i, m.Summary().Orders)
		made := commit(2 + charter.Notice + i)
		require.Equal(t, refusal.UnknownMarket, made.Statements[0].Outcomes[0].Reason)
		bids, _ := m.Depth(0, 10)
		require.Empty(t, bids)
		require.Empty(t, m.OpenOrders(testkit.Address("ana")))
	}
}
