package floormodel

// This file has the models that need a clock. Each follows one turn or one lane among 60 validators.

import (
	"math/rand/v2"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	validators, liars = 60, 19
	honest            = validators - liars
	grace             = unit.Time(floor.Grace)
)

// A turn is an honest proposer's, while the liars do not vote. Its cut is taken at time 0.
type turn struct {
	flaws      []flaw
	liarsClaim bool
	lateVoters int // their control and consensus connections are 1.5 s late, and their claims prompt
	laggards   int // their batches are 8 s late
}

// commits reports whether the proposer has any cut that gets a quorum's prevotes without a wait for a laggard.
func (t turn) commits(seed uint64) bool {
	dice := rand.New(rand.NewPCG(seed, 2))
	crossing := func() unit.Time { return unit.Time(5+dice.IntN(120)) * unit.Millisecond }
	seats := equalSeats(validators)
	need := floor.ThresholdsOf(seats)
	if slices.Contains(t.flaws, floorOfFewerClaims) {
		need.Floor = 2*liars + 1
	}
	if slices.Contains(t.flaws, waiverIsQuorum) {
		need.Waiver = seats.Quorum()
	}
	// The times from a batch's seal until each validator holds it, and from the cut until each has its request.
	holds, asked := make([]unit.Time, honest), make([]unit.Time, honest)
	for v := range honest {
		holds[v] = crossing() + unit.Time(oneIf(v < t.laggards))*8*unit.Second
		asked[v] = crossing() + unit.Time(oneIf(v >= honest-t.lateVoters))*1500*unit.Millisecond
	}
	// spread is when so many of the honest validators' words have come, if they were said at those times.
	spread := func(said []unit.Time, count int64) unit.Time {
		came := slices.Clone(said)
		for v := range came {
			came[v] += crossing()
		}
		return slices.Sorted(slices.Values(came))[count-1]
	}
	// The freshest cut that f+2 can save at once reads the batches that were sealed so long ago.
	age := spread(holds, seats.TwoHonest())
	var prevotes int64
	for v := range honest {
		heard := asked[v]
		if !slices.Contains(t.flaws, noNames) {
			heard = min(heard, spread(asked, seats.OneHonest()))
		}
		floored := max(holds[v], spread(holds, need.Floor-liars*int64(oneIf(t.liarsClaim))))
		prevotes += int64(oneIf(heard-grace-floored <= -age))
	}
	return prevotes >= need.Waiver
}

// fastReceipts is the share of a lane's batches that are claimed before they commit, if it takes a third of the peak.
func fastReceipts(weak flaw) float64 {
	const demand, uncommitted = unit.Work(57_000), 550 * unit.Millisecond
	seats, loads := equalSeats(validators), make([]*block.Load, validators)
	for v := range loads {
		loads[v] = &block.Load{Capacity: 800_000, Demand: 2 * demand / (validators - 1)}
	}
	loads[0].Demand = demand
	b := budget.New(validators)
	for range 20 {
		b = b.Next(seats, loads, nil, unit.Second/4)
	}
	claimed := floor.Quota(b, 0, validators)
	if weak == equalQuota {
		claimed = lane.MaxBlockWork / validators
	}
	return min(float64(claimed)/float64(demand.During(uncommitted)), 1)
}

// bareTime is for how long takers meet quotes whose cancels have waited over a Grace, in an overload in which half of the
// lanes get cancels twice as fast as blocks read them for 5 s. Those have no receipts, so floors do not protect them.
func bareTime(weak flaw) (bare unit.Time) {
	const interval, overload = unit.Second / 4, 5 * unit.Second
	terms := &genesis.Genesis{Validators: equalSeats(validators), Rules: genesis.DefaultRules()}
	var mode budget.Mode
	var backlog unit.Time
	for now := interval; now < 3*overload; now += interval {
		backlog = max(backlog+interval*unit.Time(2*oneIf(now <= overload)-1), 0)
		reports := make([]*block.Report, validators)
		for v := range reports {
			isBackedUp := v%2 == 0 && backlog > grace/2 && weak != noSpells
			reports[v] = &block.Report{Time: now, Load: block.Load{BackedUp: isBackedUp}}
		}
		mode = mode.Next(budget.Step{Terms: terms, Height: unit.Height(now / interval), Last: now - interval, Now: now, Reports: reports})
		if backlog > grace && !mode.CancelOnly {
			bare += interval
		}
	}
	return bare
}
