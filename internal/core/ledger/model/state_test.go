package model

import (
	"bytes"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The document's fixed bounds.
const (
	maxLotValue     = 10_000_000 * unit.USD
	maxOrderLots    = unit.Lots(5e11)
	maxOrderValue   = 1e12 * unit.USD
	maxOpenInterest = unit.Lots(1e15)
	maxCustody      = 1e12 * unit.USD
	maxKeys         = 16
)

// exchange is the model's whole state.
type exchange struct {
	ended unit.Height // the last block that is over

	g      *genesis.Genesis
	height unit.Height
	time   unit.Time
	seen   tally

	markets  []*market
	reports  map[unit.Validator]block.Report
	accounts map[unit.Address]*account
	filled   map[name]unit.Lots
	acted    map[name]bool
	credited map[uint64]bool

	closings     int  // how many fills of a block may close settled markets
	closingsWait bool // this block had too few

	backstop     charter.Backstop
	isWorkingOff bool // the present liquidation is of its position

	decreed *decreed
	payouts charter.Payouts // of the charter that begins in this block

	share      int         // of a block, in a plan's fills
	settlement *settlement // or nil; its fills are those that are yet to be made
	isSettling bool        // this block is one of several that a settlement takes

	periodsSkipped unit.Time // of the volatility margin, which did not begin in such blocks

	sizesInBook map[name]unit.Lots // on the matcher's word; see noteSizesInBook

	vaults                          map[unit.Address]*vault
	queue                           []turn
	endedVaults                     []unit.Address
	dealings                        map[unit.Address]*dealings
	seats                           []seat
	referrersShare, validatorsShare unit.Decimal
	pay                             num // the validators' share of this block's fees
	beginsHour                      bool

	fund, treasury, custody num
	withdrawals             uint64
	pausedUntil             unit.Time
	outflow                 num
	allowance               unit.Time // the shared one holds what has been earned since then
}

// name identifies an order or an account action.
type name struct {
	account unit.Address
	id      unit.ID
}

type market struct {
	recent []pastIndex // those of this period and the last

	genesis.Market
	coming  []charter.MarginChange
	index   unit.Ticks
	stale   bool
	opened  bool
	samples [][2]num // each with its weight
	funded  num      // the sum of all payments, unrounded

	move    num // what a long lot gained in this block
	paidIn  num // fees and charges paid here, less what the fund has paid here
	insured num // what the fund has paid here, and may not yet pay again

	v, f num // V and f, at the index
}

type account struct {
	address, owner unit.Address // an account that is no subaccount is its own owner
	balance        num
	positions      []position // by market
	keys           map[unit.Address]unit.Time
	overdue        uint32
	traded         []pastTrade // by it and its subaccounts
	oldestOrder    unit.Time   // one that was signed earlier could not have arrived since the account was opened
	allowance      unit.Time   // its own holds what has been earned since then
	beganPoor      bool        // it was nearly empty at the start of this block
	emptied        bool        // in this block by a payment, or as a day began
}

type position struct {
	size, cost, f0 num
	balance        num // of its pool, if isolated
	leverage       uint16
	isolated       bool
}

func newExchange(g *genesis.Genesis, seen tally) *exchange {
	x := &exchange{
		g: g, time: unit.TimeOf(g.Time), seen: seen, fund: of(g.Insurance), custody: of(g.Insurance),
		reports: map[unit.Validator]block.Report{}, accounts: map[unit.Address]*account{},
		filled: map[name]unit.Lots{}, acted: map[name]bool{}, credited: map[uint64]bool{},
		vaults: map[unit.Address]*vault{}, dealings: map[unit.Address]*dealings{}, seats: make([]seat, len(g.Validators)), referrersShare: 100_000,
	}
	for i, key := range g.Upgrade.Operators {
		x.seats[i].payee = key.Address()
	}
	for _, rules := range g.Markets {
		m := &market{Market: rules, stale: true}
		x.setIndex(m, unit.Ticks(rules.Price/rules.Tick))
		x.markets = append(x.markets, m)
	}
	for _, first := range g.Accounts {
		a := x.open(first.Address)
		a.balance, x.custody = of(first.Collateral), x.custody.add(of(first.Collateral))
		for _, p := range first.Positions {
			a.positions[p.Market] = position{size: of(p.Size), cost: of(p.Size).mul(x.markets[p.Market].v)}
		}
	}
	return x
}

func (x *exchange) open(address unit.Address) *account {
	a := &account{address: address, owner: address, positions: make([]position, len(x.markets)), keys: map[unit.Address]unit.Time{}}
	x.accounts[address] = a
	return a
}

func (x *exchange) byAddress() []*account {
	return slices.SortedFunc(maps.Values(x.accounts), func(a, b *account) int { return bytes.Compare(a.address[:], b.address[:]) })
}

// copy gives an account on which to try a change. It shares the keys.
func (a *account) copy() *account {
	b := *a
	b.positions = slices.Clone(a.positions)
	return &b
}

func (a *account) flat() bool {
	return !slices.ContainsFunc(a.positions, func(p position) bool { return p.size.sign() != 0 })
}

func (x *exchange) setIndex(m *market, index unit.Ticks) {
	m.index, m.v = index, m.value(index)
	m.f = m.v.mul(rate(x.g.Rules.LiquidationFee)).ceil()
}

func (m *market) value(price unit.Ticks) num { return of(price).mul(of(m.Tick)).mul(rate(m.Lot)) }
func (m *market) highest() unit.Ticks        { return of(maxLotValue).div(m.value(1)).floor().ticks() }
func (m *market) fundingTotal() num          { return m.funded.floor() }

// tiered sums over a position's lots what each needs in its own tier.
func (m *market) tiered(lots num, perLot func(genesis.Tier) num) (sum num) {
	tiers := append([]genesis.Tier{{InitialMargin: m.InitialMargin, MaintenanceMargin: m.MaintenanceMargin}}, m.Tiers...)
	for _, tier := range slices.Backward(tiers) {
		above := lots.sub(of(tier.Above).div(m.v).floor()).max(zero)
		sum = sum.add(above.mul(perLot(tier)))
		lots = lots.sub(above)
	}
	return sum
}

func (m *market) tieredMaintenance(lots num) num {
	return m.tiered(lots, func(t genesis.Tier) num { return m.v.mul(rate(t.MaintenanceMargin)).ceil() })
}

func (m *market) maintenance(lots num) num {
	if m.IsSettled() {
		return zero
	}
	return m.tieredMaintenance(lots).max(of(m.MinMargin))
}

func (m *market) initial(lots num, leverage uint16) num {
	var chosen num
	if leverage != 0 {
		chosen = m.v.div(of(leverage)).ceil()
	}
	sum := m.tiered(lots, func(t genesis.Tier) num { return m.v.mul(rate(t.InitialMargin)).ceil().max(chosen) })
	return sum.max(of(2 * m.MinMargin))
}

// volatility is the volatility margin of a position of that size.
func (m *market) volatility(size num) num {
	from := m.index
	for _, r := range m.recent {
		if size.sign() > 0 {
			from = min(from, r.index)
		} else {
			from = max(from, r.index)
		}
	}
	return size.mul(m.v.sub(m.value(from)))
}

// A pastIndex is one that stood at some time in the period of that number.
type pastIndex struct {
	index  unit.Ticks
	period unit.Time
}

func (x *exchange) openInterest(id unit.Market) (longs num) {
	for _, a := range x.accounts {
		longs = longs.add(a.positions[id].size.max(zero))
	}
	return longs
}

// pool is the cross pool of an account, or the pool of one isolated position.
type pool struct {
	*account
	market int
}

const cross = -1

func (a *account) cross() pool { return pool{a, cross} }

func (a *account) poolOf(id unit.Market) pool {
	if a.positions[id].isolated {
		return pool{a, int(id)}
	}
	return a.cross()
}

func (a *account) pools() []pool {
	pools := []pool{a.cross()}
	for id, p := range a.positions {
		if p.isolated && p.size.sign() != 0 {
			pools = append(pools, pool{a, id})
		}
	}
	return pools
}

func (p pool) credit(amount num) {
	if p.market == cross {
		p.balance = p.balance.add(amount)
	} else {
		p.positions[p.market].balance = p.positions[p.market].balance.add(amount)
	}
}

// held lists the markets of the pool's positions.
func (p pool) held() (ids []unit.Market) {
	for id := range unit.Market(len(p.positions)) {
		if p.positions[id].size.sign() != 0 && p.poolOf(id) == p {
			ids = append(ids, id)
		}
	}
	return ids
}

// standing is the section "Equity and margin", for one pool.
type standing struct {
	equity, unrealised, maintenance, initial, notional num
	stale, live                                        bool // it has a position in such a market
}

func (x *exchange) standing(p pool) (s standing) {
	if s.equity = p.balance; p.market != cross {
		s.equity = p.positions[p.market].balance
	}
	for _, id := range p.held() {
		m, held := x.markets[id], p.positions[id]
		lots := held.size.abs()
		s.unrealised = s.unrealised.add(held.unrealised(m))
		s.equity = s.equity.add(held.unrealised(m)).sub(held.fundingOwed(m))
		s.notional = s.notional.add(lots.mul(m.v))
		if m.IsSettled() {
			continue
		}
		s.maintenance = s.maintenance.add(m.maintenance(lots))
		s.initial = s.initial.add(m.initial(lots, held.leverage).max(m.volatility(held.size)))
		s.stale, s.live = s.stale || m.stale, s.live || !m.stale
	}
	return s
}

func (p position) unrealised(m *market) num  { return p.size.mul(m.v).sub(p.cost) }
func (p position) fundingOwed(m *market) num { return p.size.mul(m.fundingTotal().sub(p.f0)) }

func (s standing) due() bool      { return s.equity.less(s.maintenance) }
func (s standing) shortfall() num { return oneAndHalf.mul(s.maintenance).sub(s.equity) }

func (s standing) withdrawable() num {
	return s.equity.sub(s.initial).sub(s.unrealised.max(zero)).max(zero)
}

func (x *exchange) equity(a *account) (sum num) {
	for _, p := range a.pools() {
		sum = sum.add(x.standing(p).equity)
	}
	return sum
}
