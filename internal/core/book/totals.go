package book

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Totals is what one account has resting on one side of one market.
type Totals struct {
	Untied unit.Lots // in orders that are tied to no position
	Tied   unit.Lots // in the others
}

// marketTotals has an account's Totals in the markets where it has had orders. Most accounts use few of many markets.
type marketTotals struct {
	sides [][2]Totals                     // in order of market
	used  [genesis.MaxMarkets / 64]uint64 // a bit for each of those markets
}

// find returns where a market's totals are or belong. Every order asks, so it counts bits and does not search.
func (t *marketTotals) find(market unit.Market) (i int, found bool) {
	word, bit := int(market/64), uint64(1)<<(market%64)
	if word >= len(t.used) {
		return 0, false
	}
	for _, earlier := range t.used[:word] {
		i += bits.OnesCount64(earlier)
	}
	return i + bits.OnesCount64(t.used[word]&(bit-1)), t.used[word]&bit != 0
}

// Resting sums the account's orders on one side of a market. Those that wait are not in it.
func (a *Account) Resting(market unit.Market, side unit.Side) Totals {
	if i, found := a.totals.find(market); found {
		return a.totals.sides[i][side]
	}
	return Totals{}
}

// MarketsUsed yields, in order, some markets that include all in which the account has orders resting.
func (a *Account) MarketsUsed() iter.Seq[unit.Market] {
	return func(yield func(unit.Market) bool) {
		for word, set := range a.totals.used {
			for ; set != 0; set &= set - 1 {
				if !yield(unit.Market(64*word + bits.TrailingZeros64(set))) {
					return
				}
			}
		}
	}
}

// tally adds lots of an order to its account's totals. It reads only the fields that
// never change, since an undo restores sizes on other goroutines.
func (a *Account) tally(rec *record, lots unit.Lots) {
	if rec.Ladder.Waits() {
		return
	}
	i, found := a.totals.find(rec.Market)
	if !found {
		a.totals.sides = slices.Insert(a.totals.sides, i, [2]Totals{})
		a.totals.used[rec.Market/64] |= 1 << (rec.Market % 64)
	}
	if totals := &a.totals.sides[i][unit.Side(rec.Ladder)]; rec.TiedTo == NoPosition {
		totals.Untied += lots
	} else {
		totals.Tied += lots
	}
}
