package checker

// This file is "What a leader can take" of docs/trading/vaults.md. Each check allows a little more than the ledger, whose roundings it does not repeat.

import (
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const oneDay = 24 * 3600 * unit.Second

// checkCostLimit follows a fill of a vault's order. It allows for the highest equity that the vault has had.
func (l *accounts) checkCostLimit(h unit.Height, v *vault, before, after standing) {
	v.highest, v.costs = max(v.highest, before.equity), max(0, v.costs+before.equity-after.equity)
	limit := scaled(shareOf(v.highest, v.CostLimit), oneDay+l.time-v.opened, oneDay)
	l.expect(Margin, v.costs <= limit, h, "fills have cost the vault %v %v, and its limit is %v", v.address, v.costs, limit)
}

// A priceFloor is the least that a share's price could fall to, as it was set at some time.
type priceFloor struct {
	price float64
	since unit.Time
}

func (v *vault) price(equity unit.Micros) float64 {
	price, _ := new(big.Float).Quo(new(big.Float).SetInt64(int64(equity)), new(big.Float).SetInt(v.shares)).Float64()
	return price
}

func (v *vault) floorAt(now unit.Time) (floor float64) {
	for _, f := range v.floors {
		floor = max(floor, f.price*(1-float64(v.LossLimit)/unit.Million*float64(now-f.since)/float64(oneDay)))
	}
	return floor
}

// raiseFloors ends a block. The floor of each vault that has had a fill follows its price up.
func (l *accounts) raiseFloors(fills []block.Fill) {
	for _, v := range l.vaults {
		isParty := func(f block.Fill) bool { return f.Maker.Account == v.address || f.Taker.Account == v.address }
		if v.opened != l.time && !slices.ContainsFunc(fills, isParty) {
			continue
		}
		if price := v.price(l.standing(v.account).equity) * (1 - float64(v.LossLimit)/unit.Million); price > v.floorAt(l.time) {
			v.floors = append(v.floors, priceFloor{price, l.time})
		}
	}
}

// checkLossLimit follows a fill of a vault's order.
func (l *accounts) checkLossLimit(h unit.Height, v *vault, after standing, reduced bool) {
	const rounding = 1e-9
	price, floor := v.price(after.equity), v.floorAt(l.time)
	isBelow := price < floor*(1-rounding)
	l.expect(Margin, reduced || !isBelow, h, "the vault %v added to a position with a share at %g, and its floor is %g", v.address, price, floor)
	if isBelow {
		l.Effects[ReducedBelowFloor]++
	}
}
