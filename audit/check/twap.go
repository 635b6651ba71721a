package check

import "github.com/halyard-exchange/halyard/audit/wire"

// This file holds TWAP orders to docs/trading.md#twap-orders.

func (o *action) isTWAP() bool { return o.Trigger == wire.Clock }

// slicesDue is how many of a TWAP's slices have come due by a time.
func (o *action) slicesDue(now int64) int64 {
	if now < o.id {
		return 0
	}
	return min(1+(now-o.id)/(o.Seconds*wire.Million), o.Slices)
}

// isOver reports whether o is a TWAP whose last slice was due more than a minute before.
func (o *action) isOver(now int64) bool {
	return o.isTWAP() && now > o.id+((o.Slices-1)*o.Seconds+60)*wire.Million
}

// checkSlice checks a fill of a TWAP, which o.filled counts already.
func (c *checker) checkSlice(f wire.Fill, o *action) {
	h, now := c.last.Height, c.last.Time
	c.saw("fills: slices of a TWAP")
	c.expect(Triggers, o.filled <= o.Size*o.slicesDue(now)/o.Slices && !o.isOver(now),
		"height %d fills %v out of its schedule", h, o)
	if index, known := c.index[h]; known {
		worse := f.Price - index
		if o.Sell {
			worse = -worse
		}
		c.expect(Triggers, worse <= index*o.Slippage/wire.Million,
			"height %d, with the index at %d, fills %v at %d", h, index, o, f.Price)
	}
}

// hasTWAPAgainst reports whether the owner of a resting order has a TWAP whose slice could have met it.
// Such a slice has no outcome unless it trades.
func (c *checker) hasTWAPAgainst(resting *action) bool {
	for _, o := range c.book {
		if o.isTWAP() && o.account == resting.account && o.Sell != resting.Sell {
			return true
		}
	}
	return false
}
