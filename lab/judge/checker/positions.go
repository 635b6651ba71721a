package checker

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

type position struct {
	market        unit.Market
	size          unit.Lots
	cost, funding unit.Micros
}

// position is the pool's in a market, which may have no size.
func (a *account) position(m unit.Market) position {
	if i, found := a.findPosition(m); found {
		return a.positions[i]
	}
	return position{market: m}
}

func (a *account) setPosition(p position) {
	if i, found := a.findPosition(p.market); found {
		a.positions[i] = p
	} else {
		a.positions = slices.Insert(a.positions, i, p)
	}
}

func (a *account) findPosition(m unit.Market) (int, bool) {
	return slices.BinarySearchFunc(a.positions, m, func(p position, m unit.Market) int { return cmp.Compare(p.market, m) })
}
