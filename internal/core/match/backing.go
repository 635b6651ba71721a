package match

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/marketset"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The depth that validators serve is the book itself. So the book must hold only orders
// that could really fill. When a block ends, unless it had no room for all reviews:
//
//   - Every order may fill in the next block, and was signed by a key that may still trade.
//   - An account that traded or moved money has the margin for all its orders on any one
//     side of a market to fill, one after another, as a taker would meet them. An order
//     stays only if that holds with it.
//   - Its reduce-only orders on that side add up to no more than its position.

// A reviewer restores those rules at the end of a block.
type reviewer struct {
	*frame
	sweeper   *sweeper
	switches  *switchKeeper
	protector *protector
}

// noteLastChance is for an order for which this block is the last.
func (t *trader) noteLastChance(id unit.ID) {
	t.desk.lastChances = append(t.desk.lastChances, drop{trader: t, id: id})
}

// expireLastChances ends the orders for which this block was the last. Left for the next block,
// they would show in the depth when they could no longer fill.
func (r *reviewer) expireLastChances(d *desk) {
	for some := range slices.Chunk(d.lastChances, dropsAhead) {
		r.prefetchDrops(d, some)
		for i, e := range some {
			d.hints[i].Use()
			if h := e.trader.Find(e.id); h != 0 {
				r.end(e.trader, h, block.Expired, refusal.None)
			}
		}
	}
}

// tidyAccounts restores those rules, and the limits on open orders, for the accounts that this block has touched.
func (r *reviewer) tidyAccounts() {
	r.setTariff(&r.atBestPrices, r.bestPrice)
	r.byShard(func(d *desk) {
		r.noteDeleveraged(d)
		r.expireLastChances(d)
		r.listReviews(d)
	})
	r.chooseReviews()
	r.byShard(r.deferReviews)
	for i := range r.desks {
		for _, t := range r.desks[i].emptied {
			r.sweeper.killOpen(t, book.Emptied) // The ledger may take its keys or close it, and a later payment must not undo that.
		}
	}
	r.byShard(r.reviewAt)
}

// noteDeleveraged marks a desk's parties to the fills that no order was behind.
func (r *reviewer) noteDeleveraged(d *desk) {
	for _, t := range d.deleveraged {
		t.mayBePoorer = true
	}
}

// listReviews lists the accounts whose orders must be gone through one by one, which is a review.
func (r *reviewer) listReviews(d *desk) {
	for i, t := range d.roster {
		prefetchRoster(d.roster[i:])
		r.disarmIfEmptied(t)
		if !r.needsReview(t) {
			continue
		}
		r.switches.fireIfLapsed(t)
		if due := (dueReview{t, cmp.Or(t.reviewDueSince, r.time), t.OpenCount(), t.Address()}); t.sweep == nil {
			d.toReview = grow.Append(d.toReview, due)
		} else {
			d.unsweptReviews = append(d.unsweptReviews, due)
		}
	}
	slices.SortFunc(d.toReview, reviewOrder)
}

// needsReview looks only at the totals of a trader's orders.
func (r *reviewer) needsReview(t *trader) bool {
	touched := t.mayBePoorer || t.positionsChanged || t.nearItsMargin
	switch {
	case t.OpenCount() == 0:
		return false
	case t.mayHoldUnsigned(), t.mayBePoorer && r.excessOrders(t) > 0:
		return true
	case !touched && !t.restedReduceOnly:
		return false
	}
	headroom := r.funds(t).Headroom()
	for market, resting := range t.MarketsUsed() {
		for side := range unit.Side(len(resting)) {
			if resting[side].Tied == 0 && r.atBestPrices.covers(headroom, market, side, resting[side].Untied) {
				continue
			}
			if touched && r.mayBeUnbacked(t, market, side, resting[side].Untied) || r.exceedsPosition(t, market, side, resting[side].Tied) {
				return true
			}
		}
	}
	return false
}

