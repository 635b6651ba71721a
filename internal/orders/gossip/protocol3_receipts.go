package gossip

// The files named protocol3_* serve a network until its decree for floors, and can go with the last release that has to.
// This one finds out when the cancels in this validator's lane may be called received there.
//
// That takes so many holders of their batch that it outlives any f faults, and that no block gets by without one of
// them. The adverts say who they are, at no further cost. And witnesses must insist on the batch, or a proposer could
// leave it out while it read later takers.
// The cancels must also be on the disks of those holders, in case all of them are killed and only some come back.

import (
	"math"
	"slices"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// protocol3 is all that a Publisher keeps only for the protocols before floors. It is guarded by the Publisher's lock.
type protocol3 struct {
	savedHeads map[unit.Validator]place // how far each peer last said that it has saved this lane
	saveWake   signal                   // there may be cancels to save
	unsettled  unsettled
	recalled   recalled
	sightings  sightings
	takeovers  map[unit.Validator]*rate.Limiter // see protocol3_stranded_cancels.go
}

func newProtocol3() protocol3 {
	return protocol3{
		savedHeads: map[unit.Validator]place{},
		saveWake:   newSignal(),
		unsettled:  unsettled{work: map[unit.Validator]lane.Work{}, skipped: map[unit.Validator]skipped{}},
		takeovers:  map[unit.Validator]*rate.Limiter{},
	}
}

// committedInProtocol3 follows each block. Once floors bind nothing new is noted, and this drains what is left. It needs the lock.
func (p *Publisher) committedInProtocol3(cut block.Cut, now unit.Time) {
	p.takeOverPassed(cut)
	p.unsettled.settle(cut)
	p.sightings.settle(cut)
	p.reviewRecalled(cut)
	p.carryRecalled(now)
}

// sealedInProtocol3 follows each batch of this lane. It needs the lock.
func (p *Publisher) sealedInProtocol3(b lane.Checked) {
	p.noteUnsettled(b, true)
	if isLeft, _ := p.writer.Waiting(); !isLeft {
		p.sealedRecalled(b.Tip())
	}
}

// heldBy follows a peer's advert. It replaces the peer's last, since a peer that restarts loses what it held.
func (p *Publisher) heldBy(peer unit.Validator, head place) {
	if p.charters.Load().floorsBind() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.savedHeads[peer] = head
	p.reviewAwaited()
}

// safeInProtocol3 is safeTo by the rules of this file. It needs the lock.
func (p *Publisher) safeInProtocol3() uint64 {
	if p.WaitsBehindRestarts() {
		return 0
	}
	number := p.heldWidelyTo(p.writer.Incarnation())
	if beyond := p.writer.BeyondQuota(); beyond != nil { // Witnesses do not insist on it.
		number = min(number, beyond.Number-1)
	}
	if p.cfg.Cancels != nil {
		var saved uint64
		if tip := p.unsettled.savedTo; tip.Incarnation == p.writer.Incarnation() {
			saved = tip.Number
		}
		number = min(number, saved)
	}
	return number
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
		if head := p.savedHeads[unit.Validator(v)]; head.incarnation == incarnation {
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
