package check

import (
	"math"
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/audit/wire"
)

// An account is the model of a guest, which trades one market. No run is long enough for funding.
type account struct {
	longClosed, shortClosed int64 // the last heights that closed or turned such a position

	balance    int64 // of both its pools together
	size, cost int64
	leverage   int64
	isolated   bool
	// margin is the isolated pool's part of the balance. It is unsure after a fill at a height whose index is not known.
	margin int64
	unsure bool

	keys           map[wire.Address]int64 // until when each may trade
	cancels        []*action              // all that it signed
	cancelledBelow int64
	deadline       int64

	fills              []accountFill
	finished, payments []*action
}

// An accountFill is a fill as history gives it to one party.
type accountFill struct {
	height, sequence, time int64
	order, price, size     int64
	sells                  bool
	fee, start             int64
}

func (c *checker) openAccounts() {
	for _, start := range c.genesis.Accounts {
		if slices.Contains(c.Accounts, start.Address) {
			c.accounts[start.Address] = &account{balance: int64(start.Collateral), keys: map[wire.Address]int64{}}
		}
	}
}

// equity and the rest take one lot's value at the index.
func (a *account) equity(value int64) int64 { return a.balance + a.size*value - a.cost }

// pool is the equity of the pool that has the position.
func (a *account) pool(value int64) int64 {
	if a.isolated && a.size != 0 {
		return a.margin + a.size*value - a.cost
	}
	return a.equity(value)
}

// initial knows no tiers and no volatility margin: the guests' money is far below the first tier,
// and their index never leaps.
func (c *checker) initial(a *account, value int64) int64 {
	if a.size == 0 {
		return 0
	}
	perLot := shareOf(value, c.market.InitialMargin)
	if a.leverage != 0 {
		perLot = (value + a.leverage - 1) / a.leverage
	}
	return max(abs(a.size)*perLot, 2*int64(c.market.MinMargin))
}

func (c *checker) maintenance(a *account, value int64) int64 {
	if a.size == 0 {
		return 0
	}
	return max(abs(a.size)*shareOf(value, c.market.MaintenanceMargin), int64(c.market.MinMargin))
}

// mayReduce is the margin rule's two exceptions, for a fill that reduces and leaves less than the initial margin.
func (c *checker) mayReduce(before, after *account, value int64) bool {
	if after.size == 0 {
		return true
	}
	had, has := before.pool(value), after.pool(value)
	ratioHolds := mulDiv(has, c.maintenance(before, value), c.maintenance(after, value)) >= had
	lacksNoMore := c.initial(after, value)-has <= c.initial(before, value)-had
	costsLittle := had-has <= abs(after.size-before.size)*shareOf(value, c.market.MaintenanceMargin)
	return ratioHolds && lacksNoMore || costsLittle && has >= c.maintenance(after, value)
}

func abs(n int64) int64 { return max(n, -n) }

func shareOf(amount int64, rate wire.Decimal) int64 {
	return -mulDiv(-amount, int64(rate), wire.Million)
}

// mulDiv is floor(a × b / d), for d above 0.
func mulDiv(a, b, d int64) int64 {
	n := big.NewInt(a)
	return n.Div(n.Mul(n, big.NewInt(b)), big.NewInt(d)).Int64()
}

// positionClosed is the last height that ended a position which o could reduce, or 0.
func (a *account) positionClosed(o *action) int64 {
	if o.Sell {
		return a.longClosed
	}
	return a.shortClosed
}