// chooseReviews picks the accounts that this block reviews. Those that have waited longest
// go first, and then those with the fewest orders. To wait is safe, since the ledger checks the key and the margin
// behind every fill. An account with dead orders waits too, or they would take the place of live ones.
func (r *reviewer) chooseReviews() {
	orders := 0
	for orders < r.room.reviews {
		var first *desk
		for i := range r.desks {
			if d := &r.desks[i]; len(d.toReview) > 0 && (first == nil || reviewOrder(d.toReview[0], first.toReview[0]) < 0) {
				first = d
			}
		}
		if first == nil {
			break
		}
		t := first.toReview[0].trader
		orders += t.OpenCount()
		first.chosen, first.toReview = append(first.chosen, t), first.toReview[1:]
	}
	r.enlargeCrew(orders)
}

// A dueReview is a trader with what decides its turn. A million can be due, and sorting them must not read each again and again.
type dueReview struct {
	trader  *trader
	since   unit.Time
	orders  int
	address unit.Address
}

func reviewOrder(x, y dueReview) int {
	return cmp.Or(cmp.Compare(x.since, y.since), cmp.Compare(x.orders, y.orders), bytes.Compare(x.address[:], y.address[:]))
}

// deferReviews leaves to later blocks those of a desk's reviews that were not chosen.
func (r *reviewer) deferReviews(d *desk) {
	for _, due := range slices.Concat(d.toReview, d.unsweptReviews) {
		t := due.trader
		r.book.Defer(t.Account, book.Review, unit.ID(due.since))
		if t.mayHoldUnsigned() {
			r.book.Defer(t.Account, book.LostKey, unit.ID(due.since))
		}
		if t.keysChanged {
			d.lostKeys = append(d.lostKeys, t)
		}
		if r.isNewlyEmptied(t) {
			d.emptied = append(d.emptied, t)
		}
	}
}

// mayHoldUnsigned reports whether the key behind one of a trader's orders may have been lost.
func (t *trader) mayHoldUnsigned() bool { return t.keysChanged || t.holdsOrdersOfLostKey }

// isNewlyEmptied reports whether a trader has equity for no order, unless an earlier block found that and nothing has changed.
func (r *reviewer) isNewlyEmptied(t *trader) bool {
	if !t.mayBePoorer || r.excessOrders(t) != r.placesOf(t) {
		return false
	}
	wasEmptied := t.sweep != nil && t.sweep.wasEmptied
	return !wasEmptied || r.funds(t) != nil && t.funds.Changed()
}

// reviewAt drops, from the accounts that were chosen, the orders that are too many or could not fill.
func (r *reviewer) reviewAt(d *desk) {
	r.trim(d)
	for _, t := range d.chosen {
		if t.mayHoldUnsigned() {
			for h := range r.sweeper.unsigned(t) {
				r.end(t, h, block.Dropped, refusal.KeyNotAllowed)
			}
		}
		if t.mayBePoorer || t.positionsChanged || t.nearItsMargin {
			r.dropUnbacked(t)
		}
		r.fitReduceOnly(t)
	}
	for i, t := range d.roster {
		prefetchKeys(d.roster[i:])
		r.watchKeys(t)
	}
	r.watchCarriedKeys(d)
}

// watchCarriedKeys is watchKeys for the unswept accounts that this block has not touched. The ledger may have taken their
// keys, and the last block their last orders. One whose keys are not watched can be passed over: it has gained neither.
func (r *reviewer) watchCarriedKeys(d *desk) {
	for _, u := range d.carried {
		if !r.book.WatchesKeys(u.account) || r.takenUp(r.book.Known(u.account)) != nil {
			continue
		}
		a := r.book.Account(u.account)
		if a.OpenCount() == 0 || r.draft.ReadKeys(u.account, &d.keys).NextExpiry() != r.book.Deadline(a, book.KeyExpiry) {
			r.watchKeys(r.trader(u.account))
		}
	}
}

