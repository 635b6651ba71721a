package model

import (
	"maps"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A verdict is why the model refuses something, or allowed.
type verdict string

const allowed verdict = ""

var movesNoMoney = []envelope.Kind{
	envelope.SetLeverage, envelope.GrantKey, envelope.RevokeKey,
	envelope.ConfigureVault, envelope.ApproveBuilder, envelope.RegisterReferrer, envelope.SetReferrer,
}

// act carries out an account action: the sections "Accounts" and "Leverage and
// isolated margin". Every deposit that the test sends is properly attested.
func (x *exchange) act(e *envelope.Excerpt, receipts *[]block.Withdrawal) verdict {
	id, kind, args := name{e.Account, e.ID()}, e.Action.Kind, e.Action.Account
	if kind == envelope.RevokeKey {
		id = name{e.Account, -e.ID()} // revocations are remembered apart from other actions
	}
	a, used := x.accounts[e.Account], x.acted[id]
	x.acted[id] = used || a != nil && x.mayTrade(a, e.Signer) || kind == envelope.Deposit && e.Signer == e.Account
	switch {
	case used:
		return "replayed"
	case e.ID().Time() < x.time-x.g.Rules.NonceBehind || e.ID().Time() > x.time+x.g.Rules.NonceAhead:
		return "out of date"
	case x.isSettling && !slices.Contains(movesNoMoney, kind):
		return "settling"
	case kind == envelope.Deposit && (e.Signer == e.Account || a != nil && e.Signer == a.owner):
		return x.deposit(args)
	case a == nil:
		return "no account"
	case !x.mayTrade(a, e.Signer):
		return "key"
	case kind == envelope.RevokeKey:
		return x.perform(a, e, receipts)
	}
	from, every, most := &a.allowance, 10*unit.Second, unit.Time(256)
	if x.nearlyEmpty(a) && !x.leavesVaultWithMoney(a, &e.Action) || x.time-a.allowance < every {
		from, every, most = &x.allowance, unit.Second/16, 8192
	}
	if x.time-*from < every {
		return "no allowance"
	}
	to, pays := map[envelope.Kind]unit.Address{envelope.Transfer: args.Address, envelope.OpenSubaccount: a.address.Subaccount(uint16(args.Number))}[kind]
	passesOn := pays && from == &a.allowance && x.fundAt(to) == nil && (x.accounts[to] == nil || x.nearlyEmpty(x.accounts[to]))
	v := x.perform(a, e, receipts)
	if v != allowed {
		return v
	}
	*from = max(*from, x.time-most*every) + every
	if passesOn {
		for range min((x.time-a.allowance)/every/2, 4) {
			a.allowance += every
			x.accounts[to].allowance -= every
		}
	}
	return v
}

func (x *exchange) nearlyEmpty(a *account) bool {
	return !of(x.g.Rules.MinDeposit).less(x.equity(a).mul(of(2)))
}

func (x *exchange) leavesVaultWithMoney(a *account, action *envelope.Action) bool {
	v := x.vaults[action.Account.Address]
	if action.Kind != envelope.VaultWithdraw || v == nil || v.stakes[a.address] == nil {
		return false
	}
	return of(x.g.Rules.MinDeposit).less(v.stakes[a.address].shares.mul(x.vaultEquity(v)).div(v.shares()).floor().mul(of(2)))
}

func (x *exchange) dustLine() num { return of(x.g.Rules.MinDeposit).div(of(10)).floor() }

func (x *exchange) dust(a *account) bool { return x.equity(a).less(x.dustLine()) }

// strip is what becomes of an account that had a fill in the block.
func (x *exchange) strip(a *account) {
	if a.beganPoor {
		a.allowance = x.time
	}
	if !x.dust(a) {
		return
	}
	x.seen.count(len(a.keys) > 0, "dust: loses its keys")
	clear(a.keys)
	for id, p := range a.positions {
		if p.size.sign() == 0 {
			a.positions[id] = position{}
		}
	}
}

func (x *exchange) perform(a *account, e *envelope.Excerpt, receipts *[]block.Withdrawal) verdict {
	switch kind, args := e.Action.Kind, e.Action.Account; {
	case x.vaults[a.address] != nil && kind != envelope.GrantKey && kind != envelope.RevokeKey && (kind != envelope.SetLeverage || args.Isolated):
		return "not for a vault"
	case kind == envelope.RegisterReferrer || kind == envelope.SetReferrer || kind == envelope.ClaimRewards:
		return x.deal(a, &e.Action)
	case kind == envelope.SetLeverage:
		return x.setLeverage(a, args)
	case kind == envelope.MoveMargin:
		return x.moveMargin(a, args)
	case e.Signer != a.owner:
		return "key"
	case kind == envelope.ApproveBuilder:
		return x.deal(a, &e.Action)
	case kind == envelope.OpenVault:
		return x.openVault(a, e)
	case kind > envelope.OpenVault:
		return x.actOnVault(a, &e.Action)
	case kind == envelope.Withdraw:
		return x.withdraw(a, e, receipts)
	case kind == envelope.Transfer && slices.Contains(x.endedVaults, args.Address):
		return "the vault has ended"
	case kind == envelope.Transfer:
		return x.transfer(a, args.Address, of(args.Amount))
	case kind == envelope.OpenSubaccount:
		return x.openSubaccount(a, args)
	case kind == envelope.GrantKey:
		return x.grant(a, args)
	}
	return x.revoke(a, e.Action.Account)
}

func (x *exchange) mayTrade(a *account, signer unit.Address) bool {
	return signer == a.owner || x.time < a.keys[signer]
}

func (x *exchange) deposit(args *envelope.AccountAction) verdict {
	amount := of(args.Amount)
	switch {
	case args.Number == 0 || x.credited[args.Number]:
		return "deposit number"
	case of(maxCustody).less(x.custody.add(amount)):
		return "custody is full"
	case !x.mayReceive(args.Address, amount):
		return "too little"
	case slices.Contains(x.endedVaults, args.Address):
		return "the vault has ended"
	}
	x.credited[args.Number], x.custody = true, x.custody.add(amount)
	x.outflow = x.outflow.sub(amount)
	x.receive(args.Address, amount)
	if a := x.accounts[args.Address]; a != nil && args.Amount >= x.g.Rules.MinDeposit {
		a.allowance = min(a.allowance, x.time-16*10*unit.Second)
	}
	return allowed
}

func (x *exchange) mayReceive(to unit.Address, amount num) bool {
	if x.vaults[to] != nil {
		return false
	}
	if a := x.accounts[to]; x.fundAt(to) == nil && (a == nil || x.equity(a).sign() == 0) {
		return !amount.less(of(x.g.Rules.MinDeposit))
	}
	return amount.sign() > 0
}

func (x *exchange) fundAt(address unit.Address) *num {
	return map[unit.Address]*num{genesis.InsuranceAddress: &x.fund, genesis.TreasuryAddress: &x.treasury}[address]
}

func (x *exchange) receive(to unit.Address, amount num) {
	if fund := x.fundAt(to); fund != nil {
		x.seen.count(to == genesis.TreasuryAddress, "decree: a payment to the treasury")
		*fund = fund.add(amount)
		return
	}
	if x.accounts[to] == nil {
		x.open(to).oldestOrder = x.time - x.g.Rules.NonceBehind
	}
	if x.nearlyEmpty(x.accounts[to]) {
		x.accounts[to].allowance = x.time
	}
	x.accounts[to].cross().credit(amount)
}

// mayLeave says whether amount may leave a pool.
func (x *exchange) mayLeave(p pool, amount num) verdict {
	switch s := x.standing(p); {
	case amount.sign() <= 0:
		return "too little"
	case s.stale:
		return "stale"
	case s.withdrawable().less(amount):
		return "not withdrawable"
	}
	return allowed
}

// maySpend says whether amount may leave an account.
func (x *exchange) maySpend(a *account, amount num) verdict {
	if v := x.mayLeave(a.cross(), amount); v != allowed {
		return v
	}
	if left := x.equity(a).sub(amount); left.less(of(x.g.Rules.MinDeposit)) && (left.sign() != 0 || !a.flat()) {
		return "leaves dust"
	}
	return allowed
}

func (a *account) spend(amount num) {
	a.balance = a.balance.sub(amount)
	a.emptied = a.emptied || a.flat() && a.balance.sign() == 0
}

func (x *exchange) withdraw(a *account, e *envelope.Excerpt, receipts *[]block.Withdrawal) verdict {
	amount, fee := of(e.Action.Account.Amount), of(x.g.WithdrawalFee)
	var anyOpen, anyLive bool
	if x.seen.count(e.Action.Account.Amount == math.MaxInt64, "action: a withdrawal of everything") {
		byMargin := x.standing(a.cross()).withdrawable().sub(fee)
		amount = byMargin.min(x.hourlyLimit().sub(x.outflow))
		if x.maySpend(a, amount.add(fee)) == "leaves dust" {
			amount = x.equity(a).sub(fee).sub(of(x.g.Rules.MinDeposit))
		}
		x.seen.count(amount.sign() > 0 && amount.less(byMargin), "decree: all that may leave is less than the margin allows")
	}
	for _, m := range x.markets {
		anyOpen = anyOpen || !m.IsSettled()
		anyLive = anyLive || !m.stale && !m.IsSettled()
	}
	switch v := x.maySpend(a, amount.add(fee)); {
	case v != allowed:
		return v
	case amount.sign() <= 0:
		return x.maySpend(a, amount)
	case anyOpen && !anyLive:
		return "stale"
	case x.time < x.pausedUntil:
		return "paused"
	case x.hourlyLimit().less(x.outflow.add(amount)):
		return "over the hourly limit"
	}
	x.seen.count(fee.sign() > 0, "decree: a withdrawal's fee")
	a.spend(amount.add(fee))
	x.treasury = x.treasury.add(fee)
	x.custody = x.custody.sub(amount)
	x.outflow = x.outflow.add(amount)
	x.withdrawals++
	*receipts = append(*receipts, block.Withdrawal{
		Number: x.withdrawals, Account: a.address, ID: e.ID(), Amount: amount.micros(), Destination: e.Action.Account.Destination,
	})
	return allowed
}

func (x *exchange) transfer(a *account, to unit.Address, amount num) verdict {
	switch v := x.maySpend(a, amount); {
	case v != allowed:
		return v
	case to == a.address:
		return "to itself"
	case !x.mayReceive(to, amount):
		return "too little"
	}
	a.spend(amount)
	x.receive(to, amount)
	return allowed
}

func (x *exchange) openSubaccount(a *account, args *envelope.AccountAction) verdict {
	if a.owner != a.address {
		return "nested subaccount"
	}
	address := a.address.Subaccount(uint16(args.Number))
	v := x.transfer(a, address, of(args.Amount))
	if v == allowed {
		x.accounts[address].owner = a.address
	}
	return v
}

func (x *exchange) grant(a *account, args *envelope.AccountAction) verdict {
	maps.DeleteFunc(a.keys, func(_ unit.Address, until unit.Time) bool { return until <= x.time })
	if _, held := a.keys[args.Address]; args.Until <= x.time || !held && len(a.keys) == maxKeys {
		return "key"
	}
	if x.dust(a) {
		return "dust"
	}
	a.keys[args.Address] = args.Until
	return allowed
}

func (x *exchange) revoke(a *account, args *envelope.AccountAction) verdict {
	if a.keys[args.Address] <= x.time {
		return "key"
	}
	delete(a.keys, args.Address)
	return allowed
}

func (x *exchange) setLeverage(a *account, args *envelope.AccountAction) verdict {
	if x.dust(a) {
		return "dust"
	}
	b := a.copy()
	p := &b.positions[args.Market]
	if one.less(of(args.Leverage).mul(rate(x.markets[args.Market].InitialMargin))) || p.size.sign() != 0 && p.isolated != args.Isolated {
		return "leverage"
	}
	p.leverage, p.isolated = args.Leverage, args.Isolated
	before, after := x.standing(a.poolOf(args.Market)), x.standing(b.poolOf(args.Market))
	if p.size.sign() != 0 && before.initial.less(after.initial) && after.equity.less(after.initial) {
		lacking := after.initial.sub(after.equity)
		if !p.isolated || x.isSettling || x.mayLeave(a.cross(), lacking) != allowed {
			return "initial margin"
		}
		b.cross().credit(lacking.neg())
		b.poolOf(args.Market).credit(lacking)
		x.seen.count(true, "action: a lower leverage draws margin")
	}
	*a = *b
	return allowed
}

func (x *exchange) moveMargin(a *account, args *envelope.AccountAction) verdict {
	if p := a.positions[args.Market]; !p.isolated || p.size.sign() == 0 {
		return "not isolated"
	}
	from, to, amount := a.cross(), a.poolOf(args.Market), of(args.Amount).abs()
	if args.Amount < 0 {
		from, to = to, from
	}
	v := x.mayLeave(from, amount)
	if v == allowed {
		from.credit(amount.neg())
		to.credit(amount)
	}
	return v
}

// end closes the accounts that were emptied and have stayed so.
func (x *exchange) end() {
	x.ended = x.height
	x.creditSeats()
	for address, a := range x.accounts {
		if x.seen.count(a.emptied && a.flat() && a.balance.sign() == 0 && !x.hasMoneyElsewhere(a), "account: closed") {
			x.treasury = x.treasury.add(x.dealingsOf(address).unclaimed)
			delete(x.dealings, address)
			delete(x.accounts, address)
		}
		a.emptied = false
	}
}
