package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A binding ties an API wallet to the account that approved it.
//
// An EIP-712 order does not name its account, so whoever relays it does. That is
// safe only if the ledger leaves no choice: a key trades for the account that it
// is bound to, or else for its own. No approval can bind a key that is an account
// or another's wallet.
//
// A wallet does not sign its own approval, so a stranger can approve the address of someone
// who has yet to deposit. The binding therefore stands only once the wallet has been used.
// Until then a deposit to the address ends it. Afterwards only the wallet's holder can pay the address, since
// the orders of whoever funded it would go to that holder. The key can always free itself: see consent.go.
type binding struct {
	account unit.Address
	since   unit.ID   // what the key signed before the approval was not meant for this account
	retired unit.Time // or 0. The binding lasts until all that it let in is too old to replay.
	used    bool      // a block has read something that the wallet signed for the account

	slot      envelope.Slot // none for a wallet that protocol 1 approved
	slotSince unit.ID       // the start of the first millisecond for which it has that slot

	// slowSince is when it asked for slow nonces, or 0 if that was before protocol 5. Its bot may have given up on what it signed earlier.
	slowSince unit.ID
}

// hasSlowSince marks a binding's record that has that field.
const hasSlowSince = 1 << 7

func (w binding) AppendTo(b []byte) []byte {
	b = wire.AppendUint(append(b, w.account[:]...), w.since)
	slotAndUse := uint8(w.slot) << 1
	if w.used {
		slotAndUse |= 1
	}
	if w.slowSince != 0 {
		slotAndUse |= hasSlowSince
	}
	b = wire.AppendUint(wire.AppendInt(b, w.retired), slotAndUse)
	if w.slowSince != 0 {
		b = wire.AppendUint(b, w.slowSince)
	}
	if w.slot != envelope.NoSlot {
		b = wire.AppendUint(b, w.slotSince)
	}
	return b
}

func readBinding(r *wire.Reader) (w binding) {
	r.Fill(w.account[:])
	w.since, w.retired = wire.Uint[unit.ID](r), wire.Int[unit.Time](r)
	slotAndUse := wire.Uint[uint8](r)
	if slotAndUse&hasSlowSince != 0 {
		slotAndUse, w.slowSince = slotAndUse&^hasSlowSince, wire.Uint[unit.ID](r)
	}
	if slotAndUse>>1 > envelope.Slots {
		r.Fail("there is no slot %d", slotAndUse>>1)
	}
	w.slot, w.used = envelope.Slot(slotAndUse>>1), slotAndUse&1 != 0
	if w.slot != envelope.NoSlot {
		w.slotSince = wire.Uint[unit.ID](r)
	}
	return w
}

// bindings are those of a State or of a Draft.
type bindings interface {
	Get(wallet []byte) (binding, bool)
}

// isFor reports whether the seal's signer meant it for the seal's account, which is nil if there is none.
func isFor(seal *envelope.Seal, account *Account, wallets bindings) bool {
	if seal.Request == nil {
		return true
	}
	signer := seal.Signer // a copy, so that only a request puts it on the heap
	_, named := seal.Request.Names(signer)
	w, bound := wallets.Get(signer[:])
	switch {
	case !w.hasInSlot(seal, account):
		return false
	case named:
		return true
	case bound:
		return w.account == seal.Account && seal.Nonce >= w.since
	}
	return seal.Account == signer && (account == nil || seal.Nonce >= account.ownSince)
}

// AccountOf is the account for which signer's EIP-712 orders act: the one that
// approved it as an API wallet, or else its own.
func (s *State) AccountOf(signer unit.Address) (unit.Address, bool) {
	if w, bound := s.wallets.Get(signer[:]); bound && w.account != signer {
		return w.account, true
	}
	_, ok := s.Account(signer)
	return signer, ok
}

// IsFirstUse reports whether a seal is that of an API wallet which has not been used,
// and acts for the account that approved it or for a subaccount of that. The wallet may be an ed25519 key, as the trading screen's is.
func (d *Draft) IsFirstUse(seal *envelope.Seal) bool {
	if seal.Signer == seal.Account {
		return false
	}
	signer := seal.Signer // a copy, so that the seal stays off the heap
	w, bound := d.wallets.Get(signer[:])
	if !bound || w.used {
		return false
	}
	if w.account == seal.Account {
		return isFor(seal, nil, d.wallets)
	}
	sub := d.Trader(seal.Account)
	return sub != nil && sub.account().inherits(signer) && isFor(seal, sub.account(), d.wallets)
}

// IsUnusedWallet is false for a signer of whom no seal IsFirstUse. Any goroutine may call it, while none changes the Draft.
func (d *Draft) IsUnusedWallet(signer unit.Address) bool {
	w, bound := d.wallets.Get(signer[:])
	return bound && !w.used
}

