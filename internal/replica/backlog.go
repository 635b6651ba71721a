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
)

// step is what the book needs of one committed block.
type step struct {
	committed time.Time
	proposer  unit.Validator
	header    *block.Header // nil for an empty block
	cut       block.Cut
	after     *ledger.State // nil once older than keptStates
}

// backlog is the most recent committed blocks. It has its own lock so that
// consensus never waits for a match.
type backlog struct {
	first  unit.Height
	newest *watch.Value[unit.Height]

	mu    sync.Mutex
	steps map[unit.Height]step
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

// oldestState is the first height whose ledger is still kept.
func (b *backlog) oldestState() unit.Height {
	return max(b.newest.Load()+1, b.first+keptStates) - keptStates
}

func (b *backlog) get(height unit.Height) (step, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s, ok := b.steps[height]
	return s, ok
}
