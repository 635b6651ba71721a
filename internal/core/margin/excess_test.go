package margin

import (
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestExcessIsEquityLessMaintenanceMargin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	market := genesis.NewMarket("M", 10_000, 10_000, 1000*unit.USD)
	market.Tiers = []genesis.Tier{
		{Above: 50_000 * unit.USD, InitialMargin: 100_000, MaintenanceMargin: 50_000},
		{Above: 900_000 * unit.USD, InitialMargin: 1_000_000, MaintenanceMargin: 1_000_000},
	}
	plain := 0
	for range 100_000 {
		mark := NewMark(&market, 1+unit.Ticks(random.Int64N(1<<random.IntN(22))), wide.Of(random.Int64N(2e7)-1e7))
		p := Position{
			Size: unit.Lots(1+random.Int64N(1<<random.IntN(24))) * unit.Lots(1-2*random.IntN(2)),
			Cost: wide.Of(random.Int64N(1e12)), Funding: wide.Of(random.Int64N(2e7) - 1e7), Margin: wide.Of(random.Int64N(1e9)),
		}
		if health, excess := p.Health(&mark), p.Excess(&mark); excess != health.Equity.Sub(health.Maintenance) {
			t.Fatalf("%+v at %+v has an excess of %v, and the health %+v", p, mark, excess, health)
		}
		if mark.plain(p.Lots()) {
			plain++
		}
		requireDueJustBelow(t, &p, &mark)
		requireRangeCovers(t, random, &p, &mark)
	}
	if plain < 1000 || plain > 99_000 {
		t.Errorf("%d positions were plain", plain)
	}
}

func requireDueJustBelow(t *testing.T, p *Position, mark *Mark) {
	one, enough := []Range{NewRange(mark, mark)}, p.Excess(mark).Neg()
	if MayBeDue(one, enough, []Position{*p}) || !MayBeDue(one, enough.Sub(wide.Of[int64](1)), []Position{*p}) {
		t.Fatalf("%+v at %+v is not due just below a balance of %v", p, mark, enough)
	}
}

// A pool that is due at some mark by one micro may be due in any range around that.
func requireRangeCovers(t *testing.T, random *rand.Rand, p *Position, mark *Mark) {
	index := unit.Ticks(mark.Value / mark.market.StepValue())
	reach := func() unit.Ticks { return unit.Ticks(random.Int64N(int64(index))) >> random.IntN(20) }
	low, high := NewMark(mark.market, index-reach(), mark.Funding), NewMark(mark.market, index+reach(), mark.Funding)
	around := NewRange(&low, &high)
	if !around.Holds(mark) || !MayBeDue([]Range{around}, p.Excess(mark).Neg().Sub(wide.Of[int64](1)), []Position{*p}) {
		t.Fatalf("%+v is due at %+v, and not from %+v to %+v", p, mark, low, high)
	}
}