// UseWallet makes a wallet's binding stand. Voters have only the witnesses' word that it
// has signed anything, but a lie here gives nobody the right to trade an account.
func (d *Draft) UseWallet(wallet unit.Address) {
	w, bound := d.wallets.Get(wallet[:])
	if bound && !w.used && len(d.body.Wallets) < block.MaxWallets {
		w.used = true
		d.wallets.Set(wallet[:], w)
		d.body.Wallets = append(d.body.Wallets, wallet)
	}
}

// freeUnusedWallet ends the approval of an address at which an account is being opened,
// unless its key has been used as that wallet. It returns the new account's ownSince.
func (d *Draft) freeUnusedWallet(address unit.Address) unit.ID {
	w, bound := d.wallets.Get(address[:])
	if !bound || w.used || d.isConsent(address) {
		return 0
	}
	d.wallets.Delete(address[:])
	if w.account == address {
		return w.since // the key was reserved
	}
	if holder := d.Trader(w.account); holder != nil && w.retired == 0 {
		holder.setKeys(slices.DeleteFunc(slices.Clone(holder.account().keys), func(k Key) bool { return k.Address == address }))
	}
	return 0
}

// holderOf is the account that an address trades for, if it is an API wallet that has been used and is still approved.
func holderOf(address unit.Address, wallets bindings) (holder unit.Address, held bool) {
	w, bound := wallets.Get(address[:])
	return w.account, bound && w.used && w.retired == 0
}

// HolderOf is the one account that can pay an address, if that is an API wallet which has been used. Its approval may have expired.
func (s *State) HolderOf(address unit.Address) (holder unit.Address, held bool) {
	return holderOf(address, &s.wallets)
}

// useFilledWallets makes the binding of each wallet that has had a fill stand. Honest witnesses have done that
// already. Without it, a payment would hand the filled order to the wallet's own account, to be filled again.
func (d *Draft) useFilledWallets() {
	for i := 0; i < len(d.orders) && len(d.requests.orders) > 0; i++ {
		if x := d.orders[i]; x.Request != nil && d.IsFirstUse(&x.Seal) {
			w, _ := d.wallets.Get(x.Signer[:])
			w.used = true
			d.wallets.Set(x.Signer[:], w)
		}
	}
}

// firstIDAfter is the lowest ID that no block up to that time could have taken.
func (d *Draft) firstIDAfter(time unit.Time) unit.ID { return unit.ID(time+d.rules.NonceAhead) + 1 }

// admitWallet refuses the orders of an API wallet that has an account of its own, since it may mean them for that.
// Only its holder can have brought that about, and the holder may be a stranger.
func (s *State) admitWallet(e *envelope.Envelope, account *Account) error {
	if e.Request == nil || e.Signer == e.Account || account == nil {
		return nil
	}
	if _, named := e.Request.Names(e.Signer); named {
		return nil
	}
	if _, hasOwn := s.Account(e.Signer); hasOwn {
		return refusal.Errorf(refusal.KeyNotAllowed, "%v is an API wallet of %v, but has an account of its own: "+
			"to trade that, sign approveAgent for its own address and wait a minute; to stay a wallet, move the money out", e.Signer, e.Account)
	}
	return nil
}

// isConsent reports whether to approve an address only agrees to be the backstop. No key signs for that address,
// so from protocol 5 it needs no binding, and nothing that another account does stands in the way.
func (d *Draft) isConsent(address unit.Address) bool {
	return address == genesis.BackstopKey && d.protocol >= genesis.Protocol5
}

// approveWallet replaces t's API wallet of that name. The zero address only
// removes it, and t's own address frees t's key from being anyone's wallet.
func (d *Draft) approveWallet(t *Trader, id unit.ID, a *envelope.AccountAction) refusal.Code {
	w, bound := d.wallets.Get(a.Address[:])
	inForce, isConsent := bound && w.retired == 0, d.isConsent(a.Address)
	kept := slices.DeleteFunc(d.otherKeys(t, a.Address), func(k Key) bool { return k.Name == a.Name })
	switch {
	case a.Address == t.address && !inForce:
		return refusal.KeyNotAllowed
	case a.Address == t.address:
		holder := d.Trader(w.account)
		d.setWallets(holder, d.otherKeys(holder, t.address))
		return refusal.None
	case a.Address == unit.Address{}:
		d.setWallets(t, kept)
		return refusal.None
	case a.Address == t.account().owner: // the book would keep what it signed as a wallet after that could no longer fill
		return refusal.KeyNotAllowed
	case !isConsent && (bound && w.account != t.address || !inForce && d.Trader(a.Address) != nil): // or a key that left could be taken back
		return refusal.KeyNotAllowed
	case a.Until <= d.time:
		return refusal.Expired
	case t.account().countOwn(kept) == MaxKeys:
		return refusal.TooManyKeys
	case t.dust():
		return refusal.InsufficientFunds
	}
	isShared := d.protocol >= genesis.Protocol4 && !t.account().isSubaccount()
	since := id - id%unit.ID(unit.Millisecond)
	if d.protocol >= genesis.Protocol5 && eip712.AsksForSlowNonces(a.Name) && !asksForSlowNonces(t.account().keys, a.Address) {
		w.slowSince = since
	}
	d.setWallets(t, append(kept, Key{a.Address, a.Until, a.Name, isShared}))
	if isConsent {
		return refusal.None
	}
	if inForce {
		d.wallets.Set(a.Address[:], w)
		return refusal.None
	}
	if bound && w.retired == d.time {
		since = w.since // it was removed in this block, so the book still has its orders, and they must be able to fill
	}
	w.account, w.since, w.retired = t.address, since, 0
	if !bound {
		w = d.withSlot(t, w)
	}
	d.wallets.Set(a.Address[:], w)
	return refusal.None
}

