package gossip

// This file gets a committed block's batches to the books when few have them. Only one of a block's
// witnesses need be honest, and the others can claim the batches and then serve them as slowly as they like.

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// overdueAfter is how long after its commit a block's batches are left to the usual pulls.
	overdueAfter = unit.Second
	// A peer that supplies goodPace bytes a second is asked again without a look for a better one.
	goodPace = 8 << 20
	// paceLife is how long a peer's pace is remembered.
	paceLife = 10 * unit.Second
	// waiterLife is how long a silent peer still counts as waiting for a block.
	waiterLife = 10 * time.Second
	// Awaited blocks may take awaitedRetentions times the retention on the disk. That is ten minutes of the design peak,
	// so f that come back together have caught up long before the others would stop for them.
	awaitedRetentions = 12
)

// errTooFarAhead is why a witness does not sign while the other books have too much to catch up.
var errTooFarAhead = errors.New("too many books have yet to fetch the blocks that this validator holds")

// scarce reports whether at most half of the power says that its book has followed a block.
func (g *holdings) scarce(height unit.Height) bool {
	validators := g.seats()
	var followed int64
	for i := range g.peers {
		if g.peers[i].book >= height {
			followed += validators[i].Power
		}
	}
	return 2*followed <= validators.Power()
}

// firstAwaited is the oldest block of which f+1 that are in touch say that they have yet to follow it. If so many do not
// await a block, then f+1 honest books have followed it, whatever liars say, and those can give anyone else a snapshot.
func (g *holdings) firstAwaited() unit.Height {
	validators := g.seats()
	// Heights are counted down from never, so that the peers who wait for the most come first.
	const never = unit.Height(math.MaxUint64)
	return never - reachedBy(validators.OneHonest(), validators, func(v int) unit.Height {
		p := &g.peers[v]
		if v == int(g.cfg.Self) || p.advertised == 0 || time.Since(g.cfg.Orders.LastHeard(v)) >= waiterLife {
			return 0
		}
		return never - max(p.oldest, min(p.book, never-1)+1)
	})
}

// Abstain has Save refuse every cut, or ends that. It is for a validator whose book the others must first be given.
func (g *Gossip) Abstain(abstains bool) { g.abstains.Store(abstains) }

// mayWitness fails while the blocks that other books await take up too much of the disk. None of those may be dropped,
// since this validator may be its only honest holder.
func (g *Gossip) mayWitness() error {
	if g.abstains.Load() || g.cfg.Cuts.AwaitedBytes() > awaitedRetentions*g.cfg.RetainBytes {
		return errTooFarAhead
	}
	return nil
}

// A supply is how well a peer has answered pulls for committed blocks.
type supply struct {
	bytes    int     // of the committed batches that it was the first to send
	pace     float64 // in bytes a second, smoothed over its last pulls
	measured unit.Time
}

func (s *supply) known(now unit.Time) bool { return s.measured != 0 && now-s.measured < paceLife }

// measure notes a pull that brought so many bytes in that time.
func (s *supply) measure(bytes int, took, now unit.Time) {
	pace := float64(bytes) / max(took, unit.Millisecond).Duration().Seconds()
	if s.known(now) {
		pace = (s.pace + pace) / 2
	}
	s.pace = pace
	s.measured = now
}

// noteSupplied credits a peer with a batch that has just been stored, if a committed block needs it.
func (g *holdings) noteSupplied(from unit.Validator, b *lane.Batch) {
	if g.store.Settled(b) {
		g.peers[from].supply.bytes += len(b.Raw)
	}
}

// holdsUpBooks reports whether a gap is in the next block of this book, and of many others.
func (r *round) holdsUpBooks(gap lane.Gap) bool {
	return gap.Height > 0 && gap.Height == r.nextBlock && r.now-gap.Since >= overdueAfter && r.scarce(gap.Height)
}

// bestSupplier picks among the peers that claim a block, by what they have delivered and not by what they say. It
// keeps to one that is fast, and otherwise tries each of the others once. If all are slow, every other pull
// goes to another peer, which may have saved the batches for its vote without having followed the block.
func (r *round) bestSupplier(gap lane.Gap) (supplier unit.Validator, ok bool) {
	var fastest *supply
	var untried, unclaiming []unit.Validator
	for id := range unit.Validator(len(r.peers)) {
		p := &r.peers[id]
		switch {
		case id == r.cfg.Self || !r.audible(id):
		case !p.supply.known(r.now) && p.hasBlock(gap.Height):
			untried = append(untried, id)
		case !p.supply.known(r.now):
			unclaiming = append(unclaiming, id)
		case fastest == nil || p.supply.pace > fastest.pace:
			supplier, fastest = id, &p.supply
		}
	}
	// Liars that claim the block and stay silent may take longer than paceLife to try, and then some are always untried.
	// So once a peer has proved slow, the untried get only every other pull.
	looksElsewhere := fastest != nil && len(unclaiming) > 0 && rand.IntN(2) == 0
	switch {
	case fastest != nil && fastest.pace >= goodPace:
		return supplier, true
	case len(untried) > 0 && !looksElsewhere:
		return untried[rand.IntN(len(untried))], true
	case fastest != nil && fastest.pace > 0 && rand.IntN(2) == 0:
		return supplier, true
	case len(unclaiming) > 0:
		return unclaiming[rand.IntN(len(unclaiming))], true
	}
	return r.bestSource(gap)
}
