package gossip

// This file keeps a full link from being asked for what it is already carrying. An origin pushes its batches in order.
// So while the link is full and the origin's earlier batches are arriving, a later one is only queued, and a pull would
// add a copy to the queues. The copies alone could then keep the link full.

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The link is taken to be full once answers take fullAnswers, which liars cannot bring about by being slow.
	// It stays so for drainTime, since some connections have drained, and answer promptly, long before the others.
	fullAnswers = unit.Second
	drainTime   = 10 * unit.Second
	// A push is awaited for at most longestPush, since a liar could trickle the earlier ones.
	longestPush = 3 * maxLatency
)

// pushes is how one origin's batches are arriving.
type pushes struct {
	last, awaited block.Tip
	// came is when it last sent any batch. Its pushes queue behind its answers.
	came, awaitedSince unit.Time
	overtaken          unit.Time // when a push last came that was here already
}

// note is for each batch that the origin sends. The last push only moves forward, so a liar can mislead unpushed only once.
func (p *pushes) note(b *lane.Batch, route lane.Route, now unit.Time) {
	if p.came = now; route == lane.Direct && p.last.Before(b.Tip()) {
		p.last = b.Tip()
	}
}

// unpushed leaves out of a gap what has been pushed. A gap is found from its newest batch back, and so reaches down to the
// last cut, whatever is here of that. If some of it is lacking after all, the gap will shrink to that, and be pulled whole.
func (r *round) unpushed(want lane.Want) lane.Want {
	if last := r.peers[want.Origin].pushes.last; want.From.Before(last) && last.Before(want.To) {
		want.From = last
	}
	return want
}

// noteFullLink keeps a full link so for as long as the pushes of a third of the power come after their pulled copies.
func (r *round) noteFullLink() {
	var overtaken int64
	for v := 0; r.isLinkFull() && v < len(r.peers); v++ {
		if r.now-r.peers[v].pushes.overtaken < span(silentAfter) {
			overtaken += r.seats()[v].Power
		}
	}
	if r.latency >= fullAnswers || overtaken >= r.seats().OneHonest() {
		r.repair.fullUntil = r.now + drainTime
	}
}

func (r *round) isLinkFull() bool { return r.now < r.repair.fullUntil }

// isOnItsWay reports whether a batch that is missing should be left to its origin's push.
func (r *round) isOnItsWay(origin unit.Validator, missing block.Tip) bool {
	p := &r.peers[origin].pushes
	areArriving := p.came != 0 && r.now-p.came < span(silentAfter)
	if !r.isLinkFull() || !areArriving || !p.last.Before(missing) {
		return false
	}
	if !p.last.Before(p.awaited) {
		p.awaited, p.awaitedSince = missing, r.now
	}
	return r.now-p.awaitedSince < longestPush
}
