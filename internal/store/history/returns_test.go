package history

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestReturnsLeaveOutDepositsAndWithdrawals(t *testing.T) {
	got := ReturnsOf([]Valuation{
		{Time: 1, Equity: 100, Inflow: 100},
		{Time: 2, Equity: 120, Inflow: 100},  // up a fifth
		{Time: 3, Equity: 1000, Inflow: 980}, // a deposit
		{Time: 4, Equity: 750, Inflow: 980},  // down a quarter
		{Time: 5, Equity: 50, Inflow: 280},   // a withdrawal
		{Time: 6, Equity: 0, Inflow: 280},
	})
	want := []Return{{1, 1e6, 0}, {2, 1.2e6, 0}, {3, 1.2e6, 0}, {4, 0.9e6, 0.25e6}, {5, 0.9e6, 0.25e6}, {6, 0, unit.Million}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