// setWallets replaces t's keys, and retires the bindings of those that go.
func (d *Draft) setWallets(t *Trader, keys []Key) {
	for _, old := range t.account().keys {
		w, bound := d.wallets.Get(old.Address[:])
		if bound && w.account == t.address && !slices.ContainsFunc(keys, func(k Key) bool { return k.Address == old.Address }) {
			d.retire(old.Address, w, d.time)
		}
	}
	t.setKeys(keys)
}

// retire keeps a wallet's binding only until what it has signed by some time is too old to replay.
func (d *Draft) retire(wallet unit.Address, w binding, at unit.Time) {
	w.retired = at
	d.wallets.Set(wallet[:], w)
	d.retired.Set(append(numberKey(uint64(at)), wallet[:]...), 0)
}

// reserveKey binds the key of an account that is being closed to that account, for a time. A stranger
// could otherwise approve it, and replay one of its last requests as the first use that makes the approval stand.
//
// From protocol 5 that record names a subaccount's owner, so that it says for any closed account who may still cancel.
func (d *Draft) reserveKey(t *Trader) {
	w := binding{account: t.address, since: t.account().ownSince}
	if d.protocol >= genesis.Protocol5 {
		w.account = t.Owner()
	}
	if _, bound := d.wallets.Get(t.address[:]); !bound {
		d.retire(t.address, w, d.time)
	}
}

// HeedsForClosed reports whether a seal is the owner's, of an account that closed less than a nonce window ago. Orders of such an
// account may still be on their way, and would act if it opened again. Any goroutine may call it.
func (d *Draft) HeedsForClosed(seal *envelope.Seal) bool {
	return d.protocol >= genesis.Protocol5 && d.parent.ownedClosed(seal)
}

func (s *State) ownedClosed(seal *envelope.Seal) bool {
	address := seal.Account // a copy, so that the seal stays off the heap
	w, bound := s.wallets.Get(address[:])
	if isReserved := bound && w.retired != 0 && w.slot == envelope.NoSlot; !isReserved || w.account != seal.Signer { // A former wallet has a slot.
		return false
	}
	_, exists := s.Account(address)
	return !exists && isFor(seal, nil, &s.wallets)
}

// forgetWallets unbinds those that retired more than a nonce window ago.
func (d *Draft) forgetWallets() {
	end, forgotten := numberKey(uint64(max(d.time-d.rules.NonceBehind-d.rules.NonceAhead, 0))), 0
	for key := range d.parent.retired.Range(nil) {
		if forgotten++; forgotten > maxPruned || bytes.Compare(key, end) >= 0 {
			return
		}
		when, wallet := key[:len(end)], key[len(end):]
		if w, _ := d.wallets.Get(wallet); bytes.Equal(numberKey(uint64(w.retired)), when) { // else it was approved again
			d.unbind(unit.Address(wallet), w)
		}
		d.retired.Delete(key)
	}
}

// unbind gives a key back to its own account. What it signed as a wallet is too old to arrive, but a voter
// takes a maker of any age. So the account must remember that those orders were not its own.
// One that is opened later refuses them as older than itself.
func (d *Draft) unbind(key unit.Address, w binding) {
	d.wallets.Delete(key[:])
	if own := d.Trader(key); own != nil {
		own.edit().ownSince = d.firstIDAfter(w.retired)
	}
}

// auditWallets requires each binding that has not retired to be one of its account's keys.
func (s *State) auditWallets() error {
	for wallet, w := range s.wallets.Range(nil) {
		a, ok := s.Account(w.account)
		if w.retired == 0 && (!ok || !slices.ContainsFunc(a.keys, func(k Key) bool { return k.Address == unit.Address(wallet) })) {
			return fmt.Errorf("%v is bound to %v, which does not list it", unit.Address(wallet), w.account)
		}
	}
	return nil
}

// MayHaveBeenForAnother reports whether a request may have acted for another account than the seal's, since
// its signer was then an API wallet that has been forgotten. It is for explaining refusals, and no block depends on it.
func (s *State) MayHaveBeenForAnother(seal *envelope.Seal) bool {
	if seal.Request == nil || seal.Nonce >= s.horizon() {
		return false
	}
	signer := seal.Signer
	if _, named := seal.Request.Names(signer); named {
		return false
	}
	if w, bound := s.wallets.Get(signer[:]); bound && seal.Nonce < w.since {
		return true
	}
	own, exists := s.Account(signer)
	return exists && seal.Nonce < max(own.since, own.ownSince)
}
