package book

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/marketset"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Totals is what one account has resting on one side of one market.
type Totals struct {
	Untied unit.Lots // in orders that are tied to no position
	Tied   unit.Lots // in the others
}

// marketTotals has an account's Totals in the markets where it has had orders. Most accounts use few of many markets.
type marketTotals struct {
	sides [][2]Totals // in order of market
	used  marketset.Set
}

// Resting sums the account's orders on one side of a market. Those that wait are not in it.
func (a *Account) Resting(market unit.Market, side unit.Side) Totals {
	if sides := a.totalIn(market); sides != nil {
		return sides[side]
	}
	return Totals{}
}

// totalIn returns nil if the account has had no order in that market.
func (a *Account) totalIn(market unit.Market) *[2]Totals {
	if i, found := a.totals.used.Find(market); found {
		return &a.totals.sides[i]
	}
	return nil
}

// MarketsUsed yields, in order, some markets that include all in which the account has orders resting, with the Totals of each side.
func (a *Account) MarketsUsed() iter.Seq2[unit.Market, *[2]Totals] {
	return func(yield func(unit.Market, *[2]Totals) bool) {
		for i, market := range a.totals.used.All {
			if !yield(market, &a.totals.sides[i]) {
				return
			}
		}
	}
}

// tally adds lots of an order to its account's totals.
func (a *Account) tally(rec *record, lots unit.Lots) {
	if rec.Ladder.Waits() {
		return
	}
	i, found := a.totals.used.Find(rec.Market)
	if !found {
		a.totals.sides = slices.Insert(a.totals.sides, i, [2]Totals{})
		a.totals.used.Add(rec.Market)
	}
	if totals := &a.totals.sides[i][unit.Side(rec.Ladder)]; rec.TiedTo == NoPosition {
		totals.Untied += lots
	} else {
		totals.Tied += lots
	}
}
