package witness

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/lane"
)

const (
	// matchBudget is how long a cut should take to match. It is a third of what a
	// round allows by default, since a witness may be slower than the proposer.
	matchBudget = 700 * time.Millisecond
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

// shrink is how often a block's work must be halved to be matched within matchBudget.
func (p *pace) shrink() (halvings int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for halvings < maxShrink && p.took*time.Duration(lane.MaxBlockWork>>halvings) > matchBudget*time.Duration(p.work) {
		halvings++
	}
	return halvings
}
