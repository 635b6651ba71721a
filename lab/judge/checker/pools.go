package checker

// This file is "Leverage and isolated margin" of docs/trading/margin.md.
//
// The models treat each pool as an account of its own, so liquidation and bankruptcy need not know
// which kind they have. An isolated pool points to its cross pool, which holds all that belongs to
// the account as a whole.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A setting is what an account has chosen for one market.
type setting struct {
	leverage uint16
	isolated bool
}

// pool is the one that holds an account's position in a market.
func (l *accounts) pool(address unit.Address, m unit.Market) *account {
	cross := l.account(address)
	if !cross.settings[m].isolated {
		return cross
	}
	if cross.isolated[m] == nil {
		if cross.isolated == nil {
			cross.isolated = map[unit.Market]*account{}
		}
		cross.isolated[m] = &account{address: address, cross: cross}
		l.all = append(l.all, cross.isolated[m])
	}
	return cross.isolated[m]
}

// leverage is what the pool's account has set in a market, or 0.
func (a *account) leverage(m unit.Market) uint16 {
	if a.cross != nil {
		return a.cross.settings[m].leverage
	}
	return a.settings[m].leverage
}

// totalEquity is that of all the pools of the account whose cross pool is a.
func (l *accounts) totalEquity(a *account) unit.Micros {
	equity := l.standing(a).equity
	for _, pool := range a.isolated {
		equity += l.standing(pool).equity
	}
	return equity
}

// collateral is totalEquity without the pools that are bankrupt, and wait for their turn.
func (l *accounts) collateral(a *account) unit.Micros {
	sum := max(0, l.standing(a).equity)
	for _, pool := range a.isolated {
		sum += max(0, l.standing(pool).equity)
	}
	return sum
}

// held is the size of the position that the account whose cross pool is a has in a market.
func (a *account) held(m unit.Market) unit.Lots {
	if pool := a.isolated[m]; pool != nil {
		return a.position(m).size + pool.position(m).size
	}
	return a.position(m).size
}

func (s standing) withdrawable() unit.Micros { return max(0, s.equity-s.initial-max(0, s.unrealised)) }

// staleValue is that of a pool's positions in stale markets.
func (l *accounts) staleValue(pool *account) (value unit.Micros) {
	for _, p := range pool.positions {
		if m := &l.markets[p.market]; m.stale {
			value += unit.Micros(abs(p.size)) * m.lot
		}
	}
	return value
}

// mayPay reports whether an amount may leave a pool: it must be free, at prices that are fresh.
func (l *accounts) mayPay(pool *account, amount unit.Micros) bool {
	for _, p := range pool.positions {
		if p.size != 0 && l.markets[p.market].stale {
			return false
		}
	}
	return amount <= l.standing(pool).withdrawable()
}

func (l *accounts) setLeverage(h unit.Height, a *account, action *envelope.AccountAction) {
	m := action.Market
	if !l.expect(Margin, int(m) < len(l.markets), h, "%v set a leverage in market %d", a.address, m) {
		return
	}
	keepsPool := a.held(m) == 0 || a.settings[m].isolated == action.Isolated
	if !l.expect(Isolated, keepsPool, h, "%v changed the isolation of an open position in market %d", a.address, m) {
		return
	}
	before := l.standing(l.pool(a.address, m))
	if a.settings == nil {
		a.settings = map[unit.Market]setting{}
	}
	a.settings[m] = setting{action.Leverage, action.Isolated}
	after := l.standing(l.pool(a.address, m))
	lacking := after.initial - after.equity
	if action.Isolated && after.initial > before.initial && lacking > 0 && l.charters.ProtocolAt(h) >= genesis.Protocol4 {
		l.moveMargin(h, a, &envelope.AccountAction{Market: m, Amount: lacking})
		after = l.standing(l.pool(a.address, m))
	}

	allowed := unit.Decimal(action.Leverage)*l.markets[m].InitialMargin <= unit.Million
	backed := after.initial <= before.initial || after.equity >= after.initial
	l.expect(Margin, allowed && backed, h, "%v set a leverage of %d in market %d, and stands as %+v",
		a.address, action.Leverage, m, after)
}

func (l *accounts) moveMargin(h unit.Height, a *account, action *envelope.AccountAction) {
	m := action.Market
	isOpen := int(m) < len(l.markets) && a.settings[m].isolated && a.held(m) != 0
	if !l.expect(Isolated, isOpen, h, "%v moved margin in market %d, where it has no isolated position", a.address, m) {
		return
	}
	pool := l.pool(a.address, m)
	source := a
	if action.Amount < 0 {
		source = pool
	}
	l.expect(Margin, l.mayPay(source, abs(action.Amount)), h,
		"%v moved %v of margin in market %d from a pool that stood as %+v",
		a.address, action.Amount, m, l.standing(source))
	a.balance -= action.Amount
	pool.balance += action.Amount
	l.Effects[MarginMoved]++
}

// fundNewLots moves into an isolated pool the margin for the lots that a fill has just opened. The
// pool stood as before, with a position of held lots. It gets nothing toward the losses on those.
func (l *accounts) fundNewLots(h unit.Height, pool *account, before standing, held, change unit.Lots) {
	after := l.standing(pool)
	lacking := after.initial - after.equity
	if turnsRound := held != 0 && (held > 0) != (change > 0); turnsRound {
		costOfClosing := -scaled(after.equity-before.equity, abs(held), abs(change))
		l.expect(Isolated, costOfClosing <= before.equity, h,
			"%v turned an isolated position round at a cost of %v, with %v in it",
			pool.address, costOfClosing, before.equity)
	} else {
		lacking -= max(0, before.initial-before.equity)
		l.expect(Isolated, !before.due(), h, "%v added to an isolated position that was due: %+v", pool.address, before)
	}
	draw := max(0, lacking)
	l.expect(Margin, draw <= l.standing(pool.cross).withdrawable(), h,
		"%v drew %v for an isolated position from a cross pool of %+v",
		pool.address, draw, l.standing(pool.cross))
	pool.cross.balance -= draw
	pool.balance += draw
}

// afterIsolatedFill checks that a pool has lost no more than its margin, and gives back what is
// left if its position has closed.
func (l *accounts) afterIsolatedFill(h unit.Height, f *block.Fill, pool *account) {
	equity := l.standing(pool).equity
	l.expect(Isolated, equity >= 0, h, "the isolated position of %v in market %d lost %v more than its margin",
		pool.address, f.Market, -equity)
	if !f.HasBothOrders() && f.Taker.Account == pool.address {
		l.Effects[IsolatedClosedByForce]++
	} else {
		l.Effects[IsolatedFilled]++
	}
	if pool.position(f.Market).size == 0 {
		pool.cross.balance += pool.balance
		pool.balance = 0
	}
}
