package lane

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
)

// keptRuns is how many of a lane's runs a proposer reads, of those that no block has entered.
const keptRuns = 3

// PastOldRuns is where a cut after from should begin to read each lane.
//
// A block reads one run of a lane, so after many restarts in a halt its prices and its new cancels would wait a block
// for each. Where floors bind, no cancel is called received in a run that no block has entered. So once the last
// entered run has been read to its end, a cut may pass over all but the newest.
func (s *Store) PastOldRuns(from block.Cut) block.Cut {
	start := slices.Clone(from)
	for i, l := range s.lanes[:min(len(s.lanes), len(from))] {
		next := l.successor(from[i])
		if next == nil || next.Incarnation == from[i].Incarnation || len(l.starts) < keptRuns {
			continue
		}
		if oldest := l.starts[len(l.starts)-keptRuns]; oldest.Incarnation > next.Incarnation {
			start[i] = oldest.Parent()
		}
	}
	return start
}
