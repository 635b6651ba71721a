package budget

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	capacity                  = 400_000
	quietDemand, quietCancels = 3_000, 2_000
)

// amongChurners is the budget after the first so many validators have long filled their lanes
// with orders and cancels of their own accounts. Those cancels really end open orders.
func amongChurners(liars int) Budget {
	const workToPlaceAndCancel = 3
	loads := loadsOf(func(v int) *block.Load {
		if v < liars {
			return &block.Load{Capacity: capacity, Demand: unit.MaxWork, CancelDemand: unit.MaxWork}
		}
		return &block.Load{Capacity: capacity, Demand: quietDemand, CancelDemand: quietCancels}
	})
	b := New(validators)
	for range 100 {
		usage := make([]block.Usage, validators)
		for v, lane := range b.Lanes {
			work := min(lane.Rate, loads[v].Demand).During(interval)
			usage[v] = block.Usage{Work: work, Cancelled: uint32(work / workToPlaceAndCancel)}
		}
		b = b.Next(network.Validators, loads, usage, interval)
	}
	return b
}

func TestOneLiarThatCancelsItsOwnOrdersTakesNothingThatOthersNeed(t *testing.T) {
	b := amongChurners(1)
	if honest := b.Lanes[1].Rate; honest < quietDemand {
		t.Errorf("an honest lane wants %d and gets %d, while the liar gets %d of %d",
			quietDemand, honest, b.Lanes[0].Rate, b.Total)
	}
}

func TestLiarsThatCancelTheirOwnOrdersLeaveRoomForHonestCancels(t *testing.T) {
	b := amongChurners(faulty)
	if honest := b.Lanes[faulty].Rate; honest < quietCancels {
		t.Errorf("an honest lane's cancels need %d and it gets %d, while each liar gets %d",
			quietCancels, honest, b.Lanes[0].Rate)
	}
}

// Each liar in turn asks for all that the honest do not use, and saves it.
func TestLiarsCannotHoardCreditByTakingTurns(t *testing.T) {
	b := New(validators)
	for saver := range faulty {
		loads := loadsOf(func(v int) *block.Load {
			if v == saver {
				return &block.Load{Capacity: capacity, Demand: unit.MaxWork}
			}
			return &block.Load{Capacity: capacity, Demand: 1_000}
		})
		for range 2 * creditTime / interval {
			b = b.Next(network.Validators, loads, nil, interval)
		}
	}
	hoard := sum(b.Credits()[:faulty])
	if most := b.Total.During(creditTime) + faulty*minCredit; hoard > most {
		t.Errorf("the liars can spend %d s of the whole budget at once", hoard/b.Total)
	}
}

// After a halt no report is recent, so every lane has the same rate, but the busiest still has its backlog.
func TestABusyLaneKeepsItsCreditWhileItMayHaveABacklog(t *testing.T) {
	loads := loadsOf(func(v int) *block.Load { return &block.Load{Capacity: capacity, Demand: unit.Work(50_000 / (v + 1))} })
	b := steady(loads, nil)
	saved := b.Lanes[0].Credit
	for range 10 {
		b = b.Next(network.Validators, make([]*block.Load, validators), nil, creditTime)
	}
	idle := loadsOf(func(int) *block.Load { return &block.Load{Capacity: capacity} })
	fullBlock := make([]block.Usage, validators)
	fullBlock[1].Work = b.BlockWork()
	for range 10 {
		b = b.Next(network.Validators, idle, fullBlock, interval)
	}
	if got := b.Lanes[0].Credit; got < saved {
		t.Errorf("its credit fell from %d to %d", saved, got)
	}
}

// A lane's placements get what its cancels leave of its rate.
func TestLiarsThatCancelTheirOwnOrdersLeaveRoomForHonestPlacements(t *testing.T) {
	loads := loadsOf(func(v int) *block.Load {
		if v < faulty {
			return &block.Load{Capacity: capacity, Demand: unit.MaxWork, CancelDemand: unit.MaxWork}
		}
		return &block.Load{Capacity: capacity, Demand: quietDemand}
	})
	lanes := slices.Clone(amongChurners(faulty).Lanes)
	total := bounded(capacity, validators)
	share(total, lanes, loads, false)
	if honest, equal := lanes[faulty].Rate, total/validators; 2*honest < equal {
		t.Errorf("an honest lane gets %d, which is under half of an equal share of %d, while each liar gets %d",
			honest, equal, lanes[0].Rate)
	}
}

// The control: the room that is kept for placements does not hold back a mass cancel.
func TestAMassCancelGetsItsClaimThoughEveryLaneIsFlooded(t *testing.T) {
	total := bounded(capacity, validators)
	loads := loadsOf(func(int) *block.Load { return &block.Load{Capacity: capacity, Demand: unit.MaxWork} })
	loads[0].CancelDemand = total / 4
	lanes := make([]Lane, validators)
	lanes[0].cancelRate = int64(total)
	share(total, lanes, loads, false)
	if lanes[0].Rate < loads[0].CancelDemand {
		t.Errorf("its cancels need %d and it gets %d", loads[0].CancelDemand, lanes[0].Rate)
	}
}
