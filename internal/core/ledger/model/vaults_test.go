package model

// This file is docs/trading/vaults.md. The test's blocks are too small to meet the bound on the holders that one serves.

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const day = 24 * hour

type vault struct {
	envelope.VaultTerms
	address, leader            unit.Address
	stakes                     map[unit.Address]*stake
	refuses, alwaysClose, shut bool

	distributing bool
	amount       num // that the distribution asks for

	oldestExit unit.Time // when the oldest withdrawal that has lost a turn was asked for, or 0

	spent, floor num // of the cost limit, in 10^-12 of the vault; under the price of 10^27 shares
	renewed      unit.Time
	lost         num // by this block's fills
}

type stake struct {
	shares, mark num
	lockedUntil  unit.Time
	waiting      *envelope.Action
	asked        unit.Time
	staleSince   unit.Time // when a stale market first held up its withdrawal, or 0
	mustClose    bool      // by the setting at the time of its request
}

// A turn is a place in the queue. Its holder is zero for a distribution.
type turn struct {
	due           unit.Time
	vault, holder unit.Address
}

func (v *vault) shares() (sum num) {
	for _, s := range v.stakes {
		sum = sum.add(s.shares)
	}
	return sum
}

// depositing leaves out the deposit of one holder.
func (v *vault) depositing(but unit.Address) (sum num) {
	for holder, s := range v.stakes {
		if s.waiting != nil && s.waiting.Kind == envelope.VaultDeposit && holder != but {
			sum = sum.add(of(s.waiting.Account.Amount))
		}
	}
	return sum
}

func (x *exchange) vaultEquity(v *vault) num { return x.equity(x.accounts[v.address]) }

var trillion = million.mul(million)

func (v *vault) price(equity num) num {
	if v.shares().sign() == 0 {
		return zero
	}
	return equity.max(zero).mul(trillion).mul(trillion).mul(of(1000)).div(v.shares()).floor()
}

// limitsNow is what has been spent of the cost limit before this block's fills, and the floor.
func (x *exchange) limitsNow(v *vault) (spent, floor num) {
	days := of(min(x.time-v.renewed, day)).div(of(day))
	spent = v.spent.sub(rate(v.CostLimit).mul(trillion).mul(days).floor()).max(zero)
	floor = v.floor.sub(v.floor.mul(rate(v.LossLimit)).mul(days).floor())
	return spent, floor.max(v.price(x.vaultEquity(v).add(v.lost)).mul(one.sub(rate(v.LossLimit))).floor())
}

func (x *exchange) renew(v *vault) {
	v.spent, v.floor = x.limitsNow(v)
	if start := x.vaultEquity(v).add(v.lost); start.sign() > 0 {
		v.spent = v.spent.add(v.lost.mul(trillion.sub(v.spent)).div(start).ceil()).max(zero).min(rate(v.CostLimit).mul(trillion))
	}
	v.renewed, v.lost = x.time, zero
	_, v.floor = x.limitsNow(v)
}

func (x *exchange) costRoom(v *vault, reduces bool) num {
	limit := rate(v.CostLimit)
	if !reduces {
		limit = limit.div(of(2))
	}
	spent, _ := x.limitsNow(v)
	return x.vaultEquity(v).add(v.lost).max(zero).mul(limit.sub(spent.div(trillion))).floor().sub(v.lost)
}

// withinLimits judges a fill that would make after of an account.
func (x *exchange) withinLimits(after *account, reduces bool) verdict {
	v := x.vaults[after.address]
	if v == nil {
		return allowed
	}
	_, floor := x.limitsNow(v)
	switch cost := x.vaultEquity(v).sub(x.equity(after)); {
	case v.shut && !reduces:
		return "closed vault"
	case cost.sign() > 0 && x.costRoom(v, reduces).less(cost):
		return "cost limit"
	case !reduces && v.price(x.equity(after)).less(floor):
		return "loss limit"
	}
	return allowed
}

// noteLosses is for each fill after a block's opening.
func (x *exchange) noteLosses(f block.Fill) {
	m := x.markets[f.Market]
	takersLoss := signed(f.TakerSide, of(f.Size)).mul(m.value(f.Price).sub(m.v))
	for party, loss := range map[block.Party]num{f.Taker: takersLoss, f.Maker: takersLoss.neg()} {
		if v := x.vaults[party.Account]; v != nil {
			v.lost = v.lost.add(loss).add(of(party.Fee))
		}
	}
}

