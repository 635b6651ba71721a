package floormodel

// This file attacks one liar's lane with credit, a quota and several runs. Work is counted in batches, and nothing forks.

import "math/rand/v2"

const (
	runs      = 3
	quota     = 9  // 8,738 units
	maxCredit = 34 // 34,411 units
	minCredit = 2  // to which a lane's credit may fade
	earned    = 1  // in each block
)

// A progress has a number for each run.
type progress [runs]int

func (p progress) beyond(from progress) (work int) {
	for run := range p {
		work += max(p[run]-from[run], 0)
	}
	return work
}

// outspends reports whether the liar can come to a state in which no cut that witnesses allow reaches every floor.
// With floorsInAnyRun a cut may read all runs at once, and may not overdraw.
func outspends(n int, weak flaw, seed uint64) bool {
	dice := rand.New(rand.NewPCG(seed, 1))
	f := (n - 1) / 3
	claims := make([]progress, n-f)
	var cut, floors progress
	credit, current := maxCredit, 0
	for range 200 {
		// The origin gives more of one run to f+1 honest validators. Each claims within its quota and the credit.
		run, first := dice.IntN(runs), dice.IntN(len(claims))
		for range (1 + dice.IntN(quota)) * oneIf(run == current || weak == floorsInAnyRun) {
			for i := range f + 1 {
				if c := &claims[(first+i)%len(claims)]; c.beyond(cut) < min(quota, credit) {
					c[run] = max(c[run], cut[run]) + 1
				}
			}
		}
		for claimsBeyond(claims, run, floors[run]) > f {
			floors[run]++
		}
		allowed := credit
		if weak == none {
			claimed := cut[current]
			for claimsBeyond(claims, current, claimed) > f {
				claimed++
			}
			allowed = max(credit, claimed-cut[current])
		}
		if floors.beyond(cut) > allowed {
			return true
		}
		switch dice.IntN(6) {
		case 0: // A block reads the floors.
			credit -= floors.beyond(cut)
			for run := range cut {
				cut[run] = max(cut[run], floors[run])
			}
		case 1: // A liar's comes while they are young, and spends the credit on any run.
			if run := dice.IntN(runs); weak == floorsInAnyRun {
				cut[run], credit = cut[run]+credit, 0
			} else if run >= current {
				current, floors, claims = run, progress{}, make([]progress, n-f)
				cut[run], credit = cut[run]+credit, 0
			}
		case 2: // Or it reads nothing, while the credit fades.
			if weak != floorsInAnyRun {
				credit = min(credit, max(credit/2, minCredit))
			}
		default:
			continue
		}
		credit = min(max(credit, 0)+earned, maxCredit)
	}
	return false
}

func claimsBeyond(claims []progress, run, number int) (count int) {
	for _, c := range claims {
		count += oneIf(c[run] > number)
	}
	return count
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
