package gossip

import (
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// followCharter moves on to the charter of the next block, unless this binary lacks its protocol. It needs the lock.
func (p *Publisher) followCharter(charters charter.History, next unit.Height) {
	if charters.CheckProtocol(next) == nil {
		known := *p.charters.Load()
		if charters.Last() > known.Last() {
			known.History = charters
		}
		known.next = max(known.next, charters.At(next))
		p.writer.Follow(known.History, known.next)
		p.charters.Store(&known)
	}
}

// knownCharters are the ledger's, and the number of the next block's.
type knownCharters struct {
	charter.History
	next charter.Number
}

// floorsBind reports whether the next block is held to floors.
func (k *knownCharters) floorsBind() bool { return floor.Binds(k.Protocol(k.next)) }

// haveFloors reports whether floors bind now, or will under a pending charter. Until then no peer need know of claims.
func (k *knownCharters) haveFloors() bool { return floor.Binds(k.Protocol(k.Last())) }

// knowsRulesOf reports whether this validator has judged a batch by a charter that it has reached. If it has not, the batch may
// look void only because it uses what that charter adds, and so proves no lie.
func (g *holdings) knowsRulesOf(c *lane.Checked) bool {
	return !c.Undecided && c.Charter() <= g.charters.Load().next
}
