package budget

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// DesignCapacity is assumed of validators until a quorum has stated its own.
	DesignCapacity unit.Work = 600_000

	// utilisationPercent is how much of the capacity is spent. The rest drains backlogs.
	utilisationPercent = 70

	// minLaneRate covers a lane's price reports, the framing of its batches and a few
	// orders. The total is never less than that for each lane and minShared besides.
	minLaneRate unit.Work = 512
	minShared   unit.Work = 8192

	// A lane can save up creditTime of its rate, which carries it through a slow
	// height. However low its rate, it can save minCredit, which covers a mass cancel.
	creditTime           = 6 * unit.Second
	minCredit  unit.Work = 1 << 14

	// Credit beyond that limit, which a lane has when its rate has fallen, fades over about fadeTime.
	fadeTime = 2 * unit.Second

	// blockTime is how much of the budget one block may spend.
	blockTime = 1250 * unit.Millisecond

	// cancelMemory is the time over which a lane's rate of useful cancels is averaged.
	cancelMemory = 2 * unit.Second
)

// A Budget is part of the ledger's state. It is immutable.
type Budget struct {
	// Total is the work a second of all lanes together.
	Total unit.Work
	Lanes []Lane

	surge surge
}

// Lane is one validator's part of the budget.
type Lane struct {
	// Rate is its share of the total.
	Rate unit.Work
	// Credit is the most that the next block may read of it.
	Credit unit.Work
	// cancelRate is how many open orders its cancels have lately ended in a second.
	cancelRate int64
}

// New is the budget at genesis.
func New(validators int) Budget {
	b := Budget{Total: bounded(DesignCapacity, validators), Lanes: make([]Lane, validators)}
	for i := range b.Lanes {
		rate := b.Total / unit.Work(validators)
		b.Lanes[i] = Lane{Rate: rate, Credit: creditLimit(rate)}
	}
	return b
}

// Next is the budget after a block that came elapsed after the one before.
// Loads holds each validator's recent report, or nil if it has none. Usage is by
// validator too, or else empty. Loads also has a place for each seat that a pending charter adds.
func (b Budget) Next(validators genesis.Validators, loads []*block.Load, usage []block.Usage, elapsed unit.Time) Budget {
	if len(loads) > len(validators) || validators.Sitting() < len(validators) {
		return b.nextAmongOpen(validators, loads, usage, elapsed)
	}
	return b.next(validators, loads, usage, elapsed)
}

// nextAmongOpen opens a lane for each seat that is new, and leaves nothing to those that have retired.
func (b Budget) nextAmongOpen(validators genesis.Validators, loads []*block.Load, usage []block.Usage, elapsed unit.Time) Budget {
	var seats []int
	for v := range loads {
		if !validators.IsRetired(unit.Validator(v)) {
			seats = append(seats, v)
		}
	}
	open := b
	open.Lanes = slices.Repeat([]Lane{{Credit: minCredit}}, len(seats))
	powers, openLoads, openUsage := make(genesis.Validators, len(seats)), make([]*block.Load, len(seats)), make([]block.Usage, len(seats))
	for i, v := range seats {
		powers[i].Power, openLoads[i] = validators.PowerOf(unit.Validator(v)), loads[v]
		if v < len(b.Lanes) {
			open.Lanes[i] = b.Lanes[v]
		}
		if v < len(usage) {
			openUsage[i] = usage[v]
		}
	}

	next := open.next(powers, openLoads, openUsage, elapsed)
	all := make([]Lane, len(loads))
	for i, v := range seats {
		all[v] = next.Lanes[i]
	}
	next.Lanes = all
	return next
}

func (b Budget) next(validators genesis.Validators, loads []*block.Load, usage []block.Usage, elapsed unit.Time) Budget {
	next := Budget{Total: b.Total, Lanes: slices.Clone(b.Lanes)}
	capacity, quorumReports := commonCapacity(validators, loads)
	if quorumReports {
		next.Total = bounded(capacity, len(validators))
	}
	elapsed = min(max(elapsed, 1), creditTime)
	backlogsHaveDrained := quorumReports && !b.isBusy(usage)
	for i := range next.Lanes {
		var used block.Usage
		if i < len(usage) {
			used = usage[i]
		}
		next.Lanes[i].settle(used, elapsed)
		if backlogsHaveDrained {
			next.Lanes[i].fade(elapsed)
		}
	}
	next.surge = b.surge.next(elapsed, cancelsClaimOverHalf(next.Total, next.Lanes, loads))
	share(next.Total, next.Lanes, loads, next.surge.active)
	return next
}

