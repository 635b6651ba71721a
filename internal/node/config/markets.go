package config

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// listings are forty familiar coins, the largest first, at round prices that only look the part.
var listings = []struct {
	name    string
	dollars float64
}{
	{"BTC", 65000}, {"ETH", 3200}, {"SOL", 150}, {"BNB", 600}, {"XRP", 2.2},
	{"DOGE", 0.15}, {"ADA", 0.6}, {"TRX", 0.25}, {"AVAX", 28}, {"LINK", 15},
	{"DOT", 5.5}, {"LTC", 90}, {"BCH", 450}, {"XLM", 0.3}, {"SUI", 3},
	{"UNI", 8}, {"NEAR", 4}, {"APT", 7}, {"ICP", 8}, {"ETC", 22},
	{"AAVE", 200}, {"ATOM", 6}, {"FIL", 4}, {"ARB", 0.6}, {"OP", 1.4},
	{"INJ", 18}, {"HBAR", 0.18}, {"ALGO", 0.22}, {"STX", 1.2}, {"IMX", 1.1},
	{"GRT", 0.16}, {"TIA", 4.5}, {"SEI", 0.35}, {"LDO", 1.3}, {"CRV", 0.6},
	{"SAND", 0.4}, {"MANA", 0.38}, {"XTZ", 0.8}, {"COMP", 55}, {"ZEC", 45},
}

// A riskClass is how far a coin's index can be trusted, which follows from the depth of
// its spot markets. The cheaper the index is to push, the less may ride on it.
type riskClass struct {
	listings    int         // how many of them, in their order, are in this class or a safer one
	maxLeverage int64       // for the smallest positions
	cap         unit.Micros // on open interest
}

var riskClasses = []riskClass{
	{listings: 2, maxLeverage: 20, cap: 250_000_000 * unit.USD},
	{listings: 5, maxLeverage: 20, cap: 50_000_000 * unit.USD},
	{listings: 15, maxLeverage: 10, cap: 10_000_000 * unit.USD},
	{listings: 40, maxLeverage: 5, cap: 2_000_000 * unit.USD},
}

// apply sets a market's margins and bounds. Margins double for the part of a position
// above a tenth of the cap, and again above a quarter. In a day the fund pays at most
// 0.02% of the cap, which is less than the fees of trading that much.
func (c riskClass) apply(m *genesis.Market) {
	initial := unit.Decimal(unit.Million / c.maxLeverage)
	m.InitialMargin = initial
	m.MaintenanceMargin = initial / 2
	m.Tiers = []genesis.Tier{
		{Above: c.cap / 10, InitialMargin: 2 * initial, MaintenanceMargin: initial},
		{Above: c.cap / 4, InitialMargin: 4 * initial, MaintenanceMargin: 2 * initial},
	}
	m.OpenInterestCap = c.cap
	m.InsurancePerDay = c.cap / 5000
}

// DefaultMarkets are the markets of a new network. Each has a lot worth from 10 cents to a
// dollar, and the finest tick that Hyperliquid's clients may use with that lot.
func DefaultMarkets() []genesis.Market {
	markets := make([]genesis.Market, len(listings))
	for i, l := range listings {
		magnitude := int(math.Floor(math.Log10(l.dollars)))
		tick, lot := unit.Micros(math.Pow10(magnitude+1)), unit.Decimal(math.Pow10(5-magnitude))
		markets[i] = genesis.NewMarket(l.name, tick, lot, unit.Micros(math.Round(l.dollars*unit.Million)))
		class := slices.IndexFunc(riskClasses, func(c riskClass) bool { return i < c.listings })
		riskClasses[class].apply(&markets[i])
	}
	return markets
}
