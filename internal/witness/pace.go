package witness

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/lane"
)

const (
	// matchBudget is how long a cut should take to match. Under overload a block then
	// takes twice that or more, which must stay short of the 2 s at which clients fail over.
	matchBudget = 600 * time.Millisecond
	// maxShrink bounds how often the size allowed to a cut is halved, for each reason.
	maxShrink = 4
	// Each match counts for 1/paceMemory less with every one that follows it.
	paceMemory = 8
	// leastSample is the work below which a match says more of a block's fixed costs.
	leastSample = 4 * lane.MaxBatchWork
)

// pace is how fast this validator has lately matched large cuts. It outlasts a
// block that succeeds, so an overloaded network does not swing between cuts
// that fit and cuts that do not.
type pace struct {
	mu   sync.Mutex
	work lane.Work
	took time.Duration
}

func (p *pace) observe(work lane.Work, took time.Duration) {
	if work < leastSample {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.work += work - p.work/paceMemory
	p.took += took - p.took/paceMemory
}

// room is the work that a cut may hold after so many empty blocks in a row: what
// can be matched within matchBudget, and half as much for each but the first.
// One is most often a faulty proposer's, and leaves a backlog that needs a large cut.
func (p *pace) room(empty int) lane.Work {
	p.mu.Lock()
	defer p.mu.Unlock()
	room := lane.MaxBlockWork
	if p.took > 0 {
		fits := lane.Work(matchBudget * time.Duration(p.work) / p.took)
		room = min(max(fits, room>>maxShrink), room)
	}
	return room >> min(max(empty-1, 0), maxShrink)
}
