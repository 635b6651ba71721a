package gossip

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Vote says in the next batch that this validator's book gave a snapshot. It may be lost, so the caller watches the ledger.
func (p *Publisher) Vote(s block.Snapshot) {
	p.write(func(unit.Time) { p.writer.Vote(s) })
}
