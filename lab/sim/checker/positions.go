package checker

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A holding is one account's position in one market.
type holding struct {
	account unit.Address
	market  unit.Market
}

// Position is what the committed fills have left an account in a market. A short one is negative.
func (c *Checker) Position(account unit.Address, market unit.Market) unit.Lots {
	return c.positions[holding{account, market}]
}

// movePosition follows one side of a fill. If that ends a position, it marks as dead the
// reduce-only orders that were surely tied to it: those from earlier blocks, but for an
// entry's exits and the replacements of such exits, which may still wait for their entry.
func (c *Checker) movePosition(height unit.Height, f *block.Fill, account unit.Address, side unit.Side) {
	held := holding{account, f.Market}
	reducible := -side.Signed(c.positions[held])
	c.positions[held] += side.Signed(f.Size)
	if reducible <= 0 || f.Size < reducible {
		return
	}
	for _, o := range c.orders {
		reducedIt := o.ReduceOnly && o.account == account && o.Market == f.Market && o.Side == side
		mayWait := o.Link == envelope.EntryExit || o.Replaces != 0
		if reducedIt && !mayWait && o.arrived != 0 && o.arrived < height {
			o.kill(height, "the end of its position")
		}
	}
}

// startingPositions are those of the genesis.
func startingPositions(g *genesis.Genesis) map[holding]unit.Lots {
	positions := map[holding]unit.Lots{}
	for _, account := range g.Accounts {
		for _, p := range account.Positions {
			positions[holding{account.Address, p.Market}] = p.Size
		}
	}
	return positions
}
