package check

import "github.com/halyard-exchange/halyard/audit/wire"

// This file holds TWAP orders to docs/trading.md#twap-orders.

// maxCatchUp is how many slices' worth one slice may ask for.
const maxCatchUp = 3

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

func (o *action) isWithinSlippage(price, index int64) bool {
	worse := price - index
	if o.Sell {
		worse = -worse
	}
	return worse <= index*o.Slippage/wire.Million
}

// checkSlice checks a fill of a TWAP, which o.filled counts already.
func (c *checker) checkSlice(f wire.Fill, o *action) {
	h, now := c.last.Height, c.last.Time
	c.saw("fills: slices of a TWAP")
	c.expect(Triggers, o.filled <= o.Size*o.slicesDue(now)/o.Slices && !o.isOver(now),
		"height %d fills %v out of its schedule", h, o)
	if index, known := c.index[h]; known {
		c.expect(Triggers, o.isWithinSlippage(f.Price, index),
			"height %d, with the index at %d, fills %v at %d", h, index, o, f.Price)
	}
}

// mayMeet reports whether o, as a taker in the last block, would go as far as a price.
// A TWAP's slippage counts only if the index of that block is known.
func (c *checker) mayMeet(o *action, price int64) bool {
	index, known := c.index[c.last.Height]
	return o.accepts(price) && (!o.isTWAP() || !known || o.isWithinSlippage(price, index))
}

// sliceMayHaveMet reports whether a slice of the last block could have met a resting order of the same account.
// Such a slice has no outcome unless it trades.
func (c *checker) sliceMayHaveMet(resting *action) bool {
	for _, o := range c.book {
		isOwnAndOpposite := o.isTWAP() && o.account == resting.account && o.Sell != resting.Sell
		if isOwnAndOpposite && c.takesSlice(o) && c.mayMeet(o, resting.Price) {
			return true
		}
	}
	return false
}

// takesSlice reports whether the last block is the one for a slice of a TWAP.
func (c *checker) takesSlice(o *action) bool {
	return !c.last.CancelOnly && o.slicesDue(c.last.Time) > o.slicesGone
}

// mayHaveStoppedShort reports whether a TWAP's slice can have left orders that are within its price. It does
// if it has taken the most that one may. And without the index, there is no telling what its slippage allowed.
func (c *checker) mayHaveStoppedShort(o *action) bool {
	var taken int64
	for _, f := range c.last.fills {
		if f.Taker.Account == o.account && f.Taker.Order == o.id {
			taken += f.Size
		}
	}
	_, known := c.index[c.last.Height]
	return !known || taken >= maxCatchUp*((o.Size+o.Slices-1)/o.Slices)
}
