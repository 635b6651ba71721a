package gossip

// This file says when the next round of verification begins. The larger its pool, the less each signature costs.
// So it waits for as long as nothing needs its verdicts: a Read or a full pool starts it sooner.

import "time"

const (
	// gatherTime is for a protocol without floors, whose cuts are judged by when batches were verified.
	gatherTime = 15 * time.Millisecond
	// hurriedGather is for the next proposer. With none at all, a signature would cost two or three times as much.
	hurriedGather = 4 * time.Millisecond
	// roundSlack is left between the expected end of a round and the claims that it is for.
	roundSlack = time.Millisecond
)

// gathering is the time until the next round, from the start of one. Recent ones have taken up to roundTakes.
//
// With floors, what a verdict is first needed for is a claim, and claims are made on ticks. So a round ends just before each.
func (g *intake) gathering(roundTakes time.Duration) time.Duration {
	g.mu.Lock()
	isHurried := g.hurrying > 0
	g.mu.Unlock()
	switch {
	case isHurried:
		return hurriedGather
	case !g.charters.Load().floorsBind():
		return gatherTime
	}
	interval, _ := claimInterval(g.seats())
	wait := time.Until(g.nextTick(interval)) - min(roundTakes+roundSlack, interval/2)
	if isForThisTick := wait < hurriedGather; isForThisTick {
		wait += interval
	}
	return wait
}
