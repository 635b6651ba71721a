package traders

import (
	"math/rand/v2"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// bracket draws an order with its exits, or the exits of the trader's position, or an order
// that closes the position by hand. The position may have changed by the time they arrive.
func (t *Traders) bracket(trader int) []envelope.Action {
	entry := t.order()
	entry.ReduceOnly = false
	held := t.checker.Position(t.genesis.Accounts[trader].Address, entry.Market)
	ofPosition := held != 0 && dice.Chance(0.7)
	if ofPosition {
		entry.Side = unit.Buy
		if held < 0 {
			entry.Side = unit.Sell
		}
	}
	if ofPosition && dice.Chance(0.4) {
		closing := envelope.Order{Market: entry.Market, Side: entry.Side.Opposite(), Expiry: entry.Expiry}
		closing.Size = max(held, -held) + dice.Between[unit.Lots](0, 2)
		closing.Price = t.index[entry.Market] + unit.Ticks(closing.Side.Signed(50))
		return []envelope.Action{{Kind: envelope.Place, Order: closing}}
	}
	var exits []envelope.Order
	for _, trigger := range []envelope.Trigger{envelope.Stop, envelope.TakeProfit}[rand.IntN(2):] {
		exit := t.order()
		exit.Market = entry.Market
		exit.Side = entry.Side.Opposite()
		exit.TimeInForce = dice.OneOf(envelope.IOC, envelope.Limit)
		exit.Size = dice.OneOf(0, exit.Size) // 0 is the entry's size, or the whole position
		exit.Trigger = trigger
		exit.TriggerPrice = t.index[entry.Market] + dice.Between[unit.Ticks](-30, 30)
		exit.Price = exit.TriggerPrice + 10*dice.Between[unit.Ticks](-5, 5)
		exits = append(exits, exit)
	}
	if ofPosition {
		return envelope.PositionExits(exits...)
	}
	return envelope.Bracket(entry, exits...)
}