// value is the vault's for a request.
func (x *exchange) value(v *vault, isDeposit bool) num {
	interval := x.g.Rules.FundingInterval
	elapsed := x.time - max(x.time/interval*interval, unit.TimeOf(x.g.Time))
	var owed num
	for id, p := range x.accounts[v.address].positions {
		m := x.markets[id]
		owed = owed.add(p.size.mul(m.v).mul(m.premium()).div(million).mul(of(elapsed)).div(of(x.g.Rules.FundingPeriod)).floor())
	}
	if isDeposit {
		return x.vaultEquity(v).sub(owed.min(zero)).max(zero)
	}
	return x.vaultEquity(v).sub(owed.max(zero)).max(zero)
}

func (x *exchange) mayPrice(v *vault, isDeposit bool) bool {
	isLive, isWild := x.judgePrice(v, isDeposit)
	return isLive && !isWild && x.staleWorth(v).sign() == 0
}

// staleWorth is the whole value of a vault's positions in stale markets.
func (x *exchange) staleWorth(v *vault) (sum num) {
	for id, p := range x.accounts[v.address].positions {
		if m := x.markets[id]; m.stale {
			sum = sum.add(p.size.abs().mul(m.v))
		}
	}
	return sum
}

// swing is what a position has lately gained beyond a calm move.
func (m *market) swing(size num) num {
	calm := m.value(of(m.index).div(of(200)).floor().ticks())
	return m.volatility(size).sub(size.abs().mul(calm)).max(zero)
}

func (x *exchange) judgePrice(v *vault, isDeposit bool) (isLive, isWild bool) {
	a := x.accounts[v.address]
	if a.flat() {
		return true, false
	}
	var gain num
	for _, id := range a.cross().held() {
		m, size := x.markets[id], a.positions[id].size
		if m.IsSettled() {
			return false, false
		}
		if isDeposit {
			size = size.neg()
		}
		gain = gain.add(m.swing(size))
	}
	isWild = x.seen.count(x.equity(a).div(of(200)).ceil().less(gain), "vault: a request waits for calm")
	return x.time >= x.pausedUntil && a.overdue == 0 && !x.standing(a.cross()).due(), isWild
}

func (v *vault) takesDeposits(value num) bool {
	return !v.shut && value.sign() > 0 && !v.shares().less(value) && !value.mul(trillion).less(v.shares())
}

// leastStake is the fewest shares that the leader may hold, if deposits of so much are to come.
func (v *vault) leastStake(deposits, value num) num {
	others := v.shares().sub(v.stakes[v.leader].shares)
	return others.add(deposits.mul(v.shares()).div(value).ceil()).div(of(19)).ceil()
}

// leadersSureShares leaves out those that it has asked to redeem.
func (v *vault) leadersSureShares(value num) num {
	s := v.stakes[v.leader]
	if s.waiting == nil || s.waiting.Kind != envelope.VaultWithdraw {
		return s.shares
	}
	return s.shares.sub(v.sharesFor(s.waiting.Account.Amount, value)).max(zero)
}

// vaultSpare is what would be withdrawable if the leader had chosen no leverage.
func (x *exchange) vaultSpare(v *vault) num {
	a := x.accounts[v.address]
	s := x.standing(a.cross())
	s.initial = zero
	for _, id := range a.cross().held() {
		if m, size := x.markets[id], a.positions[id].size; !m.IsSettled() {
			s.initial = s.initial.add(m.initial(size.abs(), 0).max(m.volatility(size)))
		}
	}
	return s.withdrawable()
}

// redeemable is how many shares a holder gives up that asks for so many.
func (v *vault) redeemable(holder unit.Address, asked, value num) num {
	held := v.stakes[holder].shares
	asked = asked.min(held)
	isAlone := len(v.stakes) == 1 && !v.distributing
	switch leavesCrumb := held.sub(asked).mul(value).div(v.shares()).floor().less(of(5 * unit.USD)); {
	case leavesCrumb && (holder != v.leader || isAlone):
		return held
	case holder != v.leader:
		return asked
	case value.sign() == 0:
		return zero
	}
	kept := v.leastStake(v.depositing(holder), value).max(of(100 * unit.USD).mul(v.shares()).div(value).ceil())
	return asked.min(held.sub(kept)).max(zero)
}

