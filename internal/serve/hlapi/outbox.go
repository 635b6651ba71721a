package hlapi

import (
	"io"
	"sync"

	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on what waits to be written. A socket that would break one is closed,
// since these clients have no way to notice a message that was left out.
const (
	maxSocketBytes = 8 << 20
	// maxQueuedBytes is for all sockets together, beyond freeBytes for each: slow
	// readers who use it up cannot cut off those who keep pace.
	maxQueuedBytes = 256 << 20
	freeBytes      = 64 << 10
	// letterBytes is charged for each message, beside its length.
	letterBytes = 64
	// unwrittenBytes is charged for a message that is encoded only as it is written.
	unwrittenBytes = 32 << 10
)

// A letter is a message, which may be shared with other sockets.
type letter struct {
	text  []byte
	state *shownState // nil unless the message is a state, which can grow old
	// write, if set, takes the place of text for a message that is too large to be held.
	write func(io.Writer) error
}

// A shownState says what a letter is the state of.
type shownState struct {
	topic topic
	// The state is that of this block, or of a later one.
	height unit.Height
	time   unit.Time
}

func (l letter) weight() int64 {
	if l.write != nil {
		return unwrittenBytes
	}
	return int64(len(l.text)) + letterBytes
}

// outbox is one socket's queue. Putting never waits.
type outbox struct {
	budget api.Share
	ready  chan struct{}

	mu      sync.Mutex
	letters []letter
	held    int64 // queued or being written
	closed  bool
}

func newOutbox(budget api.Share) *outbox {
	return &outbox{budget: budget, ready: make(chan struct{}, 1)}
}

// put reports false if there is no room, and from then on: nothing may follow a gap.
// The writer sleeps until ready is signalled, so that a block's letters leave together.
func (o *outbox) put(l letter) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed = o.closed || o.held+l.weight() > maxSocketBytes || !o.hold(l.weight()); !o.closed {
		o.letters = append(o.letters, l)
	}
	return !o.closed
}

// take returns all that is queued. It stays charged until release.
func (o *outbox) take() (letters []letter) {
	o.mu.Lock()
	defer o.mu.Unlock()
	letters, o.letters = o.letters, nil
	return letters
}

func (o *outbox) release(letters []letter) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range letters {
		o.hold(-l.weight())
	}
}

// charge counts bytes that are kept elsewhere, or reports false if there is no room for them.
func (o *outbox) charge(n int64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.held+n <= maxSocketBytes && o.hold(n)
}

// refund undoes a charge.
func (o *outbox) refund(n int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hold(-n)
}

// close gives back all that is held. The writer must have ended.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hold(-o.held)
	o.letters, o.closed = nil, true
}

func (o *outbox) hold(n int64) bool {
	more := max(o.held+n, freeBytes) - max(o.held, freeBytes)
	if more > 0 && !o.budget.TryAcquire(more) {
		return false
	}
	if o.held += n; more < 0 {
		o.budget.Release(-more)
	}
	return true
}
