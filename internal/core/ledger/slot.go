package ledger

// A request's slot is not signed, and each slot gives it other IDs. So the ledger must heed it in one slot only, for good.
// That holds because a binding keeps its slot for as long as it lasts, and a later binding heeds only later nonces.
// An account that has API wallets has no other keys, since its owner cannot sign a native grant.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// SlotOf is the slot in which signer's requests act for an account.
func (s *State) SlotOf(signer, account unit.Address) envelope.Slot {
	w, _ := s.wallets.Get(signer[:])
	a, _ := s.Account(account)
	return w.slotFor(signer, account, a)
}

func (w binding) slotFor(signer, address unit.Address, a *Account) envelope.Slot {
	if w.account != address && !a.inherits(signer) {
		return envelope.NoSlot
	}
	return w.slot
}

// hasInSlot reports whether a request of w's key is in the slot where it counts. The zero binding is that of a key with none.
func (w binding) hasInSlot(seal *envelope.Seal, a *Account) bool {
	if !seal.Request.TakesSlot() {
		return true
	}
	slot := w.slotFor(seal.Signer, seal.Account, a)
	return seal.Request.Slot == slot && (slot == envelope.NoSlot || seal.Nonce >= w.slotSince)
}

// withSlot gives a new binding of t's the lowest of the slots that the fewest of t's wallets have.
func (d *Draft) withSlot(t *Trader, w binding) binding {
	if d.Protocol() < genesis.Protocol2 {
		return w
	}
	var wallets [1 + envelope.Slots]int
	for _, k := range t.account().keys {
		other, _ := d.wallets.Get(k.Address[:])
		wallets[other.slot]++
	}
	if d.Protocol() >= genesis.Protocol5 && !t.account().isSubaccount() { // It will trade beside the subaccounts' own wallets too.
		for sub := range t.subaccounts() {
			for _, k := range slices.DeleteFunc(slices.Clone(sub.account().keys), isShared) {
				other, _ := d.wallets.Get(k.Address[:])
				wallets[other.slot]++
			}
		}
	}
	inSlots := wallets[1:]
	w.slot = envelope.Slot(1 + slices.Index(inSlots, slices.Min(inSlots)))
	// A forgotten binding of the key heeded only IDs that are now too old to arrive.
	oldest := d.time - d.rules.NonceBehind
	w.slotSince = unit.ID((oldest + unit.Millisecond - 1) / unit.Millisecond * unit.Millisecond)
	return w
}

// admitSlot tells a program that makes its wallet's envelopes itself which slot to put them in.
func (s *State) admitSlot(e *envelope.Envelope) error {
	if e.Request == nil || !e.Request.TakesSlot() {
		return nil
	}
	if slot := s.SlotOf(e.Signer, e.Account); slot != envelope.NoSlot && slot != e.Request.Slot {
		const text = "the API wallet %v has slot %d, and this envelope names slot %d: see protocol/spec/eip712.md"
		return refusal.Errorf(refusal.KeyNotAllowed, text, e.Signer, slot, e.Request.Slot)
	}
	return nil
}