func (v *vault) sharesFor(amount unit.Micros, value num) num {
	if value.sign() == 0 {
		return v.shares()
	}
	return of(amount).mul(v.shares()).div(value).ceil()
}

func (x *exchange) vaultsOf(holder unit.Address) (held, led int) {
	for _, v := range x.vaults {
		if v.stakes[holder] != nil {
			held++
		}
		if v.leader == holder {
			led++
		}
	}
	return held, led
}

func (x *exchange) openVault(a *account, e *envelope.Excerpt) verdict {
	args := e.Action.Account
	switch _, led := x.vaultsOf(a.address); {
	case a.owner != a.address || led == 10:
		return "may lead no vault"
	case args.Amount < 100*unit.USD || args.Terms.Commission > 500_000:
		return "bad terms"
	}
	if v := x.maySpend(a, of(args.Amount)); v != allowed {
		return v
	}
	v := &vault{VaultTerms: args.Terms, address: a.address.Vault(e.ID()), leader: a.address}
	v.stakes = map[unit.Address]*stake{a.address: {shares: of(args.Amount).mul(of(int64(1e9))), mark: of(args.Amount), lockedUntil: x.time + v.Lock}}
	a.spend(of(args.Amount))
	x.receive(v.address, of(args.Amount))
	x.accounts[v.address].owner, x.vaults[v.address] = a.address, v
	x.renew(v)
	return allowed
}

func (x *exchange) actOnVault(a *account, action *envelope.Action) verdict {
	args := action.Account
	v := x.vaults[args.Address]
	switch {
	case v == nil:
		return "no vault"
	case action.Kind == envelope.VaultDeposit || action.Kind == envelope.VaultWithdraw:
		return x.request(v, a, action)
	case v.leader != a.address || v.shut:
		return "not the leader of an open vault"
	case action.Kind == envelope.VaultDistribute:
		return x.beginDistribution(v, of(args.Amount))
	}
	x.renew(v)
	v.refuses = args.TakesDeposits == eip712.No || v.refuses && args.TakesDeposits == eip712.Unchanged
	v.alwaysClose = args.AlwaysCloses == eip712.Yes || v.alwaysClose && args.AlwaysCloses == eip712.Unchanged
	return allowed
}

func (x *exchange) request(v *vault, a *account, action *envelope.Action) verdict {
	s, amount, isDeposit := v.stakes[a.address], action.Account.Amount, action.Kind == envelope.VaultDeposit
	value := x.value(v, isDeposit)
	switch {
	case s != nil && s.waiting != nil:
		return "a request waits"
	case !isDeposit && s == nil:
		return "no shares"
	case !isDeposit && x.time < s.lockedUntil && !v.shut:
		return "locked"
	case !isDeposit && v.redeemable(a.address, v.sharesFor(amount, value), value).sign() == 0:
		return "the leader's stake"
	case !isDeposit:
	case amount < 5*unit.USD || of(maxCustody).less(v.depositing(unit.Address{}).add(of(amount))) || x.maySpend(a, of(amount)) != allowed:
		return "cannot pay"
	case !v.takesDeposits(value) || v.refuses && a.address != v.leader:
		return "takes no deposits"
	case x.standing(x.accounts[v.address].cross()).stale:
		return "stale"
	case a.address != v.leader && v.leadersSureShares(value).less(v.leastStake(v.depositing(unit.Address{}).add(of(amount)), value)):
		return "the leader's stake"
	default:
		x.renew(v)
		a.spend(of(amount))
		s = cmp.Or(s, new(stake))
	}
	s.waiting, s.asked, s.staleSince, s.mustClose, v.stakes[a.address] = action, x.time, 0, v.alwaysClose, s
	if x.accounts[v.address].flat() {
		x.serve(v, a.address, nil)
	} else {
		x.queue = append(x.queue, turn{x.time + x.g.Rules.ReportLife + x.g.Rules.NonceAhead, v.address, a.address})
	}
	return allowed
}

