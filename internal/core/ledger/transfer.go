package ledger

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (d *Draft) deposit(a *envelope.AccountAction) refusal.Code {
	if code := d.checkDeposit(a); code != refusal.None {
		return code
	}
	if !d.isAttested(a) {
		return refusal.BadDeposit
	}
	d.markCredited(a.Number, nextRun(d.deposits.Range(numberKey(a.Number))))
	d.noteRefund(a)
	d.changeCustody(a.Amount)
	if t := d.pay(a.Address, a.Amount); t != nil && a.Amount >= d.rules.MinDeposit {
		t.topUpAllowance()
	}
	return refusal.None
}

// checkDeposit makes all the tests of a deposit but that of its signatures, which is slow.
func (d *Draft) checkDeposit(a *envelope.AccountAction) refusal.Code {
	_, isWallet := holderOf(a.Address, d.wallets)
	switch {
	case nextRun(d.deposits.Range(numberKey(a.Number))).holds(a.Number):
		return refusal.Replayed
	case !d.mayReceive(a.Address, a.Amount) || a.Amount > genesis.MaxMoney-d.custody:
		return refusal.BadAmount
	case len(a.Signatures()) < d.genesis.Custodians.Threshold || d.isOfOtherEpoch(a):
		return refusal.BadDeposit
	case isWallet || isVault(d.registry, a.Address) || wasVault(d.registry, a.Address):
		return refusal.KeyNotAllowed
	}
	return refusal.None
}

// Creditable reports whether Act would credit a deposit now, if its signatures are good.
// They are in any envelope that gossip has verified under the same custodians.
func (d *Draft) Creditable(a *envelope.AccountAction) bool { return d.checkDeposit(a) == refusal.None }

// A run is consecutive deposit numbers that have been credited. Keeping runs
// makes the state grow with the gaps and not with the deposits.
type run struct{ first, last uint64 }

func (r run) holds(n uint64) bool { return n > 0 && r.first <= n && n <= r.last }

// nextRun is the first of the records, or the zero run.
func nextRun(records func(func([]byte, number) bool)) run {
	for last, first := range records {
		return run{uint64(first), binary.BigEndian.Uint64(last)}
	}
	return run{}
}

// markCredited adds n, given the first run above it.
func (d *Draft) markCredited(n uint64, next run) {
	joined := run{n, n}
	if first, ok := d.deposits.Get(numberKey(n - 1)); ok {
		joined.first = uint64(first)
		d.deposits.Delete(numberKey(n - 1))
	}
	if next.first > n && next.first-1 == n {
		joined.last = next.last
	}
	d.deposits.Set(numberKey(joined.last), number(joined.first))
}

// DepositCredited reports whether the deposit of that number has been credited.
func (s *State) DepositCredited(n uint64) bool {
	return nextRun(s.deposits.Range(numberKey(n))).holds(n)
}

func (d *Draft) withdraw(t *Trader, id unit.ID, a *envelope.AccountAction) refusal.Code {
	if to, err := unit.ParseAddress(a.Destination); err == nil && isVault(d.registry, to) {
		return refusal.NotForVault // Nobody has its key on any other chain.
	}
	amount, fee := a.Amount, d.genesis.WithdrawalFee
	if amount == envelope.AllWithdrawable {
		amount = d.allWithdrawable(t, fee)
	}
	if amount < 1 {
		return refusal.BadAmount
	}
	if code := d.checkPayer(t, amount+fee); code != refusal.None {
		return code
	}
	switch {
	case d.allStale():
		return refusal.StalePrices
	case d.time < d.pausedUntil:
		return refusal.WithdrawalsPaused
	case amount > d.withdrawalRoom():
		return refusal.WithdrawalLimit
	}
	d.debit(t, amount+fee)
	d.treasury = d.treasury.Add(wide.Of(fee))
	d.changeCustody(-amount)
	d.withdrawals++
	d.receipts = append(d.receipts, block.Withdrawal{
		Number: d.withdrawals, Account: t.address, ID: id, Amount: amount, Destination: a.Destination,
	})
	return refusal.None
}

// allWithdrawable is the amount that a withdrawal of everything stands for.
// If nothing may leave it is all that the margin allows, whose refusal says why.
func (d *Draft) allWithdrawable(t *Trader, fee unit.Micros) unit.Micros {
	if d.protocol >= genesis.Protocol3 {
		if most := d.largestPayment(t.account(), d.standing(t.account()), fee, d.withdrawalRoom()); most > 0 {
			return most
		}
	}
	return t.cross.Withdrawable().Micros() - fee
}

