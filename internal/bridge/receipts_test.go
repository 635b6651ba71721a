package bridge

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func TestAHundredQueuedWithdrawalsAreProvedInTenRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const made, roundTrip = 100, 150 * time.Millisecond
		p, s := &program{terms: contract.Terms{DepositBase: 1 << 40}}, new(chainState)
		for i := range uint64(made + 5) {
			s.unpaid = append(s.unpaid, contract.Payment{Number: i + 1})
		}
		began := time.Now()
		missing, err := p.proveUnpaid(t.Context(), func(_ context.Context, number uint64) (client.Withdrawal, error) {
			time.Sleep(roundTrip)
			if number > made {
				return client.Withdrawal{}, refusal.Errorf(refusal.NotKept, "there is no such withdrawal")
			}
			var w client.Withdrawal
			w.Number = number
			return w, nil
		}, s)
		require.NoError(t, err)
		require.EqualValues(t, made+1, missing)
		require.Len(t, p.receipts.runFrom(0, maxReceipts), made)
		require.LessOrEqual(t, time.Since(began), 10*roundTrip)
	})
}
