package hyperliquid

import (
	"math"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An asset's id is its market's index, and its coin the market's name. Prices and
// sizes are written as genesis.Market's FormatPrice and FormatSize write them.

// SizeDecimals is the szDecimals of m: how many decimals its lot has.
func SizeDecimals(m *genesis.Market) int {
	_, fraction, _ := strings.Cut(m.Lot.String(), ".")
	return len(fraction)
}

// CheckSteps refuses a market in which an order that Hyperliquid's clients have rounded could be off the tick or the lot.
// They know only szDecimals: they round a size to that many decimals, and a price to six less that.
func CheckSteps(m *genesis.Market) error {
	decimals := SizeDecimals(m)
	lot, tick := unit.Decimal(math.Pow10(6-decimals)), unit.Micros(math.Pow10(decimals))
	if m.Lot == lot && m.Tick == tick {
		return nil
	}
	const text = "Hyperliquid's clients cannot learn %s's tick of %v and lot of %v, so their orders could be refused: " +
		"make the lot 1, 0.1, 0.01 or so on, and the tick 0.000001 divided by it, such as a tick of %v and a lot of %v"
	return refusal.Errorf(refusal.BadRequest, text, m.Name, m.Tick, m.Lot, tick, lot)
}
