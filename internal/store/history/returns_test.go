package history

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestReturnsLeaveOutDepositsAndWithdrawals(t *testing.T) {
	valuations := []Valuation{
		{Time: 0, Equity: 10, Inflow: 10}, // a stranger's gift, before the vault was opened
		{Time: 1, Equity: 100, Inflow: 100, SharePrice: 1e6, IsVault: true},
		{Time: 2, Equity: 120, Inflow: 100, SharePrice: 1.2e6, IsVault: true},   // up a fifth
		{Time: 3, Equity: 1000, Inflow: 980, SharePrice: 1.2e6, IsVault: true},  // a deposit
		{Time: 4, Equity: 750, Inflow: 980, SharePrice: 0.9e6, IsVault: true},   // down a quarter
		{Time: 5, Equity: 50, Inflow: 280, SharePrice: 0.9e6, IsVault: true},    // a withdrawal
		{Time: 6, Equity: 50, Inflow: -720, SharePrice: 0.909e6, IsVault: true}, // 100,000 came, gained 1%, and went
		{Time: 7, Equity: 0, Inflow: -720, IsVault: true},
	}
	for i := range valuations {
		valuations[i] = must(decodeValuation(valuations[i].Append(nil)))
	}
	want := []Return{{1, 1e6, 0}, {2, 1.2e6, 0}, {3, 1.2e6, 0}, {4, 0.9e6, 0.25e6}, {5, 0.9e6, 0.25e6}, {6, 0.909e6, 0.2425e6}, {7, 0, unit.Million}}
	if got := ReturnsOf(valuations); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
