package genesis_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAFundingRateHasTheDigitsToWorkAPaymentOut(t *testing.T) {
	eachMinute := genesis.Rules{FundingInterval: 60 * unit.Second, FundingPeriod: 8 * 3600 * unit.Second}
	for premium, want := range map[unit.Decimal]string{0: "0", 4800: "0.00001", 3500: "0.000007291666", -1: "-0.000000002083"} {
		if got := eachMinute.FormatFundingRate(premium); got != want {
			t.Errorf("a premium of %v pays %s, want %s", premium, got, want)
		}
	}
}
