package replica

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on the backlog. A book that trails by more than maxBacklog is lost.
const (
	maxBacklog = 2048
	// keptStates is how far back a book can be adopted. States share all that
	// did not change between them.
	keptStates = 64
	// LedgerPeriod is the distance between the heights whose ledgers are offered to peers.
	LedgerPeriod = 16
)

// step is what the book needs of one committed block.
type step struct {
	committed time.Time
	proposer  unit.Validator
	header    *block.Header // nil for an empty block
	cut       block.Cut
	after     *ledger.State // nil once older than keptStates, or than the book
}

// backlog is the most recent committed blocks. It has its own lock so that
// consensus never waits for a match.
type backlog struct {
	first  unit.Height
	newest *watch.Value[unit.Height]

	mu     sync.Mutex
	steps  map[unit.Height]step
	passed unit.Height // by the book, so that the ledgers before it are not kept
}

// newBacklog begins after the block of that height, of which it knows only the ledger.
func newBacklog(height unit.Height, after *ledger.State) *backlog {
	return &backlog{first: height, newest: watch.New(height), steps: map[unit.Height]step{height: {after: after}}}
}

func (b *backlog) add(height unit.Height, s step) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.steps[height] = s
	delete(b.steps, height-maxBacklog)
	if old, ok := b.steps[height-keptStates]; ok {
		old.after = nil
		b.steps[height-keptStates] = old
	}
	b.newest.Store(height)
}

// pass forgets the ledgers before the book's height, other than the one that peers may be offered.
// No older book can be adopted while this one lasts, and each ledger pins all that its block changed.
func (b *backlog) pass(height unit.Height) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.passed = height
	offered := height - height%LedgerPeriod
	for old := height - min(height, keptStates); old < height; old++ {
		if s := b.steps[old]; s.after != nil && old != offered {
			s.after = nil
			b.steps[old] = s
		}
	}
}

// oldestState is the first height from which all ledgers are still kept.
func (b *backlog) oldestState() unit.Height {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(max(b.newest.Load()+1, b.first+keptStates)-keptStates, b.passed)
}

func (b *backlog) get(height unit.Height) (step, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s, ok := b.steps[height]
	return s, ok
}
