package checker

// This file is what docs/trading says of trading keys and of dust, and protocol/spec/eip712-rules.md of API wallets.

import (
	"maps"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A grant lets a trading key or an API wallet trade for an account.
type grant struct {
	until unit.Time
	name  string // of an API wallet
}

// mayTrade reports whether a signer may now trade for the account whose cross pool is a.
func (l *accounts) mayTrade(a *account, signer unit.Address) bool {
	return signer == a.address || a.vault != nil && signer == a.vault.leader || l.time < a.keys[signer].until
}

// checkSigner checks that the key which signed an account action may take it.
func (l *accounts) checkSigner(h unit.Height, a *account, x *envelope.Excerpt) {
	if x.Signer == a.address {
		return
	}
	isTrading := x.Action.Kind == envelope.SetLeverage || x.Action.Kind == envelope.MoveMargin
	l.expect(Keys, isTrading && l.mayTrade(a, x.Signer), h,
		"action %d of %v, of kind %d, was signed by %v, which may not take it",
		x.ID(), a.address, x.Action.Kind, x.Signer)
}

// checkKeyOfFill checks that an order which a key signed fills only while that key may trade.
func (l *accounts) checkKeyOfFill(h unit.Height, sequence int, a *account, o *order) {
	signer := o.terms.signer
	if signer == (unit.Address{}) {
		return
	}
	l.expect(Keys, l.mayTrade(a, signer), h,
		"fill %d is of %v, whose key %v was revoked, has expired or was never granted",
		sequence, o, signer)
	if o.terms.byWallet {
		l.Effects[WalletFilled]++
	} else {
		l.Effects[KeyFilled]++
	}
}

// removesKey reports whether x does nothing but take a key away from a.
func removesKey(a *account, x *envelope.Excerpt) bool {
	if x.Action.Kind != envelope.GrantKey {
		return x.Action.Kind == envelope.RevokeKey
	}
	if x.Request == nil || x.Action.Account.Address != (unit.Address{}) {
		return false
	}
	for _, g := range a.keys {
		if g.name == x.Action.Account.Name {
			return true
		}
	}
	return false
}

// changeKeys applies a grant or a revocation.
func (l *accounts) changeKeys(h unit.Height, a *account, x *envelope.Excerpt) {
	action := x.Action.Account
	if removesKey(a, x) {
		l.Effects[KeyRevoked]++
	}
	maps.DeleteFunc(a.keys, func(address unit.Address, g grant) bool {
		replacedByName := x.Request != nil && g.name == action.Name
		return address == action.Address || replacedByName || g.until <= l.time
	})
	if x.Action.Kind == envelope.RevokeKey || action.Address == (unit.Address{}) {
		return
	}
	l.refuseDust(h, a, "granted a key")
	if a.keys == nil {
		a.keys = map[unit.Address]grant{}
	}
	a.keys[action.Address] = grant{action.Until, action.Name}
}

func (l *accounts) isDust(a *account) bool { return l.totalEquity(a) < l.Genesis.Rules.MinDeposit/10 }

// refuseDust checks that an account which did something that dust may not do is not dust.
func (l *accounts) refuseDust(h unit.Height, a *account, deed string) {
	if l.fails(Dust, !l.isDust(a)) {
		l.broke(Dust, h, "%v %s with equity of only %v", a.address, deed, l.totalEquity(a))
	}
}

// stripDust ends a block. An account that its fills have left as dust loses its keys, and its
// settings in the markets where it has no position.
func (l *accounts) stripDust(fills []block.Fill) {
	for i := range fills {
		for _, party := range []block.Party{fills[i].Maker, fills[i].Taker} {
			a := l.account(party.Account)
			if len(a.keys)+len(a.settings) == 0 || !l.isDust(a) {
				continue
			}
			a.keys = nil
			maps.DeleteFunc(a.settings, func(m unit.Market, _ setting) bool { return a.held(m) == 0 })
			a.wasDust = true
			l.Effects[DustStripped]++
		}
	}
}
