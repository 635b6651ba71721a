package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Ana has $9,000 and an isolated position of $10,000 at a leverage of 10.
func TestALowerIsolatedLeverageDrawsItsMargin(t *testing.T) {
	for protocol, want := range map[genesis.Protocol]refusal.Code{genesis.Protocol3: refusal.InsufficientMargin, genesis.Protocol4: refusal.None} {
		g, ana := testkit.Genesis(1, 1, "ana", "ben"), testkit.Address("ana")
		g.Upgrade.Founding, g.Accounts[0].Collateral = protocol, 9000*unit.USD
		c := newChain(t, g)
		setLeverage := func(to uint16) refusal.Code {
			return c.draft.Act(c.sign("ana", ana, envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: to, Isolated: true}}))
		}
		c.open(0, []unit.Ticks{})
		setLeverage(10)
		ask, bid := sell(1000, 100_000), buy(1000, 100_000)
		ask.Expiry, bid.Expiry = c.height, c.height
		c.draft.Trade(c.order("ben", ask), c.order("ana", bid), 1000)
		require.Len(t, c.commit(c.seal()).Fills, 1)

		c.open(0, []unit.Ticks{})
		require.Equal(t, refusal.InsufficientMargin, setLeverage(1), "more than the account has")
		require.Equal(t, want, setLeverage(2))
		c.commit(c.seal())
		if view, _ := c.state.View(ana); want == refusal.None {
			require.Equal(t, 5000*unit.USD, view.Equity-view.CrossEquity)
		}
	}
}
