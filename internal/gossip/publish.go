package gossip

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Publish puts a verified envelope into this validator's lane. If its backlog is
// too long, it refuses with refusal.Overloaded; envelopes that only cancel are the last to be.
func (g *Gossip) Publish(e *envelope.Envelope) (err error) {
	g.write(func(now unit.Time) { err = g.writer.Add(e, now) })
	return err
}

// Admits returns the refusal that Publish would now give e, or nil.
func (g *Gossip) Admits(e *envelope.Envelope) error {
	g.writerMu.Lock()
	defer g.writerMu.Unlock()
	return g.writer.Admits(e, unit.TimeOf(time.Now()))
}

// Report signs index prices, by market, into the next batch.
func (g *Gossip) Report(prices []unit.Ticks) {
	g.write(func(now unit.Time) { g.writer.Report(prices, now) })
}

// write wakes the sealer only when change begins a batch or fills one.
func (g *Gossip) write(change func(now unit.Time)) {
	g.writerMu.Lock()
	defer g.writerMu.Unlock()
	begun, _ := g.writer.Waiting()
	change(unit.TimeOf(time.Now()))
	if some, full := g.writer.Waiting(); full || some != begun {
		g.sealWake.raise()
	}
}

// sealLoop seals one interval after a batch's first envelope, so that a quiet
// lane seals seldom and an idle one never.
func (g *Gossip) sealLoop(ctx context.Context) {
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
	var batches []lane.Checked
	g.writerMu.Lock()
	for some, full := g.writer.Waiting(); full || (some && flush); some, full = g.writer.Waiting() {
		batches = append(batches, g.writer.Seal(unit.TimeOf(time.Now())))
	}
	g.writerMu.Unlock()

	for _, b := range batches {
		g.cfg.Orders.Broadcast(mesh.KindPush, b.Raw)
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
