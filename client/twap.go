package client

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// TWAP is an order that the validators trade in slices, so the client need not stay connected.
// It is Armed while it runs, and says so again after each slice that trades. Cancel it as any
// other order. Only the schedule's slippage bounds its price, unless you also set its Price.
func TWAP(m unit.Market, side unit.Side, size unit.Lots, schedule envelope.Schedule) envelope.Order {
	o := envelope.Order{Market: m, Side: side, Size: size, Price: envelope.NoLimit(side)}
	o.SetSchedule(schedule)
	return o
}

// twapExpiry is that of a TWAP that is sent with none.
func (c *Client) twapExpiry(s envelope.Schedule) unit.Height {
	return c.expiry((s.Duration() + envelope.TWAPGrace).Duration())
}
