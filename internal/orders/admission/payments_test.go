package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 2665. The lane has no room until the first block after a halt, which is cancel-only.
func TestAPaymentThatWasTakenIsCarriedHoweverLongItWaits(t *testing.T) {
	r := newRig(t)
	order := r.envelope(1, place)
	payment := r.envelope(1, envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Amount: unit.USD}})
	require.NoError(t, r.Offer(order, r.now))
	require.NoError(t, r.Offer(payment, r.now))
	r.now += 2 * MaxPlacementWait
	r.SetTerms(Terms{Rate: rate, CutTime: r.now, CancelOnly: true})
	r.wait(unit.Second)
	require.True(t, r.hasCarried(payment))
	require.False(t, r.hasCarried(order))
}

// Bug 3025. The hold of a backup would end in cancel-only blocks, and an order that waits out a halt is dropped.
func TestAPaymentIsNeitherHeldAsABackupNorDroppedWithAnOrder(t *testing.T) {
	r := newRig(t)
	backup := r.backup(transfer)
	require.NoError(t, r.offer(backup))
	require.True(t, r.hasCarried(backup))

	mixed := r.envelope(1, transfer, take)
	require.NoError(t, r.Offer(mixed, r.now))
	r.now += 2 * MaxPlacementWait
	r.wait(tick)
	require.Contains(t, r.carried, mixed)

	r.HeardQuorum(r.now, r.now)
	r.halt()
	r.wait(2 * unit.Second)
	require.Equal(t, errNoQuorum, r.offer(r.envelope(1, transfer, take)), "its order would have to wait")
}

func TestAPaymentPassesOtherAccountsCancelsButNotItsOwnOrders(t *testing.T) {
	r := newRig(t)
	order, behindIt := r.envelope(1, place), r.envelope(1, transfer)
	require.NoError(t, r.Offer(order, r.now))
	require.NoError(t, r.Offer(behindIt, r.now))
	for id := range unit.ID(10_000) {
		r.rest(3, id+1)
		require.NoError(t, r.Offer(r.envelope(3, cancel(id+1)), r.now))
	}
	revocation := r.envelope(2, envelope.Action{Kind: envelope.RevokeKey, Account: new(envelope.AccountAction)})
	require.NoError(t, r.offer(revocation))
	require.True(t, r.hasCarried(revocation))
	require.False(t, r.hasCarried(behindIt))
	r.wait(MaxPlacementWait + unit.Second)
	require.True(t, r.hasCarried(behindIt))
}

func TestAnAccountActionOutlivesAStateSync(t *testing.T) {
	r := newRig(t)
	e := r.envelope(1, cancelAll, envelope.Action{Kind: envelope.RevokeKey, Account: new(envelope.AccountAction)})
	require.NoError(t, r.Offer(e, r.now))
	r.jump()
	require.Equal(t, []*envelope.Envelope{e}, r.carried)
}

// Bug 4105.
func TestATopUpOfMarginDoesNotWaitForSilentValidators(t *testing.T) {
	r := newRig(t)
	r.HeardQuorum(r.now, r.now)
	r.halt()
	r.wait(2 * unit.Second)
	topUp := r.envelope(1, envelope.Action{Kind: envelope.MoveMargin, Account: &envelope.AccountAction{Amount: unit.USD}})
	require.NoError(t, r.offer(r.envelope(1, take)))
	require.NoError(t, r.offer(topUp))
	require.Equal(t, []*envelope.Envelope{topUp}, r.carried)
}

// Bug 4264.
func TestADepositPassesItsAccountsOrdersOnlyIfTheyMustWaitLong(t *testing.T) {
	for ahead, passes := range map[unit.Time]bool{placementDebt / 2: false, burstDebt / 2: true} {
		r := newRoomyRig(t)
		r.wait(2 * calmTime)
		for r.allowance.debt() < r.allowance.during(ahead) {
			require.NoError(t, r.Offer(r.envelope(2, place), r.now))
		}
		order, payment := r.envelope(1, place), r.envelope(1, transfer)
		deposit := r.envelope(1, envelope.Action{Kind: envelope.Deposit, Account: &envelope.AccountAction{Amount: unit.USD}})
		for _, e := range []*envelope.Envelope{order, payment, deposit} {
			require.NoError(t, r.offer(e))
		}
		require.Equal(t, passes, r.hasCarried(deposit), "behind %d µs of orders", ahead)
		r.wait(burstDebt)
		want := []*envelope.Envelope{order, payment, deposit}
		if passes {
			want = want[:2]
		}
		require.Equal(t, want, r.carried[len(r.carried)-len(want):])
	}
}
