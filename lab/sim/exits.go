package main

import (
	"math/rand/v2"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// bracket draws an order with its exits, or the exits of a position that may or may not exist.
func (t *traders) bracket() []envelope.Action {
	entry := t.order()
	entry.ReduceOnly = false
	var exits []envelope.Order
	for _, trigger := range []envelope.Trigger{envelope.Stop, envelope.TakeProfit}[rand.IntN(2):] {
		exit := t.order()
		exit.Market = entry.Market
		exit.Side = entry.Side.Opposite()
		exit.TimeInForce = oneOf(envelope.IOC, envelope.Limit)
		exit.Size = oneOf(0, exit.Size) // 0 is the entry's size, or the whole position
		exit.Trigger = trigger
		exit.TriggerPrice = t.index[entry.Market] + between[unit.Ticks](-30, 30)
		exit.Price = exit.TriggerPrice + 10*between[unit.Ticks](-5, 5)
		exits = append(exits, exit)
	}
	if chance(0.5) {
		return envelope.PositionExits(exits...)
	}
	return envelope.Bracket(entry, exits...)
}

// A holding is one account's position in one market.
type holding struct {
	account unit.Address
	market  unit.Market
}

// movePosition follows one side of a fill. If that ends a position, it marks as dead the
// reduce-only orders that were surely tied to it: those from earlier blocks, but for an
// entry's exits and the replacements of such exits, which may still wait for their entry.
func (j *judge) movePosition(height unit.Height, f *block.Fill, account unit.Address, side unit.Side) {
	held := holding{account, f.Market}
	reducible := -side.Signed(j.positions[held])
	j.positions[held] += side.Signed(f.Size)
	if reducible <= 0 || f.Size < reducible {
		return
	}
	for _, o := range j.orders {
		reducedIt := o.ReduceOnly && o.account == account && o.Market == f.Market && o.Side == side
		mayWait := o.Link == envelope.EntryExit || o.Replaces != 0
		if reducedIt && !mayWait && o.arrived != 0 && o.arrived < height {
			o.kill(height, "the end of its position")
		}
	}
}

// startingPositions are those of the genesis.
func startingPositions(w *world) map[holding]unit.Lots {
	positions := map[holding]unit.Lots{}
	for _, account := range w.genesis.Accounts {
		for _, p := range account.Positions {
			positions[holding{account.Address, p.Market}] = p.Size
		}
	}
	return positions
}
