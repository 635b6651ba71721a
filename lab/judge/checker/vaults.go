package checker

// This file is docs/trading/vaults.md. Where that leaves a rounding open, it favours the holders who stay.

import (
	"bytes"
	"cmp"
	"maps"
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type vault struct {
	*account
	leader unit.Address
	envelope.VaultTerms
	shares                    *big.Int
	holdings                  map[unit.Address]*stake
	refusesDeposits           bool
	alwaysCloses, closed      bool
	distributing              unit.Decimal
	hasPaidOthers             bool        // in that distribution
	amount                    unit.Micros // that it asks for, if protocol 5 took it
	opened                    unit.Time
	highest, costs            unit.Micros // its highest equity, and what its orders have lost against the index beyond their gains
	floors                    []priceFloor
	lastClosedForWithdrawalAt unit.Height
	oldestExit                unit.Time // when the oldest withdrawal that has lost a turn was asked for, or 0
}

// A stake is one holder's part of a vault.
type stake struct {
	shares      *big.Int
	mark        unit.Micros
	lockedUntil unit.Time
	request     *envelope.Action // that waits for its price
	asked       unit.Time
	staleSince  unit.Time // when a stale market first held up its withdrawal, or 0
	mustClose   bool      // by the setting at the time of its request
}

// A turn is a place in the queue of all vaults. Its holder is zero for a distribution.
type turn struct {
	due    unit.Time
	vault  *vault
	holder unit.Address
	number int // in the order in which protocol 5 gave them; 0 before
}

func (l *accounts) hasProtocol5() bool { return l.charters.ProtocolAt(l.vaultsAt) >= genesis.Protocol5 }

func compareAddresses(a, b unit.Address) int { return bytes.Compare(a[:], b[:]) }

func (l *accounts) enqueue(v *vault, holder unit.Address, wait unit.Time) {
	if l.hasProtocol5() {
		l.turns++
	}
	l.queue = append(l.queue, turn{l.time + wait, v, holder, l.turns})
	slices.SortFunc(l.queue, func(a, b turn) int {
		return cmp.Or(cmp.Compare(a.due, b.due), a.number-b.number, compareAddresses(a.vault.address, b.vault.address), compareAddresses(a.holder, b.holder))
	})
}

func (l *accounts) pricingDelay() unit.Time { return l.rules.ReportLife + l.rules.NonceAhead }

// part is floor(n × of / whole).
func part(n, of, whole *big.Int) *big.Int {
	product := new(big.Int).Mul(n, of)
	return product.Div(product, whole)
}

func partRoundedUp(n, of, whole *big.Int) *big.Int {
	floor := part(new(big.Int).Neg(n), of, whole)
	return floor.Neg(floor)
}

func bigOf[N ~int64](n N) *big.Int { return big.NewInt(int64(n)) }

func (v *vault) worth(shares *big.Int, value unit.Micros) unit.Micros {
	return unit.Micros(part(shares, bigOf(value), v.shares).Int64())
}

func (v *vault) sharesWorth(amount, value unit.Micros) *big.Int {
	return partRoundedUp(bigOf(amount), v.shares, bigOf(max(value, 1)))
}

// give adds shares to a holding, or takes them away.
func (v *vault) give(h *stake, shares *big.Int) {
	h.shares, v.shares = new(big.Int).Add(h.shares, shares), new(big.Int).Add(v.shares, shares)
}

func (l *accounts) openVault(h unit.Height, leader *account, x *envelope.Excerpt) {
	action := x.Action.Account
	l.expect(Margin, l.mayPay(leader, action.Amount), h, "%v opened a vault with %v, which it could not spare", leader.address, action.Amount)
	l.debit(leader, action.Amount)
	v := &vault{
		account: l.account(leader.address.Vault(x.ID())), leader: leader.address, VaultTerms: action.Terms, opened: l.time,
		shares: times(action.Amount, int64(1e9)),
	}
	v.holdings = map[unit.Address]*stake{leader.address: {shares: v.shares, mark: action.Amount, lockedUntil: l.time + v.Lock}}
	l.pay(v.account, action.Amount)
	v.account.vault = v
	l.vaults = append(l.vaults, v)
}

// actOnVault applies any action that names one.
func (l *accounts) actOnVault(h unit.Height, a *account, action *envelope.Action) {
	args := action.Account
	v := l.account(args.Address).vault
	l.vaultsAt = h
	isOfLeader := action.Kind == envelope.ConfigureVault || action.Kind == envelope.VaultDistribute
	if !l.expect(Keys, v != nil && (!isOfLeader || v.leader == a.address && !v.closed), h, "%v took an action of kind %d on %v", a.address, action.Kind, args.Address) {
		return
	}
	held := v.holdings[a.address]
	switch action.Kind {
	case envelope.ConfigureVault:
		v.refusesDeposits, v.alwaysCloses = !args.TakesDeposits.Or(!v.refusesDeposits), args.AlwaysCloses.Or(v.alwaysCloses)
		return
	case envelope.VaultDistribute:
		l.beginDistribution(h, v, args.Amount)
		return
	case envelope.VaultDeposit:
		isOpen := !v.closed && (!v.refusesDeposits || a.address == v.leader)
		l.expect(Margin, isOpen && l.mayPay(a, args.Amount), h, "%v may not deposit %v in %v", a.address, args.Amount, v.address)
		l.debit(a, args.Amount)
		l.apart += args.Amount
		if held == nil {
			held = &stake{shares: new(big.Int)}
			v.holdings[a.address] = held
		}
	default:
		if !l.expect(Margin, held != nil && (v.closed || l.time >= held.lockedUntil), h, "%v may not withdraw from %v", a.address, v.address) {
			return
		}
	}
	if !l.expect(Conserved, held.request == nil, h, "%v has two requests in %v", a.address, v.address) {
		return
	}
	held.request, held.asked, held.staleSince, held.mustClose = action, l.time, 0, v.alwaysCloses
	if l.hasPosition(v.account) {
		l.enqueue(v, a.address, l.pricingDelay())
	} else {
		l.serve(v, a.address, nil)
	}
}

// valueFor counts the funding that has built up, if that is against the request.
func (l *accounts) valueFor(v *vault, isDeposit bool) unit.Micros {
	owed := new(big.Int)
	for _, p := range v.positions {
		if m := &l.markets[p.market]; m.samples > 0 {
			owed.Add(owed, part(times(p.size, m.lot), times(m.premiums/m.samples, l.time-l.paidUntil), times(l.rules.FundingPeriod, int64(unit.Million))))
		}
	}
	value := l.standing(v.account).equity
	if owed.Sign() < 0 == isDeposit {
		value -= unit.Micros(owed.Int64())
	}
	return max(value, 0)
}

// vaultSpare is what would be withdrawable if the leader had chosen no leverage.
func (l *accounts) vaultSpare(v *vault) unit.Micros {
	plain := *v.account
	plain.settings = nil
	return l.standing(&plain).withdrawable()
}

func (l *accounts) hasFairPrice(v *vault, isDeposit bool) bool {
	var swing unit.Micros
	for _, p := range v.positions {
		swing += l.markets[p.market].swing(abs(p.size), p.size > 0 != isDeposit)
	}
	return l.mayPayHolders(v) && l.staleValue(v.account) == 0 && swing <= shareOf(l.standing(v.account).equity, calm)
}

const calm, longestWait = unit.Million / 200, 900 * unit.Second

// swing is what some lots have lately gained or lost beyond a calm move.
func (m *market) swing(lots unit.Lots, isRise bool) unit.Micros {
	back := m.volatility(-1)
	if isRise {
		back = m.volatility(1)
	}
	return unit.Micros(lots) * max(0, back-m.value(m.reach(calm)))
}

func (l *accounts) mayPayHolders(v *vault) bool {
	for _, p := range v.positions {
		if p.size != 0 && l.markets[p.market].IsSettled() {
			return false
		}
	}
	return !l.hasPosition(v.account) || l.time >= l.pausedUntil && l.overdue[v.address] == 0 && !l.standing(v.account).due()
}

// serve carries out a holder's request, and reports whether it could. c is nil if the vault has no position.
func (l *accounts) serve(v *vault, holder unit.Address, c *closing) bool {
	h := v.holdings[holder]
	amount, isDeposit := h.request.Account.Amount, h.request.Kind == envelope.VaultDeposit
	isFair := l.hasFairPrice(v, isDeposit)
	unpriced := l.staleValue(v.account)
	if !isDeposit && unpriced > 0 {
		h.staleSince = cmp.Or(h.staleSince, l.time)
	}
	if !isFair && l.time < cmp.Or(h.staleSince, h.asked)+longestWait || !isDeposit && !l.mayPayHolders(v) {
		return false
	}
	value, mayCost := l.valueFor(v, isDeposit), h.request.Account.Rate
	switch {
	case !isDeposit && unpriced > scaled(value, mayCost, unit.Million): // It ends unpaid.
	case !isDeposit:
		mayCost += unit.Decimal(scaled(-unpriced, unit.Million, max(value, 1)))
		value -= unpriced
		r := redemption{shares: v.mayRedeem(holder, v.sharesWorth(amount, value), value), value: value, most: l.vaultSpare(v)}
		needsClosing := l.hasPosition(v.account) && (!isFair || h.mustClose || r.most < v.worth(r.shares, value))
		if needsClosing && !c.closeForWithdrawal(v, &r, mayCost, h, isFair) {
			return false
		}
		l.redeem(v, holder, r)
	case !isFair || v.closed || value == 0:
		l.apart -= amount
		l.pay(l.account(holder), amount)
	default:
		if leader := v.holdings[v.leader]; l.hasProtocol5() && h != leader { // What would dilute the leader goes back.
			most := part(leader.shares, big.NewInt(unit.Million), bigOf(envelope.LeaderStake))
			taken := amount
			if room := part(most.Sub(most, v.shares), bigOf(value), v.shares); room.Cmp(bigOf(envelope.MinVaultDeposit)) < 0 {
				taken = 0
			} else if room.Cmp(bigOf(amount)) < 0 {
				taken = unit.Micros(room.Int64())
			}
			if taken < amount {
				l.apart -= amount - taken
				l.pay(l.account(holder), amount-taken)
			}
			if amount = taken; amount == 0 {
				break
			}
		}
		v.give(h, part(bigOf(amount), v.shares, bigOf(value)))
		h.mark, h.lockedUntil = h.mark+amount, l.time+v.Lock
		v.balance, l.apart = v.balance+amount, l.apart-amount
	}
	if !isDeposit && v.oldestExit == h.asked {
		v.oldestExit = 0
	}
	if c != nil {
		l.Effects[RequestWaited]++
	}
	h.request = nil
	l.dropIfEmpty(v, holder)
	return true
}

func (l *accounts) dropIfEmpty(v *vault, holder unit.Address) {
	if h := v.holdings[holder]; h.shares.Sign() == 0 && h.request == nil {
		delete(v.holdings, holder)
	}
	if len(v.holdings) == 0 {
		v.account.vault = nil
		l.vaults = slices.DeleteFunc(l.vaults, func(other *vault) bool { return other == v })
		l.Effects[VaultEnded]++
	}
}

// mayRedeem is how many shares a holder gives up if it wants so many. It leaves no crumb, and the leader keeps its stake.
func (v *vault) mayRedeem(holder unit.Address, wanted *big.Int, value unit.Micros) *big.Int {
	h := v.holdings[holder]
	left := new(big.Int).Sub(h.shares, wanted)
	leavesCrumb := left.Sign() <= 0 || v.worth(left, value) < envelope.MinVaultDeposit
	switch {
	case leavesCrumb && (holder != v.leader || len(v.holdings) == 1 && v.distributing == 0):
		return h.shares
	case holder != v.leader:
		return wanted
	}
	var coming unit.Micros
	for _, other := range v.holdings {
		if other != h && other.request != nil && other.request.Kind == envelope.VaultDeposit {
			coming += other.request.Account.Amount
		}
	}
	others := new(big.Int).Sub(v.shares, h.shares)
	least := partRoundedUp(others.Add(others, v.sharesWorth(coming, value)), bigOf(envelope.LeaderStake), bigOf(unit.Million-envelope.LeaderStake))
	kept := slices.MaxFunc([]*big.Int{left, least, v.sharesWorth(envelope.MinVaultOpening, value)}, (*big.Int).Cmp)
	if kept.Cmp(h.shares) > 0 {
		return new(big.Int)
	}
	return new(big.Int).Sub(h.shares, kept)
}

type redemption struct {
	shares *big.Int
	// The vault's value before any closing, what the closing cost, and the most that may leave.
	value, cost, most unit.Micros
}

func (l *accounts) redeem(v *vault, holder unit.Address, r redemption) {
	shares, gross := r.shares, v.worth(r.shares, r.value)
	if shares.Cmp(v.shares) == 0 && !l.hasPosition(v.account) {
		gross = v.balance + r.cost
	} else if r.most+r.cost < gross {
		shares, gross = v.sharesWorth(r.most+r.cost, r.value), r.most+r.cost
	}
	if shares.Sign() == 0 || shares.Cmp(v.shares) == 0 && l.hasPosition(v.account) {
		return
	}
	r.shares = shares
	l.payHolder(v, holder, r, gross, v.shares)
}

// payHolder redeems r's shares for gross. All the vault's shares were worth r.value.
func (l *accounts) payHolder(v *vault, holder unit.Address, r redemption, gross unit.Micros, all *big.Int) {
	h, shares := v.holdings[holder], r.shares
	returned := min(gross, unit.Micros(partRoundedUp(bigOf(h.mark), shares, h.shares).Int64()))
	paid := max(0, gross-r.cost)
	if commission := min(scaled(gross-returned, v.Commission, unit.Million), paid); holder != v.leader && commission > 0 {
		v.give(v.holdings[v.leader], part(bigOf(commission), all, bigOf(r.value)))
		paid -= commission
		l.Effects[CommissionPaid]++
	}
	v.give(h, new(big.Int).Neg(shares))
	h.mark -= returned
	v.balance -= paid
	l.pay(l.account(holder), paid)
}

func (l *accounts) beginDistribution(h unit.Height, v *vault, amount unit.Micros) {
	s := l.standing(v.account)
	mayPay := amount <= l.vaultSpare(v) && (amount > 0 || !l.hasPosition(v.account))
	if !l.expect(Margin, mayPay && v.distributing == 0, h, "%v may not distribute %v", v.address, amount) {
		return
	}
	if v.distributing, v.hasPaidOthers = unit.Million, false; amount > 0 {
		v.distributing = unit.Decimal(scaled(amount, unit.Micros(unit.Million), s.equity))
	}
	if v.amount = 0; l.hasProtocol5() {
		v.amount = amount
	}
	if v.closed = v.distributing == unit.Million; v.closed {
		l.enqueue(v, unit.Address{}, 0)
	} else {
		l.enqueue(v, unit.Address{}, l.pricingDelay())
	}
}

// distribute reports whether the distribution is over. No workload has more holders than a block serves.
func (l *accounts) distribute(v *vault) bool {
	if !l.hasFairPrice(v, false) {
		return false
	}
	if l.hasProtocol5() && !v.closed && !v.hasPaidOthers {
		l.payOneFraction(v)
		return true
	}
	share := v.distributing
	pay := func(holder unit.Address) {
		value := l.valueFor(v, false)
		shares := v.mayRedeem(holder, part(v.holdings[holder].shares, bigOf(share), big.NewInt(unit.Million)), value)
		l.redeem(v, holder, redemption{shares: shares, value: value, most: l.vaultSpare(v)})
		l.dropIfEmpty(v, holder)
	}
	for _, holder := range slices.SortedFunc(maps.Keys(v.holdings), compareAddresses) {
		if holder != v.leader && !v.hasPaidOthers {
			pay(holder)
		}
	}
	if v.hasPaidOthers = true; len(v.holdings) == 1 && v.holdings[v.leader].request != nil || v.closed && len(v.holdings) > 1 {
		return false
	}
	v.distributing = 0
	pay(v.leader)
	l.Effects[Distributed]++
	return true
}

// payOneFraction is a distribution that leaves the vault open, from protocol 5.
func (l *accounts) payOneFraction(v *vault) {
	all, value := v.shares, l.valueFor(v, false)
	cash := min(cmp.Or(v.amount, scaled(value, v.distributing, unit.Million)), l.vaultSpare(v), value-envelope.MinVaultOpening)
	redeemed, before := v.sharesWorth(cash, value), map[unit.Address]*big.Int{}
	for holder, h := range v.holdings {
		before[holder] = h.shares
	}
	// The leader is first, since the others' commissions add to its shares.
	for _, holder := range slices.Insert(slices.Collect(maps.Keys(before)), 0, v.leader) {
		if held := before[holder]; held != nil && held.Sign() > 0 && cash > 0 {
			r := redemption{shares: part(held, redeemed, all), value: value}
			l.payHolder(v, holder, r, unit.Micros(part(held, bigOf(cash), all).Int64()), all)
		}
		delete(before, holder)
	}
	v.distributing = 0
	l.Effects[Distributed]++
}

func (l *accounts) compareHoldings(h unit.Height, a *account, served *halyardv1.GetAccountResponse) {
	if len(l.vaults)+len(served.VaultHoldings) == 0 {
		return
	}
	got, want := map[string][2]string{}, map[string][2]string{}
	for _, held := range served.VaultHoldings {
		got[held.Vault] = [2]string{held.Value, held.Mark}
	}
	for _, v := range l.vaults {
		if held := v.holdings[a.address]; held != nil {
			want[v.address.String()] = [2]string{v.worth(held.shares, max(0, l.standing(v.account).equity)).String(), held.mark.String()}
		}
	}
	l.expect(Conserved, maps.Equal(got, want), h, "%v is served with holdings and marks of %v, but its history gives %v", a.address, got, want)
}
