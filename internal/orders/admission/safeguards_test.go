package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var renewal = envelope.Action{Kind: envelope.CancelAfter}

// flood offers the lane many times its rate of one action, from a hundred accounts.
func (r *rig) flood(a envelope.Action, d unit.Time) {
	for range d / tick {
		for i := range 500 {
			_ = r.offer(r.envelope(1_000+i%100, a))
		}
		r.Followed(nil, nil)
		r.wait(tick)
	}
}

func TestEveryRenewalPassesInALastingOverload(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	for i := range 20 {
		r.flood(place, unit.Second)
		for _, kind := range []envelope.Kind{envelope.CancelAfter, envelope.CancelQuotesAfter, envelope.Protect} {
			for _, e := range []*envelope.Envelope{r.envelope(1, envelope.Action{Kind: kind}), r.envelope(1, envelope.Action{Kind: kind}, place)} {
				_ = r.offer(e)
				require.True(t, r.hasCarried(e), "kind %d, after %d s", kind, i)
			}
		}
	}
	require.True(t, r.Overloaded())

	cancelIn := func(market unit.Market) *envelope.Envelope {
		return r.envelope(1, envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: market}})
	}
	r.hear(r.envelope(1, place))
	require.ErrorIs(t, r.offer(cancelIn(1)), ErrCancelsShelved, "the cancel of a market with no order has no priority, but is kept")
	for market := range unit.Market(2) {
		r.hear(r.envelope(1, envelope.Action{Kind: envelope.Place, Order: envelope.Order{Market: market}}))
		wide := cancelIn(market)
		require.NoError(t, r.offer(wide))
		require.True(t, r.hasCarried(wide), "the renewals have used up the priority of the account's cancels")
	}
}

func TestAnAccountWithNoOrderSetsItsProtectionInCancelOnlyBlocks(t *testing.T) {
	r := newRig(t)
	r.terms.CancelOnly = true
	e := r.envelope(1, envelope.Action{Kind: envelope.Protect})
	require.NoError(t, r.offer(e))
	require.True(t, r.hasCarried(e))

	replay := r.envelope(1, renewal)
	replay.Nonce -= unit.ID(2 * nonceBehind)
	_ = r.offer(replay)
	require.False(t, r.hasCarried(replay), "no block would heed it")
}

func TestAFloodOfRenewalsLeavesRoomForOrdersAndForOthersRenewals(t *testing.T) {
	r := newRig(t)
	r.flood(renewal, 5*unit.Second)
	r.carried = nil
	const seconds = 5
	for range seconds {
		r.flood(renewal, unit.Second)
		e := r.envelope(1, renewal)
		require.NoError(t, r.offer(e))
		require.True(t, r.hasCarried(e))
		require.NoError(t, r.offer(r.envelope(2, place)))
	}
	var carried cost
	for _, e := range r.carried {
		carried += costOf(e)
	}
	require.LessOrEqual(t, carried.work()/seconds, rate)
}

func TestOnlyTheNewestRenewalLeavesTheShelf(t *testing.T) {
	r := newRig(t)
	r.halt()
	r.wait(2 * haltGap)
	older, newer := r.envelope(1, renewal), r.envelope(1, renewal)
	_, _ = r.offer(older), r.offer(newer)
	require.Empty(t, r.carried, "the last of a stalled lane's credit is for cancels")
	r.halted, r.terms.CancelOnly = false, true
	r.Followed(nil, nil)
	r.wait(unit.Second)
	require.Equal(t, []*envelope.Envelope{newer}, r.carried)
}
