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
	var tentative []step // of the walks that the ledger has yet to settle
	var taker unit.Address
	apply := func() {
		r.walker.applySteps()
		r.exits.settleExits()
		if r.needsParty(r.book.Known(taker)) || r.draft.Trader(taker).Equity() == 0 { // as in listDeleveraged
			r.trader(taker).mayBePoorer = true
		}
	}
	r.draft.Liquidate(func(l *ledger.Liquidation) {
		if r.walker.evicted >= end || r.stranded(l.Market, l.Side.Opposite()) {
			return
		}
		r.walker.walk(liquidation{l}, l.Account, l.Market, l.Side)
		if taker = l.Account; l.IsTentative {
			tentative = append(tentative, r.walker.steps...)
			r.walker.protector.noteTentative(r.walker.steps)
		} else {
			apply()
		}
	}, func(stand bool) {
		if stand && len(tentative) > 0 { // All at once, since a fill in one market can pull its maker's quotes from another.
			r.walker.steps = append(r.walker.steps[:0], tentative...)
			apply()
		}
		tentative, r.walker.protector.tentative = tentative[:0], nil
	})
	r.notePaidVaults()
	if forced := len(r.draft.OpeningFills()) + len(r.draft.Fills()) - trades; forced > 0 {
		r.enlargeCrew(forced)
		r.byShard(r.listDeleveraged)
	}
}

// needsParty reports whether a block must take up a party to a forced fill, given its account in the book or nil. Before
// protocol 4 it takes up all: that clears a deadline for keys which has outlived its account's orders, and so reaches the digest.
func (r *liquidator) needsParty(a *book.Account) bool {
	return !r.hasProtocol4() || a != nil && a.OpenCount() > 0
}

// takeUpOpeningParties takes up the parties to the block's opening fills that it needs.
func (r *liquidator) takeUpOpeningParties() {
	if fills := len(r.draft.OpeningFills()); fills > 0 {
		r.enlargeCrew(fills)
		r.byShard(func(d *desk) {
			r.takeUpParties(d, func(a *book.Account, _ unit.Address, _ bool) bool { return r.needsParty(a) })
		})
	}
}

// listDeleveraged lists a desk's parties to the fills that no order was behind. In protocol 4 it passes
// over one that has no order, unless it is to be disarmed, and most are such.
func (r *liquidator) listDeleveraged(d *desk) {
	d.deleveraged = r.takeUpParties(d, func(a *book.Account, address unit.Address, mayBeEmptied bool) bool {
		return r.needsParty(a) || mayBeEmptied && r.book.HasNotes(address)
	})
}

// takeUpParties takes up, with their funds, some of a desk's parties to such fills. A block can have hundreds of thousands.
// It gives isWanted what book.Known and ledger.ForcedParties do.
func (r *liquidator) takeUpParties(d *desk, isWanted func(*book.Account, unit.Address, bool) bool) (traders []*trader) {
	accounts, mayBeEmptied := make([]unit.Address, 0, dropsAhead), make([]bool, 0, dropsAhead)
	takeUpSome := func() {
		d.accounts = r.book.AppendKnown(d.accounts[:0], accounts)
		first, unfunded := len(traders), accounts[:0]
		for i, account := range accounts {
			if isWanted(d.accounts[i], account, mayBeEmptied[i]) {
				t := r.trader(account)
				if traders = grow.Append(traders, t); t.funds == nil {
					unfunded = append(unfunded, account)
				}
			}
		}
		r.draft.PrefetchAccounts(unfunded)
		for _, t := range traders[first:] {
			r.funds(t)
		}
		accounts, mayBeEmptied = accounts[:0], mayBeEmptied[:0]
	}
	for account, isEmptied := range r.draft.ForcedParties(d.shard) {
		if accounts, mayBeEmptied = append(accounts, account), append(mayBeEmptied, isEmptied); len(accounts) == dropsAhead {
			takeUpSome()
		}
	}
	takeUpSome()
	return traders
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
