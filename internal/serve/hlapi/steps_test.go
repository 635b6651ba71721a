package hlapi

import (
	"math"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Stock clients round a size to szDecimals decimals, and a price to six less.
// They can trade exactly the markets that CheckSteps passes.
func TestMetaTellsStockClientsTheStepsOfEveryMarketThatMayBeListed(t *testing.T) {
	var listable int
	for _, lot := range []unit.Decimal{1, 10, 25, 100, 1000, 10_000, 100_000, 500_000, unit.Million, 10 * unit.Million} {
		for _, tick := range []unit.Micros{1, 10, 100, 1000, 10_000, 100_000, 250_000, unit.USD} {
			terms := testkit.Genesis(4, 1)
			terms.Markets[0] = genesis.NewMarket("M0", tick, lot, 20*unit.USD)
			if terms.Validate() != nil {
				continue
			}
			decimals := meta(terms)["universe"].([]object)[0]["szDecimals"].(int)
			clientsLot, clientsTick := unit.Decimal(math.Pow10(6-decimals)), unit.Micros(math.Pow10(decimals))
			fits, mayBeListed := clientsLot%lot == 0 && clientsTick%tick == 0, hyperliquid.CheckSteps(&terms.Markets[0]) == nil
			if fits != mayBeListed {
				t.Errorf("the lot is %v and the tick %v, and clients round to %v and %v, but a listing gets %v", lot, tick, clientsLot, clientsTick, mayBeListed)
			}
			if mayBeListed {
				listable++
			}
		}
	}
	if listable != 7 {
		t.Errorf("%d of the markets may be listed, want one for each number of decimals", listable)
	}
}
