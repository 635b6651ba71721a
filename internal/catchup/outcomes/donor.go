package outcomes

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// What askers can cost a donor, in bytes a second. Each has a small allowance of
// its own, so that liars who drain the common one cannot starve it: an honest
// asker that is refused moves on, and its allowances at all donors add up.
const (
	ownRate    = 1 << 20
	commonRate = 24 << 20
	// leastCharge is for an answer however small, since each may read the disk.
	leastCharge = 16 << 10
)

const (
	// maxAsks bounds one peer's unanswered requests. An honest peer has no more.
	maxAsks = liveFetches + oldFetches
	// maxQueued is the backlog to a peer at which it is refused.
	maxQueued = 8 << 20
	// ownWait is how long a donor waits for a block that the asker had first.
	ownWait = 300 * time.Millisecond
	// A donor tries for dialWait, every dialPoll, to send on a connection that is not up yet.
	dialWait = 2 * time.Second
	dialPoll = 10 * time.Millisecond
)

// An allowance lets rate bytes a second be spent. It saves up one second's
// worth, and may be overdrawn by one answer.
type allowance struct {
	rate  int
	spent time.Time // when all that has been spent will have been earned
}

func (a *allowance) open(now time.Time) bool { return a.spent.Before(now.Add(time.Second)) }

func (a *allowance) spend(now time.Time, bytes int) {
	if a.spent.Before(now) {
		a.spent = now
	}
	a.spent = a.spent.Add(time.Duration(bytes) * time.Second / time.Duration(a.rate))
}

type ask struct {
	peer   int
	height unit.Height
}

type donor struct {
	Config
	asks       chan ask
	unanswered []atomic.Int32 // by peer

	mu     sync.Mutex // held while reading, so that donating takes one core at most
	own    []allowance
	common allowance
}

func newDonor(cfg Config) *donor {
	d := &donor{
		Config: cfg, asks: make(chan ask, cfg.Validators*maxAsks), unanswered: make([]atomic.Int32, cfg.Validators),
		common: allowance{rate: commonRate},
	}
	for range cfg.Validators {
		d.own = append(d.own, allowance{rate: ownRate})
	}
	return d
}

// onAsk never waits, as the witness round's messages come on the same goroutine.
func (d *donor) onAsk(peer int, h unit.Height) {
	if d.unanswered[peer].Load() < maxAsks {
		d.unanswered[peer].Add(1)
		d.asks <- ask{peer, h}
	}
}

func (d *donor) run(ctx context.Context) error {
	var answering sync.WaitGroup
	defer answering.Wait()
	for {
		select {
		case a := <-d.asks:
			answering.Go(func() {
				defer d.unanswered[a.peer].Add(-1)
				if !d.answer(ctx, a) {
					d.Control.Send(a.peer, mesh.KindNoStatements, wire.AppendUint(nil, a.height))
				}
			})
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (d *donor) answer(ctx context.Context, a ask) (sent bool) {
	if a.height > d.Archive.BookHeight() {
		patience, cancel := context.WithTimeout(ctx, ownWait)
		_ = d.Archive.AwaitOutcomes(patience, a.height) // if it fails, take finds nothing
		cancel()
	}
	encoded := d.take(a)
	if encoded == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, dialWait)
	defer cancel()
	for !d.Annex.Send(a.peer, mesh.KindStatements, encoded) {
		if watch.Sleep(ctx, dialPoll) != nil {
			return false
		}
	}
	return true
}

// take returns the answer, if it is here and the peer can afford it.
func (d *donor) take(a ask) []byte {
	now := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	payer := &d.own[a.peer]
	if !payer.open(now) {
		payer = &d.common
	}
	if !payer.open(now) || d.Annex.Queued(a.peer) > maxQueued {
		return nil
	}
	encoded, err := d.Archive.EncodedOutcomes(a.height)
	if err != nil {
		d.Logger.Debug("cannot read outcomes for a peer", "height", a.height, "err", err)
	}
	payer.spend(now, max(len(encoded), leastCharge))
	return encoded
}
