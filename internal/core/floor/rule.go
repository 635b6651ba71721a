package floor

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Missed is the voter's rule. It returns a lane in which a block falls short of the floors, if there is one. The block's
// cut is to, and follows from.
//
// Batches are compared by number alone: only a liar's lane has two for one place, and it is owed nothing. A cancel-only
// block takes no quote, so it may stop short of a floor. But no block may leave a lane's run below its floor, since
// the rest of that run could never be read.
func Missed(floors, from, to block.Cut, isCancelOnly bool) (unit.Validator, bool) {
	for origin, floor := range floors[:min(len(floors), len(from), len(to))] {
		if !from[origin].Before(floor) {
			continue
		}
		leavesRun := to[origin].Incarnation > floor.Incarnation
		if leavesRun || to[origin].Before(floor) && !isCancelOnly {
			return unit.Validator(origin), true
		}
	}
	return 0, false
}