// serve reports whether it could. The fills are those of the block.
func (x *exchange) serve(v *vault, holder unit.Address, f *fills) bool {
	s, a := v.stakes[holder], x.accounts[v.address]
	args, isDeposit := s.waiting.Account, s.waiting.Kind == envelope.VaultDeposit
	isLive, isWild := x.judgePrice(v, isDeposit)
	unpriced := x.staleWorth(v)
	if !isDeposit && unpriced.sign() > 0 {
		s.staleSince = cmp.Or(s.staleSince, x.time)
	}
	isWild = isWild || unpriced.sign() > 0
	isFair, isLate := isLive && !isWild, x.time-cmp.Or(s.staleSince, s.asked) >= 900*unit.Second
	if !isFair && !x.seen.count(isLate && (isDeposit || isLive), "vault: a request waits no longer") {
		return false
	}
	value, amount := x.value(v, isDeposit), of(args.Amount)
	x.seen.count(value.cmp(x.equity(a)) != 0, "vault: funding counts against a request")
	switch {
	case isDeposit && x.seen.count(!isFair || !v.takesDeposits(value), "vault: a deposit goes back"):
		x.renew(v)
		x.receive(holder, amount)
	case isDeposit:
		x.renew(v)
		room := v.stakes[v.leader].shares.mul(of(20)).sub(v.shares()).mul(value).div(v.shares()).floor()
		if x.seen.count(holder != v.leader && room.less(amount), "vault: a deposit would dilute the leader") {
			if room.less(of(5 * unit.USD)) {
				x.receive(holder, amount)
				break
			}
			x.receive(holder, amount.sub(room))
			amount = room
		}
		s.shares = s.shares.add(amount.mul(v.shares()).div(value).floor())
		s.mark, s.lockedUntil = s.mark.add(amount), x.time+v.Lock
		a.cross().credit(amount)
	case x.seen.count(value.mul(rate(args.Rate)).less(unpriced), "vault: stale positions leave a withdrawal unpaid"):
		if x.renew(v); v.oldestExit == s.asked {
			v.oldestExit = 0
		}
	default:
		mayCost := of(args.Rate)
		if x.seen.count(unpriced.sign() > 0, "vault: a withdrawal writes off stale positions") {
			mayCost, value = mayCost.sub(unpriced.mul(million).div(value).ceil()), value.sub(unpriced)
		}
		shares := v.redeemable(holder, v.sharesFor(args.Amount, value), value)
		cost, most := zero, x.vaultSpare(v)
		if worth := shares.mul(value).div(v.shares()).floor(); !a.flat() && (isWild || s.mustClose || most.less(worth)) {
			if x.renew(v); x.seen.count(v.oldestExit != 0 && v.oldestExit < s.asked, "vault: a withdrawal waits for an older one") {
				return false
			}
			if f.closedFor[v] {
				v.oldestExit = s.asked
				return false
			}
			if isWild || s.mustClose {
				most = zero
			}
			closed, closingCost := f.closeShare(v, shares, value, mayCost, most)
			switch closedWorth := closed.mul(value).div(v.shares()).floor(); {
			case closed.sign() == 0 && most.sign() == 0:
				shares = zero
			case closed.sign() == 0:
			case closed.less(shares) && !most.less(closedWorth), closedWorth.sub(closingCost).less(most),
				closedWorth.mul(mayCost).div(million).ceil().less(closingCost):
				f.failf("a withdrawal closed %v of %v for %v, and %v was spare", closedWorth, worth, closingCost, most)
			default:
				x.seen.count(closed.less(shares), "vault: a withdrawal closes a lesser fraction")
				shares, cost, most = closed, closingCost, closedWorth
			}
		}
		x.redeem(v, holder, shares, value, cost, most)
		if v.oldestExit == s.asked {
			v.oldestExit = 0
		}
	}
	s.waiting = nil
	x.tidy(v, holder)
	return true
}

