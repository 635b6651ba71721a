package gossip

// A state sync replaces a running validator's Publisher. This file passes on the cancels and account actions that the old one had taken,
// since their senders may have been told that they were received. To carry one that has committed meanwhile does no harm.

import (
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Outstanding lists those that a Publisher which has stopped had taken, and that may not have committed.
// Committed is the cut of a block that it has not been told of, or nil.
func (p *Publisher) Outstanding(committed block.Cut) (cancels []admission.Outstanding) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.writer.EssentialsAfter(p.ownTip(committed)) {
		cancels = append(cancels, admission.Outstanding{Envelope: e})
	}
	return append(cancels, p.queue.Outstanding()...)
}

// Inherit takes over what was Outstanding in an earlier Publisher. Call it after the first Committed.
func (p *Publisher) Inherit(cancels []admission.Outstanding) {
	p.write(func(now unit.Time) {
		for _, c := range cancels {
			p.queue.Inherit(c, now)
		}
	})
}
