package check

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/audit/wire"
)

func (o *action) accepts(price int64) bool {
	return o.Sell && price >= o.Price || !o.Sell && price <= o.Price
}

func (o *action) expiredAt(b *block) bool {
	return o.Expiry < wire.DeadlineFrom && b.Height > o.Expiry || o.Expiry >= wire.DeadlineFrom && b.Time > o.Expiry
}

// isLastBlock reports whether no block after the last one could fill o.
func (c *checker) isLastBlock(o *action) bool {
	next := wire.Block{Height: c.last.Height + 1, Time: c.last.Time + c.genesis.Rules.BlockInterval}
	return o.expiredAt(&block{Block: &next})
}

func (o *action) reachedBy(index int64) bool {
	if rising := o.Sell == (o.Trigger == wire.TakeProfit); rising {
		return index >= o.TriggerPrice
	}
	return index <= o.TriggerPrice
}

func (o *action) onBook() bool { return o.rested != 0 && o.filled < o.Size }

// ordersOf finds the two orders of a fill, and requires that they were signed.
func (c *checker) ordersOf(f wire.Fill) (maker, taker *action, ok bool) {
	maker = c.actions[name{f.Maker.Account, f.Maker.Order}]
	taker = c.actions[name{f.Taker.Account, f.Taker.Order}]
	ok = maker != nil && taker != nil && maker.Kind == wire.Place && taker.Kind == wire.Place
	c.expect(Signed, ok, "height %d fills what was never signed: %+v", c.last.Height, f)
	return maker, taker, ok
}

// fill checks one fill. The orders that this block rests are not yet in the book, and those in leaving are dropped by it.
func (c *checker) fill(f wire.Fill, reports []report, leaving map[*action]bool) {
	h := c.last.Height
	maker, taker, ok := c.ordersOf(f)
	if !ok {
		return
	}
	c.saw("fills")
	c.expect(WithinOrder, f.Size > 0 && maker.account != taker.account && maker.TimeInForce < wire.IOC && taker.TimeInForce != wire.PostOnly,
		"height %d matches %v with %v", h, maker, taker)
	c.expect(Priority, f.Price == maker.Price, "height %d: %+v is not at the price of %v", h, f, maker)
	for _, o := range c.book {
		if o == maker || !o.onBook() || o.Sell != maker.Sell || leaving[o] || !o.accepts(f.Price) {
			continue
		}
		if o.Price == f.Price && o.account != maker.account {
			c.saw("fills: while another account waited at that price")
		}
		c.expect(Priority, o.Price == f.Price && maker.rested != 0 && (o.rested > maker.rested || o.rested == maker.rested && o.filled == 0 || o.rested == maker.rested && maker.filled > 0),
			"height %d fills %v, passing over %v", h, maker, o)
	}
	for _, o := range []*action{maker, taker} {
		c.expect(Outcomes, o.read != 0 && (o.rested != 0 || slices.ContainsFunc(reports, func(r report) bool { return r.action == o })),
			"height %d fills %v, and says nothing of it", h, o)
	}
	c.fillSide(f, maker, !f.TakerSells, f.Maker.Fee, c.market.MakerFee)
	c.fillSide(f, taker, f.TakerSells, f.Taker.Fee, c.market.TakerFee)
}

func (c *checker) fillSide(f wire.Fill, o *action, sells bool, fee int64, rate wire.Decimal) {
	h, owner := c.last.Height, c.accounts[o.account]
	o.filled += f.Size
	o.lastFill = h
	if o.isTWAP() {
		c.checkSlice(f, o)
	}
	c.expect(Cancels, !c.isCancelled(o), "height %d fills %v, whose cancel was read at %d", h, o, o.cancelled)
	c.expect(Expiry, !o.expiredAt(c.last), "height %d fills the expired %v", h, o)
	c.expect(Once, o.ended == 0, "height %d fills the ended %v", h, o)
	c.expect(Fees, fee == shareOf(f.Size*c.market.Value(f.Price), rate), "height %d charges %d for %+v", h, fee, f)
	if h == o.Expiry {
		c.saw("fills: at the very height of expiry")
	}
	if o.envelope.Wallet {
		c.saw("fills: sides signed with EIP-712")
	}
	if signer := o.envelope.Signer; signer != o.account {
		c.expect(Keys, c.last.Time <= owner.keys[signer], "height %d fills %v, whose key has no grant", h, o)
	}
	reduced := c.trade(owner, o, f, sells, fee)
	c.expect(WithinOrder, o.Market == f.Market && o.Sell == sells && o.filled <= o.Size && o.accepts(f.Price) && (reduced || !o.ReduceOnly),
		"height %d: %+v is not allowed by %v", h, f, o)
}

