package gossip

// This file finds out when the cancels in this validator's lane may be called received.
//
// That takes so many holders of their batch that it outlives any f faults, and that no block gets by without one of
// them. The adverts say who they are, at no further cost. And witnesses must insist on the batch, or a proposer could
// leave it out while it read later takers.
// The cancels must also be on the disks of those holders, in case all of them are killed and only some come back.

import (
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// assurance is guarded by the Publisher's lock.
type assurance struct {
	awaited []awaitedBatch           // oldest first
	heads   map[unit.Validator]place // how far each peer last said that it has saved this lane
	news    *watch.Value[struct{}]   // is replaced when a Standing may have changed
}

// An awaitedBatch has cancels that are not yet assured.
type awaitedBatch struct {
	lane.Checked
	sealed time.Time
}

// Standing is that of the cancels in an envelope. The channel is closed when it may have changed.
func (p *Publisher) Standing(f unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, changed := p.assurance.news.Watch()
	return p.queue.Standing(f), changed
}

// LaneIsLate reports whether an earlier cancel has waited in vain to be assured, and still waits.
func (p *Publisher) LaneIsLate() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	awaited := p.assurance.awaited
	return len(awaited) > 0 && time.Since(awaited[0].sealed) > admission.AssuranceWait
}

// heldBy follows a peer's advert. It replaces the peer's last, since a peer that restarts loses what it held.
func (p *Publisher) heldBy(peer unit.Validator, head place) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.assurance.heads[peer] = head
	p.reviewAwaited()
}

// reviewAwaited must follow every batch, advert and block. It needs the lock.
func (p *Publisher) reviewAwaited() {
	a, incarnation := &p.assurance, p.writer.Incarnation()
	if len(a.awaited) > 0 && a.awaited[0].Incarnation != incarnation {
		a.awaited = nil // They cannot commit, and the Writer seals their cancels again.
	}
	if len(a.awaited) == 0 || p.WaitsBehindRestarts() {
		return
	}
	heldTo, beyondQuota := p.heldWidelyTo(incarnation), p.writer.BeyondQuota()
	count := 0
	for _, b := range a.awaited {
		isInsistedOn := beyondQuota == nil || b.Number < beyondQuota.Number
		isSafe := b.Number <= heldTo && isInsistedOn && p.isSaved(b.Batch)
		if !isSafe && p.writer.Uncommitted(b.Batch) {
			break
		}
		p.queue.Assure(b.Contents.Envelopes)
		count++
	}
	if count > 0 {
		a.awaited = slices.Delete(a.awaited, 0, count)
		a.news.Store(struct{}{})
	}
}

// enoughHolders is the power that must hold a batch for its cancels to be assured: 40 of 60, or 2 of 4. The first f+2 to
// prevote for a block have each read its cut and asked PassesAssured, so the rest must be fewer than that.
func enoughHolders(validators genesis.Validators) int64 {
	return max(validators.OneHonest(), validators.Power()-validators.TwoHonest()+1)
}

// heldWidelyTo is the number up to which enoughHolders, this validator among them, hold an incarnation of this lane.
func (p *Publisher) heldWidelyTo(incarnation uint64) uint64 {
	validators := p.seats()
	return reachedBy(enoughHolders(validators), validators, func(v int) uint64 {
		if v == int(p.cfg.Self) {
			return math.MaxUint64
		}
		if head := p.assurance.heads[unit.Validator(v)]; head.incarnation == incarnation {
			return head.number
		}
		return 0
	})
}

// PassesAssured, after a Read of the same cuts, reports whether to leaves out old cancels that may have been called
// received. That asks less than Judge: so many have advertised their batch that any proposer can get it. And it asks
// more, since a restart excuses nothing: this validator then carries the cancels itself.
func (g *Gossip) PassesAssured(from, to block.Cut, credits lane.Credits) bool {
	g.mu.Lock()
	omissions, _ := g.store.Omissions(from, to, credits, lane.LevelTolerance) // Witnesses refuse a cut that gives an error.
	passesHeld := slices.ContainsFunc(omissions, func(o lane.Omission) bool { return g.wasHeldWidely(o.First) })
	read, _ := g.store.Between(from, to) // With an error it cannot be saved either.
	g.takeOverOmitted(from, to, read)
	g.mu.Unlock()
	return g.passesRecalled(from, to, read) || passesHeld
}

// wasHeldWidely reports whether a batch that is here may have had enoughHolders. Its origin counts, though it may have died
// before its next advert. So does a peer that has restarted since, or that has gone on to a later incarnation of the lane.
func (g *holdings) wasHeldWidely(b *lane.Batch) bool {
	validators := g.seats()
	var holders int64
	for v := range unit.Validator(len(validators)) {
		p := &g.peers[v]
		if v == g.cfg.Self || v == b.Origin || p.reaches(b.Origin, b.Tip()) || p.hasHeld(b) {
			holders += validators[v].Power
		}
	}
	return holders >= enoughHolders(validators)
}
