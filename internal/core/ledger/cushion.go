package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
)

// An account that has lately traded has no alarms, so every survey would value it. But nearly all are far from being due, and
// prices seldom move far. So the watchlist has a floor a little below each margin.Worth. An account that would not be due
// even at all those floors is cushioned, and needs no valuing until it changes or some Worth falls through its floor.

const (
	// A floor is set below its Worth by this part of a lot's value.
	cushionPart = 200
	// flooredClasses cover the positions of under 2^32 lots. An account with a larger one is never cushioned.
	flooredClasses = 32
)

// floors are by market and margin.Class. They never change.
type floors [][flooredClasses]wide.Int

func floorsBelow(markets []market) floors {
	f := make(floors, len(markets))
	for i := range f {
		mark := &markets[i].mark
		for class := range f[i] {
			f[i][class] = mark.Worth(margin.Class(class)).Sub(wide.Of(mark.Value / cushionPart))
		}
	}
	return f
}

// hold reports whether every Worth of the markets has a floor, and is not below it.
func (f floors) hold(markets []market) bool {
	if len(f) != len(markets) {
		return false
	}
	for i := range f {
		for class := range f[i] {
			if markets[i].mark.Worth(margin.Class(class)).Less(f[i][class]) {
				return false
			}
		}
	}
	return true
}

// cushion reports whether none of an account's pools can be due while the floors hold.
func (f floors) cushion(a *Account) bool {
	cross := a.balance
	for i := range a.positions {
		p := &a.positions[i]
		least := p.Fixed()
		if p.Size != 0 {
			class := p.Class()
			if class >= flooredClasses {
				return false
			}
			least = least.Add(f[p.Market][class].Mul(int64(p.Lots())))
		}
		if !p.Isolated {
			cross = cross.Add(least)
		} else if least.Negative() {
			return false
		}
	}
	return !cross.Negative()
}
