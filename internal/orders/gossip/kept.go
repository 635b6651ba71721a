package gossip

// This file checks the signatures of the envelopes that admission kept unchecked, once it wants to carry them.

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// dueAtOnce is how many signatures are checked together. A forgery slows only those.
const dueAtOnce = 256

// Keep takes an envelope whose signature has not been checked, if this validator would not carry it for now.
// The verdict is then that of Publish. The envelope must have no deposit, since attestations are not checked later.
func (g *Gossip) Keep(e *envelope.Envelope) (kept bool, verdict error) {
	g.writerMu.Lock()
	defer g.writerMu.Unlock()
	return g.queue.Keep(e, unit.TimeOf(time.Now()))
}

func (g *Gossip) checkDueLoop(ctx context.Context) {
	for g.dueWake.wait(ctx) {
		var due []admission.Due
		g.write(func(unit.Time) { due = g.queue.TakeDue() })
		for part := range slices.Chunk(due, dueAtOnce) {
			g.checkDue(part)
		}
	}
}

// checkDue gives admission back the envelopes that are well signed.
func (g *Gossip) checkDue(due []admission.Due) {
	var batch signature.Batch
	for _, d := range due {
		d.Enlist(&batch, g.charters.Load().Newest())
	}
	allGood, good := batch.Verify()
	g.write(func(now unit.Time) {
		for i, d := range due {
			if allGood || good[i] {
				g.queue.Resume(d, now)
			}
		}
	})
}
