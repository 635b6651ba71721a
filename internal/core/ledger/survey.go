package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Every block must find the accounts that are due for liquidation. Nearly all are far from
// it, and valuing them in every block took 4% of a validator's CPU. So a block
// that does value them all notes which could be due within a range of prices, and later
// blocks look only at those for as long as prices stay in that range.

// watchedMove is how far the range reaches on each side of an index: 2%.
const watchedMove unit.Decimal = 20_000

// A watchlist holds every account that is overdue, or could be due while each market's mark
// is in its range. It may hold others too, so validators' lists can differ, and it is no part
// of the ledger's root. The zero watchlist covers no prices.
type watchlist struct {
	ranges    []margin.Range // by market
	addresses []unit.Address // in any order, and perhaps repeated or closed
}

// covers reports whether the list is complete at these markets' marks.
func (w watchlist) covers(markets []market) bool {
	if len(w.ranges) != len(markets) {
		return false
	}
	for i := range markets {
		if !w.ranges[i].Contains(&markets[i].mark) {
			return false
		}
	}
	return true
}

// with adds the accounts that a block has changed. The next survey will drop those that are safe.
func (w watchlist) with(edited []*Trader) watchlist {
	addresses := make([]unit.Address, 0, len(w.addresses)+len(edited))
	addresses = append(addresses, w.addresses...)
	for _, t := range edited {
		addresses = append(addresses, t.address)
	}
	return watchlist{ranges: w.ranges, addresses: addresses}
}

// mayBeDue reports whether any of a's pools could be below maintenance within the ranges.
func (w watchlist) mayBeDue(a *Account) bool {
	cross := a.balance
	for i := range a.positions {
		p := &a.positions[i]
		excess := p.LeastExcess(&w.ranges[p.Market])
		if !p.Isolated {
			cross = cross.Add(excess)
		} else if excess.Negative() {
			return true
		}
	}
	return cross.Negative()
}

// A survey is what a block finds among its parent's accounts, at its own prices.
type survey struct {
	// suspects were due in the last block, or would be in this one if it left them alone.
	// They are in order of address.
	suspects  []addressedAccount
	watchlist watchlist
}

// takeSurvey reads only the parent and the marks, neither of which changes after Open,
// so any goroutine may run it.
func (d *Draft) takeSurvey() survey {
	watched := d.parent.watchlist
	if !watched.covers(d.markets) {
		return d.surveyOf(d.parent.directory, d.rangesAroundIndexes())
	}
	return d.surveyOf(d.parent.directory.only(watched.addresses), watched.ranges)
}

func (d *Draft) surveyOf(candidates directory, ranges []margin.Range) survey {
	s := survey{watchlist: watchlist{ranges: ranges}}
	for i, a := range candidates.accounts {
		if a.overdue == 0 && !s.watchlist.mayBeDue(a) {
			continue
		}
		s.watchlist.addresses = grow.Append(s.watchlist.addresses, candidates.addresses[i])
		if a.overdue > 0 || d.anyDue(a) {
			s.suspects = grow.Append(s.suspects, addressedAccount{candidates.addresses[i], a})
		}
	}
	return s
}

func (d *Draft) rangesAroundIndexes() []margin.Range {
	ranges := make([]margin.Range, len(d.markets))
	for i := range d.markets {
		m := &d.markets[i]
		ranges[i] = margin.RangeAround(m.spec, m.index, m.shareOfIndex(watchedMove), m.mark.Funding)
	}
	return ranges
}
