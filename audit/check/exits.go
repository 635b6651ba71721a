package check

import (
	"slices"

	"github.com/halyard-exchange/halyard/audit/wire"
)

// tieBracket links an exit to the orders signed just before it, by docs/protocol.md#brackets.
// The audit puts at most one bracket in an envelope, and replaces none of its orders.
func (c *checker) tieBracket(o *action) {
	before := c.actions[name{o.account, o.id - 1}]
	if o.Link < wire.EntryExit || before == nil {
		return
	}
	if before.Link == wire.Entry {
		o.entry = before
		return
	}
	o.entry = before.entry
	o.sibling = before
	before.sibling = o
}

// isBehindItsSibling reports whether a taker could reach a resting exit only by filling its sibling in full.
// The depth leaves such an exit out. The audit signs no exit of a whole position.
func (o *action) isBehindItsSibling() bool {
	s := o.sibling
	if s == nil || !s.onBook() || s.ended != 0 || s.cut > 0 {
		return false
	}
	if s.Price == o.Price {
		return s.arrival < o.arrival
	}
	return (s.Price < o.Price) == o.Sell
}

// isWaiting reports whether an open order is an exit that waits for its entry.
func (o *action) isWaiting() bool { return o.waited != 0 && o.armed == 0 }

// abandonsExits reports whether an entry has ended in a way that drops its exits.
func (o *action) abandonsExits() bool {
	return o.ended != 0 && (o.filled == 0 || o.end == wire.Cancelled)
}

// endsAfterTriggers reports whether an outcome can be of step 9 of docs/trading.md#matching, which follows the triggers.
func (c *checker) endsAfterTriggers(r report) bool {
	inItsLastBlock := r.Status == wire.Expired && !r.expiredAt(c.last)
	return inItsLastBlock || r.Status == wire.Dropped && r.rested != 0 && r.Reason == insufficientMargin
}

// checkExits holds the brackets, as a block leaves them, to the tables of docs/trading.md#exits.
func (c *checker) checkExits(reports []report) {
	h := c.last.Height
	for _, r := range reports {
		if r.entry == nil {
			continue
		}
		if r.Status == wire.Armed || r.filled > 0 {
			c.expect(Exits, r.armed != 0 && r.entry.ended != 0 && !r.entry.abandonsExits(),
				"height %d arms or fills %v, whose entry is %v", h, r.action, r.entry)
		}
		if r.Status == wire.Armed {
			c.saw("exits: armed by their entry")
			r.armedLast = slices.ContainsFunc(reports, func(end report) bool {
				return end.action == r.entry && c.endsAfterTriggers(end)
			})
		}
	}
	for _, o := range c.book {
		if o.isWaiting() {
			c.expect(Exits, o.entry.rested != 0 && o.entry.ended == 0,
				"height %d leaves %v waiting for %v", h, o, o.entry)
		}
		if o.sibling != nil {
			c.expect(Exits, o.sibling.end != wire.Filled, "height %d leaves %v open after its sibling filled", h, o)
		}
		if o.Link >= wire.EntryExit && !o.isWaiting() {
			size := c.accounts[o.account].size
			c.expect(Exits, o.Sell && size > 0 || !o.Sell && size < 0,
				"height %d leaves %v open with a position of %d", h, o, size)
		}
	}
}
