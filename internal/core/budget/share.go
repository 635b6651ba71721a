package budget

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// workPerCancel is the priority that a lane earns for each open order that its cancels end.
// It is about twice what such a cancel costs when it comes with orders that are shed, so
// that a lane whose cancels are backed up can double its claim.
const workPerCancel = 16

// share sets each lane's rate. The total is handed out in four steps:
//
//  1. Every lane gets an equal floor, so that each can always report and carry a little.
//  2. Cancels come next. A lane's claim is believed only as far as its cancels have lately
//     ended open orders, so a liar earns nothing by claiming more or by carrying junk.
//     But a liar can place orders in order to cancel them. So no claim counts for more than
//     a quarter of the total, and except in a surge all together count for no more than half,
//     which leaves room for others' placements. Half of the cancels' room is shared max-min fairly.
//     The other half goes in proportion, because some honest lanes are far busier than others.
//  3. The rest of the demand is met max-min fairly. A liar who claims too much gets no more
//     than the busiest honest lane could.
//  4. What nobody asked for is room for bursts.
func share(total unit.Work, lanes []Lane, loads []*block.Load, inSurge bool) {
	count := unit.Work(len(lanes))
	floor := floorRate(total, count)
	rates := slices.Repeat([]unit.Work{floor}, len(lanes))
	left := total - floor*count

	// unmet is how far each lane's rate is below what it wants.
	unmet := func(wants func(*Lane, *block.Load) unit.Work) []unit.Work {
		claims := make([]unit.Work, len(lanes))
		for i, load := range loads {
			if load != nil {
				claims[i] = max(wants(&lanes[i], load)-rates[i], 0)
			}
		}
		return claims
	}
	grant := func(grants []unit.Work) {
		for i, amount := range grants {
			rates[i] += amount
			left -= amount
		}
	}

	forCancels := func(l *Lane, load *block.Load) unit.Work { return l.cancelClaim(load, total, count) }
	keptForDemand := max(left-total/2, 0)
	if inSurge {
		keptForDemand = 0
	}
	grant(maxMinFair((left-keptForDemand)/2, unmet(forCancels)))
	cancels := unmet(forCancels)
	grant(inProportion(min(left-keptForDemand, sum(cancels)), cancels))

	grant(maxMinFair(left, unmet(func(_ *Lane, load *block.Load) unit.Work { return load.Demand })))

	// A busy lane has larger bursts, and a quiet one may be given a failed validator's traders.
	grant(inProportion(left/2, slices.Clone(rates)))
	grant(inProportion(left, slices.Repeat([]unit.Work{1}, len(lanes))))

	for i := range lanes {
		lanes[i].Rate = rates[i]
	}
}

// floorRate is what each of so many lanes gets, whatever it asks for.
func floorRate(total, lanes unit.Work) unit.Work { return max(total/(8*lanes), minLaneRate) }

// cancelClaim is the rate that the cancels of one of so many lanes are believed to need.
func (l *Lane) cancelClaim(load *block.Load, total, lanes unit.Work) unit.Work {
	largestClaim := max(total/4, 2*total/lanes) // in a small network, every lane is a large part
	return min(load.CancelDemand, workPerCancel*unit.Work(l.cancelRate), largestClaim)
}

// cancelsClaimOverHalf reports whether they do so beyond the lanes' floors.
func cancelsClaimOverHalf(total unit.Work, lanes []Lane, loads []*block.Load) bool {
	count := unit.Work(len(lanes))
	var claimed unit.Work
	for i, load := range loads {
		if load != nil {
			claimed += max(lanes[i].cancelClaim(load, total, count)-floorRate(total, count), 0)
		}
	}
	return claimed > total/2
}

// inProportion divides an amount by weight, rounding each part down.
func inProportion(amount unit.Work, weights []unit.Work) []unit.Work {
	total := max(sum(weights), 1)
	parts := make([]unit.Work, len(weights))
	for i, weight := range weights {
		parts[i] = amount * weight / total
	}
	return parts
}

// maxMinFair meets the small claims in full, and gives all the others the same.
func maxMinFair(amount unit.Work, claims []unit.Work) []unit.Work {
	var level unit.Work
	for i, claim := range slices.Sorted(slices.Values(claims)) {
		level = min(claim, amount/unit.Work(len(claims)-i))
		if level < claim {
			break
		}
		amount -= claim
	}
	parts := make([]unit.Work, len(claims))
	for i, claim := range claims {
		parts[i] = min(claim, level)
	}
	return parts
}

func sum(amounts []unit.Work) (total unit.Work) {
	for _, amount := range amounts {
		total += amount
	}
	return total
}