func (x *exchange) redeem(v *vault, holder unit.Address, shares, value, cost, most num) {
	x.renew(v)
	a, all := x.accounts[v.address], v.shares()
	worth := shares.mul(value).div(all).floor()
	if shares.cmp(all) == 0 && a.flat() {
		worth = x.equity(a).add(cost)
	} else if x.seen.count(most.add(cost).less(worth), "vault: a withdrawal is paid in part") {
		worth = most.add(cost)
		shares = worth.mul(all).div(value).ceil()
	}
	if shares.sign() == 0 || shares.cmp(all) == 0 && !a.flat() {
		return
	}
	x.payHolder(v, holder, shares, worth, cost, all.div(value.max(one)))
}

func (x *exchange) payHolder(v *vault, holder unit.Address, shares, worth, cost, sharesPerMicro num) {
	s, a := v.stakes[holder], x.accounts[v.address]
	paid, returned := worth.sub(cost).max(zero), worth.min(s.mark.mul(shares).div(s.shares).ceil())
	if commission := worth.sub(returned).mul(rate(v.Commission)).floor().min(paid); holder != v.leader && commission.sign() > 0 {
		x.seen.count(true, "vault: a commission")
		v.stakes[v.leader].shares = v.stakes[v.leader].shares.add(commission.mul(sharesPerMicro).floor())
		paid = paid.sub(commission)
	}
	s.shares, s.mark = s.shares.sub(shares), s.mark.sub(returned)
	a.cross().credit(paid.neg())
	x.receive(holder, paid)
}

// tidy forgets a holding that has nothing, and a vault that has no holding.
func (x *exchange) tidy(v *vault, holder unit.Address) {
	if s := v.stakes[holder]; s.shares.sign() > 0 || s.waiting != nil {
		return
	}
	delete(v.stakes, holder)
	x.accounts[holder].emptied = true
	x.renew(v)
	if a := x.accounts[v.address]; x.seen.count(len(v.stakes) == 0, "vault: ends") {
		delete(x.vaults, v.address)
		x.endedVaults = append(x.endedVaults, v.address)
		clear(a.keys)
		a.owner, a.emptied = a.address, true
	}
}

func (x *exchange) beginDistribution(v *vault, amount num) verdict {
	a, share := x.accounts[v.address], one
	switch {
	case v.distributing:
		return "a distribution goes on"
	case amount.sign() == 0 && !a.flat() || x.vaultSpare(v).less(amount):
		return "not withdrawable"
	case amount.sign() > 0:
		share = amount.mul(million).div(x.equity(a)).floor().div(million)
	}
	if share.sign() == 0 {
		return "too little"
	}
	x.renew(v)
	if v.distributing, v.amount, v.shut = true, amount, share.cmp(one) == 0; v.shut {
		clear(a.keys)
	}
	due := x.time
	if !a.flat() || !v.shut {
		due += x.g.Rules.ReportLife + x.g.Rules.NonceAhead
	}
	x.queue = append(x.queue, turn{due: due, vault: v.address})
	return allowed
}

func compareAddresses(a, b unit.Address) int { return bytes.Compare(a[:], b[:]) }

// distribute reports whether the distribution is over.
func (x *exchange) distribute(v *vault) bool {
	if x.renew(v); !x.mayPrice(v, false) {
		return false
	}
	others := slices.DeleteFunc(slices.SortedFunc(maps.Keys(v.stakes), compareAddresses), func(a unit.Address) bool { return a == v.leader })
	x.seen.count(len(others) > 0, "vault: a distribution pays a holder")
	if v.shut {
		return x.payAll(v, others)
	}
	all, value := v.shares(), x.value(v, false)
	cash := v.amount.min(x.vaultSpare(v)).min(value.sub(of(100 * unit.USD)))
	for _, holder := range append([]unit.Address{v.leader}, others...) {
		if held := v.stakes[holder].shares; cash.sign() > 0 && held.sign() > 0 {
			shares := held.mul(cash.mul(all).div(value).ceil()).div(all).floor()
			x.payHolder(v, holder, shares, held.mul(cash).div(all).floor(), zero, all.div(value))
		}
	}
	v.distributing = false
	return true
}