// allStale reports whether markets are open and none of them has a price. A settled market's says nothing of the validators' sources.
func (h *head) allStale() (anyOpen bool) {
	for i := range h.markets {
		if m := &h.markets[i]; !m.spec.IsSettled() {
			if !m.stale {
				return false
			}
			anyOpen = true
		}
	}
	return anyOpen
}

func (d *Draft) transfer(from *Trader, to unit.Address, amount unit.Micros, isOwnSubaccount bool) refusal.Code {
	if to == from.address || !d.mayReceive(to, amount) {
		return refusal.BadAmount
	}
	if isVault(d.registry, to) {
		return refusal.NotForVault // It would get no shares.
	}
	if d.isAnothersWallet(to, from, isOwnSubaccount) {
		return refusal.KeyNotAllowed
	}
	if code := d.checkPayer(from, amount); code != refusal.None {
		return code
	}
	d.debit(from, amount)
	d.pay(to, amount)
	return refusal.None
}

// openSubaccount also claims a subaccount that someone's payment has already opened.
func (d *Draft) openSubaccount(t *Trader, n uint16, amount unit.Micros) refusal.Code {
	if t.account().owner != (unit.Address{}) {
		return refusal.KeyNotAllowed // no key could sign for a subaccount's subaccount
	}
	address := t.address.Subaccount(n)
	if code := d.transfer(t, address, amount, true); code != refusal.None {
		return code
	}
	d.Trader(address).edit().owner = t.address
	t.shareWalletsWith(d.Trader(address))
	return refusal.None
}

// checkPayer says whether amount may leave t. What stays must be nothing or the
// minimum deposit, or one deposit could leave a trail of accounts behind it.
func (d *Draft) checkPayer(t *Trader, amount unit.Micros) refusal.Code {
	left := t.equity().Sub(wide.Of(amount))
	switch {
	case amount < 1:
		return refusal.BadAmount
	case d.crossIsStale(t.account()):
		return refusal.StalePrices
	case t.cross.Withdrawable().Less(wide.Of(amount)):
		return refusal.InsufficientFunds
	case left.Less(wide.Of(d.rules.MinDeposit)) && (left != wide.Zero || !t.account().flat()):
		return refusal.BelowMinimum
	}
	return refusal.None
}

func (d *Draft) debit(t *Trader, amount unit.Micros) {
	t.credit(wide.Of(-amount))
	if t.account().empty() {
		d.emptied = append(d.emptied, t)
	}
}

func (d *Draft) mayReceive(address unit.Address, amount unit.Micros) bool {
	if d.isFund(address) {
		return amount > 0
	}
	return amount >= d.rules.MinDeposit || amount > 0 && d.Trader(address) != nil && d.Trader(address).equity() != wide.Zero
}

// fundAt is the fund that takes the money which is sent to an address, or nil if an account does.
func (h *head) fundAt(address unit.Address) *wide.Int {
	switch {
	case address == genesis.InsuranceAddress && h.protocol >= genesis.Protocol2:
		return &h.insurance
	case address == genesis.TreasuryAddress && h.protocol >= genesis.Protocol3:
		return &h.treasury
	}
	return nil
}

func (h *head) isFund(address unit.Address) bool { return h.fundAt(address) != nil }

// pay credits an account and returns it, or else credits a fund.
func (d *Draft) pay(to unit.Address, amount unit.Micros) *Trader {
	if fund := d.fundAt(to); fund != nil {
		*fund = fund.Add(wide.Of(amount))
		return nil
	}
	t := d.receiver(to)
	t.credit(wide.Of(amount))
	return t
}

// receiver finds an account that is about to be paid, or opens it.
func (d *Draft) receiver(address unit.Address) *Trader {
	t := d.Trader(address)
	if t == nil {
		ownSince := d.freeUnusedWallet(address)
		if d.protocol >= genesis.Protocol4 { // What it signed as a wallet that has been forgotten could still arrive.
			ownSince = max(ownSince, d.horizon())
		}
		// If the address has had an account before, the table may cover any ID that has been valid so far.
		unrecorded := d.firstIDAfter(d.time)
		t = d.newTrader(address, &Account{plainFields: plainFields{since: d.horizon(), ownSince: ownSince, unrecorded: unrecorded}})
	}
	if t.nearlyEmpty() {
		t.edit().spent = d.time
	}
	return t
}
