package checker

import (
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// accounts is the model of all the money, as docs/trading moves it.
type accounts struct {
	prices
	all                          []*account                // every pool
	byAddress                    map[unit.Address]*account // the cross pools
	insurance, treasury, custody unit.Micros
	deposits                     map[uint64]bool // by number
	withdrawals                  uint64
	outflow                      unit.Micros              // recent withdrawals less recent deposits
	advances                     map[*account]unit.Micros // to bankrupt accounts, ahead of their haircuts
	planned                      []*handover              // the fills of a settlement that are still to come
	awaited                      map[unit.Address]int     // how many of those fills each account is party to

	staysNearIndex bool // the book is reopening, in a protocol that then limits every forced order

	takeovers, workedOff int // fills of the backstop's
	toll                 toll

	vaults   []*vault
	queue    []turn
	turns    int         // that protocol 5 has given
	vaultsAt unit.Height // the block that last had to do with vaults
	codes    map[string]*account
	apart    unit.Micros // deposits that wait for a vault's price, unclaimed rewards, and pay that is owed
	payroll

	paid charter.Number // the last whose payouts have been made

	overdue map[unit.Address]uint32 // how many blocks in a row have listed one of an account's pools
	crowded uint32                  // and how many have left a due pool off the list
	waits   waits
	shared  allowance
	payers  []*account              // in this block
	closed  map[closedPosition]bool // so far in this block, or turned round

	// What validators served, by the height that each answer names.
	servedAccounts map[unit.Height][]*halyardv1.GetAccountResponse
	servedMarkets  *halyardv1.GetMarketsResponse
}

// An account is one pool of money and positions; see pools.go.
type account struct {
	address   unit.Address
	balance   unit.Micros
	positions []position // by market; none where it has never had one
	cross     *account   // set if this is an isolated pool

	// The rest is only a cross pool's.
	isolated  map[unit.Market]*account
	settings  map[unit.Market]setting
	keys      map[unit.Address]grant
	volume    map[unit.Time]unit.Micros // by day
	allowance allowance
	vault     *vault
	affiliate *affiliate
	wasDust   bool // it has been stripped of keys or settings
}

// standing is an account's figures at the present indexes.
type standing struct{ equity, unrealised, maintenance, initial unit.Micros }

func (s standing) due() bool { return s.equity < s.maintenance }

func newAccounts(c *checker) (*accounts, error) {
	l := &accounts{
		prices: newPrices(c), byAddress: map[unit.Address]*account{}, deposits: map[uint64]bool{},
		waits:     waits{closed: map[*account]bool{}},
		codes:     map[string]*account{},
		advances:  map[*account]unit.Micros{},
		insurance: c.Genesis.Insurance, custody: c.Genesis.Insurance,
	}
	for _, start := range c.Genesis.Accounts {
		a := l.account(start.Address)
		a.balance = start.Collateral
		l.custody += start.Collateral
		for _, p := range start.Positions {
			m := &l.markets[p.Market]
			a.setPosition(position{market: p.Market, size: p.Size, cost: unit.Micros(p.Size) * m.value(m.index)})
			m.openInterest += max(0, p.Size)
		}
	}
	return l, l.readBalances()
}

func (l *accounts) account(address unit.Address) *account {
	a := l.byAddress[address]
	if a == nil {
		a = &account{address: address}
		l.byAddress[address], l.all = a, append(l.all, a)
	}
	return a
}

func (l *accounts) standing(a *account) standing {
	s := standing{equity: a.balance}
	for _, p := range a.positions {
		if p.size != 0 {
			m, size := &l.markets[p.market], unit.Micros(p.size)
			s.unrealised += size*m.lot - p.cost
			s.equity -= size * (m.funding - p.funding)
			maintenance, initial := m.margins(abs(p.size), a.leverage(p.market))
			s.maintenance += maintenance
			s.initial += max(initial, m.volatility(p.size))
		}
	}
	s.equity += s.unrealised
	return s
}

// apply takes a block that is not empty. resting is the book that it leaves.
func (l *accounts) apply(b *contents, resting *book) {
	l.closed = map[closedPosition]bool{}
	if b.Header.Reset {
		l.expect(Conserved, len(b.fills)+len(b.withdrawals) == 0, b.height, "a reset moved money")
		return
	}
	elapsed, wasHeld := b.Header.Time-l.time, l.held
	l.open(b)
	l.renewLimits(elapsed)
	poor := l.poorParties(b.fills)
	l.applyFillsAndActions(b, resting, wasHeld, l.time/hour > (l.time-elapsed)/hour)
	l.raiseFloors(b.fills)
	l.creditSeats(b.height)
	l.countVolume(b.fills)
	l.countToll(b)
	l.stripDust(b.fills)
	for _, a := range poor {
		a.allowance.emptyAt = l.time
	}
}

func (l *accounts) applyFillsAndActions(b *contents, resting *book, wasHeld, beginsHour bool) {
	trades := l.closeBankrupt(b)
	settling := wasHeld || l.held
	if wasHeld {
		l.markDrifted(b.height)
	}
	if !settling {
		trades = l.closeSettled(b, trades)
		l.payOut(b.height)
		l.paySeats(b.height, beginsHour)
	}
	l.takeDecree(b)
	custody := l.custody
	l.act(b)
	l.checkRationing(b)
	if settling {
		l.expect(Margin, l.custody == custody, b.height, "money moved while bankruptcies were open")
		l.checkFillsWhileSettling(b.height, b.fills[trades:])
	}
	if b.Header.CancelOnly {
		l.expect(CancelsFirst, trades == len(b.fills), b.height, "a cancel-only block took liquidity")
		l.holdOverdue(b.height)
		return
	}
	for ; trades < len(b.fills) && b.fills[trades].HasBothOrders(); trades++ {
		l.trade(b.height, trades, &b.fills[trades])
	}
	if settling {
		l.holdOverdue(b.height)
		return
	}
	l.liquidate(b, trades, resting)
}

// act applies a block's account actions.
func (l *accounts) act(b *contents) {
	var receipts []block.Withdrawal
	for i := range b.Body.Actions {
		x := &b.Body.Actions[i]
		if x.Action.Account == nil {
			continue // checkBody has objected
		}
		l.spendAllowance(b.height, l.account(x.Account), x)
		if sent := l.trader(x.Account).transfers[x.ID()]; sent != nil {
			l.expect(Conserved, !sent.done, b.height, "action %d of %v took effect twice", x.ID(), x.Account)
			sent.done = true
			receipts = append(receipts, l.perform(b.height, x)...)
		} else if l.isClerksConsent(x) {
			l.perform(b.height, x)
		}
	}
	for i, owed := range receipts {
		paid := i < len(b.withdrawals) && b.withdrawals[i].Amount == owed.Amount
		l.expect(PaidInFull, paid, b.height,
			"%v withdrew %v, and the receipts are %+v", owed.Account, owed.Amount, b.withdrawals)
		l.Effects[WithdrawalPaid]++
	}
	if !slices.Equal(receipts, b.withdrawals) {
		l.broke(Conserved, b.height, "the block debits %+v, but gives the receipts %+v", receipts, b.withdrawals)
	}
}

// perform applies one account action, and returns its receipt if it has one.
func (l *accounts) perform(h unit.Height, x *envelope.Excerpt) []block.Withdrawal {
	a, action := l.account(x.Account), x.Action.Account
	l.checkSigner(h, a, x)
	if x.Request != nil && !x.IsRevocation() && !l.Genesis.IsProtocol1(h) {
		l.expect(Conserved, l.Genesis.TrustsWithMoney(x.Request.Domain), h, "%v's action counted, though it was signed for a testnet", x.Account)
	}
	switch x.Action.Kind {
	case envelope.Deposit:
		l.expect(Conserved, !l.deposits[action.Number], h, "deposit %d was credited twice", action.Number)
		l.deposits[action.Number] = true
		l.payTo(action.Address, action.Amount)
		l.topUpAllowance(action)
		l.custody += action.Amount
		l.outflow -= action.Amount
	case envelope.Withdraw:
		return []block.Withdrawal{l.withdraw(h, x)}
	case envelope.Transfer:
		l.expect(Margin, l.mayPay(a, action.Amount), h,
			"%v transferred %v with %+v", a.address, action.Amount, l.standing(a))
		l.debit(a, action.Amount)
		l.payTo(action.Address, action.Amount)
	case envelope.GrantKey, envelope.RevokeKey:
		l.changeKeys(h, a, x)
	case envelope.SetLeverage:
		l.refuseDust(h, a, "set a leverage")
		l.setLeverage(h, a, action)
	case envelope.MoveMargin:
		l.moveMargin(h, a, action)
	case envelope.OpenVault:
		l.openVault(h, a, x)
	case envelope.VaultDeposit, envelope.VaultWithdraw, envelope.ConfigureVault, envelope.VaultDistribute:
		l.actOnVault(h, a, &x.Action)
	case envelope.ApproveBuilder, envelope.RegisterReferrer, envelope.SetReferrer, envelope.ClaimRewards:
		l.actOnRewards(h, a, &x.Action)
	}
	return nil
}

func (l *accounts) withdraw(h unit.Height, x *envelope.Excerpt) block.Withdrawal {
	a, amount := l.account(x.Account), x.Action.Account.Amount
	l.expect(Margin, l.mayPay(a, amount+l.withdrawalFee), h,
		"%v withdrew %v with %+v, or at stale prices", a.address, amount, l.standing(a))
	l.expect(Margin, l.time >= l.pausedUntil && l.outflow+amount <= l.hourlyLimit(), h,
		"%v withdrew %v at %d, with withdrawals paused until %d and %v gone lately", a.address, amount, l.time, l.pausedUntil, l.outflow)
	l.debit(a, amount+l.withdrawalFee)
	l.treasury += l.withdrawalFee
	l.custody -= amount
	l.outflow += amount
	l.withdrawals++
	return block.Withdrawal{Number: l.withdrawals, Account: a.address, ID: x.ID(), Amount: amount, Destination: x.Action.Account.Destination}
}

func (l *accounts) hourlyLimit() unit.Micros {
	rules := l.rules
	return max(rules.WithdrawalFloor, scaled(l.custody+l.outflow, rules.WithdrawalShare, unit.Million))
}

// renewLimits lets time restore what may be withdrawn, and what the fund may pay.
func (l *accounts) renewLimits(elapsed unit.Time) {
	faded := scaled(l.hourlyLimit(), min(elapsed, hour), hour)
	l.outflow -= max(-faded, min(faded, l.outflow))
	for i := range l.markets {
		m := &l.markets[i]
		m.insured = max(0, m.insured-scaled(m.InsurancePerDay, min(elapsed, oneDay), oneDay))
	}
}

// known reports whether f is in a market that exists.
func (l *accounts) known(h unit.Height, f *block.Fill) bool {
	if int(f.Market) >= l.listed {
		l.broke(WithinOrder, h, "a fill is in market %d", f.Market)
		return false
	}
	return true
}

func (l *accounts) trade(h unit.Height, sequence int, f *block.Fill) {
	if !l.known(h, f) {
		return
	}
	m := &l.markets[f.Market]
	openInterest := m.openInterest
	if m.trades++; m.IsSettled() {
		l.broke(NoDeadFill, h, "fill %d is a trade in %s, which is settled", sequence, m.Name)
	}
	if abs(f.Price-m.index) > m.reach(m.Band) {
		l.broke(Margin, h, "fill %d, at %d, is outside the band around %d", sequence, f.Price, m.index)
	}
	makers := l.tradeSide(h, sequence, f, f.Maker, f.TakerSide.Opposite(), l.makerRate(m, f.Maker.Account))
	takers := l.tradeSide(h, sequence, f, f.Taker, f.TakerSide, l.takerRate(m, l.volumeOf(f.Taker.Account)))
	l.shareFees(m, makers+takers)
	l.passOnFees(h, f, makers, takers)
	if m.openInterest > openInterest && m.openInterest > unit.Lots(m.OpenInterestCap/m.lot) {
		l.broke(Margin, h, "fill %d takes %s to %d lots of open interest, over its cap", sequence, m.Name, m.openInterest)
	}
}

func (l *accounts) shareFees(m *market, fees unit.Micros) {
	m.paidIn += fees
	insured := shareOf(fees, l.rules.InsuranceShare)
	l.insurance += insured
	l.treasury += fees - insured
}

// tradeSide settles the side of a fill that has an order behind it, under the margin rule. It returns the venue's fee.
func (l *accounts) tradeSide(h unit.Height, sequence int, f *block.Fill, party block.Party, side unit.Side, rate unit.Decimal) unit.Micros {
	builder, toBuilder := l.builderOf(f, party) // Those who approve one in a workload can always spare its fee.
	if fee := shareOf(unit.Micros(f.Size)*l.markets[f.Market].value(f.Price), rate) + toBuilder; l.fails(Fees, party.Fee == fee) {
		l.broke(Fees, h, "fill %d charges %v a fee of %v, not %v", sequence, party.Account, party.Fee, fee)
	}
	l.earn(builder, toBuilder, BuilderPaid)
	o := l.trader(party.Account).order(party.Order)
	if o != nil && o.terms != nil {
		l.checkTermsOfFill(h, sequence, f, party.Account, o)
	}
	pool := l.pool(party.Account, f.Market)
	before := l.standing(pool)
	after, reduced := l.settle(h, sequence, f, party, side)
	backed := after.equity >= after.initial
	if reduced {
		keepsRatio := times(after.equity, before.maintenance).Cmp(times(before.equity, after.maintenance)) >= 0
		backed = backed || keepsRatio && after.initial-after.equity <= before.initial-before.equity
		isCheap := before.equity-after.equity <= unit.Micros(f.Size)*l.markets[f.Market].tiers[0].maintenance
		backed = backed || isCheap && !after.due()
	} else if pool.cross != nil {
		backed = !after.due() // only its new lots were given their initial margin
	}
	if l.fails(Margin, backed) {
		l.broke(Margin, h, "fill %d takes %v from %+v to %+v", sequence, party.Account, before, after)
	}
	if m := &l.markets[f.Market]; !m.opened || m.stale && !reduced {
		l.broke(Margin, h, "fill %d is at a stale price, and its market is not open or it adds to %v's risk", sequence, party.Account)
	}
	l.checkPriceIsAffordable(h, sequence, f, party, side)
	if o != nil && o.reduceOnly && !reduced {
		l.broke(WithinOrder, h, "fill %d does not reduce, but %v may do nothing else", sequence, o)
	}
	if pool.vault != nil {
		l.checkCostLimit(h, pool.vault, before, after)
		l.checkLossLimit(h, pool.vault, after, reduced)
	}
	return party.Fee - toBuilder
}

// checkPriceIsAffordable follows one side of a fill. A price that is worse than the index may give away
// neither the last of the account's money, nor what its stale positions could lose.
func (l *accounts) checkPriceIsAffordable(h unit.Height, sequence int, f *block.Fill, party block.Party, side unit.Side) {
	m, pool := &l.markets[f.Market], l.pool(party.Account, f.Market)
	if side.Accepts(m.index, f.Price) {
		return
	}
	if left := l.totalEquity(l.account(party.Account)) + party.Fee; left < l.Genesis.Rules.MinDeposit/10 {
		l.broke(Margin, h, "the price of fill %d leaves %v only %v", sequence, party.Account, left)
	}
	if atRisk := l.staleValue(pool); atRisk > 0 && !m.stale && l.standing(pool).equity < atRisk {
		l.broke(Margin, h, "the price of fill %d costs %v money that its stale positions could lose", sequence, party.Account)
	}
}

// settle applies one side of any fill, and checks that it leaves the account solvent.
func (l *accounts) settle(h unit.Height, sequence int, f *block.Fill, party block.Party, side unit.Side) (after standing, reduced bool) {
	a, m, change := l.pool(party.Account, f.Market), &l.markets[f.Market], side.Signed(f.Size)
	p := a.position(f.Market)
	var before standing
	if a.cross != nil {
		before = l.standing(a)
	}
	if party.Order == 0 && l.fails(NoIdleLoss, p.size != 0 || a == l.backstopAt(h).account) {
		l.broke(NoIdleLoss, h, "fill %d, %+v, is forced on %v, which has no position there", sequence, *f, a.address)
	}
	next := position{f.Market, p.size + change, p.cost + unit.Micros(change)*m.value(f.Price), m.funding}
	paid := next.cost
	if opposed := p.size != 0 && (p.size < 0) != (change < 0); opposed && f.Size <= abs(p.size) {
		cost := times(p.cost, abs(next.size))
		next.cost, reduced = unit.Micros(cost.Div(cost, big.NewInt(int64(abs(p.size)))).Int64()), true
	} else if opposed {
		next.cost = unit.Micros(next.size) * m.value(f.Price)
	}
	a.balance += next.cost - paid - unit.Micros(p.size)*(m.funding-p.funding) - party.Fee
	a.setPosition(next)
	m.openInterest += max(0, next.size) - max(0, p.size)
	if p.size != 0 && (next.size == 0 || (next.size > 0) != (p.size > 0)) {
		l.closed[closedPosition{a.address, f.Market, side}] = true
	}
	if a.cross != nil && !reduced {
		l.fundNewLots(h, a, before, p.size, change)
	}
	after = l.standing(a)
	if a.cross != nil {
		l.afterIsolatedFill(h, f, a)
	}
	if l.fails(Solvent, after.equity >= 0) {
		l.broke(Solvent, h, "fill %d, %+v, leaves %v with equity of %v", sequence, *f, a.address, after.equity)
	}
	return after, reduced
}
