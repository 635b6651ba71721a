package margin_test

import (
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestLeastExcessHoldsAtEveryMarkInTheRange(t *testing.T) {
	market := testkit.Genesis(1, 1).Markets[0]
	market.Tiers = []genesis.Tier{
		{Above: 100 * unit.USD, InitialMargin: 200_000, MaintenanceMargin: 100_000},
		{Above: 1000 * unit.USD, InitialMargin: unit.Million, MaintenanceMargin: unit.Million},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		index := 1 + unit.Ticks(random.Int64N(1<<random.IntN(18)))
		reach := unit.Ticks(random.Int64N(50))
		funding := wide.Of(random.Int64N(2000) - 1000)
		marks := margin.RangeAround(&market, index, reach, funding)
		bound := int64(1) << random.IntN(20)
		position := margin.Position{Size: unit.Lots(random.Int64N(2*bound) - bound)}
		least := position.LeastExcess(&marks)

		for price := max(index-reach-1, 1); price <= index+reach+1; price++ {
			mark := margin.NewMark(&market, price, funding)
			inRange := index-reach <= price && price <= index+reach
			if marks.Contains(&mark) != inRange {
				t.Fatalf("%d within %d of %d: Contains is not %v", price, reach, index, inRange)
			}
			if excess := position.Excess(&mark); inRange && excess.Less(least) {
				t.Fatalf("%d lots at %d have an excess of %v, below %v", position.Size, price, excess, least)
			}
		}
		afterFunding := margin.NewMark(&market, index, funding.Add(wide.Of[int64](1)))
		if marks.Contains(&afterFunding) {
			t.Fatal("the range contains a mark with other funding")
		}
	}
}
