package gossip

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A round begins when gathering.go says, or once a pool of poolWork has formed or a Read waits for a batch.
	// A round's own length counts as gathering, so pools grow when the CPU is short.
	// For a Read, time matters more, so pools of hurriedWork are spread over the cores.
	poolWork    lane.Work = 8192
	hurriedWork lane.Work = 2048

	// roundWork is the most that one core verifies before the results are stored.
	roundWork = poolWork

	maxVerifyCores = 8

	// penalty is how long a peer that sent a forged batch is ignored, and how
	// long a lane that had a void one is verified apart from the others.
	penalty = 10 * unit.Second
)

// An intake takes batches from their arrival, through their verification, into the store.
type intake struct {
	*holdings
	// onAnswered is called, with the lock, once all of a peer's answer to a pull is in the store.
	onAnswered func(from unit.Validator, sent, now unit.Time)

	checkWake signal // there is something to verify
	checkNow  signal // and it should not wait for more

	inbox        inbox
	parking      bool      // the book trails, so pushed batches are not verified; see trailing.go
	hurrying     int       // calls of Hurry that have not ended
	giveWayUntil unit.Time // or 0; see giveway.go
}

func (g *intake) onBatch(from unit.Validator, route lane.Route, raw []byte) {
	c, _ := lane.Receive(raw)
	g.takeIn(from, route, c, len(raw))
}

// takeIn queues a batch of so many bytes for its verdict. The batch is nil if it was malformed or forged.
func (g *intake) takeIn(from unit.Validator, route lane.Route, c lane.Checked, bytes int) {
	if parked := g.enqueue(from, route, c, bytes); parked != nil {
		g.overhear(parked, c.Batch)
	}
}

// enqueue does the part of takeIn that needs the lock, and returns the delivery if it parked the batch.
func (g *intake) enqueue(from unit.Validator, route lane.Route, c lane.Checked, bytes int) (parked *delivery) {
	b := c.Batch
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stats.Received++
	g.stats.ReceivedBytes += uint64(bytes)
	if b != nil && (g.isAheadOfLedger(b.Origin) || route == lane.Direct && g.hasRetired(b.Origin)) {
		g.stats.Dropped++
		return nil
	}
	if b == nil || int(b.Origin) >= len(g.peers) || (route == lane.Direct && b.Origin != from) {
		g.punish(from)
		return nil
	}
	g.peers[from].pushes.note(b, route, g.now())
	if g.inbox.repeats(from, route, b.Hash) || g.store.Holds(b) {
		if route == lane.Direct {
			g.peers[from].pushes.overtaken = g.now()
		}
		g.countDuplicate(b)
		return nil
	}
	if g.takeVouched(b, route) {
		g.noteSupplied(from, b)
		return nil
	}
	// Whether a relayed batch has a place may depend on those queued before it.
	useless := route == lane.Direct && !g.store.Admits(b)
	if useless || g.now() < g.peers[from].ignoredUntil {
		g.stats.Dropped++
		return nil
	}
	d := &delivery{from: from, route: route, checked: c}
	put := g.deliver
	if g.parking && route == lane.Direct && g.store.MayBeVouched(b) {
		put = g.park
		d.overheard, parked = true, d
	}
	if !put(d) {
		g.stats.Dropped++
		return nil
	}
	return parked
}

func (g *intake) countDuplicate(b *lane.Batch) {
	g.stats.Duplicates++
	g.stats.DuplicateBytes += uint64(len(b.Raw))
}

func (g *intake) onServed(from unit.Validator, s *served) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.deliver(&delivery{from: from, route: lane.Relayed, served: s})
}

func (g *intake) deliver(d *delivery) bool {
	idle := g.inbox.work == 0
	if !g.inbox.put(d, g.now()) {
		return false
	}
	if idle {
		g.checkWake.raise()
	}
	if g.inbox.work >= poolWork || g.isAwaited(d) {
		g.checkNow.raise()
	}
	return true
}

// isAwaited reports whether a Read may be waiting for d. Most of what comes meanwhile lies beyond its cut.
func (g *intake) isAwaited(d *delivery) bool {
	return slices.ContainsFunc(g.readers, func(r *reader) bool {
		return d.served != nil || !tipOf(r.to, d.checked.Origin).Before(d.checked.Tip())
	})
}

