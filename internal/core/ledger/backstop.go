package ledger

// The backstop is an account that a decree has named, and that has agreed to it. It takes over the positions that would otherwise
// be deleveraged, and then sells them to the book. So it lends the book time, which is all that a crash is short of.
//
// It never pays a deficit. Anyone can arrange a bankruptcy, and would collect that from its depositors.
// So the most that can be pushed onto it is a position, up to its cap, at a price no worse than the index.

import (
	"iter"
	"slices"
	"sort"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type backstop struct {
	*Trader
	terms *genesis.Backstop
}

// backstop reports false if there is none, or its account has not agreed.
func (d *Draft) backstop() (b backstop, isActive bool) {
	if b.terms = d.genesis.Backstop; b.terms != nil {
		b.Trader = d.Trader(b.terms.Account)
	}
	return b, b.Trader != nil && b.MayTrade(genesis.BackstopKey)
}

// roomFor is how many of the lots that another closes on some side the backstop may take. It always takes those that reduce
// its own position. Any beyond those must leave it within its cap, and within the share of its equity that may be margin.
func (b backstop) roomFor(s *stake, closing unit.Side, lots unit.Lots) unit.Lots {
	if s.position.Isolated || s.market.spec.IsSettled() { // closeSettled needs each holder to be on the side that it had in the parent.
		return 0
	}
	held := -closing.Signed(s.position.Size) // negative if the lots would reduce it
	if lots <= -held {
		return lots
	}
	reducing := max(-held, 0)
	if b.vault != nil && b.checkVault(wide.Zero, false) != refusal.None {
		return reducing
	}
	mark := &s.market.mark
	marginLeft := wide.Floor(b.cross.Equity, wide.Of(b.terms.MarginShare), margin.Million).Sub(s.rest.cross.Initial)
	canMargin := func(taken unit.Lots) bool {
		after := margin.Position{Leverage: s.position.Leverage, Size: -closing.Signed(held + taken)}
		return !marginLeft.Less(after.Health(mark).Initial)
	}
	most := min(lots, unit.Lots(b.terms.CapIn(s.position.Market)/mark.Value)-held)
	switch {
	case most <= reducing || !canMargin(reducing+1):
		return reducing
	case canMargin(most):
		return most
	}
	return reducing + unit.Lots(sort.Search(int(most-reducing), func(i int) bool { return !canMargin(reducing + unit.Lots(i) + 1) }))
}

// takeOver gives the backstop what it has room for of the lots that a due pool must close.
func (b backstop) takeOver(p pool, position *margin.Position, lots unit.Lots) {
	d, side := b.draft, position.ClosingSide()
	maker := b.stake(position.Market)
	if lots = b.roomFor(&maker, side, lots); lots == 0 {
		return
	}
	taker := p.trader.stake(position.Market)
	m := taker.market
	charge := wide.Product(lots, d.liquidationFee(m))

	// Its part of the fee is paid as a better price. To clients a negative fee in such a fill would be a haircut.
	tickOfAll := wide.Product(lots, m.spec.StepValue())
	earned := wide.Floor(wide.Min(charge, taker.spareEquity()), wide.Of(b.terms.FeeShare), margin.Million)
	discount := min(unit.Ticks(wide.Floor(earned, wide.Of[int64](1), tickOfAll).Int64()), m.band, m.maxPrice-m.index)
	price := m.index + unit.Ticks(side.Signed(unit.Lots(discount)))

	fee := taker.close(lots, price, charge.Sub(tickOfAll.Mul(int64(discount))))
	maker.trade(-side.Signed(lots), price)
	taker.store()
	maker.store()
	d.collectCharge(m, fee)
	d.recordDeleveraging(position.Market, side, lots, price,
		block.Party{Account: p.address, Fee: fee.Micros()}, block.Party{Account: b.address})
}

// takeOverInsured makes the backstop the maker of the planned fills that haircut nobody, if it has room for them.
// Their planned makers keep their lots, on which nothing else in the plan depends.
func (g *handing) takeOverInsured() {
	terms := g.genesis.Backstop
	isParty := func(h *handover) bool { return h.taker == terms.Account || h.maker == terms.Account }
	if terms == nil || g.settling() || slices.ContainsFunc(g.list, isParty) {
		return
	}
	b, isActive := g.backstop()
	for i := 0; isActive && i < len(g.list); i++ {
		h := g.list[i]
		if h.haircut != wide.Zero {
			continue
		}
		maker, side := b.stake(h.market), g.markets[h.market].losersClose()
		if g.isTakenOver[i] = b.roomFor(&maker, side, h.lots) == h.lots; g.isTakenOver[i] {
			maker.trade(-side.Signed(h.lots), maker.market.index)
			maker.store()
			g.fills[i].Maker.Account, g.moves[i].maker = b.address, g.takeMove(&b.address)
		}
	}
	if isActive {
		b.account() // which later only reads
	}
}

// workOff offers the backstop's positions to the book, in the room that the block's other liquidations have left.
func (d *Draft) workOff(sweep func(*Liquidation), end int) {
	b, isActive := d.backstop()
	if !isActive || b.wasOffered { // A voter could not tell apart two offers of one position.
		return
	}
	for position, fills := range b.shareOut(func() int { return end - len(d.body.Matches) }) {
		l := &Liquidation{
			Account: b.address, Market: position.Market, Side: position.ClosingSide(),
			trader: b.Trader, end: len(d.body.Matches) + fills, worksOff: b.terms,
		}
		if l.setLimit(); l.Wants() {
			sweep(l)
		}
	}
}

// shareOut yields each position with its part of the room that is left, which goes by maintenance margin.
// So the backstop sells in all its markets at once, and the thin ones are not left until last.
func (b backstop) shareOut(room func() int) iter.Seq2[*margin.Position, int] {
	return func(yield func(*margin.Position, int) bool) {
		positions := pool{poolID{address: b.address}, b.Trader}.liquidable(nil)
		weight := func(p *margin.Position) wide.Int { return b.draft.markets[p.Market].mark.MaintenanceOf(p.Lots()) }
		var left wide.Int
		for i := range positions {
			left = left.Add(weight(&positions[i]))
		}
		for i := range positions {
			own := weight(&positions[i])
			if !yield(&positions[i], int(wide.Ceil(wide.Of(int64(room())), own, left).Int64())) {
				return
			}
			left = left.Sub(own)
		}
	}
}

// appendWorkOffers adds those that the backstop is likely to make, up to about so many in all. It splits each position
// as if it were held by the pools that would take as many fills.
func (d *Draft) appendWorkOffers(offers []Offer, most int) []Offer {
	b, isActive := d.backstop()
	if !isActive || len(offers) >= most {
		return offers
	}
	for position, parts := range b.shareOut(func() int { return max(most-len(offers), 0) }) {
		for range min(unit.Lots(parts), position.Lots()) {
			offers = append(offers, Offer{position.Market, position.ClosingSide(), max(position.Lots()/unit.Lots(parts), 1)})
		}
	}
	return offers
}
