package gossip

// Each run of a validator begins an incarnation of its lane, and a block reads only one incarnation. So after many
// restarts in a halt, what the lane takes now waits one block for each of them. This file finds out when that may be so.
// Nothing on the validator's disk can rule that out, since the disk may have been wiped or put back from a copy.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
)

// WaitsBehindRestarts reports whether whole incarnations from earlier runs may have to commit before this run's batches.
// That is so from every start until a block has read this run's incarnation.
func (p *Publisher) WaitsBehindRestarts() bool { return !p.runIsReached.Load() }

// reviewRestarts is given the ledger's tip in this validator's lane. It needs the lock.
func (p *Publisher) reviewRestarts(committed block.Tip) {
	p.runIsReached.Store(committed.Incarnation == p.writer.Incarnation())
}