// punish is for a peer that sent what no honest validator would have kept.
func (g *holdings) punish(from unit.Validator) {
	g.stats.Forged++
	if p := &g.peers[from]; g.now() >= p.ignoredUntil {
		p.ignoredUntil = g.now() + penalty
		g.cfg.Logger.Warn("ignoring a peer that sent a forged batch", "peer", from, "for", penalty.Duration())
	}
}

func (g *intake) verifyLoop(ctx context.Context) {
	gathered := time.NewTimer(gatherTime)
	defer gathered.Stop()
	var roundTakes time.Duration
	for g.checkWake.wait(ctx) {
		select {
		case <-gathered.C:
		case <-g.checkNow:
		case <-ctx.Done():
			return
		}
		for more := true; more && ctx.Err() == nil; {
			gaveWay := g.awaitMatch(ctx)
			began := time.Now()
			gathered.Reset(g.gathering(roundTakes))
			more = g.verifyRound(verifyCores(), roundWork)
			roundTakes = max(time.Since(began), roundTakes*7/8)
			if gaveWay {
				g.caughtUp()
			}
		}
	}
}

// verifyCores leaves one core to the matcher, for which every block waits, unless there are only two.
func verifyCores() int {
	all := cores.Count()
	return min(max(all-1, 2), all, maxVerifyCores)
}

// verifyRound verifies and stores about so much of the inbox for each core, and reports whether it left any.
func (g *intake) verifyRound(cores int, each lane.Work) (more bool) {
	g.mu.Lock()
	deliveries := g.inbox.take(each * lane.Work(cores))
	more = g.inbox.work > 0
	g.stats.Rounds++
	g.markDuplicates(deliveries)
	pools := g.pool(deliveries, cores)
	carried := g.chargeSenders(deliveries)
	g.mu.Unlock()

	var verifying sync.WaitGroup
	for i, p := range pools {
		if i < len(pools)-1 {
			verifying.Go(func() { g.verify(p) })
		} else {
			g.verify(p)
		}
	}
	verifying.Wait()

	g.mu.Lock()
	now := g.now()
	for _, d := range deliveries {
		g.accept(d, now)
	}
	g.wakeReaders()
	sound, news := soundBatches(deliveries)
	g.holds(sound) // under the lock, or an advert could name a batch before it is known to be unsaved
	g.mu.Unlock()

	g.hear(laneNews{news, carried})
	return more
}

// markDuplicates sees that a batch which several peers have sent is verified once.
func (g *intake) markDuplicates(deliveries []*delivery) {
	originals := make(map[unit.Hash]*delivery, len(deliveries))
	for _, d := range deliveries {
		if !d.unverified() {
			continue
		}
		d.original = originals[d.checked.Hash]
		d.duplicate = d.original != nil || g.store.Holds(d.checked.Batch)
		if !d.duplicate {
			originals[d.checked.Hash] = d
		}
	}
}

// soundBatches lists what other lanes carry, and the part of that which is news to admission. A batch that the store has
// refused will reach no block, and costs its sender no credit, so admission must keep nothing of it either.
func soundBatches(deliveries []*delivery) (sound []*lane.Checked, news []heardBatch) {
	for _, d := range deliveries {
		if !d.kept || d.checked.Verdict != lane.Sound || d.checked.Contents == nil {
			continue
		}
		sound = append(sound, &d.checked)
		if !d.overheard {
			news = append(news, heardBatch{d.checked.Batch, d.checked.Contents})
		}
	}
	return sound, news
}

// A pool is batches whose signatures are verified together.
type pool struct {
	batches []*lane.Checked
	work    lane.Work
}

func (g *intake) verify(p *pool) { lane.Verify(g.charters.Load().History, g.cfg.Known, p.batches) }

// pool divides the batches into about as many pools as there is work for cores. The suspects all share one.
func (g *intake) pool(deliveries []*delivery, cores int) (pools []*pool) {
	var total lane.Work
	for _, d := range deliveries {
		if d.unverified() {
			total += d.work()
		}
	}
	size := poolSize(total, cores, len(g.readers) > 0)
	var usual, suspects *pool // those that are being filled
	for _, d := range deliveries {
		if !d.unverified() {
			continue
		}
		if usual != nil && usual.work >= size {
			usual = nil
		}
		filling := &usual
		if g.isSuspect(d) {
			filling = &suspects
		}
		if *filling == nil {
			*filling = new(pool)
			pools = append(pools, *filling)
		}
		(*filling).add(d)
	}
	return pools
}