// watchKeys has the book wake an account with open orders when its next key expires.
func (r *reviewer) watchKeys(t *trader) {
	if r.hasLapsedKey(t) {
		return // That deadline has yet to fire.
	}
	var next unit.Time
	if t.OpenCount() > 0 && r.funds(t) != nil {
		next = t.funds.NextKeyExpiry()
	}
	if next != r.book.Deadline(t.Account, book.KeyExpiry) {
		r.book.SetDeadline(t.Account, book.KeyExpiry, next)
	}
}

// dropUnbacked goes through the orders on each side that the account may be unable to back,
// as a taker would meet them, and drops those that could not fill after the ones before.
func (r *reviewer) dropUnbacked(t *trader) {
	type doubtfulSide struct {
		ladderName
		orders []book.Handle
	}
	var doubtful []doubtfulSide // in order
	var markets marketset.Set
	headroom := r.funds(t).Headroom()
	for market, resting := range t.MarketsUsed() {
		for side := range unit.Side(len(resting)) {
			if lots := resting[side].Untied; !r.atBestPrices.covers(headroom, market, side, lots) && r.mayBeUnbacked(t, market, side, lots) {
				doubtful = append(doubtful, doubtfulSide{ladderName: ladderName{market, book.LadderOf(side)}})
				markets.Add(market)
			}
		}
	}
	if len(doubtful) == 0 {
		return
	}
	var orders []book.Handle
	for h, o := range t.Before(unit.MaxID + 1) {
		if _, isInDoubt := markets.Find(o.Market); isInDoubt {
			orders = append(orders, h)
		}
	}
	for some := range slices.Chunk(orders, dropsAhead) {
		r.book.PrefetchPriorities(some)
		for _, h := range some {
			o, _ := r.book.Order(h)
			i, isInDoubt := slices.BinarySearchFunc(doubtful, ladderName{o.Market, o.Ladder}, func(s doubtfulSide, at ladderName) int { return s.compare(at) })
			if isInDoubt && o.TiedTo == book.NoPosition {
				doubtful[i].orders = append(doubtful[i].orders, h)
			}
		}
	}
	for _, s := range doubtful {
		r.sweepSide(t, s.market, unit.Side(s.ladder), s.orders)
	}
}

// mayBeUnbacked reports whether a trader's orders on one side, which rest with so many untied lots, must be tried one by one.
func (r *reviewer) mayBeUnbacked(t *trader, market unit.Market, side unit.Side, resting unit.Lots) bool {
	if resting == 0 {
		return false
	}
	return !r.backsAt(t, market, side, r.bestPrice(market, side), resting)
}

type ladderName struct {
	market unit.Market
	ladder book.Ladder
}

func (x ladderName) compare(y ladderName) int {
	return cmp.Or(cmp.Compare(x.market, y.market), cmp.Compare(x.ladder, y.ladder))
}

// sweepSide drops those of a trader's orders that would fail if one taker took them all.
func (r *reviewer) sweepSide(t *trader, market unit.Market, side unit.Side, orders []book.Handle) {
	r.sortByPriority(orders, side)
	sweep := t.funds.Sweep(market, side)
	for _, h := range orders {
		o, _ := r.book.Order(h)
		if code := sweep.Fill(o.Price, o.Left); code != refusal.None {
			r.end(t, h, block.Dropped, code)
		}
	}
}

// fitReduceOnly cuts a trader's resting reduce-only orders down to its positions.
func (r *reviewer) fitReduceOnly(t *trader) {
	for market, resting := range t.MarketsUsed() {
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			if r.exceedsPosition(t, market, side, resting[side].Tied) {
				r.fitSide(t, market, side, r.reducible(t, market, side))
			}
		}
	}
}

