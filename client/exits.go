package client

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bracket places an order with a stop-loss, a take-profit or one of each. They are armed
// when the order has filled, each ends the other by filling, and both end with the position.
// An exit needs only its Trigger, TriggerPrice, Price and TimeInForce: the rest follows from
// the entry. Pass all the actions to one Send, which gives the entry's Ticket first.
func Bracket(entry envelope.Order, exits ...envelope.Order) []envelope.Action {
	return envelope.Bracket(entry, exits...)
}

// PositionExits attaches a stop-loss, a take-profit or one of each to an open position.
// An exit with no Size closes the whole position, whatever that is when the exit fires.
// Pass all the actions to one Send.
func PositionExits(exits ...envelope.Order) []envelope.Action {
	return envelope.PositionExits(exits...)
}

// MarketExit is an exit, for Bracket or PositionExits, that trades at once when the index
// reaches price, and no further from that price than slippage. Its side is the one that
// closes the position: Sell for a long.
func MarketExit(
	m unit.Market, side unit.Side, trigger envelope.Trigger, price unit.Ticks, slippage unit.Decimal,
) envelope.Order {
	exit := MarketOrder(m, side, 0, price, slippage)
	exit.Trigger = trigger
	exit.TriggerPrice = price
	return exit
}

// exitLifetime is that of an exit in a bracket, or its replacement, that is sent with no Expiry.
// Such an exit ends with its position, and must not expire before that, so it lives nearly as
// long as an order can. The margin is for a validator whose height trails the client's.
func (c *Client) exitLifetime() time.Duration {
	return c.config.Genesis.Rules.MaxSpan().Duration() / 100 * 99
}

// splitIntoEnvelopes cuts actions into runs that fit an envelope, and never inside a group.
func splitIntoEnvelopes(actions []envelope.Action) (runs [][]envelope.Action) {
	start := 0
	for next := 0; next < len(actions); {
		length := groupLen(actions[next:])
		if next+length-start > envelope.MaxActions {
			runs = append(runs, actions[start:next])
			start = next
		}
		next += length
	}
	if start < len(actions) {
		runs = append(runs, actions[start:])
	}
	return runs
}

// groupLen is how many of the actions, from the first, must be signed together.
func groupLen(actions []envelope.Action) int {
	switch first := &actions[0]; {
	case first.Kind == envelope.WithOptions && len(actions) > 1 && actions[1].Kind == envelope.Place:
		return 1 + groupLen(actions[1:])
	case first.Kind == envelope.Quote:
		return min(1+len(envelope.LadderAfter(actions)), envelope.MaxActions)
	case first.Order.Link == envelope.Entry || first.Order.Link == envelope.PositionExit:
		return envelope.BracketLen(actions)
	}
	return 1
}