// takeOutcome checks an order's outcome, and moves it on.
func (c *checker) takeOutcome(r report, all []report) {
	h, o := c.last.Height, r.action
	if !r.Status.Ends() || o.filled > 0 {
		c.expect(Once, o.id > c.resetFloor, "height %d takes %v, which is from before the book was reset", h, o)
	}
	if !c.expect(Once, o.ended == 0 && (r.Status.Ends() || o.rested == 0), "height %d says %v once more of %v", h, r.Status, o) {
		return
	}
	if o.Trigger != 0 && !o.isTWAP() && o.rested == 0 && (r.Status == wire.Resting || o.lastFill == h || r.Reason == noLiquidity) {
		c.checkFired(o)
	}
	if c.mayWaitForQuotes(o) || o.isTWAP() && c.isReopening() {
		c.expect(Triggers, r.Reason != noLiquidity && r.Reason != outsideBand,
			"height %d ends %v for reason %d, while the book is reopening", h, o, r.Reason)
	}
	switch r.Status {
	case wire.Waiting:
		c.expect(Exits, o.entry != nil && o.waited == 0 && o.armed == 0, "height %d makes %v wait", h, o)
		o.waited = h
		c.book[o.name] = o
	case wire.Armed:
		cutShort := r.Filled > 0 // by a full block or a reopening book, which leaves it armed; or it is a TWAP, after a slice
		c.expect(Outcomes, o.Trigger != 0 && (o.armed == 0 || cutShort), "height %d arms %v", h, o)
		o.armed, c.book[o.name] = cmp.Or(o.armed, h), o
	case wire.Resting:
		c.expect(Outcomes, o.TimeInForce < wire.IOC && r.Filled <= o.filled, "height %d rests %v", h, o)
		o.rested, c.book[o.name] = h, o
		c.arrivals++
		o.arrival = c.arrivals
	case wire.Cancelled:
		if c.expect(Cancels, c.cancelSigned(o, 0) || c.cancelSigned(o, deadMan), "height %d cancels %v, which its owner did not ask", h, o) {
			c.expect(Reasons, c.cancelSigned(o, r.Reason), "height %d gives reason %d, which is not what can have cancelled %v", h, r.Reason, o)
		}
		c.noteRace(o)
		o.cancelled = h
	case wire.Expired:
		c.expect(Expiry, c.isLastBlock(o) || o.isOver(c.last.Time), "height %d is too early to expire %v", h, o)
	case wire.Dropped:
		c.expect(FairDrops, c.fairDrop(r, all), "height %d drops %v for reason %d", h, o, r.Reason)
	}
	if r.Status != wire.Armed && r.Status != wire.Resting && r.Status != wire.Waiting {
		c.expect(Outcomes, r.Status.Ends() && r.Filled == o.filled && (r.Status == wire.Filled) == (o.filled == o.Size) &&
			(o.TimeInForce != wire.FOK || o.filled == 0 || o.filled == o.Size), "height %d says %+v of %v", h, r.Outcome, o)
		o.ended, o.end = h, r.Status
		c.accounts[o.account].finished = append(c.accounts[o.account].finished, o)
		delete(c.book, o.name)
	}
}

// checkFired checks that the last block had the right to fire a trigger.
func (c *checker) checkFired(o *action) {
	h := c.last.Height
	c.expect(CancelOnly, !c.last.CancelOnly, "height %d is cancel-only, yet fired %v", h, o)
	index, known := c.index[h]
	if !known {
		return
	}
	c.saw("triggers: fired")
	if o.delayed {
		c.saw("triggers: fired, after waiting out cancel-only blocks")
	}
	c.expect(Triggers, o.reachedBy(index), "height %d, with the index at %d, fired %v", h, index, o)
}

