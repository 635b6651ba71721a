package match

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A liquidator clears what a move of the index leaves behind: orders beyond the band, and positions below their margin.
type liquidator struct {
	*frame
	forecaster *forecaster
	exits      *exitKeeper
	walker     *walker
}

// dropStranded drops the bids that a fall of the index has left above the band,
// and the asks that a rise has left below it. They cannot trade, and stand in
// front of those that can. Before protocol 4 a block has room for only so many,
// and so the side with the fewest orders is cleared before the next is begun.
func (r *liquidator) dropStranded() {
	var sides []ladderName
	for m := range unit.Market(len(r.genesis.Markets)) {
		for _, s := range []unit.Side{unit.Buy, unit.Sell} {
			if r.stranded(m, s) {
				sides = append(sides, ladderName{m, book.LadderOf(s)})
			}
		}
	}
	if len(sides) == 0 {
		return
	}
	slices.SortStableFunc(sides, func(x, y ladderName) int { return r.book.Count(x.market, x.ladder) - r.book.Count(y.market, y.ladder) })
	room := r.room.stranded
	if r.hasProtocol4() {
		room = math.MaxInt
	}
	isBeyond := func(at ladderName, price unit.Ticks) bool {
		return r.draft.BeyondBand(at.market, unit.Side(at.ladder), price)
	}
	var dropped [shard.Count][]book.Handle
	for _, orders := range r.listFronts(sides, room, isBeyond) {
		for _, o := range orders[:min(len(orders), room)] {
			dropped[o.shard] = grow.Append(dropped[o.shard], o.handle)
		}
		room -= min(len(orders), room)
	}
	r.byShard(func(d *desk) { r.endListed(d, dropped[d.shard], block.Dropped, refusal.OutsideBand) })
}

// liquidate offers the book each position that the ledger says must be closed.
func (r *liquidator) liquidate() {
	end := r.walker.evicted + r.room.evictions
	trades := len(r.draft.Fills())
	r.forecaster.fetchMakersForLiquidations()
	r.draft.Liquidate(func(l *ledger.Liquidation) {
		if r.walker.evicted >= end || r.stranded(l.Market, l.Side.Opposite()) {
			return
		}
		r.walker.walk(liquidation{l}, l.Account, l.Market, l.Side)
		r.walker.applySteps()
		r.exits.settleExits()
		r.trader(l.Account).mayBePoorer = true
	})
	r.notePaidVaults()
	var parties []unit.Address
	for _, f := range r.draft.Fills()[trades:] {
		if f.Kind == block.Deleverage {
			parties = grow.Append(grow.Append(parties, f.Maker.Account), f.Taker.Account)
		}
	}
	r.takeUpParties(parties)
}

// takeUpParties has the desks list the parties to fills that no order was behind. A block can have hundreds of thousands.
func (r *liquidator) takeUpParties(accounts []unit.Address) {
	if len(accounts) == 0 {
		return
	}
	var parties [shard.Count][]unit.Address
	for _, account := range accounts {
		parties[shard.Of(account)] = grow.Append(parties[shard.Of(account)], account)
	}
	r.enlargeCrew(len(accounts))
	r.byShard(func(d *desk) {
		for some := range slices.Chunk(parties[d.shard], dropsAhead) {
			r.book.PrefetchAccounts(some)
			for _, account := range some {
				d.deleveraged = grow.Append(d.deleveraged, r.trader(account))
			}
		}
	})
}

// A liquidation is a taker whose every decision is the ledger's.
type liquidation struct{ *ledger.Liquidation }

func (l liquidation) wants(price unit.Ticks) bool { return l.Side.Accepts(l.Limit, price) && l.Wants() }

func (l liquidation) step() bool { return true }

func (l liquidation) paysForSteps() bool { return false }

// treat knows no crumbs: a liquidation that small orders hold back ends in deleveraging at the index, which costs its pool no more.
func (l liquidation) treat(book.Handle) treatment { return metAsUsual }

func (l liquidation) fill(maker ledger.Order, offered unit.Lots) (unit.Lots, refusal.Code) {
	return l.FillOrder(maker, offered)
}
