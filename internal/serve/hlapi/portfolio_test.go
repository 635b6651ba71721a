package hlapi

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestPortfolioCountsProfitAndNotDeposits(t *testing.T) {
	v := newChain(t).serve()
	v.about(ben, "portfolio").has("0.1.pnlHistory.0.1", 0, "0.1.accountValueHistory.0.1", 100_000)
	v.rest(ana, sell(2, 1000))
	v.rest(ben, buy(2, 1000)) // for a fee of $0.70
	v.SetPrices(101_000)
	v.commit(testkit.Sign(testkit.Key("custodian"), unit.ID(v.nonce.Add(1))*1000, testkit.Deposit(1, ben.Address(), 500*unit.USD)))
	v.about(ben, "portfolio").has("#", 8, "0.0", "day", "7.0", "perpAllTime",
		"0.1.accountValueHistory.1.1", 100_519.3, "0.1.pnlHistory.1.1", 19.3, "0.1.vlm", 2000)
	v.about(nobody, "portfolio").has("3.1", `{"accountValueHistory":[],"pnlHistory":[],"vlm":"0"}`)
}

func TestAPeriodCountsFromItsStart(t *testing.T) {
	var hourly []history.Valuation
	for i := range 1000 {
		n := unit.Micros(i)
		hourly = append(hourly, history.Valuation{Time: unit.Time(i) * hour, Equity: 5 * n, Inflow: 2 * n, Volume: 7 * n})
	}
	day := performanceSince(975*hour+minute, hourly)
	if len(day.Profits) != 25 || day.Profits[0][1] != dollars(0) || day.Profits[24][1] != dollars(3*24) || day.Volume != 7*24 {
		t.Errorf("the last day is %+v", day)
	}
	all := performanceSince(-1, hourly)
	if n := len(all.Values); n > maxPoints+2 || n < maxPoints/2 || all.Values[n-1][1] != dollars(5*999) {
		t.Errorf("all time has %d points, and ends with %v", n, all.Values[n-1])
	}
}

func TestAPeriodThatBeganWhileTheNodeWasAwayNamesWhatItLeavesOut(t *testing.T) {
	valuations := []history.Valuation{
		{Time: hour, Equity: 10},
		{Time: 5 * hour, Equity: 30, UnsampledFrom: 2 * hour},
		{Time: 6 * hour, Equity: 37},
	}
	for start, want := range map[unit.Time]struct {
		profit dollars
		missed unit.Time
	}{0: {37, 0}, hour + minute: {27, 0}, 3 * hour: {7, 2 * hour}, 5 * hour: {7, 0}} {
		got := performanceSince(start, valuations)
		if got.Profits[len(got.Profits)-1][1] != want.profit || got.Missed != millis(want.missed) {
			t.Errorf("the period from %d is %+v, want %+v", start, got, want)
		}
	}
}
