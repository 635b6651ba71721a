package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The depth that validators serve is the book itself. So the book must hold only orders
// that could really fill. When a block ends:
//
//   - Every order may fill in the next block, and was signed by a key that may still trade.
//   - An account that traded or moved money has the margin for all its orders on any one
//     side of a market to fill, one after another, as a taker would meet them. An order
//     stays only if that holds with it.
//   - Its reduce-only orders on that side add up to no more than its position.

// backs reports whether a trader has the margin to rest lots of an order beside its others.
//
// The book does not sum what the others lose by their prices. It is at most what they would lose
// at costliestPrice. If that leaves doubt, they are gone through at the end of the block.
func (r *run) backs(t *trader, o *envelope.Order, lots unit.Lots) bool {
	total := t.Resting(o.Market, o.Side).Untied + lots
	if r.backsAt(t, o.Market, o.Side, r.costliestPrice(t, o), total) {
		return true
	}
	t.nearItsMargin = true
	return t.funds.CouldFill(o.Market, o.Side, total, r.draft.MakerCost(o.Market, o.Side, o.Price, lots))
}

// costliestPrice is a price at which o, and each of the trader's open orders on its side, would lose
// at least as much as at its own. The ladder says nothing of approved orders whose turn has yet to come.
func (r *run) costliestPrice(t *trader, o *envelope.Order) unit.Ticks {
	if t.hasApproved {
		return r.draft.BandEdge(o.Market, o.Side)
	}
	best, found := r.book.BestPrice(o.Market, book.LadderOf(o.Side))
	if !found || o.Side.Accepts(o.Price, best) {
		return o.Price
	}
	return best
}

// backsAt reports whether a trader could surely fill lots that rest at that price or at worse ones.
func (r *run) backsAt(t *trader, market unit.Market, side unit.Side, price unit.Ticks, lots unit.Lots) bool {
	return r.funds(t).SurelyBacks(market, side, lots, r.draft.MakerCost(market, side, price, lots))
}

// backsAmply reports whether a trader could surely fill lots, at whatever prices they rest.
func (r *run) backsAmply(t *trader, market unit.Market, side unit.Side, lots unit.Lots) bool {
	return r.backsAt(t, market, side, r.draft.BandEdge(market, side), lots)
}

// noteLeaving is for an order that has just left the book. If it would have reduced a
// position, the orders behind it may have rested on the margin that it would have freed.
func (r *run) noteLeaving(t *trader, o *book.Order) {
	if o.Ladder.Waits() || o.TiedTo != book.NoPosition || r.funds(t) == nil {
		return
	}
	side := tagged(o.Tag).Side
	others := t.Resting(o.Market, side).Untied
	reduces := others > 0 && side.Signed(t.funds.Position(o.Market)) < 0
	if reduces && !r.backsAmply(t, o.Market, side, others) {
		t.nearItsMargin = true
	}
}

// A cut takes lots off a reduce-only order, which keeps its place.
type cut struct {
	order book.Handle
	lots  unit.Lots
}

// A lastChance is an order for which this block is the last.
type lastChance struct {
	trader *trader
	id     unit.ID
}

// noteIfLastBlock is for an order that joins the book. No later block may be able to fill it.
func (r *run) noteIfLastBlock(p *placement) {
	if envelope.Expired(p.order.Expiry, r.height+1, r.time+r.genesis.Rules.BlockInterval) {
		p.trader.noteLastChance(p.id)
	}
}

func (t *trader) noteLastChance(id unit.ID) {
	t.desk.lastChances = append(t.desk.lastChances, lastChance{t, id})
}

// expireLastChances ends the orders for which this block was the last. Left for the next block,
// they would show in the depth when they could no longer fill.
func (r *run) expireLastChances(d *desk) {
	for _, e := range d.lastChances {
		if h := e.trader.Find(e.id); h != 0 {
			r.end(e.trader, h, block.Expired, refusal.None)
		}
	}
}

// tidyAccounts restores those rules, and the limits on open orders, for the accounts that this block has touched.
func (r *run) tidyAccounts() {
	for _, f := range r.draft.Fills() {
		if f.Kind == block.Deleverage {
			r.trader(f.Maker.Account).positionsChanged = true
			r.trader(f.Taker.Account).positionsChanged = true
		}
	}
	r.byShard(func(d *desk) {
		r.expireLastChances(d)
		r.trim(d)
		r.dropUnfillable(d)
	})
	for i := range r.desks { // a cut changes a ladder, which the shards have in common
		for _, c := range r.desks[i].cuts {
			r.book.Cut(c.order, c.lots)
		}
	}
}

