package budget

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// CoreCapacity is the work that one core verifies, matches and stores in a second; see journal/decisions/ordering/window-by-what-commits.md.
	CoreCapacity unit.Work = 200_000

	// The first fewCores also pay for consensus and for the packets of every lane. Each further one does furtherCapacity.
	// Eight then admit a million messages a second; see journal/decisions/ordering/a-million-messages.md.
	fewCores                  = 4
	furtherCapacity unit.Work = 350_000

	// usefulCores is how many cores a validator can keep busy. Beyond it the serial part of a match is the limit.
	usefulCores = 8
)

// Capacity is the work a second that a validator reports it can do. It never changes while the validator runs.
// It is the figure that the operator has stated, or if that is 0, what so many cores can do.
//
// It is never more than the largest blocks carry. A budget beyond that would move the queues from
// the origins, where cancels go first, into the lanes.
func Capacity(stated unit.Work, cores int, blockInterval unit.Time) unit.Work {
	capacity := stated
	if stated == 0 {
		first := min(cores, fewCores)
		capacity = CoreCapacity*unit.Work(first) + furtherCapacity*unit.Work(min(cores, usefulCores)-first)
	}
	return min(capacity, lane.HardBlockWork.PerSecond(blockInterval))
}
