package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// dropStranded drops the bids that a fall of the index has left above the band,
// and the asks that a rise has left below it. They cannot trade, and stand in
// front of those that can. The side with the fewest orders is cleared before the
// next is begun: if they took turns, none would reopen for several blocks.
func (r *run) dropStranded() {
	type side struct {
		market unit.Market
		side   unit.Side
		orders int
	}
	var sides []side
	for m := range unit.Market(len(r.genesis.Markets)) {
		for _, s := range []unit.Side{unit.Buy, unit.Sell} {
			if r.stranded(m, s) {
				sides = append(sides, side{m, s, r.book.Count(m, book.LadderOf(s))})
			}
		}
	}
	slices.SortStableFunc(sides, func(x, y side) int { return x.orders - y.orders })
	var drops [shard.Count][]drop
	room := r.room.stranded
	for _, s := range sides {
		for h := range r.book.Orders(s.market, book.LadderOf(s.side)) {
			o, owner := r.book.Order(h)
			if room == 0 || !r.draft.BeyondBand(s.market, s.side, o.Price) {
				break
			}
			i := shard.Of(owner.Address())
			drops[i], room = grow.Append(drops[i], drop{r.trader(owner.Address()), h, o.ID}), room-1
		}
	}
	if len(sides) > 0 {
		r.book.ByShard(func(i int) { r.endAll(&r.desks[i], drops[i], block.Dropped, refusal.OutsideBand) })
	}
}

// stranded reports whether the best order on one side of a market is beyond the band.
func (r *run) stranded(market unit.Market, side unit.Side) bool {
	price, ok := r.book.BestPrice(market, book.LadderOf(side))
	return ok && r.draft.BeyondBand(market, side, price)
}

// liquidate offers the book each position that the ledger says must be closed.
func (r *run) liquidate() {
	end := r.evicted + r.room.evictions
	r.draft.Liquidate(func(l *ledger.Liquidation) {
		if r.evicted >= end || r.stranded(l.Market, l.Side.Opposite()) {
			return
		}
		r.walk(liquidation{l}, l.Account, l.Market, l.Side)
		r.applySteps()
		r.settleExits()
		r.trader(l.Account).mayBePoorer = true
	})
}

// A liquidation is a taker whose every decision is the ledger's.
type liquidation struct{ *ledger.Liquidation }

func (l liquidation) wants(price unit.Ticks) bool { return l.Side.Accepts(l.Limit, price) && l.Wants() }

func (l liquidation) step() bool { return true }

func (l liquidation) paysForSteps() bool { return false }

// treat knows no crumbs: a liquidation that small orders hold back ends in deleveraging at the index, which costs its pool no more.
func (l liquidation) treat(book.Handle) treatment { return metAsUsual }

func (l liquidation) fill(maker *envelope.Excerpt, offered unit.Lots) (unit.Lots, refusal.Code) {
	return l.Fill(maker, offered)
}

// trim drops the newest orders of accounts that have paid or traded away the
// equity behind them. Otherwise one deposit, passed from account to account,
// could fill the book.
func (r *run) trim(d *desk) {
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
func (r *run) excessOrders(t *trader) int {
	if r.funds(t) == nil {
		return r.placesOf(t)
	}
	return r.placesOf(t) - t.funds.MaxOpenOrders()
}

// disarmIfEmptied takes the dead-man switch from an account that has paid or traded all its equity away.
// Otherwise one deposit, passed from account to account, could leave a switch in each.
func (r *run) disarmIfEmptied(t *trader) {
	if t.mayBePoorer && r.funds(t) != nil && t.funds.Equity() == 0 {
		r.book.SetDeadline(t.Account, book.DeadMan, 0)
	}
}

// mostExpendable lists a trader's newest open orders, enough to free so many places, in order of ID. It takes one that waits for a
// trigger or for its entry only when no other is left, since a stranger's fill of one lot can bring a trim about.
func (r *run) mostExpendable(t *trader, places int) []drop {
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
