package bridge

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 3952. The program starts when a hundred payments are all but due, and each look finds some more of them proved.
func TestAfterAStartTheGuardWaitsForProofsAsLongAsTheyKeepComing(t *testing.T) {
	const payments = 100
	for _, forged := range []int{0, 1} {
		p := &program{metrics: newMetrics()}
		p.Log, p.terms.DepositBase = slog.New(slog.DiscardHandler), contract.MinDepositBase
		p.backing.Store(new(shortage))
		s := &chainState{latest: &contract.View{Block: new(evm.Block), Locked: true}} // so that it sends nothing
		s.latest.DisputePeriod = time.Hour
		for number := range uint64(payments) {
			s.unpaid = append(s.unpaid, contract.Payment{Number: number + 1, Amount: unit.USD, Due: s.latest.Time().Add(time.Nanosecond)})
		}
		p.chain.Store(s)
		for _, payment := range s.unpaid[:payments-forged] {
			require.NoError(t, p.guard(t.Context()))
			require.False(t, p.alarmed.Load(), "before the proof of %d", payment.Number)
			p.receipts.put(payment.Number, payment.Withdrawal(), 1)
		}
		require.NoError(t, p.guard(t.Context()))
		require.NoError(t, p.guard(t.Context()))
		require.Equal(t, forged > 0, p.alarmed.Load())
	}
}