func (c *checker) noteRace(o *action) {
	if o.onBook() && slices.ContainsFunc(c.last.fills, func(f wire.Fill) bool { return f.TakerSells != o.Sell && o.accepts(f.Price) }) {
		c.saw("races: a cancel beat a taker of its own block")
	} else if o.filled > 0 {
		c.saw("races: a cancel came after part had filled")
	}
}

// fairDrop reports whether the reason given for a drop can be true. A false one would be a way round priority.
func (c *checker) fairDrop(r report, all []report) bool {
	o, owner := r.action, c.accounts[r.account]
	crosses := func(other *action) bool {
		return other.Kind == wire.Place && other.Sell != o.Sell && c.mayMeet(o, other.Price)
	}
	if o.isTWAP() && o.armed != 0 && (c.last.CancelOnly || o.slicesDue(c.last.Time) < o.Slices) {
		return false // only its last slice ends it
	}
	switch r.Reason {
	case keyNotAllowed:
		return o.envelope.Signer != o.account && c.last.Time >= owner.keys[o.envelope.Signer]
	case insufficientMargin:
		return owner.equity(c.market.Value(o.Price)) < 10_000*wire.Million || c.isolatedPoolMayLack(owner, o)
	case selfTrade:
		isOwnTaker := func(other report) bool {
			return other.account == o.account && !other.isTWAP() && crosses(other.action)
		}
		return slices.ContainsFunc(all, isOwnTaker) || c.sliceMayHaveMet(o) || c.waitingTriggerMayHaveMet(o)
	case wouldCross:
		return o.TimeInForce == wire.PostOnly && o.rested == 0
	case nothingToReduce:
		return o.ReduceOnly
	case positionClosed:
		return o.ReduceOnly && owner.positionClosed(o) == c.last.Height
	case siblingFilled:
		return o.sibling != nil && o.sibling.filled == o.sibling.Size
	case entryUnfilled:
		return o.entry != nil && o.armed == 0 && o.entry.abandonsExits()
	case exitRefused:
		return o.Link == wire.Entry && o.filled == 0 && slices.ContainsFunc(all, func(exit report) bool {
			return exit.entry == o && exit.waited == 0 && exit.Status.Ends()
		})
	case cancelOnly:
		return c.last.CancelOnly && o.Trigger == 0 && o.rested == 0 && c.couldHaveTraded(o, all)
	case orderClosed:
		return o.Target != 0 && o.rested == 0
	case noLiquidity:
		if o.isTWAP() && c.mayHaveStoppedShort(o) {
			return true
		}
		if o.Trigger != 0 && o.Link == wire.Entry && o.filled > 0 && c.isReopening() {
			return true // it was held near the index, and may not wait
		}
		for _, other := range c.book {
			stays := !slices.ContainsFunc(all, func(x report) bool { return x.action == other })
			if o.TimeInForce == wire.IOC && other.onBook() && stays && crosses(other) {
				return false
			}
		}
		return o.TimeInForce >= wire.IOC
	}
	return o.rested == 0 || r.Reason == blockFull && c.mayBeCrumb(o, all) // a block's limits take no other order off the book
}

// mayBeCrumb reports whether an order is worth under $1,000, its owner has under $250 for each order, and the block
// has filled as many others at its price or better as a slice must meet before it drops any: half of 96.
func (c *checker) mayBeCrumb(o *action, all []report) bool {
	ahead := 0
	ownersOrders := map[*action]bool{} // all that may have been open during the block
	for _, other := range all {
		if other.Kind != wire.Place {
			continue
		}
		if other.account == o.account {
			ownersOrders[other.action] = true
		}
		if other.action != o && other.Sell == o.Sell && other.accepts(o.Price) && other.TimeInForce < wire.IOC && other.Status == wire.Filled {
			ahead++
		}
	}
	for _, other := range c.book {
		if other.account == o.account {
			ownersOrders[other] = true
		}
	}
	lot := c.market.Value(o.Price)
	isThin := c.accounts[o.account].equity(lot) < 250*wire.Million*int64(len(ownersOrders))
	return ahead >= 48 && isThin && o.shown()*lot < 1000*wire.Million
}

