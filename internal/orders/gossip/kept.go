package gossip

// This file checks the signatures of the envelopes that admission kept unchecked, once it wants to carry them.

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// dueAtOnce is how many signatures are checked together. A forgery slows only those.
const dueAtOnce = 256

func (p *Publisher) checkDueLoop(ctx context.Context) {
	for p.dueWake.wait(ctx) {
		var due []admission.Due
		p.write(func(unit.Time) { due = p.queue.TakeDue() })
		for part := range slices.Chunk(due, dueAtOnce) {
			p.checkDue(part)
		}
	}
}

// checkDue gives admission back the envelopes that are well signed.
func (p *Publisher) checkDue(due []admission.Due) {
	var batch signature.Batch
	for _, d := range due {
		d.Enlist(&batch, p.charters.Load().Newest())
	}
	allGood, good := batch.Verify()
	p.write(func(now unit.Time) {
		for i, d := range due {
			if allGood || good[i] {
				p.queue.Resume(d, now)
			}
		}
	})
}
