package history_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A lot of $0.15 at a premium of 0.002% owes 0.375 micros an hour, and so pays a micro or nothing.
func TestAFundingRateIsWhatWasPaid(t *testing.T) {
	for perLot, want := range map[unit.Micros][2]string{0: {"0", "0"}, 1: {"0.000006", "0.000006666666"}, -3: {"-0.00002", "-0.00002"}} {
		f := history.FundingRate{FundingPaid: ledger.FundingPaid{Premium: 20, PerLot: perLot}, LotValue: 150_000}
		if got := [2]string{f.Rate().String(), f.ExactRate()}; got != want {
			t.Errorf("a payment of %d micros a lot has the rates %v, want %v", perLot, got, want)
		}
	}
}
