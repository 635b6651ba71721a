package check

import (
	"maps"
	"reflect"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

type servedAccount struct {
	Height                      wire.Int
	Collateral, Balance, Equity wire.Decimal
	Transferable, Withdrawable  wire.Decimal
	WithdrawalsSuspended        bool
	Positions                   []servedPosition
}

type servedPosition struct {
	Size, Cost, Margin, IndexPrice wire.Decimal
	Isolated                       bool
}

type servedMarkets struct {
	Height  wire.Int
	Markets []struct {
		IndexPrice, OpenInterest wire.Decimal
		Stale                    bool
		FundingRate              string
	}
	InsuranceFund, Treasury, Custody string
	WithdrawalsPausedUntil           wire.Int
	WithdrawalRoom                   string
	Settling                         bool
}

type servedOrders struct {
	Height wire.Int
	Orders []struct {
		ID             wire.Int
		Filled         wire.Decimal
		Armed, Waiting bool
	}
}

type servedDepth struct {
	Height     wire.Int
	Bids, Asks []struct{ Price, Size wire.Decimal }
}

func (c *checker) ticks(price wire.Decimal) int64 { return int64(price / c.market.Tick) }
func (c *checker) lots(size wire.Decimal) int64   { return int64(size / c.market.Lot) }

// snapshots learns the indexes, and returns by height the checks of the answers that name one.
func (c *checker) snapshots() map[int64][]func() {
	checks := map[int64][]func(){}
	at := func(h wire.Int, f func()) { checks[int64(h)] = append(checks[int64(h)], f) }
	each(c, Balances, "GetAccount", func(call *record.Call, q question, s servedAccount) {
		c.checkCurrent(call, int64(s.Height))
		if len(s.Positions) > 0 {
			c.learnIndex(call, s.Height, s.Positions[0].IndexPrice)
		}
		at(s.Height, func() { c.compareAccount(call, q.Account, s) })
	})
	first := map[wire.Int]servedMarkets{}
	each(c, Markets, "GetMarkets", func(call *record.Call, _ question, s servedMarkets) {
		c.checkCurrent(call, int64(s.Height))
		c.learnPause(s)
		if other, ok := first[s.Height]; ok {
			c.expect(Markets, reflect.DeepEqual(s, other), "validator %d has other prices or funds at height %d", call.Validator, s.Height)
		} else {
			first[s.Height] = s
		}
		if c.expect(Markets, len(s.Markets) == len(c.genesis.Markets), "validator %d has %d markets", call.Validator, len(s.Markets)) {
			guests := s.Markets[len(s.Markets)-1]
			c.learnIndex(call, s.Height, guests.IndexPrice)
			at(s.Height, func() { c.compareOpenInterest(call, guests.OpenInterest) })
		}
	})
	each(c, OpenOrders, "GetOpenOrders", func(call *record.Call, q question, s servedOrders) {
		c.checkCurrent(call, int64(s.Height))
		at(s.Height, func() { c.compareOrders(call, q.Account, s) })
	})
	each(c, OpenOrders, "GetDepth", func(call *record.Call, _ question, s servedDepth) {
		c.checkCurrent(call, int64(s.Height))
		at(s.Height, func() { c.compareDepth(call, s) })
	})
	return checks
}

func (c *checker) learnIndex(call *record.Call, height wire.Int, price wire.Decimal) {
	if other, ok := c.index[int64(height)]; ok {
		c.expect(Markets, c.ticks(price) == other, "validator %d has another index at height %d", call.Validator, height)
	}
	c.index[int64(height)] = c.ticks(price)
}

func (c *checker) compareOpenInterest(call *record.Call, served wire.Decimal) {
	var longs int64
	for _, a := range c.accounts {
		longs += max(0, a.size)
	}
	c.expect(Markets, c.lots(served) == longs, "validator %d at height %d gives the open interest %v, not %d lots", call.Validator, c.last.Height, served, longs)
}

func (c *checker) compareAccount(call *record.Call, address wire.Address, s servedAccount) {
	a, p := c.accounts[address], append(s.Positions, servedPosition{})[0]
	c.expect(Balances, len(s.Positions) <= 1 && c.lots(p.Size) == a.size && int64(p.Cost) == a.cost && int64(s.Balance+p.Margin) == a.balance &&
		int64(s.Equity) == a.equity(c.market.Value(c.index[int64(s.Height)])),
		"validator %d serves %s as %+v, but its history gives a balance of %d, size %d and cost %d", call.Validator, address, s, a.balance, a.size, a.cost)
	c.expect(Solvent, s.Collateral >= 0,
		"validator %d serves %s with collateral of %v", call.Validator, address, s.Collateral)
	// The two differ only for a bankrupt pool, and no guest has one.
	c.expect(Balances, s.Collateral == s.Equity,
		"validator %d serves %s with collateral that is not its equity: %+v", call.Validator, address, s)
	c.compareWithdrawable(call, a, s)
	if a.unsure {
		a.margin, a.unsure = int64(p.Margin), false
	} else if a.isolated || p.Isolated {
		c.expect(Isolated, p.Isolated == a.isolated && int64(p.Margin) == a.margin, "validator %d serves %s as %+v, but its margin is %d", call.Validator, address, s, a.margin)
	}
}

func (c *checker) compareOrders(call *record.Call, address wire.Address, s servedOrders) {
	type state struct {
		filled         int64
		armed, waiting bool
	}
	got, want := map[int64]state{}, map[int64]state{}
	for _, o := range s.Orders {
		got[int64(o.ID)] = state{c.lots(o.Filled), o.Armed, o.Waiting}
	}
	for _, o := range c.book {
		if o.account == address {
			want[o.id] = state{o.filled, o.rested == 0 && !o.isWaiting(), o.isWaiting()}
		}
	}
	c.expect(OpenOrders, maps.Equal(got, want), "validator %d at height %d gives %s the orders %v, not %v", call.Validator, s.Height, address, got, want)
}

func (c *checker) compareDepth(call *record.Call, s servedDepth) {
	got, want := map[int64]int64{}, map[int64]int64{} // by price, which is negative for an ask
	for _, level := range s.Bids {
		got[c.ticks(level.Price)] += c.lots(level.Size)
	}
	for _, level := range s.Asks {
		got[-c.ticks(level.Price)] += c.lots(level.Size)
	}
	for _, o := range c.book {
		if !o.onBook() || o.isBehindItsSibling() {
			continue
		}
		if o.Sell {
			want[-o.Price] += o.shown()
		} else {
			want[o.Price] += o.shown()
		}
	}
	c.expect(OpenOrders, maps.Equal(got, want), "validator %d at height %d gives the depth %v, not %v", call.Validator, s.Height, got, want)
}
