package bridge

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func ledgerAmong(t *testing.T, nodes ...refusingNode) *Ledger {
	config := client.Config{Genesis: testkit.Genesis(4, 1), Patience: time.Minute}
	for _, n := range nodes {
		config.Endpoints = append(config.Endpoints, serve(t, n))
	}
	ledger, err := NewLedger(config)
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	return ledger
}

func TestAMinorityOfLiarsNeverDecidesWhetherADepositIsCredited(t *testing.T) {
	liar, honest := refusingNode{code: refusal.Replayed}, refusingNode{code: refusal.BadDeposit}
	ledger := ledgerAmong(t, slices.Concat(slices.Repeat([]refusingNode{liar}, 5), slices.Repeat([]refusingNode{honest}, 11))...)
	for range 40 { // They win a quarter of the polls of seven.
		isCredited, err := ledger.HasCredited(t.Context(), 7)
		require.NoError(t, err)
		require.False(t, isCredited[7])
	}
}

func TestALiarThatAloneAnswersInAHaltIsNotBelieved(t *testing.T) {
	halted := refusingNode{code: refusal.CatchingUp} // It answers no query either.
	_, err := ledgerAmong(t, halted, halted, refusingNode{code: refusal.Replayed}, halted).HasCredited(t.Context(), 7)
	require.ErrorContains(t, err, "only 1 of 4")

	p := programAmong(t, halted, halted, halted)
	p.validators = append(p.validators, programAmong(t, totalNode{custody: "9000"}).validators...)
	_, err = p.ownedOnLedger(t.Context())
	require.ErrorContains(t, err, "only 1 of 4")

	slices.Reverse(p.validators)
	total, err := p.ownedOnLedger(t.Context())
	require.NoError(t, err, "a custodian that reaches only its own validator")
	require.Equal(t, 9000*unit.USD, total)
}
