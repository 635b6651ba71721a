package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// nextWithTrueCancels is the budget after a block whose lanes' cancels have ended enough orders for every claim to be believed.
// It goes through its encoding, as it does when a validator restarts.
func nextWithTrueCancels(b Budget, loads []*block.Load, elapsed unit.Time) Budget {
	usage := make([]block.Usage, validators)
	for v, load := range loads {
		usage[v].Cancelled = uint32(min(load.CancelDemand, b.Total).During(elapsed))
	}
	next := b.Next(network.Validators, loads, usage, elapsed)
	return Read(wire.NewReader(next.Append(nil)), validators)
}

// Nobody lies. A price jumps, and traders send twice the budget, of which two fifths is cancels. Some lanes are far busier than others.
// If the quiet lanes' takers were carried while the busy lanes' cancels fell behind, they would get the quotes that those are meant to pull.
func TestInAPriceJumpCancelsGoAheadOfEveryLanesPlacements(t *testing.T) {
	total := bounded(capacity, validators)
	loads := loadsOf(func(v int) *block.Load {
		demand := total * 3 / 7 / unit.Work(v+1)
		return &block.Load{Capacity: capacity, Demand: demand, CancelDemand: demand * 2 / 5}
	})
	calm := loadsOf(func(int) *block.Load { return &block.Load{Capacity: capacity, Demand: quietDemand} })
	b := New(validators)
	for jump := range 3 {
		for range 15 * unit.Second / interval {
			b = nextWithTrueCancels(b, loads, interval)
			for v, lane := range b.Lanes {
				if lane.Rate < loads[v].CancelDemand {
					t.Fatalf("jump %d: the cancels of lane %d need %d, and it gets %d", jump, v, loads[v].CancelDemand, lane.Rate)
				}
			}
		}
		for range 180 * unit.Second / interval {
			b = nextWithTrueCancels(b, calm, interval)
		}
	}
}

// The liars churn in some blocks and rest in the others, which are as short as they like.
func TestLiarsThatChurnNowAndThenSeldomGetMoreThanHalf(t *testing.T) {
	const hour = 3600 * unit.Second
	loadsIf := func(churning bool) []*block.Load {
		return loadsOf(func(v int) *block.Load {
			if v < faulty && churning {
				return &block.Load{Capacity: capacity, Demand: unit.MaxWork, CancelDemand: unit.MaxWork}
			}
			return &block.Load{Capacity: capacity, Demand: unit.MaxWork}
		})
	}
	churning, resting := loadsIf(true), loadsIf(false)
	for _, rests := range []int{1, 9, 100} {
		b := New(validators)
		var starved, all unit.Time
		for height := 0; all < hour; height++ {
			elapsed := interval
			if 2*b.Lanes[faulty].Rate < b.Total/validators {
				elapsed = 4 * interval // They make such rates last.
				starved += elapsed
			}
			all += elapsed
			loads := resting
			if height%(rests+10) < 10 {
				loads = churning
			}
			b = nextWithTrueCancels(b, loads, elapsed)
		}
		if starved > all/10+25*unit.Second {
			t.Errorf("with rests of %d blocks, an honest lane has under half of an equal share for %d s of an hour", rests, starved/unit.Second)
		}
	}
}
