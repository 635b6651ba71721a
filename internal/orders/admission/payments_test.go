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
	r.now += 2 * maxPlacementWait
	r.SetTerms(Terms{Rate: rate, CutTime: r.now, CancelOnly: true})
	r.wait(unit.Second)
	require.True(t, r.hasCarried(payment))
	require.False(t, r.hasCarried(order))
}