// payAll reports whether a vault that closes has paid its leader too, who comes last.
func (x *exchange) payAll(v *vault, others []unit.Address) bool {
	pay := func(holder unit.Address) {
		x.redeem(v, holder, v.stakes[holder].shares, x.value(v, false), zero, x.vaultSpare(v))
		x.tidy(v, holder)
	}
	for _, holder := range others {
		pay(holder)
	}
	if len(v.stakes) > 1 || v.stakes[v.leader].waiting != nil {
		return false
	}
	v.distributing = false
	pay(v.leader)
	return true
}

func (f *fills) serveVaults() {
	x := f.x
	f.closedFor = map[*vault]bool{}
	slices.SortStableFunc(x.queue, func(a, b turn) int { return cmp.Compare(a.due, b.due) })
	for len(x.queue) > 0 && x.queue[0].due <= x.time && len(f.closedFor) < 4 {
		t := x.queue[0]
		x.queue = x.queue[1:]
		v, isDistribution := x.vaults[t.vault], t.holder == unit.Address{}
		if isDistribution && !x.distribute(v) || !isDistribution && !x.serve(v, t.holder, f) {
			x.queue = append(x.queue, turn{x.time + unit.Second, t.vault, t.holder})
			slices.SortStableFunc(x.queue, func(a, b turn) int { return cmp.Compare(a.due, b.due) })
		}
	}
}

// closeShare follows a withdrawal's fills into the book, as liquidate does. It returns the shares that those stand for, and what they cost.
func (f *fills) closeShare(v *vault, wanted, value, mayCost, spare num) (shares, cost num) {
	x, a, all := f.x, f.x.accounts[v.address], v.shares()
	x.renew(v)
	f.closedFor[v] = true
	markets := slices.DeleteFunc(a.cross().held(), func(id unit.Market) bool { return x.markets[id].stale || wanted.sign() == 0 })
	held, sold := map[unit.Market]num{}, map[unit.Market]num{}
	for _, id := range markets {
		held[id], f.offered[a] = a.positions[id].size.abs(), true
	}
	for _, fill := range f.made.Fills[f.next:] {
		if fill.IsForWithdrawal() && fill.Taker.Account == a.address {
			sold[fill.Market] = sold[fill.Market].add(of(fill.Size))
		}
	}
	lots := func(id unit.Market, shares num) num { return held[id].mul(shares).div(all).ceil() }
	worthOf := func(id unit.Market) num { return lots(id, wanted).mul(x.markets[id].v) }

	budget := wanted.mul(value).div(all).floor().mul(mayCost) // in millionths of a micro
	var notional, specks num
	var limiting []unit.Market
	shares = wanted
	for _, id := range slices.SortedStableFunc(slices.Values(markets), func(a, b unit.Market) int { return worthOf(a).cmp(worthOf(b)) }) {
		if notional = notional.add(worthOf(id)); wanted.less(all) && !budget.div(million).div(of(2)).less(notional) {
			specks = notional
		} else {
			shares, limiting = shares.min(sold[id].mul(all).div(held[id]).floor()), append(limiting, id)
		}
	}
	perLot := budget.div(notional.max(one)).floor().sub(specks.mul(million).div(notional.max(one)).ceil()).div(million)
	fillsWhole := func(id unit.Market) bool { return f.oneOrderTakes(a, id, lots(id, wanted), perLot) }
	// With no fills, the spare margin may have been the better choice: perhaps, if a sale was needed, and surely if it beats writing off the specks.
	worth := wanted.mul(value).div(all).floor()
	if len(limiting) == 0 && len(sold) == 0 && worth.sub(specks).less(spare) {
		shares = zero
	}
	sparePaysMore := len(sold) == 0 && worth.sub(budget.div(million).ceil()).less(spare)
	if shares.less(wanted) && !sparePaysMore && !slices.ContainsFunc(limiting, func(id unit.Market) bool { return !fillsWhole(id) }) {
		f.failf("a withdrawal from %v closed less than the book would take", a.address)
	}
	before, unsold := x.equity(a), zero
	for _, id := range markets {
		unsold = unsold.add(f.closeLots(a, id, lots(id, shares), perLot).mul(x.markets[id].v))
	}
	x.seen.count(unsold.sign() > 0, "vault: a withdrawal writes off a speck")
	v.lost = zero
	return shares, before.sub(x.equity(a)).max(zero).add(unsold)
}

