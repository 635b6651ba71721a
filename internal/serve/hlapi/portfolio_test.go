package hlapi

import (
	"strconv"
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
	portfolio := v.about(ben, "portfolio")
	points, _ := strconv.Atoi(portfolio.at("0.1.pnlHistory.#")) // There is one more if a valuation fell due meanwhile.
	last := strconv.Itoa(max(points-1, 1))
	portfolio.has("#", 8, "0.0", "day", "7.0", "perpAllTime",
		"0.1.accountValueHistory."+last+".1", 100_519.3, "0.1.pnlHistory."+last+".1", 19.3, "0.1.vlm", 2000)
	v.about(nobody, "portfolio").has("3.1", `{"accountValueHistory":[],"pnlHistory":[],"vlm":"0"}`)
}

func TestAPeriodCountsFromItsStart(t *testing.T) {
	var hourly []history.Valuation
	for i := range 1000 {
		n := unit.Micros(i)
		hourly = append(hourly, history.Valuation{Time: unit.Time(i) * hour, Equity: 5 * n, Inflow: 2 * n, Volume: 7 * n})
	}
	day := performanceSince(975*hour+minute, hourly)
	if len(day.Profits) != 25 || day.Profits[0][1] != dollars(0) || day.Profits[24][1] != dollars(3*24) || *day.Volume != 7*24 {
		t.Errorf("the last day is %+v", day)
	}
	all := performanceSince(-1, hourly)
	if n := len(all.Values); n > maxPoints+2 || n < maxPoints/2 || all.Values[n-1][1] != dollars(5*999) {
		t.Errorf("all time has %d points, and ends with %v", n, all.Values[n-1])
	}
}

// Each node keeps the last valuation of every ten minutes. One is away twice, and values the accounts as it returns.
func TestANodeThatWasAwayGivesAnothersProfitOrNone(t *testing.T) {
	at := func(minutes, awayFrom unit.Time) history.Valuation {
		n := unit.Micros(minutes)
		return history.Valuation{Time: minutes * minute, Equity: n * n, Volume: n, UnsampledFrom: awayFrom * minute}
	}
	var steady []history.Valuation
	for i := range unit.Time(9) {
		steady = append(steady, at(10*i+10, 0))
	}
	away := []history.Valuation{at(10, 0), at(26, 20), at(30, 0), at(40, 0), at(63, 40), at(70, 0), at(80, 0), at(90, 0)}
	for start := range unit.Time(90) {
		got, want := performanceSince(start*minute+1, away), performanceSince(start*minute+1, steady)
		if cannotTell := 20 <= start && start < 30 || 40 <= start && start < 70; cannotTell {
			if len(got.Profits) > 0 || got.Volume != nil || got.Missed == 0 || len(got.Values) == 0 {
				t.Errorf("from minute %d it cannot tell, and gives %+v", start, got)
			}
		} else if got.Missed > 0 || got.Profits[len(got.Profits)-1] != want.Profits[len(want.Profits)-1] || *got.Volume != *want.Volume {
			t.Errorf("from minute %d it gives %+v, and the other node %+v", start, got, want)
		}
	}
}

func TestAPeriodWithBlocksThatNeverCameHasNoProfit(t *testing.T) {
	valuations := []history.Valuation{{Time: hour}, {Time: 3 * hour, Missed: hour}, {Time: 4 * hour, Equity: 7, Missed: hour}}
	if got := performanceSince(hour, valuations); len(got.Profits) > 0 || got.Volume != nil || got.Missed != millis(hour) {
		t.Errorf("across the absence it gives %+v", got)
	}
	if got := performanceSince(3*hour, valuations); got.Missed > 0 || got.Profits[1][1] != dollars(7) {
		t.Errorf("after the absence it gives %+v", got)
	}
}
