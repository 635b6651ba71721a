package ideal

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// An account's equity is its cash plus the signed value of its positions.
type account struct {
	cash       workload.Micros
	positions  []workload.Position // none of size 0
	liquidated bool
	wallet     bool
}

func newAccount(start workload.Account) account {
	a := account{cash: start.Collateral, wallet: start.Wallet}
	for _, p := range start.Positions {
		a.trade(p.Market, p.Size, workload.StartPrice)
	}
	return a
}

func value(size workload.Lots, price workload.Micros) workload.Micros {
	return workload.Micros(size) * (price / workload.LotsPerContract)
}

func notional(p workload.Position, prices []workload.Micros) workload.Micros {
	return value(max(p.Size, -p.Size), prices[p.Market-1])
}

func (a *account) find(market int) int {
	return slices.IndexFunc(a.positions, func(p workload.Position) bool { return p.Market == market })
}

func (a *account) trade(market int, change workload.Lots, price workload.Micros) {
	a.cash -= value(change, price)
	switch i := a.find(market); {
	case i < 0:
		a.positions = append(a.positions, workload.Position{Market: market, Size: change})
	case a.positions[i].Size == -change:
		a.positions = slices.Delete(a.positions, i, i+1)
	default:
		a.positions[i].Size += change
	}
}

// closable is how much the account can trade on one side without adding risk.
func (a *account) closable(market int, side workload.Side) workload.Lots {
	i := a.find(market)
	if i < 0 {
		return 0
	}
	return max(0, -side.Signed(a.positions[i].Size))
}

// spare is the account's equity beyond the given share of its notional.
func (a *account) spare(prices []workload.Micros, margin float64) workload.Micros {
	equity, total := a.cash, workload.Micros(0)
	for _, p := range a.positions {
		equity += value(p.Size, prices[p.Market-1])
		total += notional(p, prices)
	}
	return equity - workload.Micros(margin*float64(total))
}

func (a *account) largest(prices []workload.Micros) workload.Position {
	return slices.MaxFunc(a.positions, func(p, q workload.Position) int {
		return cmp.Compare(notional(p, prices), notional(q, prices))
	})
}