// trade settles one side of a fill by docs/trading.md#orders-and-trades, and reports whether it reduced.
func (c *checker) trade(a *account, o *action, f wire.Fill, sells bool, fee int64) (reduced bool) {
	h, before, change := c.last.Height, *a, f.Size
	if sells {
		change = -change
	}
	a.fills = append(a.fills, accountFill{h, f.Sequence, c.last.Time, o.id, f.Price, f.Size, sells, fee, a.size})
	paid := a.cost + change*c.market.Value(f.Price)
	a.size, a.cost = a.size+change, paid
	if opposed := before.size*change < 0; opposed && f.Size <= abs(before.size) {
		a.cost, reduced = mulDiv(before.cost, abs(a.size), abs(before.size)), true
	} else if opposed {
		a.cost = a.size * c.market.Value(f.Price)
	}
	a.balance += a.cost - paid - fee
	if before.size > 0 && a.size <= 0 {
		a.longClosed = h
	}
	if before.size < 0 && a.size >= 0 {
		a.shortClosed = h
	}

	index, known := c.index[h]
	value := c.market.Value(index)
	var stillLacking int64 // an isolated pool that grows draws nothing for what its old lots lack
	if a.isolated && before.size*change > 0 {
		stillLacking = max(0, c.initial(&before, value)-before.pool(value))
	}
	if a.isolated {
		a.margin += a.cost - paid - fee
		if a.size == 0 {
			a.margin, a.unsure = 0, false
		} else if !reduced {
			a.margin, a.unsure = a.margin+max(0, c.initial(a, value)-a.pool(value)-stillLacking), a.unsure || !known
		}
	}
	if known && !a.unsure {
		healthier := reduced && c.mayReduce(&before, a, value)
		c.expect(Solvent, a.pool(value) >= 0 && a.equity(value) >= 0 && (a.pool(value)+stillLacking >= c.initial(a, value) || healthier),
			"height %d fills %v, leaving equity of %d for a margin of %d", h, o, a.pool(value), c.initial(a, value))
	}
	return reduced
}

// settle takes the outcome of an action that is not an order.
func (c *checker) settle(r report) {
	h, a := c.last.Height, c.accounts[r.account]
	if !c.expect(Once, r.ended == 0, "height %d answers %v again", h, r.action) ||
		!c.expect(Outcomes, r.Status == wire.Done || r.Status == wire.Refused, "height %d says %v of %v", h, r.Status, r.action) {
		return
	}
	if r.Kind == wire.Withdraw {
		c.checkPause(r)
	}
	if r.ended, r.end = h, r.Status; r.Status == wire.Refused {
		if r.Kind == wire.Cancel && r.Reason == orderClosed {
			c.saw("races: a cancel came after the order had ended")
		}
		return
	}
	c.saw("actions: done, kind %d", r.Kind)
	switch r.Kind {
	case wire.CancelAll, wire.CancelMarket:
		a.cancelledBelow = max(a.cancelledBelow, r.id)
	case wire.CancelAfter:
		a.deadline = r.Until
	case wire.Grant:
		if a.keys[r.To] = r.Until; r.envelope.Wallet { // all have one name, and no end
			a.keys = map[wire.Address]int64{r.To: math.MaxInt64}
		}
	case wire.Revoke:
		delete(a.keys, r.To)
	case wire.SetLeverage:
		c.expect(Isolated, a.size == 0 || a.isolated == r.Isolated, "height %d changes the mode of an open position: %v", h, r.action)
		a.leverage, a.isolated = r.Leverage, r.Isolated
	case wire.MoveMargin:
		a.margin += r.Amount
		c.checkBacked(Isolated, a, r.action)
	case wire.Deposit, wire.Withdraw, wire.Transfer:
		c.pay(a, r.action)
	}
}

func (c *checker) pay(from *account, p *action) {
	if p.Kind == wire.Deposit {
		c.expect(Once, !c.deposits[p.Number], "height %d credits deposit %d again", c.last.Height, p.Number)
		c.deposits[p.Number] = true
	} else {
		from.balance, from.payments = from.balance-p.Amount, append(from.payments, p)
		c.expect(Solvent, from.equity(c.market.Value(int64(c.market.Price/c.market.Tick))) >= 0, "height %d pays more than there is: %v", c.last.Height, p)
		if !from.isolated {
			c.checkBacked(Solvent, from, p)
		}
	}
	if to := c.accounts[p.To]; to != nil {
		to.balance, to.payments = to.balance+p.Amount, append(to.payments, p)
	}
}

// checkBacked checks that an action took no more than was withdrawable out of the pool that has the position.
func (c *checker) checkBacked(p Promise, a *account, x *action) {
	if index, known := c.index[c.last.Height]; known && !a.unsure && (x.Kind != wire.MoveMargin || x.Amount < 0) {
		value := c.market.Value(index)
		c.expect(p, a.pool(value)-max(0, a.size*value-a.cost) >= c.initial(a, value), "height %d lets margin leave by %v", c.last.Height, x)
	}
}
