package hyperliquid

import (
	"strings"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// An asset's id is its market's index, and its coin the market's name. Prices and
// sizes are written as genesis.Market's FormatPrice and FormatSize write them.

// SizeDecimals is the szDecimals of m: how many decimals its lot has.
func SizeDecimals(m *genesis.Market) int {
	_, fraction, _ := strings.Cut(m.Lot.String(), ".")
	return len(fraction)
}