// settle charges a lane for what a block read of it, and pays it for the time that has passed.
func (l *Lane) settle(used block.Usage, elapsed unit.Time) {
	left := max(l.Credit-used.Work, 0)
	// Credit above the limit is not taken away as soon as the rate falls, since the origin may have spent it already.
	l.Credit = max(left, min(left+l.Rate.During(elapsed), creditLimit(l.Rate)))

	fromBefore := l.cancelRate * int64(cancelMemory)
	fromBlock := int64(used.Cancelled) * int64(unit.Second)
	l.cancelRate = min((fromBefore+fromBlock)/int64(cancelMemory+elapsed), int64(unit.MaxWork))
}

// fade takes away part of the credit that is above the lane's limit. If it were kept, liars could
// take turns at the spare budget, save it all, and then put it ahead of everyone's cancels at once.
func (l *Lane) fade(elapsed unit.Time) {
	excess := max(l.Credit-creditLimit(l.Rate), 0)
	l.Credit -= excess * unit.Work(min(elapsed, blockTime)) / unit.Work(fadeTime)
}

// isBusy reports whether a block was at least half full, so that lanes may be waiting for room in the next.
func (b Budget) isBusy(usage []block.Usage) bool {
	var work unit.Work
	for _, used := range usage {
		work += used.Work
	}
	return work >= b.BlockWork()/2
}

func creditLimit(rate unit.Work) unit.Work { return max(rate.During(creditTime), minCredit) }

// BlockWork is the most that one block should cost.
func (b Budget) BlockWork() unit.Work { return b.Total.During(blockTime) }

// LaneOf is zero for a seat that has no lane yet.
func (b Budget) LaneOf(v unit.Validator) Lane {
	if int(v) >= len(b.Lanes) {
		return Lane{}
	}
	return b.Lanes[v]
}

// Credits lists each lane's.
func (b Budget) Credits() []unit.Work {
	credits := make([]unit.Work, len(b.Lanes))
	for i, l := range b.Lanes {
		credits[i] = l.Credit
	}
	return credits
}

// maxTotal keeps the credit of a network's only lane within unit.MaxWork.
const maxTotal = unit.MaxWork / 8

func bounded(capacity unit.Work, validators int) unit.Work {
	return min(max(capacity*utilisationPercent/100, leastTotal(validators)), maxTotal)
}

func leastTotal(validators int) unit.Work { return minShared + minLaneRate*unit.Work(validators) }

// commonCapacity is the capacity that the budget is drawn from: that of the validator a third of
// the way up from the slowest. Even if f of those above it boast, f+1 honest books keep pace.
//
// Liars who claim to be slow could be that third when others are silent, so the result is at least
// half of the median. The median is an honest one only if a quorum has reported.
func commonCapacity(validators genesis.Validators, loads []*block.Load) (unit.Work, bool) {
	type claim struct {
		capacity unit.Work
		power    int64
	}
	var claims []claim
	var reporting int64
	for i, load := range loads {
		if load != nil && load.Capacity > 0 {
			claims = append(claims, claim{load.Capacity, validators[i].Power})
			reporting += validators[i].Power
		}
	}
	if reporting < validators.Quorum() {
		return 0, false
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.capacity, b.capacity) })
	// above is the lowest claim that has more than one part in so many of the power at or below it.
	above := func(parts int64) unit.Work {
		var power int64
		for _, c := range claims {
			power += c.power
			if power*parts > reporting {
				return c.capacity
			}
		}
		return claims[len(claims)-1].capacity
	}
	return max(above(3), above(2)/2), true
}

// Append encodes b.
func (b Budget) Append(out []byte) []byte {
	out = wire.AppendUint(out, uint64(b.Total))
	for _, l := range b.Lanes {
		out = wire.AppendUint(out, uint64(l.Rate))
		out = wire.AppendUint(out, uint64(l.Credit))
		out = wire.AppendUint(out, uint64(l.cancelRate))
	}
	return b.surge.append(out)
}

// Read decodes the budget of a network of that size.
func Read(r *wire.Reader, validators int) Budget {
	b := Budget{Total: block.ReadWork(r), Lanes: make([]Lane, validators)}
	for i := range b.Lanes {
		b.Lanes[i].Rate = block.ReadWork(r)
		b.Lanes[i].Credit = block.ReadWork(r)
		b.Lanes[i].cancelRate = int64(block.ReadWork(r))
	}
	b.surge = readSurge(r)
	return b
}
