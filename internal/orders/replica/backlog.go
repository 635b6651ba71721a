package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A book that trails by more than maxBacklog blocks of the usual interval is lost. Empty ones do not count,
// since they are all that is committed while every book waits.
const maxBacklog = archive.KeptSteps

// step is what the book needs of one committed block.
type step struct {
	committed time.Time
	proposer  unit.Validator
	header    *block.Header // nil for an empty block
	cut       block.Cut
	after     *ledger.State // nil unless it is needed; see ledgers.go
}

// input is that of a block that is not empty.
func (s step) input(span gossip.Span) match.Input {
	in := InputOf(s.header.Height, s.header.Time, s.cut, span)
	if s.after != nil {
		in.Committed = &ledger.Committed{Header: *s.header, State: s.after}
	}
	return in
}

// backlog is the most recent committed blocks. It has its own lock so that
// consensus never waits for a match.
type backlog struct {
	first  unit.Height
	pace   int
	began  time.Time
	newest *watch.Value[unit.Height]

	mu    sync.Mutex
	steps map[unit.Height]step
	// Every block above floor is known. One that is not in steps was empty.
	floor unit.Height
	full  []unit.Height // of the steps that are not empty, in order

	// See ledgers.go.
	withLedger []unit.Height // of the steps that still have theirs
	passed     unit.Height   // by the book
	hasBook    bool
}

// newBacklog begins after the block of that height, of which it knows only the ledger.
func newBacklog(height unit.Height, after *ledger.State) *backlog {
	return &backlog{
		pace:  after.Genesis().Rules.Pace(),
		first: height, began: time.Now(), newest: watch.New(height), steps: map[unit.Height]step{height: {after: after}}, floor: height,
		withLedger: []unit.Height{height},
	}
}

// recall extends a new backlog back to the block of that height. It is given all the blocks since that were not empty.
func (b *backlog) recall(height unit.Height, since []archive.Step) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.floor = height
	for i := range since {
		s := stepOf(&since[i])
		s.after = b.steps[s.header.Height].after
		b.steps[s.header.Height], b.full = s, append(b.full, s.header.Height)
	}
}

// stepOf takes the time of a block's cut for that of its commit.
func stepOf(s *archive.Step) step {
	return step{committed: s.Header.Time.Clock(), proposer: s.Proposer, header: &s.Header, cut: s.Cut}
}

func (b *backlog) add(height unit.Height, s step) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.steps[height] = s
	if b.steps[height-b.maxBlocks()].header == nil {
		delete(b.steps, height-b.maxBlocks())
	}
	if s.header != nil {
		b.full = append(b.full, height)
	}
	if len(b.full) > int(b.maxBlocks()) {
		b.floor = b.full[0]
		b.full = b.full[1:]
		delete(b.steps, b.floor)
	}
	b.withLedger = append(b.withLedger, height)
	b.dropLedgers(height)
	b.newest.Store(height)
}

func (b *backlog) get(height unit.Height) (step, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s, listed := b.steps[height]
	if s.committed.IsZero() {
		s.committed = b.began
	}
	return s, listed || (b.floor < height && height <= b.newest.Load())
}

// lastOldEmpty is given the height of an empty block. If that is too old to be listed, it returns
// the last of the run of such blocks, which may be very long. Otherwise it returns the same height.
func (b *backlog) lastOldEmpty(height unit.Height) unit.Height {
	b.mu.Lock()
	defer b.mu.Unlock()
	newest := b.newest.Load()
	last := max(b.first, newest-min(newest, b.maxBlocks()))
	if next, _ := slices.BinarySearch(b.full, height); next < len(b.full) {
		last = min(last, b.full[next]-1)
	}
	return max(last, height)
}

func (b *backlog) farBehind() unit.Height { return farBehind * unit.Height(b.pace) }
func (b *backlog) maxBlocks() unit.Height { return maxBacklog * unit.Height(b.pace) }

// newestOrders is how many rest after the newest block that is known.
func (b *backlog) newestOrders() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.full) == 0 {
		return 0
	}
	return b.steps[b.full[len(b.full)-1]].header.Book.Orders
}
