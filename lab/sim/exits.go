package main

import (
	"math/rand/v2"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// bracket draws an order with its exits, or the exits of the trader's position, or an order
// that closes the position by hand. The position may have changed by the time they arrive.
func (t *traders) bracket(trader int) []envelope.Action {
	entry := t.order()
	entry.ReduceOnly = false
	held := t.judge.positions[holding{t.genesis.Accounts[trader].Address, entry.Market}]
	ofPosition := held != 0 && chance(0.7)
	if ofPosition {
		entry.Side = unit.Buy
		if held < 0 {
			entry.Side = unit.Sell
		}
	}
	if ofPosition && chance(0.4) {
		closing := envelope.Order{Market: entry.Market, Side: entry.Side.Opposite(), Expiry: entry.Expiry}
		closing.Size = max(held, -held) + between[unit.Lots](0, 2)
		closing.Price = t.index[entry.Market] + unit.Ticks(closing.Side.Signed(50))
		return []envelope.Action{{Kind: envelope.Place, Order: closing}}
	}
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
	if ofPosition {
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