func (r *run) dropUnfillable(d *desk) {
	for _, t := range d.roster {
		if t.keysChanged {
			r.dropUnsigned(t)
		}
		if t.mayBePoorer || t.positionsChanged || t.nearItsMargin {
			r.dropUnbacked(t)
		}
		if t.mayBePoorer || t.positionsChanged || t.restedReduceOnly {
			r.fitReduceOnly(t)
		}
		r.watchKeys(t)
	}
}

// dropUnsigned drops the orders whose keys have been revoked or have expired.
func (r *run) dropUnsigned(t *trader) {
	var signers envelope.Signers
	funds := r.funds(t)
	for h := range t.Before(unit.MaxID + 1) {
		t.desk.evidence = r.book.AppendEvidence(t.desk.evidence[:0], h)
		signer := signers.Of(t.desk.evidence)
		if funds == nil || !funds.MayTrade(signer) {
			r.end(t, h, block.Dropped, refusal.KeyNotAllowed)
		}
	}
}

// watchKeys has the book wake an account with open orders when its next key expires.
func (r *run) watchKeys(t *trader) {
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
func (r *run) dropUnbacked(t *trader) {
	var doubtful map[ladderName][]book.Handle
	for market := range t.MarketsUsed() {
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			resting := t.Resting(market, side).Untied
			if resting == 0 {
				continue
			}
			if best, _ := r.book.BestPrice(market, book.LadderOf(side)); r.backsAt(t, market, side, best, resting) {
				continue
			}
			if doubtful == nil {
				doubtful = map[ladderName][]book.Handle{}
			}
			doubtful[ladderName{market, book.LadderOf(side)}] = nil
		}
	}
	if doubtful == nil {
		return
	}
	for h := range t.Before(unit.MaxID + 1) {
		o, _ := r.book.Order(h)
		at := ladderName{o.Market, o.Ladder}
		if orders, inDoubt := doubtful[at]; inDoubt && o.TiedTo == book.NoPosition {
			doubtful[at] = append(orders, h)
		}
	}
	for market := range t.MarketsUsed() {
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			if orders := doubtful[ladderName{market, book.LadderOf(side)}]; len(orders) > 0 {
				r.sweepSide(t, market, side, orders)
			}
		}
	}
}

type ladderName struct {
	market unit.Market
	ladder book.Ladder
}

// sweepSide drops those of a trader's orders that would fail if one taker took them all.
func (r *run) sweepSide(t *trader, market unit.Market, side unit.Side, orders []book.Handle) {
	r.sortByPriority(orders, side)
	sweep := t.funds.Sweep(market, side)
	for _, h := range orders {
		o, _ := r.book.Order(h)
		filled := sweep.Fill(o.Price, o.Left)
		if !filled {
			r.end(t, h, block.Dropped, refusal.InsufficientMargin)
		}
	}
}

// sortByPriority puts orders of one side in the order in which a taker meets them.
// It reads each order once, since an account may have 200,000 and they are scattered in memory.
func (r *run) sortByPriority(orders []book.Handle, side unit.Side) {
	type place struct {
		rank    unit.Lots // lower for a better price
		arrival uint64
		order   book.Handle
	}
	places := make([]place, len(orders))
	for i, h := range orders {
		o, _ := r.book.Order(h)
		places[i] = place{rank: -side.Signed(unit.Lots(o.Price)), arrival: r.book.Arrival(h), order: h}
	}
	slices.SortFunc(places, func(x, y place) int {
		if x.rank != y.rank {
			return cmp.Compare(x.rank, y.rank)
		}
		return cmp.Compare(x.arrival, y.arrival)
	})
	for i := range places {
		orders[i] = places[i].order
	}
}

// fitReduceOnly cuts a trader's resting reduce-only orders down to its positions.
func (r *run) fitReduceOnly(t *trader) {
	for market := range t.MarketsUsed() {
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			resting := t.Resting(market, side).Tied
			if resting == 0 {
				continue
			}
			if held := max(0, -side.Signed(r.funds(t).Position(market))); resting > held {
				r.fitSide(t, market, side, held)
			}
		}
	}
}

// fitSide gives the lots that are held to the orders that would fill first.
func (r *run) fitSide(t *trader, market unit.Market, side unit.Side, held unit.Lots) {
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
			t.desk.cuts = append(t.desk.cuts, cut{h, o.Left - held})
		}
		held -= min(held, o.Left)
	}
}
