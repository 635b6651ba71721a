package ledger

import (
	"cmp"
	"iter"
	"math"
	"sort"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Views show money as unit.Micros. An amount beyond its nine trillion dollars
// shows as the nearest that fits; the ledger's own figure stays exact.

// AccountView is an account valued at the index.
type AccountView struct {
	Address unit.Address
	Owner   unit.Address // of a subaccount; otherwise zero
	Equity  unit.Micros  // of all pools together
	// Collateral is Equity, but for pools that wait for their turn in a bankruptcy. See collateral.
	Collateral unit.Micros

	// These describe the cross pool.
	Balance           unit.Micros // its equity without open profit and unsettled funding
	CrossEquity       unit.Micros
	InitialMargin     unit.Micros
	MaintenanceMargin unit.Micros
	Free              unit.Micros // equity beyond initial margin; may be negative
	Withdrawable      unit.Micros // as far as margin goes

	// These are the largest payments that every rule would allow now.
	MayTransfer unit.Micros
	MayWithdraw unit.Micros // with room for the fee

	Volume  unit.Micros // of its owner, as far as that counts toward a tier
	FeeTier int

	WithdrawalsSuspended bool // by stale prices, or after a bankruptcy
	MaxOpenOrders        int
	MessageRate          int
	Positions            []PositionView // by market, with those that have only settings
	Keys                 []Key          // unexpired
}

// PositionView is a position valued at the index.
type PositionView struct {
	Market           unit.Market
	Size             unit.Lots
	Leverage         uint16 // as set; 0 for the most that the market allows
	Isolated         bool
	Cost             unit.Micros // what was paid for Size; negative for a short
	EntryPrice       unit.Ticks  // on average, rounded down
	Unrealised       unit.Micros
	FundingOwed      unit.Micros // since it last traded
	FundingSinceOpen unit.Micros // paid or owed since it was opened or turned round
	FundingAllTime   unit.Micros // paid or owed by the account in this market
	Margin           unit.Micros // an isolated position's own balance
	InitialMargin    unit.Micros
	LiquidationPrice unit.Ticks // the index at which its pool is due if all else stays; 0 if there is none
}

// View values an account.
func (s *State) View(address unit.Address) (AccountView, bool) {
	a, ok := s.Account(address)
	if !ok {
		return AccountView{}, false
	}
	standing := s.standing(a)
	cross, equity, unpaid := standing.cross, standing.equity().Micros(), s.unpaidBy(address, a).Micros()
	v := AccountView{
		Address: address, Owner: a.owner, Equity: equity, Collateral: s.collateral(a, standing).Micros(),
		Balance: a.balance.Micros(), CrossEquity: cross.Equity.Micros(),
		InitialMargin: cross.Initial.Micros(), MaintenanceMargin: cross.Maintenance.Micros(),
		Free: cross.Free().Micros(), Withdrawable: cross.Withdrawable().Micros(),
		WithdrawalsSuspended: s.allStale() || s.crossIsStale(a) || s.unsettled || s.time < s.pausedUntil,
		MaxOpenOrders:        maxOpenOrders(equity, &s.genesis.Rules),
		MessageRate:          messageRate(equity, &s.genesis.Rules),
	}
	for _, money := range []*unit.Micros{&v.Equity, &v.Collateral, &v.Balance, &v.CrossEquity} {
		*money += unpaid
	}
	v.Volume = s.volumeOf(cmp.Or(a.owner, address)).total(s.time)
	v.FeeTier = s.genesis.FeeTiers.Reached(v.Volume)
	if mayPay := !a.isSubaccount() || !s.IsVault(address); mayPay {
		v.MayTransfer = s.largestPayment(a, standing, 0, math.MaxInt64)
		if !v.WithdrawalsSuspended {
			v.MayWithdraw = s.largestPayment(a, standing, s.genesis.WithdrawalFee, s.withdrawalRoom())
		}
	}
	for i := range a.positions {
		p := &a.positions[i]
		if hasSettings := p.Leverage != 0 || p.Isolated; p.Size != 0 || hasSettings {
			v.Positions = append(v.Positions, s.markets[p.Market].view(p, cross))
		}
	}
	for _, key := range a.keys {
		if s.time < key.Until {
			v.Keys = append(v.Keys, key)
		}
	}
	return v, true
}

// collateral is what backs an account's positions: its equity. A pool can be below zero
// only while the exchange is settling, when a price has bankrupted it and its turn has not
// come. Its owner owes nothing, so it then counts as 0. At other times nothing is rounded
// up, so that a fill which did overdraw a pool would show.
func (s *State) collateral(a *Account, standing standing) wide.Int {
	if !s.unsettled {
		return standing.equity()
	}
	sum := wide.Max(standing.cross.Equity, wide.Zero)
	for i := range a.positions {
		if p := &a.positions[i]; p.Isolated {
			sum = sum.Add(wide.Max(p.Health(&s.markets[p.Market].mark).Equity, wide.Zero))
		}
	}
	return sum
}

// largestPayment is the most, up to limit, that checkPayer would let leave an account besides a fee.
func (h *head) largestPayment(a *Account, standing standing, fee, limit unit.Micros) unit.Micros {
	if h.unsettled || h.crossIsStale(a) {
		return 0
	}
	amount := max(min(standing.cross.Withdrawable().Micros()-fee, limit), 0)
	equity := standing.equity().Micros()
	if emptiesAccount := amount+fee == equity && a.flat(); emptiesAccount {
		return amount
	}
	return max(min(amount, equity-fee-h.genesis.Rules.MinDeposit), 0)
}

// Limits is what an account's equity earns it. It costs far less than View.
func (s *State) Limits(address unit.Address) (openOrders, messagesPerSecond int, ok bool) {
	a := s.directory.peek(address, new(Account))
	if a == nil {
		return 0, 0, false
	}
	equity := s.standing(a).equity().Micros()
	return maxOpenOrders(equity, &s.genesis.Rules), messageRate(equity, &s.genesis.Rules), true
}

// Equity is that of View, for far less. It is 0 for an account that does not exist.
func (s *State) Equity(address unit.Address) unit.Micros {
	a := s.directory.peek(address, new(Account))
	if a == nil {
		return 0
	}
	return s.standing(a).equity().Add(s.unpaidBy(address, a)).Micros()
}

// Addresses yields every account's, in order.
func (s *State) Addresses() iter.Seq[unit.Address] {
	return func(yield func(unit.Address) bool) {
		for address := range s.directory.scan(isPresent) {
			if !yield(address) {
				return
			}
		}
	}
}

func (m *market) view(p *margin.Position, cross margin.Health) PositionView {
	own := p.Health(&m.mark)
	v := PositionView{
		Market: p.Market, Size: p.Size, Leverage: p.Leverage, Isolated: p.Isolated,
		Cost: p.Cost.Micros(), Unrealised: own.Unrealised.Micros(), FundingOwed: p.FundingOwed(&m.mark).Micros(),
		Margin: p.Margin.Micros(), InitialMargin: own.Initial.Micros(),
	}
	paid := p.FundingPaid.With(p.FundingOwed(&m.mark))
	v.FundingSinceOpen = paid.SinceOpen
	v.FundingAllTime = paid.AllTime
	if p.Size == 0 {
		return v
	}
	var rest margin.Health
	if !p.Isolated {
		rest = cross.Sub(own)
	}
	v.EntryPrice = unit.Ticks(wide.Floor(p.Cost.Abs(), wide.Of[int64](1), wide.Product(p.Lots(), m.spec.StepValue())).Int64())
	if !m.isRiskless {
		v.LiquidationPrice = m.liquidationPrice(p, rest)
	}
	return v
}

// liquidationPrice searches rather than solves, and so agrees with the rule to the tick.
func (m *market) liquidationPrice(p *margin.Position, rest margin.Health) unit.Ticks {
	long := p.Size > 0
	// A long is due at the lowest prices and a short at the highest: count the low ones.
	low := unit.Ticks(sort.Search(int(m.maxPrice), func(i int) bool {
		mark := margin.NewMark(m.spec, unit.Ticks(i+1), m.funding.total)
		return rest.Add(p.Health(&mark)).Due() != long
	}))
	switch {
	case long:
		return low
	case low == m.maxPrice:
		return 0
	}
	return low + 1
}

// MarketView is what the ledger knows of a market.
type MarketView struct {
	Price        unit.Ticks // the index
	Stale        bool
	OpenInterest unit.Lots
	AtCap        bool         // no trade may add to OpenInterest
	Insured      unit.Micros  // the most that the fund would pay toward a bankruptcy now
	Premium      unit.Decimal // so far in this funding interval
	LastPremium  unit.Decimal // of the last payment
	FundingRate  unit.Decimal // the share of their value that longs would pay next at Premium
	FundingTotal unit.Micros  // all that one long lot has had to pay since genesis
	NextFunding  unit.Time

	// The volatility margin of one lot on each side.
	LongVolatility, ShortVolatility unit.Micros
}

// Market describes one of the genesis's markets.
func (s *State) Market(id unit.Market) MarketView {
	m, rules := &s.markets[id], &s.genesis.Rules
	next := s.fundingSpanAfter(s.time)
	return MarketView{
		Price: m.index, Stale: m.stale, OpenInterest: m.openInterest, AtCap: !m.hasRoomFor(1),
		LongVolatility: m.mark.LongVolatility, ShortVolatility: m.mark.ShortVolatility,
		Insured: wide.Min(m.insurable(), s.insurance).Micros(),
		Premium: m.funding.premium(), LastPremium: m.funding.last,
		FundingRate:  m.funding.premiumFor(next, rules) * unit.Decimal(rules.FundingInterval) / unit.Decimal(rules.FundingPeriod),
		FundingTotal: m.funding.total.Micros(),
		NextFunding:  next.due,
	}
}

// FundsView is the money that is in no account, and the total.
type FundsView struct {
	Custody   unit.Micros // deposits less withdrawals: all equity, Insurance, Treasury and Held, less Advanced
	Insurance unit.Micros
	Treasury  unit.Micros // the fees that did not go to the fund
	Held      unit.Micros // deposits that wait for a vault's price, unclaimed rewards, and validators' pay

	// Settling is set if the last block could not close every bankrupt pool. Advanced
	// is what those pools have been credited ahead of the haircuts that will pay for it.
	Settling bool
	Advanced unit.Micros

	WithdrawalsResume unit.Time   // the end of the last pause; 0 if there has been none
	WithdrawalRoom    unit.Micros // how much all accounts together may withdraw now
}

// Funds describes them.
func (s *State) Funds() FundsView {
	return FundsView{
		Custody: s.custody, Insurance: s.insurance.Micros(), Treasury: s.treasury.Micros(), Held: heldIn(&s.registry).Sub(s.unpaidByAll()).Micros(),
		Settling: s.unsettled, Advanced: s.advanced.Micros(),
		WithdrawalsResume: s.pausedUntil, WithdrawalRoom: s.withdrawalRoom(),
	}
}