// exitReach is how far from the index a lot may close, if it may cost that share of its value.
func (x *exchange) exitReach(a *account, id unit.Market, most num) num {
	m := x.markets[id]
	takers := of(x.takerRate(m, x.volume(a.address)))
	highestFee := takers.add(takers.mul(rate(m.Band)).ceil()).div(million)
	return of(m.index).mul(most.min(rate(m.MaintenanceMargin)).sub(highestFee).min(rate(m.Band))).floor()
}

// oneOrderTakes reports whether the only order within reach could take so many of a vault's lots.
func (f *fills) oneOrderTakes(a *account, id unit.Market, lots, most num) bool {
	x, m, side := f.x, f.x.markets[id], a.positions[id].closingSide()
	makers := slices.DeleteFunc(slices.Clone(f.resting(id)), func(maker *envelope.Excerpt) bool {
		o := &maker.Action.Order
		return o.Side == side || x.exitReach(a, id, most).less(signed(side, of(o.Price).sub(of(m.index))))
	})
	if len(makers) != 1 || makers[0].Action.Order.ReduceOnly || makers[0].Account == a.address || x.accounts[makers[0].Account] == nil {
		return false
	}
	price := makers[0].Action.Order.Price
	_, v := x.side(makers[0], lots.lots(), price, m.fee(lots.lots(), price, max(0, x.makerRate(m, makers[0].Account))))
	return v == allowed
}

// closeLots returns those that the book did not take, at a cost of at most that share of their value.
func (f *fills) closeLots(a *account, id unit.Market, left, most num) num {
	x, m, side := f.x, f.x.markets[id], a.positions[id].closingSide()
	takers, reach := x.takerRate(m, x.volume(a.address)), x.exitReach(a, id, most)
	offer := func(maker *envelope.Excerpt) (func() block.Fill, verdict) {
		o, lots := &maker.Action.Order, of(x.left(maker)).min(left)
		switch {
		case o.Side == side || maker.Account == a.address || x.accounts[maker.Account] == nil:
			return nil, "no counterparty"
		case reach.less(signed(side, of(o.Price).sub(of(m.index)))):
			return nil, "limit price"
		case o.ReduceOnly:
			lots = lots.min(of(x.leftInBook(maker))).min(x.accounts[maker.Account].positions[id].size.abs())
		}
		makersFee := m.fee(lots.lots(), o.Price, max(0, x.makerRate(m, maker.Account)))
		other, v := x.side(maker, lots.lots(), o.Price, makersFee)
		return func() block.Fill {
			x.seen.count(true, "vault: a withdrawal closes a position")
			x.move(a, id, signed(side, lots), o.Price)
			fee := lots.mul(m.value(o.Price)).mul(rate(takers)).floor().min(x.equity(a))
			a.cross().credit(fee.neg())
			left = left.sub(lots)
			x.collect(m, makersFee)
			x.collect(m, fee)
			return block.Fill{
				Kind: block.Trade, Market: id, TakerSide: side, Price: o.Price, Size: lots.lots(),
				Maker: x.keep(other, maker, lots.lots(), o.Price, makersFee), Taker: block.Party{Account: a.address, Fee: fee.micros()},
			}
		}, v
	}
	for left.sign() > 0 && f.nextIsForWithdrawal() && f.made.Fills[f.next].Taker.Account == a.address && f.made.Fills[f.next].Market == id {
		f.settle(offer(&f.made.Body.Orders[f.made.Body.Matches[f.next].Maker]))
	}
	for _, maker := range f.resting(id) {
		if _, v := offer(maker); left.sign() > 0 && v == allowed {
			f.failf("a withdrawal from %v did not close into %+v", a.address, maker.Action.Order)
		}
	}
	return left
}

// raiseFloors ends a block's opening. No world has more vaults than a block values.
func (x *exchange) raiseFloors() {
	for _, v := range x.vaults {
		days := of(min(x.time-v.renewed, day)).div(of(day))
		sunk := v.floor.sub(v.floor.mul(rate(v.LossLimit)).mul(days).floor())
		if _, floor := x.limitsNow(v); sunk.less(floor) && !x.accounts[v.address].flat() {
			x.renew(v)
		}
	}
}
