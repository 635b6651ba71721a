package margin

import (
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestWorthNeverOverstatesAPositionAndIsExactForAPlainOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	market := genesis.NewMarket("M", 10_000, 10_000, 1000*unit.USD)
	market.Tiers = []genesis.Tier{
		{Above: 50_000 * unit.USD, InitialMargin: 100_000, MaintenanceMargin: 50_000},
		{Above: 900_000 * unit.USD, InitialMargin: 1_000_000, MaintenanceMargin: 1_000_000},
	}
	exact := 0
	for range 100_000 {
		mark := NewMark(&market, 1+unit.Ticks(random.Int64N(1<<random.IntN(22))), wide.Of(random.Int64N(2e7)-1e7))
		p := Position{
			Size: unit.Lots(1+random.Int64N(1<<random.IntN(24))) * unit.Lots(1-2*random.IntN(2)),
			Cost: wide.Of(random.Int64N(1e12)), Funding: wide.Of(random.Int64N(2e7) - 1e7), Margin: wide.Of(random.Int64N(1e9)),
		}
		bound, excess := mark.Worth(p.Class()).Mul(int64(p.Lots())).Add(p.Fixed()), p.Excess(&mark)
		isPlain := mark.plain(p.Lots()/4+1) && mark.plain(4*p.Lots()) && p.Lots() > 4
		if excess.Less(bound) || isPlain && bound != excess {
			t.Fatalf("%+v at %+v has an excess of %v, and a bound of %v", p, mark, excess, bound)
		}
		if isPlain {
			exact++
		}
	}
	if exact < 1000 {
		t.Errorf("only %d positions were plain", exact)
	}
}
