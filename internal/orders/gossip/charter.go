package gossip

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// followCharter moves on to the charter of the next block, unless this binary lacks its protocol. It needs the writer's lock.
func (g *Gossip) followCharter(charters charter.History, next unit.Height) {
	if charters.CheckProtocol(next) == nil {
		g.writer.Charter = max(g.writer.Charter, charters.At(next))
		g.knownCharter.Store(uint32(g.writer.Charter))
	}
}

// knowsRulesOf reports whether this validator has reached the charter that a batch names. If it has not, the batch may
// look void only because it uses what that charter adds, and so proves no lie.
func (g *Gossip) knowsRulesOf(b *lane.Batch) bool {
	return b.Charter() <= charter.Number(g.knownCharter.Load())
}
