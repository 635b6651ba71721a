package ledger

// This file ends a market that a decree has settled.
//
// Its index moves to the decree's price and stays there. That is a move like any other, so whoever it bankrupts
// is dealt with first. Every pool is then solvent, and closing a position at the index changes nobody's equity.
// So a position that waits for its turn needs no margin: see market.isRiskless.

import (
	"cmp"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MaxClosingFills bounds the fills with which one block closes the positions of settled markets. Each closes at least one.
const MaxClosingFills = 4096

// WithClosingShare is WithSettlementShare for MaxClosingFills.
func (s *State) WithClosingShare(fills int) *State {
	changed := *s
	changed.testedClosings = fills
	return &changed
}

// awaitsSettlement reports whether a decree has fixed a price for market i that is not yet its index. Such a market
// counts as stale, since whoever knows its next price could open a sure winner against a sure bankrupt, or withdraw ahead of a loss.
func (h *head) awaitsSettlement(i int) bool {
	return h.charters.Newest().Markets[i].IsSettled() && !h.markets[i].spec.IsSettled()
}

// fixIndex is for a settled market, which pays no more funding.
func (m *market) fixIndex() {
	m.opened, m.stale = true, false
	m.funding = funding{total: m.funding.total}
	m.setIndex(m.spec.Settlement)
}

// closeSettled closes longs against shorts, both in the order of their addresses, with no fee.
func (d *Draft) closeSettled() {
	room := min(cmp.Or(d.testedClosings, MaxClosingFills), block.MaxMatches-len(d.body.Matches))
	for i := range d.markets {
		if m := &d.markets[i]; m.spec.IsSettled() && m.openInterest > 0 && room > 0 {
			room -= d.closePositions(unit.Market(i), room)
		}
	}
	d.openingFills = len(d.fills)
}

// closePositions makes at most so many fills, and returns how many.
func (d *Draft) closePositions(id unit.Market, most int) (fills int) {
	longs, shorts := d.firstHolders(id, most)
	for ; fills < most && len(longs) > 0 && len(shorts) > 0; fills++ {
		long, short := longs[0].stake(id), shorts[0].stake(id)
		lots := min(long.position.Lots(), short.position.Lots())
		for _, s := range []*stake{&long, &short} {
			s.close(lots, s.market.index, wide.Zero)
			s.store()
		}
		d.recordDeleveraging(id, unit.Sell, lots, long.market.index, block.Party{Account: longs[0].address}, block.Party{Account: shorts[0].address})
		if long.position.Size == 0 {
			longs = longs[1:]
		}
		if short.position.Size == 0 {
			shorts = shorts[1:]
		}
	}
	return fills
}

// firstHolders lists up to so many on each side of a market. No position in it has grown since the parent.
func (d *Draft) firstHolders(id unit.Market, most int) (longs, shorts []*Trader) {
	for address, a := range d.parent.directory.scan(holds(id)) {
		list := &longs
		i, holds := a.find(id)
		if !holds || a.positions[i].Size == 0 {
			continue
		}
		if a.positions[i].Size < 0 {
			list = &shorts
		}
		if len(*list) < most {
			if t := d.Trader(address); t.Position(id) != 0 {
				*list = append(*list, t)
			}
		} else if len(longs) == len(shorts) {
			break
		}
	}
	return longs, shorts
}