// isolatedPoolMayLack reports whether an account may have had an isolated pool that was too poor for o.
func (c *checker) isolatedPoolMayLack(a *account, o *action) bool {
	if !a.isolated {
		return false
	}
	if len(a.fills) > 0 && a.fills[len(a.fills)-1].height == c.last.Height {
		return true // It did not stand all block as it does now.
	}
	if a.size == 0 {
		return false
	}
	index, known := c.index[c.last.Height]
	if !known || a.unsure {
		return true
	}
	value := c.market.Value(index)
	worstLoss := abs(c.market.Value(o.Price)-value) + value/100 // on each lot, with more than any fee
	return a.pool(value)-abs(a.size)*worstLoss < c.initial(a, value)
}

// cutReduceOnly limits each account's resting reduce-only orders to its position, in their order of priority.
func (c *checker) cutReduceOnly() {
	var orders []*action
	for _, o := range c.book {
		if o.onBook() && o.ReduceOnly {
			orders = append(orders, o)
		}
	}
	rank := func(o *action) int64 {
		if o.Sell {
			return o.Price
		}
		return -o.Price
	}
	slices.SortFunc(orders, func(x, y *action) int { return cmp.Or(cmp.Compare(rank(x), rank(y)), x.arrival-y.arrival) })
	promised := map[wire.Address]int64{}
	for _, o := range orders {
		size := c.accounts[o.account].size
		free := max(size, -size) - promised[o.account]
		c.expect(OpenOrders, free > 0, "height %d leaves %v on the book, with no position left for it", c.last.Height, o)
		o.cut = max(o.cut, o.Size-o.filled-free)
		promised[o.account] += o.shown()
	}
}

// shown is what a resting order adds to the depth.
func (o *action) shown() int64 { return o.Size - o.filled - o.cut }

// checkBook checks what a block leaves open.
func (c *checker) checkBook() {
	c.cutReduceOnly()
	h := c.last.Height
	index, known := c.index[h]
	var bid, ask *action
	for _, o := range c.book {
		c.expect(Outcomes, o.filled < o.Size, "height %d leaves the filled %v open", h, o)
		if c.isLastBlock(o) {
			c.expect(Expiry, false, "height %d leaves the expired %v open", h, o)
		}
		if opened := cmp.Or(o.armed, o.rested); o.ReduceOnly && !o.isWaiting() {
			c.expect(Outcomes, c.accounts[o.account].positionClosed(o) <= opened, "height %d leaves %v open after its position", h, o)
		}
		if c.isCancelled(o) {
			c.expect(Cancels, false, "height %d leaves the cancelled %v open", h, o)
		}
		switch {
		case o.isTWAP():
			lastIsDue := o.slicesDue(c.last.Time) == o.Slices
			if lastIsDue && c.isReopening() {
				continue // it asks again in the next block
			}
			c.expect(Triggers, c.last.CancelOnly || !lastIsDue,
				"height %d leaves %v open, though its last slice is due", h, o)
			if c.takesSlice(o) {
				o.slicesGone = o.slicesDue(c.last.Time)
			}
		case o.isWaiting(), o.armedLast && o.armed == h && o.rested == 0:
		case o.rested == 0 && c.last.CancelOnly:
			// Triggers stay armed in such a block. checkCancelOnly bounds those blocks, and the next other one must fire them.
			o.delayed = o.delayed || known && o.reachedBy(index)
		case known && o.reachedBy(index) && c.mayWaitForQuotes(o) && c.lacksQuotes(o, index):
			c.saw("triggers: waited for quotes, after cancel-only blocks")
		case o.rested == 0 && known:
			c.expect(Triggers, !o.reachedBy(index), "height %d, with the index at %d, did not fire %v", h, index, o)
		case o.rested == 0:
		case o.Sell && (ask == nil || o.Price < ask.Price):
			ask = o
		case !o.Sell && (bid == nil || o.Price > bid.Price):
			bid = o
		}
	}
	c.expect(Priority, bid == nil || ask == nil || bid.Price < ask.Price, "height %d leaves the book crossed: %v and %v", h, bid, ask)
}
