package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Account actions pay no fee, yet each takes room in a block and stays on every
// validator's disk. So each draws on its account's allowance, or when that is
// spent on one that all accounts share.
//
// An account's own is earned only while it holds money, and no faster for holding
// more, or one deposit could be passed from account to account. The shared one
// lets a new account act at once, and a busy one go on, whenever nobody is flooding.
var (
	ownAllowance    = allowance{every: genesis.AllowanceInterval, most: 256}
	sharedAllowance = allowance{every: unit.Second / 16, most: 4 * block.MaxActions}
)

// An allowance gains one action every so often. Its state is the time up to which it has been spent.
type allowance struct {
	every unit.Time
	most  int
}

// take spends one action, and reports whether there was one.
func (a allowance) take(spent, now unit.Time) (unit.Time, bool) {
	spent = max(spent, now-unit.Time(a.most)*a.every) + a.every
	return spent, spent <= now
}

// nearlyEmpty reports whether t has too little for an allowance of its own.
func (t *Trader) nearlyEmpty() bool { return t.draft.isNearlyEmpty(t.equity()) }

func (d *Draft) isNearlyEmpty(equity wide.Int) bool { return equity.Micros() <= d.rules.MinDeposit/2 }

// actionsPerDeposit is the least that an account's allowance holds after a deposit of at least
// MinDeposit. So new money can be used at once, even while someone keeps the shared allowance spent.
// The custodians choose what they attest, so this opens no way round the allowance.
const actionsPerDeposit = 16

func (t *Trader) topUpAllowance() {
	a := t.edit()
	a.spent = min(a.spent, t.draft.time-actionsPerDeposit*ownAllowance.every)
}

// actionsPerTransfer is the most that a payer passes on to an account whose allowance its payment has emptied.
const actionsPerTransfer = 4

// newPayee reports whether an action of t pays an account that does not exist, or is nearly empty.
func (d *Draft) newPayee(t *Trader, a *envelope.Action) (payee unit.Address, isNew bool) {
	switch a.Kind {
	case envelope.Transfer:
		payee = a.Account.Address
	case envelope.OpenSubaccount:
		payee = t.address.Subaccount(uint16(a.Account.Number))
	default:
		return payee, false
	}
	if d.protocol < genesis.Protocol3 || d.isFund(payee) {
		return payee, false
	}
	account := d.Trader(payee)
	return payee, account == nil || account.nearlyEmpty()
}

// passAllowanceTo lets a new account act while someone keeps the shared allowance spent. It makes no actions,
// so passing money along gains none.
func (t *Trader) passAllowanceTo(payee *Trader) {
	held := (t.draft.time - t.account().spent) / ownAllowance.every
	passed := min(held/2, actionsPerTransfer) * ownAllowance.every
	t.edit().spent += passed
	payee.edit().spent -= passed
}

// resetAllowances empties the allowance of each account that began the block nearly
// empty and had a fill, which can bring money in as well as a payment can.
func (d *Draft) resetAllowances(parties []*Trader) {
	for i, t := range parties {
		if prefetchStandings(parties[i:]); t.beganNearlyEmpty {
			t.editFields().spent = d.time
		}
	}
}

// leavesVaultWithMoney reports whether an action is a withdrawal from a holding that is worth an allowance. From protocol 5
// that earns one, or whoever kept the shared allowance spent could keep in a holder that has all its money in vaults.
func (t *Trader) leavesVaultWithMoney(a *envelope.Action) bool {
	if a.Kind != envelope.VaultWithdraw || t.draft.protocol < genesis.Protocol5 {
		return false
	}
	vault := t.draft.vaultTrader(a.Account.Address)
	if vault == nil {
		return false
	}
	h := vault.holding(t.address)
	return h != nil && !t.draft.isNearlyEmpty(vault.vault.worth(h.shares, vault.equity()))
}

// performWithinAllowance is perform, if there is an allowance to pay for it. A
// deposit needs none, since the custodians choose what they attest. Nor does the
// removal of a key, which could have spent it all.
func (d *Draft) performWithinAllowance(t *Trader, x *envelope.Excerpt) refusal.Code {
	if x.Action.Kind == envelope.Deposit || t.Revokes(x) {
		return d.perform(x)
	}
	own, hasOwn := ownAllowance.take(t.account().spent, d.time)
	shared, hasShared := sharedAllowance.take(d.spent, d.time)
	if hasOwn = hasOwn && (!t.nearlyEmpty() || t.leavesVaultWithMoney(&x.Action)); !hasOwn && !hasShared {
		return refusal.RateLimited
	}
	payee, isNew := d.newPayee(t, &x.Action)
	code := d.perform(x)
	switch {
	case code != refusal.None:
	case hasOwn:
		t.edit().spent = own
		if isNew {
			t.passAllowanceTo(d.Trader(payee))
		}
	default:
		d.spent = shared
	}
	return code
}
