package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// actFor adds a block, a second after the last, in which ana signs for one of her accounts.
func (c *chain) actFor(account unit.Address, actions ...envelope.Action) unit.ID {
	now := c.state.Time() + unit.Second
	c.commit(c.matcher.Run(c.state, match.Input{
		Height: c.height() + 1, Time: now, Cut: c.state.Cut(), Reports: testkit.Reports(c.genesis, now, c.price, c.price),
		Envelopes: []*envelope.Envelope{testkit.SignFor(testkit.Key("ana"), account, unit.ID(now), actions...)},
	}))
	c.matcher.Commit()
	return unit.ID(now)
}

func TestAVaultsWorstDrawdownOutlastsItsSamplesOrSaysWhatItLacks(t *testing.T) {
	c := newChain(t, 1, minute)
	present, away := c.validator(forever).run(), c.validator(forever).run()
	idle := func(blocks int, pause unit.Time) {
		for range blocks {
			c.act(pause, "cy", envelope.Action{Kind: envelope.CancelAll})
		}
	}
	opening := &envelope.AccountAction{Name: "fund", Amount: 1000 * unit.USD, Terms: envelope.UsualVaultTerms}
	vault := ana.Vault(c.act(unit.Second, "ana", envelope.Action{Kind: envelope.OpenVault, Account: opening}))
	c.act(unit.Second, "ben", testkit.Place(envelope.Order{Side: unit.Sell, Price: c.price, Size: 200, Expiry: 1000}))
	c.actFor(vault, testkit.Place(envelope.Order{Side: unit.Buy, Price: c.price, Size: 200, Expiry: 1000}))
	away.follow()

	c.price = 90_000
	idle(30, unit.Second)
	c.price = 100_000
	idle(30, unit.Second)
	away.jumpWith(forever).Store(true)
	idle(3, hour) // The samples of the fall are thinned out. A halt hides nothing.
	drawdownAt := func(v *validator) Drawdown {
		v.apply(c.height(), true)
		require.NoError(t, v.AwaitValuations(t.Context(), c.height()))
		return must(v.Drawdown(vault))
	}

	whole, short := drawdownAt(present), drawdownAt(away)
	require.InDelta(t, 0.2e6, int64(whole.Worst), 0.01e6)
	require.Zero(t, whole.Unseen)
	require.Less(t, short.Worst, unit.Decimal(0.01e6))
	require.GreaterOrEqual(t, short.Unseen, minute)
}
