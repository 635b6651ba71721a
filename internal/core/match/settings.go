package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Envelopes can overtake each other, as when a client fails over to another validator. So of two account actions that
// set the same thing, the one with the higher ID stands, in whichever order they come. The book marks the highest
// ID that has set each thing, and keeps that mark until every lower ID is too old to act.

// settingsOf lists what an account action sets.
func settingsOf(x *envelope.Excerpt) []book.Scope {
	a, kind := x.Action.Account, x.Action.Kind
	isOfWallet := kind == envelope.GrantKey && x.Request != nil
	switch {
	case isOfWallet && a.Address == x.Account:
		return nil // It frees the account's own key from another's approval.
	case isOfWallet && x.IsRevocation():
		return []book.Scope{book.KeyNamed(a.Name)}
	case isOfWallet:
		return []book.Scope{book.KeyNamed(a.Name), book.KeyAt(a.Address)}
	case kind == envelope.GrantKey, kind == envelope.RevokeKey:
		return []book.Scope{book.KeyAt(a.Address)}
	case kind == envelope.SetLeverage:
		return []book.Scope{book.Leverage(a.Market)}
	case kind == envelope.NameSubaccount && a.Address != unit.Address{}: // With no address, it makes a new one.
		return []book.Scope{book.SubaccountName(a.Address)}
	case kind == envelope.ApproveBuilder && a.Key != unit.Address{}:
		return []book.Scope{book.BuilderAt(a.Address), book.BuilderAt(a.Key)}
	case kind == envelope.ApproveBuilder:
		return []book.Scope{book.BuilderAt(a.Address)}
	case kind == envelope.ConfigureVault:
		return []book.Scope{book.VaultAt(a.Address)}
	}
	return nil
}

// isSuperseded reports whether an action with a higher ID has set something that x would.
func (r *accountActor) isSuperseded(t *trader, x *envelope.Excerpt) bool {
	return slices.ContainsFunc(settingsOf(x), func(s book.Scope) bool { return x.ID() < r.book.Marked(t.Account, s) })
}

// noteSetting keeps actions with lower IDs from undoing x, if the ledger's verdict lets x stand.
//
// An owner's revocation stands even if it found no key, since it may have overtaken the grant. A trading key's
// attempt gets the same refusal, and must leave no mark: a stolen key could otherwise supersede its own revocation.
func (r *accountActor) noteSetting(t *trader, x *envelope.Excerpt, verdict refusal.Code) {
	foundNoKey := verdict == refusal.KeyNotAllowed && x.IsRevocation() && t.funds.IsOwnedBy(x.Signer)
	stands := verdict == refusal.None || foundNoKey
	if !stands || r.isProtocol1() {
		return
	}
	for _, s := range settingsOf(x) {
		r.ids.mark(t, s, x.ID())
	}
}
