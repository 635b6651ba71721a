package gossip

// This file tells admission what peers have done. Traders and the book keep the Publisher's lock busy under load.
// So what receives and verifies batches never waits for that lock: every block would then wait for this validator's traders.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxUnheard bounds the rounds of verification, and the parked batches, that admission has yet to hear of. Beyond it gossip waits.
const maxUnheard = 128

// laneNews is batches of other lanes, and how much work counts as the network's load.
type laneNews struct {
	batches []heardBatch
	carried lane.Work
}

type heardBatch struct {
	*lane.Batch
	contents *lane.Contents
}

// hear passes news on to followPeers.
func (p *Publisher) hear(news laneNews) {
	if len(news.batches) == 0 && news.carried == 0 {
		return
	}
	select {
	case p.unheard <- news:
	case <-p.stopped:
	}
}

// floorsReached says that enough floors have reached a batch of this lane.
func (p *Publisher) floorsReached(tip block.Tip) {
	p.assurance.flooredTo.Store(&tip)
	p.floorsWake.raise()
}

func (p *Publisher) followPeers(ctx context.Context) {
	for {
		select {
		case news := <-p.unheard:
			p.heard(news)
		case <-p.floorsWake:
			p.mu.Lock()
			p.reviewAwaited()
			p.mu.Unlock()
		case <-ctx.Done():
			return
		}
	}
}

// heard takes the lock once for about so many envelopes as traders ever wait for.
func (p *Publisher) heard(news laneNews) {
	for rest := news.batches; len(rest) > 0 || news.carried > 0; news.carried = 0 {
		count := 0
		for envelopes := 0; count < len(rest) && envelopes < envelopesAtOnce; count++ {
			for _, e := range rest[count].contents.Envelopes {
				p.queue.Expect(e)
			}
			envelopes += len(rest[count].contents.Envelopes)
		}
		p.mu.Lock()
		p.queue.Carried(news.carried)
		now := unit.TimeOf(time.Now())
		for _, b := range rest[:count] {
			p.queue.Heard(b.Origin, b.Stamp, b.contents.Envelopes, now)
		}
		p.mu.Unlock()
		rest = rest[count:]
	}
}
