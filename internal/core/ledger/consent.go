package ledger

// An API wallet does not sign its approval, so no block can tell a trader's new wallet from a newcomer whom a stranger
// has approved. Only the key knows. This file lets it say so, and keeps strangers' money from the address until it has.

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// freedFor is how long nobody can approve a key that has freed itself. That outlasts the wait for a deposit to be final.
// It has an end because approving and freeing cost nothing, and each leaves a record.
const freedFor = 3600 * unit.Second

// An Approval says whether an address is somebody's API wallet.
type Approval struct {
	Holder unit.Address // the account that has approved it, or zero. The approval may have expired.
	Used   bool         // it has signed something for that account
	Freed  bool         // nobody can approve it for now, since it has freed itself or its account has just closed
}

// ApprovalOf describes an address. A fund's is nobody's wallet, whoever has approved it.
func (s *State) ApprovalOf(address unit.Address) Approval { return s.approvalOf(address, &s.wallets) }

func (h *head) approvalOf(address unit.Address, wallets bindings) Approval {
	w, bound := wallets.Get(address[:])
	switch {
	case !bound || h.isFund(address):
		return Approval{}
	case w.retired != 0:
		return Approval{Freed: w.account == address}
	}
	return Approval{Holder: w.account, Used: w.used}
}

// isAnothersWallet reports whether a transfer from payer must be refused because the payee is another account's API wallet.
// An unused approval does not keep an owner's money from its own accounts, since no key could free a subaccount.
func (d *Draft) isAnothersWallet(payee unit.Address, payer *Trader, isOwnSubaccount bool) bool {
	holder, isHeld := holderOf(payee, d.wallets)
	staysWithOwner := isOwnSubaccount || payee == payer.account().owner
	if d.protocol >= genesis.Protocol4 && !staysWithOwner {
		holder = d.approvalOf(payee, d.wallets).Holder
		isHeld = holder != unit.Address{}
	}
	return isHeld && holder != payer.address
}

// LeavesHolder reports whether x is the approval of its signer's own address, by a key that is bound to another's account.
// Such a key needs no account for that.
func (d *Draft) LeavesHolder(x *envelope.Excerpt) bool {
	return leavesHolder(&x.Seal, &x.Action, d.wallets, d.protocol)
}

func leavesHolder(seal *envelope.Seal, a *envelope.Action, wallets bindings, protocol genesis.Protocol) bool {
	if !grantsItself(seal, a) || seal.Request == nil && protocol < genesis.Protocol4 {
		return false
	}
	key := seal.Signer
	w, bound := wallets.Get(key[:])
	return bound && w.account != key
}

func grantsItself(seal *envelope.Seal, a *envelope.Action) bool {
	return a.Kind == envelope.GrantKey && seal.Account == seal.Signer && a.Account.Address == seal.Signer
}

// freeKey takes a key that has no account from its holder, and reserves it, so that a deposit can open that account.
func (d *Draft) freeKey(key unit.Address) {
	if w, _ := d.wallets.Get(key[:]); w.retired == 0 {
		holder := d.Trader(w.account)
		d.setWallets(holder, d.otherKeys(holder, key))
	}
	until := d.time
	if d.protocol >= genesis.Protocol4 {
		until += freedFor
	}
	d.retire(key, binding{account: key, since: d.firstIDAfter(d.time)}, until)
}

// explainNotFreed is for a key with no account that has granted itself, to no effect.
func (s *State) explainNotFreed(key unit.Address) error {
	if s.ApprovalOf(key).Holder != (unit.Address{}) {
		return refusal.Errorf(refusal.UnknownAccount, "an ed25519 key can free itself from protocol 4, which this network has yet to begin")
	}
	return refusal.Errorf(refusal.UnknownAccount, "%v is nobody's API wallet, so it need not free itself: deposit to open its account", key)
}
