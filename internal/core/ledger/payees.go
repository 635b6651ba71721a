package ledger

// One rule says who can be paid, by a transfer, a withdrawal, a decree or a seat's pay: nobody who could not spend the money.
// Package payee judges an address by itself, and this file adds what only the ledger knows.
// A node applies the rule at its door under every protocol, and blocks do from protocol 5.

import (
	"encoding/binary"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/payee"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// endedVaultsKept is how many of the vaults that ended last are remembered. Opening and ending one costs nothing.
const endedVaultsKept = 1 << 16

// A payeeRule has the tables of a State or of a Draft.
type payeeRule struct {
	registry registry
	wallets  bindings
	account  func(unit.Address) *Account // nil if there is none
}

func (s *State) payees() payeeRule {
	return payeeRule{&s.registry, &s.wallets, func(address unit.Address) *Account {
		a, _ := s.Account(address)
		return a
	}}
}

func (d *Draft) payees() payeeRule {
	return payeeRule{d.registry, d.wallets, func(address unit.Address) *Account {
		if t := d.Trader(address); t != nil {
			return t.account()
		}
		return nil
	}}
}

// check refuses an address that the payer cannot pay inside the exchange. Only an API wallet's holder can pay that.
func (r payeeRule) check(payer, to unit.Address) error {
	if err := payee.Check(to); err != nil {
		return err
	}
	if isVault(r.registry, to) {
		return refusal.Errorf(refusal.NotForVault, "%v is a vault, which takes money only for shares: make a vault deposit instead", to)
	}
	if wasVault(r.registry, to) {
		return refusal.Errorf(refusal.NotForVault, "%v was a vault, which has ended, so nobody could spend the money", to)
	}
	if holder, isWallet := holderOf(to, r.wallets); isWallet && holder != payer {
		return refusal.Errorf(refusal.KeyNotAllowed, "%v is an API wallet, which cannot spend a payment", to)
	}
	return nil
}

// checkTransfer leaves API wallets to isAnothersWallet, which knows the payer's own accounts.
func (r payeeRule) checkTransfer(to unit.Address) error {
	holder, _ := holderOf(to, r.wallets)
	return r.check(holder, to)
}

// checkDestination refuses a withdrawal that names an address which was made for use inside the exchange.
func (r payeeRule) checkDestination(payer unit.Address, destination string) error {
	named, err := payee.ReadDestination(destination)
	for i := 0; err == nil && i < len(named); i++ {
		err = r.checkOutside(payer, named[i])
	}
	return err
}

func (r payeeRule) checkOutside(payer, to unit.Address) error {
	isKeyOf := func(a *Account) bool {
		return a != nil && slices.ContainsFunc(a.keys, func(k Key) bool { return k.Address == to })
	}
	own := r.account(payer)
	if isKeyOf(own) || own != nil && own.isSubaccount() && isKeyOf(r.account(own.owner)) {
		return refusal.Errorf(refusal.KeyNotAllowed, "%v is one of your trading keys: give the address of a wallet", to)
	}
	if isVault(r.registry, to) {
		return refusal.Errorf(refusal.NotForVault, "%v is a vault: give a wallet's address, or to leave a vault withdraw from that vault", to)
	}
	if a := r.account(to); a != nil && a.isSubaccount() {
		return refusal.Errorf(refusal.KeyNotAllowed, "%v is a subaccount, which only a transfer can reach", to)
	}
	if to == payer { // It has signed the withdrawal, even if it is also somebody's API wallet.
		return nil
	}
	return r.check(payer, to)
}

// checkPayment passes every action but a transfer or a withdrawal.
func (r payeeRule) checkPayment(payer unit.Address, a *envelope.Action) error {
	switch a.Kind {
	case envelope.Transfer:
		return r.checkTransfer(a.Account.Address)
	case envelope.Withdraw:
		return r.checkDestination(payer, a.Account.Destination)
	}
	return nil
}

// checkPaidByTreasury is for a decree's payout and a seat's pay.
func (r payeeRule) checkPaidByTreasury(to unit.Address) error { return r.check(unit.Address{}, to) }

// checkDecree is for a decree that the charters have admitted.
func (r payeeRule) checkDecree(decree *charter.Decree) error {
	a, _ := decree.Changes.Amendment()
	for _, to := range a.Payees() {
		if err := r.checkPaidByTreasury(to); err != nil {
			return err
		}
	}
	return nil
}

// wasVault knows only the vaults that have ended since protocol 5 began.
func wasVault(r registry, address unit.Address) bool {
	_, hasEnded := r.Get(endedSection.key(address[:]))
	return hasEnded
}

// noteEnded remembers the address of a vault that has ended, in place of the oldest such.
func (d *Draft) noteEnded(vault unit.Address) {
	var count uint64
	if e, found := d.registry.Get(endedCountSection.key()); found {
		count = binary.BigEndian.Uint64(e)
	}
	place := endedPlaceSection.key(numberKey(count % endedVaultsKept))
	if oldest, isTaken := d.registry.Get(place); isTaken {
		d.registry.Delete(endedSection.key(oldest))
	}
	d.registry.Set(place, slices.Clone(vault[:]))
	d.registry.Set(endedSection.key(vault[:]), entry{1})
	d.registry.Set(endedCountSection.key(), numberKey(count+1))
}
