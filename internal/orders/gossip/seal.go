package gossip

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
)

// This file sends what the Publisher has taken to the peers, and to this validator's own store.

// sealLoop seals one interval after a batch's first envelope, so that a quiet
// lane seals seldom and an idle one never.
func (g *Gossip) sealLoop(ctx context.Context) {
	if watch.Sleep(ctx, restartDelay(&g.cfg)-time.Since(g.started)) != nil {
		return
	}
	var due <-chan time.Time
	for {
		select {
		case <-g.sealWake:
			g.seal(false)
			if due == nil {
				due = time.After(g.cfg.SealInterval)
			}
		case <-due:
			due = nil
			g.seal(true)
		case <-ctx.Done():
			return
		}
	}
}

// seal sends every full batch that is waiting, and with flush the remainder too.
//
// They need no check, but still take their turn in the inbox, so that this lane
// trails here as it does at peers. Otherwise, once verification is behind, each
// validator would name batches that no witness has reached, and would find every
// cut but its own not level.
func (g *Gossip) seal(flush bool) {
	batches, departures := g.sealWaiting(flush)
	for _, d := range departures {
		g.push(d)
	}
	for _, b := range batches {
		g.mu.Lock()
		g.stats.Sealed++
		// None may be lost, so a full queue passes on its oldest. The newest would be a
		// stray in the store until the others came, and strays are dropped.
		for !g.deliver(&delivery{from: g.cfg.Self, route: lane.Own, checked: b}) {
			g.accept(g.inbox.next(&g.inbox.queues[g.cfg.Self]), g.now())
			g.wakeReaders()
		}
		g.mu.Unlock()
	}
}
