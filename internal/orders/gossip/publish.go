package gossip

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Publish offers a verified envelope to this validator's lane. Package admission says what may become of it.
func (g *Gossip) Publish(e *envelope.Envelope) (err error) {
	g.write(func(now unit.Time) { err = g.queue.Offer(e, now) })
	return err
}

// Admits returns the refusal that Publish would now give e, or nil if it would take some of e.
func (g *Gossip) Admits(e *envelope.Envelope) error {
	g.writerMu.Lock()
	defer g.writerMu.Unlock()
	return g.queue.Check(e, unit.TimeOf(time.Now()))
}

// Appraise says what the cancels of e, which is older than the nonce window, would end.
func (g *Gossip) Appraise(e *envelope.Envelope) admission.Effect {
	g.writerMu.Lock()
	defer g.writerMu.Unlock()
	return g.queue.Appraise(e)
}

// Report signs index prices, by market, into the next batch, together with this validator's load.
func (g *Gossip) Report(prices []unit.Ticks) {
	isUnready := g.cfg.Unready != nil && g.cfg.Unready()
	g.write(func(now unit.Time) {
		g.load = g.queue.Load(now)
		g.load.Capacity = g.cfg.Capacity
		g.load.SetUnready(isUnready)
		g.writer.Report(prices, g.load, now)
		isShort := g.load.Demand > g.queue.Rate() || g.load.BackedUp || g.terms.CancelOnly
		if isShort && g.shortLog.Allow() {
			g.cfg.Logger.Info("this lane is short of room",
				"rate", g.queue.Rate(), "demand", g.load.Demand, "cancel_demand", g.load.CancelDemand,
				"backed_up", g.load.BackedUp, "cancel_only", g.terms.CancelOnly, "backlog", g.writer.Backlog(),
				"total_backlog", g.terms.TotalBacklog, "window", g.terms.Window,
				"budget", g.terms.Total, "share", g.terms.Rate, "cores_full", g.terms.CoresAreFull)
		}
	})
}

// write makes a change, and then moves into the next batch all that the queue will let go.
// It wakes the sealer only when that begins a batch or fills one.
func (g *Gossip) write(change func(now unit.Time)) {
	g.writerMu.Lock()
	defer g.writerMu.Unlock()
	now := unit.TimeOf(time.Now())
	begun, _ := g.writer.Waiting()
	change(now)
	for e := g.queue.Next(g.writer.Room(), now); e != nil; e = g.queue.Next(g.writer.Room(), now) {
		g.writer.Add(e)
	}
	if some, full := g.writer.Waiting(); full || some != begun {
		g.sealWake.raise()
	}
	if g.queue.HasDue() {
		g.dueWake.raise()
	}
}

// tickQueue tells admission that time has passed, how much is uncommitted, and whether the other validators are there.
func (g *Gossip) tickQueue() {
	heard := g.quorumHeard()
	g.mu.Lock()
	backlog := g.totalBacklog()
	g.mu.Unlock()
	g.write(func(now unit.Time) {
		g.terms.TotalBacklog = backlog
		g.updateTerms()
		g.queue.HeardQuorum(heard, now)
		g.queue.Tick(now)
	})
}

// updateTerms must follow every change to the terms, or to the lane's uncommitted batches.
func (g *Gossip) updateTerms() {
	g.terms.Window = g.window.Size(g.budget, g.terms.CoresAreFull, g.cfg.Genesis.Rules.HaltGap)
	g.terms.Backlog = g.writer.Backlog()
	g.terms.Room = g.writer.Room()
	g.terms.Pending = g.writer.Pending()
	g.queue.SetTerms(g.terms)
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
	var departures []departure
	g.writerMu.Lock()
	for some, full := g.writer.Waiting(); full || (some && flush); some, full = g.writer.Waiting() {
		now := unit.TimeOf(time.Now())
		batch := g.writer.Seal(now)
		g.queue.Sealed(batch)
		batches = append(batches, batch)
		departures = append(departures, g.dispatch(batch)...)
	}
	g.updateTerms()
	g.writerMu.Unlock()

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
