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
	// edition, if set, pays for the text.
	edition       *edition
	answersAction bool // see last_words.go
	// farewell, if set, makes this no message, but the socket's end for that reason.
	farewell error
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

// ownWeight is what a socket that is sent the letter pays for it.
func (l letter) ownWeight() int64 {
	if l.edition != nil {
		return letterBytes
	}
	return l.weight()
}

// outbox is one socket's queue. Putting never waits.
type outbox struct {
	budget api.Share
	ready  chan struct{}

	mu      sync.Mutex
	letters []letter
	held    int64 // queued or being written
	closed  bool

	// Texts that an edition pays for count only toward how far the socket may fall behind.
	shared, newestShared int64 // all of them, and those of the newest block
	newest               unit.Height
}

func newOutbox(budget api.Share) *outbox {
	return &outbox{budget: budget, ready: make(chan struct{}, 1)}
}

// put reports false if there is no room, and from then on: nothing may follow a gap.
// The writer sleeps until ready is signalled, so that a block's letters leave together.
func (o *outbox) put(l letter) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return false
	}
	if l.edition != nil && !l.edition.hold() {
		l.edition = nil // This socket pays in full, so slow readers take nothing from its own room.
	}
	own := l.ownWeight()
	o.closed = o.held+own+o.sharedBefore(l) > maxSocketBytes || !o.hold(own)
	o.addShared(l)
	if o.closed {
		o.releaseShared(l)
		return false
	}
	o.letters = append(o.letters, l)
	return true
}

// sharedBefore is how much of the editions of earlier blocks than the letter's is unwritten.
// No one block is too much, since nothing of it is written until all is queued.
func (o *outbox) sharedBefore(l letter) int64 {
	if l.edition != nil && l.edition.height > o.newest {
		return o.shared
	}
	return max(0, o.shared-o.newestShared)
}

func (o *outbox) addShared(l letter) {
	if l.edition == nil {
		return
	}
	if l.edition.height > o.newest {
		o.newest, o.newestShared = l.edition.height, 0
	}
	o.shared += l.edition.bytes
	o.newestShared += l.edition.bytes
}

func (o *outbox) releaseShared(l letter) {
	if l.edition != nil {
		o.shared -= l.edition.bytes
		l.edition.release()
	}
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
		o.hold(-l.ownWeight())
		o.releaseShared(l)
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
	for _, l := range o.letters {
		o.releaseShared(l)
	}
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
