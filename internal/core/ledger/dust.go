package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Only its owner can close an account that has any money, and until then it is in every validator's memory. So no fill may
// pass the last of its money to another trader, or one deposit could leave a trail of accounts behind it.
// That money goes only in fees, in a move of the prices, or in the payment that closes the account.

// aboveDust is how much of its equity the account of s may lose by a fill's price.
func (s *stake) aboveDust() wide.Int {
	return s.equity().Sub(wide.Of(s.trader.draft.rules.DustBelow()))
}

// givesAwayItsLast reports whether the fill that has just been tried on s, with that slippage and fee, must be refused for that reason.
func (s *stake) givesAwayItsLast(slippage unit.Ticks, fee wide.Int) bool {
	return slippage > 0 && s.aboveDust().Add(fee).Negative()
}

// listEmptied has the first block of each day close the accounts that such a move has left with nothing.
// While the exchange is settling, one may yet have an advance.
func (d *Draft) listEmptied() {
	if !d.enters(day) || d.settling() {
		return
	}
	for address := range d.parent.directory.scan(isEmpty) {
		if len(d.emptied) >= maxPruned {
			return
		}
		d.emptied = append(d.emptied, d.Trader(address))
	}
}

// dust reports whether t has too little to keep keys or settings. They can make an account thirty times its size.
func (t *Trader) dust() bool { return t.draft.isDust(t.equity()) }

func (d *Draft) isDust(equity wide.Int) bool { return equity.Micros() < d.rules.DustBelow() }

// stripDust takes from the accounts that this block's fills have left as dust
// their keys, their names for subaccounts, and their settings in markets where they hold nothing.
func (d *Draft) stripDust(parties []*Trader) {
	for i, t := range parties {
		if prefetchTraders(parties[i:], itself); !t.dust() {
			continue
		}
		if t.HasKeys() && !t.walletsServeSubaccounts() {
			d.setWallets(t, nil)
		}
		if t.account().hasSettings() {
			t.edit().dropSettings()
		}
	}
}

func isClosed(p margin.Position) bool { return p.Size == 0 }

func (a *Account) hasSettings() bool {
	return a.subaccounts != nil || slices.ContainsFunc(a.positions, isClosed)
}

// dropSettings leaves the old list of positions as it is.
func (a *Account) dropSettings() {
	a.subaccounts = nil
	a.setPositions(append([]margin.Position(nil), slices.DeleteFunc(slices.Clone(a.positions), isClosed)...)) // to give the room back
}
