package gossip

// This file finds out when the cancels in this validator's lane may be called received: once enough floors have
// reached their batch, or a block has read it. Package floor says why no later taker can then pass them.

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// assurance is guarded by the Publisher's lock, but for its atomic parts.
type assurance struct {
	awaited   []awaitedBatch            // oldest first
	flooredTo atomic.Pointer[block.Tip] // the newest batch of this lane that enough floors have reached
	oldest    atomic.Pointer[time.Time] // when the first of the awaited was sealed
	news      *watch.Value[struct{}]    // is replaced when a Standing may have changed
}

func (a *assurance) noteOldest() {
	if len(a.awaited) == 0 {
		a.oldest.Store(nil)
	} else {
		a.oldest.Store(new(a.awaited[0].sealed))
	}
}

// An awaitedBatch has cancels that are not yet assured.
type awaitedBatch struct {
	lane.Checked
	sealed time.Time
}

// Standing is that of a HeldLane, for one envelope.
func (p *Publisher) Standing(f unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Lane().Standing(f)
}

// LaneIsLate reports whether an earlier cancel has waited in vain to be assured, and still waits. It takes no lock.
func (p *Publisher) LaneIsLate() bool {
	oldest := p.assurance.oldest.Load()
	return oldest != nil && time.Since(*oldest) > admission.AssuranceWait
}

// reviewAwaited must follow every batch and block, and all news of who holds this lane. It needs the lock.
func (p *Publisher) reviewAwaited() {
	a := &p.assurance
	defer a.noteOldest()
	if len(a.awaited) > 0 && a.awaited[0].Incarnation != p.writer.Incarnation() {
		a.awaited = nil // They cannot commit, and the Writer seals their cancels again.
	}
	if len(a.awaited) == 0 {
		return
	}
	safeTo, count := p.safeTo(), 0
	for _, b := range a.awaited {
		if b.Number > safeTo && p.writer.Uncommitted(b.Batch) {
			break
		}
		p.queue.Assure(p.notTooSoon(b))
		count++
	}
	if count > 0 {
		a.awaited = slices.Delete(a.awaited, 0, count)
		a.news.Store(struct{}{})
	}
}

// notTooSoon lists the envelopes of a batch that no block which reads it will find too far ahead of its date. The others
// wait for the book's word. Whatever any clock says, no block is dated before the last cut. It needs the lock.
func (p *Publisher) notTooSoon(b awaitedBatch) []*envelope.Envelope {
	if !p.charters.Load().floorsBind() {
		return b.Contents.Envelopes
	}
	return slices.DeleteFunc(slices.Clone(b.Contents.Envelopes), func(e *envelope.Envelope) bool {
		return admission.HeededFrom(e, &p.cfg.Genesis.Rules) > p.terms.CutTime
	})
}

// safeTo is the number of the last batch of this run whose cancels need not wait for a block. It needs the lock.
func (p *Publisher) safeTo() uint64 {
	var floored uint64
	if tip := p.assurance.flooredTo.Load(); tip != nil && tip.Incarnation == p.writer.Incarnation() {
		floored = tip.Number
	}
	switch known := p.charters.Load(); {
	case known.Newest().Validators.IsRetired(p.cfg.Self):
		return 0 // The lane will close with its seat, whatever no block has read by then.
	case known.haveFloors() && !lane.IsCounted(p.writer.Incarnation()):
		return 0 // The run is about to be left.
	case known.floorsBind():
		return floored
	case known.haveFloors(): // The next taker's block may be of either protocol.
		return min(floored, p.safeInProtocol3())
	}
	return p.safeInProtocol3()
}

// restartDelay is how long a run waits before it seals its first batch.
//
// A cut that enters a run passes over what is left of the last one. After this wait, the floors behind every receipt
// of that one are old enough to bind such a cut. It is a tenth over, since clocks differ in pace. The wait holds in
// every protocol, because a disk that was put back may not know which is in force.
func restartDelay(cfg *Config) time.Duration {
	if cfg.IsFirstRun || cfg.Genesis.Validators.Sitting() == 1 || !floor.Binds(genesis.Newest) {
		return 0
	}
	return unit.Time(floor.Grace + floor.Grace/10).Duration()
}