func (p *pool) add(d *delivery) {
	p.batches = append(p.batches, &d.checked)
	p.work += d.work()
}

// isSuspect reports whether a batch's lane has lately had bad signatures, which would slow the others of its pool.
func (g *intake) isSuspect(d *delivery) bool { return g.now() < g.peers[d.checked.Origin].suspectUntil }

// chargeSenders takes the work of new batches from their senders' shares, and returns how much of it those cover.
func (g *intake) chargeSenders(deliveries []*delivery) (covered lane.Work) {
	now := time.Now()
	for _, d := range deliveries {
		if d.unverified() && !g.isSuspect(d) && g.peers[d.from].share.AllowN(now, int(d.work())) {
			covered += d.work()
		}
	}
	return covered
}

// poolSize divides work evenly into pools of about the size wanted, but no more than there are cores.
func poolSize(total lane.Work, cores int, hurried bool) lane.Work {
	wanted := poolWork
	if hurried {
		wanted = hurriedWork
	}
	pools := min(max((total+wanted/2)/wanted, 1), lane.Work(cores))
	return total/pools + 1
}

// waited is how long a batch has been in the inbox, from whichever peer. A witness that gives way to a match must not
// add that time to the hiding of a cancel. A longer wait does not count, since the proposer may be as far behind, and a
// liar can prolong it. But all the time for which the batch was parked does.
func (g *intake) waited(d *delivery, now unit.Time) unit.Time {
	if d.served != nil {
		return 0
	}
	var longest unit.Time
	for _, held := range g.inbox.pending[d.checked.Hash] { // The first copy may be a liar's, and not the parked one.
		wait := now - held.received
		if !held.parked {
			wait = min(wait, held.parkedFor+longestGiveWay)
		}
		longest = max(longest, wait)
	}
	return longest
}

func (g *intake) accept(d *delivery, now unit.Time) {
	d.checked.Waited = g.waited(d, now)
	g.inbox.done(d)
	if d.vouched {
		return
	}
	if d.duplicate {
		if d.original == nil || g.store.Holds(d.checked.Batch) {
			g.countDuplicate(d.checked.Batch)
			return
		}
		// The original was not kept. This copy may come at a point where a cut names it.
		d.checked = d.original.checked
	}
	if d.served != nil {
		g.onAnswered(d.from, d.served.sent, now)
		return
	}
	g.noteForClaims(d.checked)
	if d.route == lane.Own {
		g.store.Add(d.checked, lane.Own, now)
		g.noteTransit(d.checked.Batch)
		return
	}
	switch d.checked.Verdict {
	case lane.Forged:
		g.punish(d.from)
		return
	case lane.Void:
		g.stats.Void++
		g.peers[d.checked.Origin].suspectUntil = now + penalty
		if g.knowsRulesOf(&d.checked) {
			g.accuse(conduct.VoidBatch, &d.checked.Header, d.checked.Raw)
		}
	}
	milestone.Verified.Passed(d.checked.Origin, d.checked.Stamp, d.route == lane.Direct)
	if rival := g.store.Rival(d.checked.Batch); rival != nil {
		g.expose(&lane.Fork{rival.SignedHeader(), d.checked.SignedHeader()}, now)
	}
	if !g.store.Add(d.checked, d.route, now) {
		g.stats.Dropped++
		return
	}
	if d.route == lane.Relayed {
		g.complain(d.checked.Batch, now)
		g.peers[d.checked.Origin].supplier = d.from
		g.noteSupplied(d.from, d.checked.Batch)
	}
	g.noteTransit(d.checked.Batch)
	d.kept = true
	g.stats.Kept++
	g.stats.KeptBytes += uint64(len(d.checked.Raw))
}

// accuse reports something that the origin of a batch signed and should not have.
func (g *holdings) accuse(kind conduct.Kind, h *lane.Header, proof ...[]byte) {
	if g.cfg.Caught == nil {
		return
	}
	g.cfg.Caught(conduct.Lie{
		Validator: h.Origin, Kind: kind, Time: unit.TimeOf(time.Now()),
		Detail: fmt.Sprintf("batch %d of incarnation %d", h.Number, h.Incarnation),
		Proof:  proof,
	})
}
