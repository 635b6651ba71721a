package follow

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// What one observer can cost its upstream.
const (
	// maxCalls bounds its calls in progress. An honest observer has fewer than 40.
	maxCalls = 64
	// bytesPerSecond is about eight times what all lanes carry at the design peak.
	bytesPerSecond = 64 << 20
	// Every call is charged as at least leastCharge bytes, since it may read the disk.
	leastCharge = 32 << 10
	// It may have the ledger written out once in each ledgerEvery.
	ledgerEvery = 5 * time.Second
	// A stranger keeps its place, and what it has spent, for strangerLife after its last call.
	strangerLife = 5 * time.Second
)

// Admission says who may follow.
type Admission struct {
	// Keys are the observers that the operator admits. Only they see a cut before it commits.
	Keys []unit.Key
	// Strangers is how many others may follow at a time.
	Strangers int
}

var (
	errNotAdmitted  = errors.New("this node does not admit that observer's key, and has no place for a stranger")
	errTooManyCalls = errors.New("too many calls at once")
)

// A downstream is one observer, as its upstream sees it.
type downstream struct {
	key      unit.Key
	admitted bool
	credit   context.Context // holds its credit at the gate, which all its connections share
	bytes    *rate.Limiter
	ledgers  *rate.Limiter
	// holding lets the server hold only a few large messages for it, however many calls it leaves unread.
	holding chan struct{}
	// ordering does the same for its requests with orders, or with pages of the past.
	ordering chan struct{}

	borrowing borrowing

	blockStream, ledgerDownload soleCall
	address                     atomic.Pointer[netip.AddrPort] // of its own follow port, if that may be named to others

	// These belong to the lock of downstreams.
	calls    int
	lastCall time.Time
}

// maxHeld is how many answers to one observer may be in memory, besides the next frame of its stream of blocks.
// It is also how many of its requests with orders may be. An honest observer sends one at a time.
const maxHeld = 4

func newDownstream(key unit.Key, admitted bool) *downstream {
	d := &downstream{
		key:       key,
		admitted:  admitted,
		credit:    gate.WithCaller(context.Background(), nil),
		bytes:     rate.NewLimiter(bytesPerSecond, maxFrameBytes),
		ledgers:   rate.NewLimiter(rate.Every(ledgerEvery), 1),
		holding:   make(chan struct{}, maxHeld),
		ordering:  make(chan struct{}, maxHeld),
		borrowing: newBorrowing(),
	}
	if admitted {
		d.credit = gate.WithFullCredit(context.Background())
	}
	return d
}

// A soleCall is a kind of call of which an observer has one at a time.
type soleCall struct {
	end atomic.Pointer[context.CancelFunc]
}

// begin ends the last such call, and returns the context of the next.
func (s *soleCall) begin(ctx context.Context) context.Context {
	ctx, end := context.WithCancel(ctx)
	if endLast := s.end.Swap(&end); endLast != nil {
		(*endLast)()
	}
	return ctx
}

// spend waits until the observer can afford a message.
func (d *downstream) spend(ctx context.Context, bytes int) error {
	return d.bytes.WaitN(ctx, min(max(bytes, leastCharge), maxFrameBytes))
}

// downstreams is those that are following now.
type downstreams struct {
	admission func() Admission

	mu    sync.Mutex
	byKey map[unit.Key]*downstream
}

// enter counts a call. The caller must then call leave.
func (all *downstreams) enter(key unit.Key) (*downstream, error) {
	admission := all.admission()
	admitted := slices.Contains(admission.Keys, key)
	all.mu.Lock()
	defer all.mu.Unlock()
	d := all.byKey[key]
	if d == nil || d.admitted != admitted {
		if !admitted && all.countStrangers() >= admission.Strangers {
			return nil, errNotAdmitted
		}
		d = newDownstream(key, admitted)
		all.byKey[key] = d
	}
	if !admitted && !all.keepsPlace(d, admission) {
		return nil, errNotAdmitted
	}
	if d.calls >= maxCalls {
		return nil, errTooManyCalls
	}
	d.calls++
	return d, nil
}

func (all *downstreams) leave(d *downstream) {
	all.mu.Lock()
	defer all.mu.Unlock()
	d.calls--
	d.lastCall = time.Now()
}

// stillAdmits reports whether the operator has not withdrawn an observer's key, or a stranger's place, since its call began.
func (all *downstreams) stillAdmits(d *downstream) bool {
	admission := all.admission()
	if d.admitted {
		return slices.Contains(admission.Keys, d.key)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.keepsPlace(d, admission)
}

// keepsPlace takes a stranger's place away if there are now too many. It needs the lock.
func (all *downstreams) keepsPlace(d *downstream, admission Admission) bool {
	if all.byKey[d.key] != d {
		return false
	}
	strangers := 0
	for _, other := range all.byKey {
		if !other.admitted {
			strangers++
		}
	}
	if strangers > admission.Strangers {
		delete(all.byKey, d.key)
		return false
	}
	return true
}

// countStrangers first forgets those who have gone. It needs the lock.
func (all *downstreams) countStrangers() (strangers int) {
	all.forgetIdle()
	for _, d := range all.byKey {
		if !d.admitted {
			strangers++
		}
	}
	return strangers
}

func (all *downstreams) forgetIdle() {
	maps.DeleteFunc(all.byKey, func(_ unit.Key, d *downstream) bool {
		return d.calls == 0 && time.Since(d.lastCall) > strangerLife
	})
}

func (all *downstreams) count() int { return len(all.list()) }

func (all *downstreams) list() []*downstream {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.forgetIdle()
	return slices.Collect(maps.Values(all.byKey))
}
