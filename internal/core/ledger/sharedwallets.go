package ledger

// From protocol 4, an API wallet that an owner approves also trades the owner's subaccounts. Each subaccount has a copy of
// such keys among its own. So whatever asks who may trade an account reads only that account, as the book's shards need.

import (
	"fmt"
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func isShared(k Key) bool { return k.Shared }

func (a *Account) isSubaccount() bool { return a.owner != unit.Address{} }

// inherits reports whether a subaccount has that key from its owner. A nil account has none.
func (a *Account) inherits(key unit.Address) bool {
	return a != nil && a.isSubaccount() && slices.ContainsFunc(a.keys, func(k Key) bool { return k.Shared && k.Address == key })
}

// countOwn is how many of those keys of the account count against MaxKeys.
func (a *Account) countOwn(keys []Key) int {
	if !a.isSubaccount() {
		return len(keys)
	}
	return len(slices.DeleteFunc(slices.Clone(keys), isShared))
}

// subaccounts yields the open ones that requests can reach, and the vaults that t leads. An owner that can approve a wallet can open no others.
func (t *Trader) subaccounts() iter.Seq[*Trader] {
	return func(yield func(*Trader) bool) {
		for n := range uint16(eip712.MaxSubaccounts) {
			if sub := t.draft.Trader(t.address.Subaccount(n)); sub != nil && sub.account().owner == t.address && !yield(sub) {
				return
			}
		}
		for _, vault := range t.vaultsLed() {
			if !yield(vault) {
				return
			}
		}
	}
}

// Subaccounts lists those whose keys an approval by t changes.
func (t *Trader) Subaccounts() (addresses []unit.Address) {
	for sub := range t.subaccounts() {
		addresses = append(addresses, sub.address)
	}
	return addresses
}

// shareWalletsWith brings a subaccount's copies of t's wallets up to date.
func (t *Trader) shareWalletsWith(sub *Trader) {
	keys := slices.DeleteFunc(slices.Clone(sub.account().keys), isShared)
	for _, k := range t.account().keys {
		if k.Shared {
			keys = append(keys, k)
		}
	}
	if !slices.Equal(keys, sub.account().keys) {
		sub.setKeys(keys)
	}
}

// walletsServeSubaccounts reports whether t must keep its wallets, and so its account, however little it holds.
// An owner may put all its money in a subaccount. That money then pays for the owner's room too.
func (t *Trader) walletsServeSubaccounts() bool {
	isLive := func(k Key) bool { return k.Shared && k.Until > t.draft.time }
	if t.account().isSubaccount() || !slices.ContainsFunc(t.account().keys, isLive) {
		return false
	}
	for sub := range t.subaccounts() {
		if !sub.dust() {
			return true
		}
	}
	return false
}

// auditSharedWallets requires each of a subaccount's copies to be of a wallet that its owner has.
func (s *State) auditSharedWallets(address unit.Address, a *Account) error {
	for _, k := range a.keys {
		if !k.Shared || !a.isSubaccount() {
			continue
		}
		if owner, exists := s.Account(a.owner); !exists || !slices.Contains(owner.keys, k) {
			return fmt.Errorf("%v has the wallet %v from its owner, which does not list it", address, k.Address)
		}
	}
	return nil
}
