package hlapi

import (
	"math"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Stock clients round a size to szDecimals decimals, and a price to six less.
func TestMetaTellsStockClientsTheStepsOfEveryValidMarket(t *testing.T) {
	if knownbug.Open(t, 1464, "clients round to") {
		return
	}
	terms := testkit.Genesis(4, 2)
	terms.Markets[0] = genesis.NewMarket("M0", unit.USD/100_000, 10*unit.Million, unit.USD/5)
	terms.Markets[1] = genesis.NewMarket("M1", unit.USD/4, unit.Million, 20*unit.USD)
	if err := terms.Validate(); err != nil {
		t.Fatal(err)
	}
	for i, asset := range meta(terms)["universe"].([]object) {
		m, decimals := &terms.Markets[i], asset["szDecimals"].(int)
		lot, tick := unit.Decimal(math.Pow10(6-decimals)), unit.Micros(math.Pow10(decimals))
		if lot%m.Lot != 0 || tick%m.Tick != 0 {
			t.Errorf("the lot is %v and the tick %v, but clients round to %v and %v", m.Lot, m.Tick, lot, tick)
		}
	}
}