// exceedsPosition reports whether the lots of a trader's resting reduce-only orders on one side are more than they could reduce.
func (r *reviewer) exceedsPosition(t *trader, market unit.Market, side unit.Side, resting unit.Lots) bool {
	return resting > 0 && resting > r.reducible(t, market, side)
}

// reducible is the size of the trader's position, if that side reduces it.
func (r *reviewer) reducible(t *trader, market unit.Market, side unit.Side) unit.Lots {
	return max(0, -side.Signed(r.funds(t).Position(market)))
}

// fitSide gives the lots that are held to the orders that would fill first.
func (r *reviewer) fitSide(t *trader, market unit.Market, side unit.Side, held unit.Lots) {
	orders := t.TiedToPosition(market, book.PositionClosedBy(side))
	r.sortByPriority(orders, side)
	for _, h := range orders {
		o, _ := r.book.Order(h)
		switch {
		case o.Ladder.Waits():
			continue
		case held == 0:
			r.end(t, h, block.Dropped, refusal.NothingToReduce)
		case held < o.Left:
			r.book.Cut(h, o.Left-held)
		}
		held -= min(held, o.Left)
	}
}

// trim drops the newest orders of accounts that have paid or traded away the
// equity behind them. Otherwise one deposit, passed from account to account,
// could fill the book.
func (r *reviewer) trim(d *desk) {
	var drops []drop
	for _, t := range d.chosen {
		excess := r.excessOrders(t)
		if !t.mayBePoorer || excess <= 0 {
			continue
		}
		drops = append(drops, r.mostExpendable(t, excess)...)
		if len(drops) >= dropsAhead { // most accounts have too few to read ahead in
			r.endAll(d, drops, block.Dropped, refusal.TooManyOrders)
			drops = drops[:0]
		}
	}
	r.endAll(d, drops, block.Dropped, refusal.TooManyOrders)
}

// excessOrders is how far a trader is over its limit of open orders. An account that has been closed may have none.
func (r *reviewer) excessOrders(t *trader) int {
	if r.funds(t) == nil {
		return r.placesOf(t)
	}
	return r.placesOf(t) - t.funds.MaxOpenOrders()
}

// disarmIfEmptied takes both dead-man switches and the protection from an account that has paid or traded all its equity away.
// Otherwise one deposit, passed from account to account, could leave them in each.
func (r *reviewer) disarmIfEmptied(t *trader) {
	if t.mayBePoorer && r.funds(t) != nil && t.funds.Equity() == 0 {
		r.switches.fireIfLapsed(t)
		if r.book.Deadline(t.Account, book.DeadMan) != 0 || !r.hasProtocol4() { // The digest counts even the removal of none.
			r.book.SetDeadline(t.Account, book.DeadMan, 0)
		}
		if r.book.Deadline(t.Account, book.QuoteSwitch) != 0 { // A book of protocol 1 has none, and its digest must not change.
			r.book.SetDeadline(t.Account, book.QuoteSwitch, 0)
		}
		r.protector.forget(t)
	}
}

// mostExpendable lists a trader's newest open orders, enough to free so many places, in order of ID. It takes one that waits for a
// trigger or for its entry only when no other is left, since a stranger's fill of one lot can bring a trim about.
func (r *reviewer) mostExpendable(t *trader, places int) []drop {
	open := make([]drop, 0, t.OpenCount())
	for h, o := range t.Before(unit.MaxID + 1) {
		open = append(open, drop{t, h, o.ID})
	}
	var chosen []drop
	freedBy := r.countFreedPlaces(t)
	for _, waiting := range []bool{false, true} {
		for _, each := range slices.Backward(open) {
			if places <= 0 {
				break
			}
			if o, _ := r.book.Order(each.order); o.Ladder.Waits() == waiting {
				chosen = append(chosen, each)
				places -= freedBy(each.order)
			}
		}
	}
	slices.SortFunc(chosen, func(x, y drop) int { return cmp.Compare(x.id, y.id) })
	return chosen
}
