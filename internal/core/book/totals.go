package book

import "github.com/halyard-exchange/halyard/protocol/unit"

// Totals is what one account has resting on one side of one market.
type Totals struct {
	Untied unit.Lots // in orders that are tied to no position
	Tied   unit.Lots // in the others
}

func sideIndex(market unit.Market, side unit.Side) int { return 2*int(market) + int(side) }

// Resting sums the account's orders on one side of a market. Those that wait are not in it.
func (a *Account) Resting(market unit.Market, side unit.Side) Totals {
	if i := sideIndex(market, side); i < len(a.totals) {
		return a.totals[i]
	}
	return Totals{}
}

// MarketsUsed is above the number of any market in which the account has orders resting.
func (a *Account) MarketsUsed() unit.Market { return unit.Market((len(a.totals) + 1) / 2) }

// tally adds lots of an order to its account's totals. It reads only the fields that
// never change, since an undo restores sizes on other goroutines.
func (a *Account) tally(rec *record, lots unit.Lots) {
	if rec.Ladder.Waits() {
		return
	}
	i := sideIndex(rec.Market, unit.Side(rec.Ladder))
	if missing := i + 1 - len(a.totals); missing > 0 {
		a.totals = append(a.totals, make([]Totals, missing)...)
	}
	if rec.TiedTo == NoPosition {
		a.totals[i].Untied += lots
	} else {
		a.totals[i].Tied += lots
	}
}
