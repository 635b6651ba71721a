package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Act carries out an account action, or refuses it and changes nothing.
func (d *Draft) Act(x *envelope.Excerpt) refusal.Code {
	if len(d.fills) > d.openingFills {
		panic("ledger: an account action after a trade, which voters would take before it")
	}
	if !x.Action.Kind.IsAccount() || x.Action.Account == nil {
		return refusal.Malformed
	}
	if code := d.checkID(&x.Seal, x.ID(), d.time, true, d.MayBeLate); code != refusal.None {
		return code
	}
	if x.Lapsed(d.time) {
		return refusal.Expired
	}
	if x.Action.Kind == envelope.Decree {
		return d.enact(x)
	}
	if needsOwnChain(d.genesis, d.Protocol(), x) || x.IsSalted() && d.Protocol() < genesis.Protocol3 {
		return refusal.BadSignature
	}
	key := d.actedKey(x)
	if _, done := d.acted.Get(key); done {
		return refusal.Replayed
	}
	attestations := d.attestations + block.Attestations(x)
	if len(d.body.Actions) == block.MaxActions || attestations > block.MaxAttestations {
		return refusal.BlockFull
	}
	var account *Account
	t := d.Trader(x.Account)
	if t != nil {
		account = t.account()
	}
	if t == nil && d.LeavesHolder(x) {
		d.freeKey(x.Signer) // Its holder's allowance has paid for the approval that this undoes.
	} else if code := authorize(account, d.wallets, &x.Seal, x.Action.Kind, d.time); code != refusal.None {
		return code
	} else if code := d.performWithinAllowance(t, x); code != refusal.None {
		return code
	}
	d.acted.Set(key, 0)
	d.attestations = attestations
	d.body.Actions = append(d.body.Actions, cloneExcerpt(x))
	return refusal.None
}

// authorize says whether the signer may take that kind of action for the
// account, which is nil if there is none.
func authorize(a *Account, wallets bindings, seal *envelope.Seal, kind envelope.Kind, now unit.Time) refusal.Code {
	var allowed bool
	switch {
	case kind.AnyoneMaySend() && seal.Signer == seal.Account:
		allowed = true
	case a == nil:
		return refusal.UnknownAccount
	case kind.TradingKeyMaySign():
		allowed = a.mayTrade(seal.Account, seal.Signer, now)
	default:
		allowed = a.owns(seal.Account, seal.Signer)
	}
	if !allowed || !isFor(seal, a, wallets) {
		return refusal.KeyNotAllowed
	}
	return refusal.None
}

func (d *Draft) perform(x *envelope.Excerpt) refusal.Code {
	t, a := d.Trader(x.Account), x.Action.Account
	if d.settling() && movesMoney(x.Action.Kind) {
		return refusal.Settling
	}
	if x.Action.Kind != envelope.Deposit && t.vault != nil && !vaultMayTake(&x.Action) {
		return refusal.NotForVault
	}
	if x.Action.Kind.NeedsProtocol4() {
		return d.performLater(t, x)
	}
	if d.protocol >= genesis.Protocol5 {
		if err := d.payees().checkPayment(x.Account, &x.Action); err != nil {
			return refusal.CodeOf(err)
		}
	}
	switch x.Action.Kind {
	case envelope.Deposit:
		return d.deposit(a)
	case envelope.Withdraw:
		return d.withdraw(t, x.ID(), a)
	case envelope.Transfer:
		return d.transfer(t, a.Address, a.Amount, false)
	case envelope.OpenSubaccount:
		return d.openSubaccount(t, uint16(a.Number), a.Amount)
	case envelope.NameSubaccount:
		return d.nameSubaccount(t, a)
	case envelope.GrantKey:
		if x.Request != nil || d.LeavesHolder(x) {
			return d.approveWallet(t, x.ID(), a)
		}
		return d.grantKey(t, Key{Address: a.Address, Until: a.Until})
	case envelope.RevokeKey:
		return d.revokeKey(t, a.Address)
	case envelope.SetLeverage:
		return d.setLeverage(t, a)
	default:
		return d.moveMargin(t, a.Market, wide.Of(a.Amount))
	}
}

func (d *Draft) grantKey(t *Trader, key Key) refusal.Code {
	keys := d.otherKeys(t, key.Address)
	switch {
	case key.Until <= d.time:
		return refusal.Expired
	case len(keys) == MaxKeys:
		return refusal.TooManyKeys
	case t.dust():
		return refusal.InsufficientFunds
	}
	t.edit().keys = append(keys, key)
	return refusal.None
}

func (d *Draft) revokeKey(t *Trader, signer unit.Address) refusal.Code {
	if !slices.ContainsFunc(t.account().keys, func(k Key) bool { return k.Address == signer && d.time < k.Until }) {
		return refusal.KeyNotAllowed
	}
	t.setKeys(d.otherKeys(t, signer))
	return refusal.None
}

// otherKeys is a copy of t's keys without signer's and those that have expired.
func (d *Draft) otherKeys(t *Trader, signer unit.Address) []Key {
	return slices.DeleteFunc(slices.Clone(t.account().keys), func(k Key) bool { return k.Address == signer || k.Until <= d.time })
}

func (d *Draft) setLeverage(t *Trader, a *envelope.AccountAction) refusal.Code {
	if int(a.Market) >= len(d.markets) {
		return refusal.UnknownMarket
	}
	if t.dust() {
		return refusal.InsufficientFunds
	}
	s := t.stake(a.Market)
	if int64(a.Leverage) > s.market.spec.MaxLeverage() || s.position.Size != 0 && s.position.Isolated != a.Isolated {
		return refusal.BadLeverage
	}
	before := s.position.Health(&s.market.mark).Initial
	s.position.Leverage, s.position.Isolated = a.Leverage, a.Isolated
	if before.Less(s.position.Health(&s.market.mark).Initial) && s.health().Free().Negative() {
		lacking := s.health().Free().Neg()
		if !s.position.Isolated || !d.mayDraw(t, lacking) {
			return refusal.InsufficientMargin
		}
		s.isolate(lacking)
	}
	s.store()
	return refusal.None
}

// mayDraw reports whether a lower leverage may take so much from the cross pool for an isolated one, as a move of margin could.
func (d *Draft) mayDraw(t *Trader, amount wide.Int) bool {
	return d.protocol >= genesis.Protocol4 && !d.settling() && !d.crossIsStale(t.account()) && !t.cross.Withdrawable().Less(amount)
}

func (d *Draft) moveMargin(t *Trader, m unit.Market, amount wide.Int) refusal.Code {
	if int(m) >= len(d.markets) {
		return refusal.UnknownMarket
	}
	s := t.stake(m)
	source, stale := t.cross, d.crossIsStale(t.account())
	if amount.Negative() {
		source, stale = s.health(), s.market.stale
	}
	switch {
	case amount == wide.Zero || !s.position.Isolated || s.position.Size == 0:
		return refusal.BadAmount
	case stale:
		return refusal.StalePrices
	case source.Withdrawable().Less(amount.Abs()):
		return refusal.InsufficientFunds
	}
	s.isolate(amount)
	s.store()
	return refusal.None
}

// crossIsStale reports whether the cross pool's equity rests on a stale index.
func (h *head) crossIsStale(a *Account) bool {
	return slices.ContainsFunc(a.positions, func(p margin.Position) bool {
		return p.Size != 0 && !p.Isolated && h.markets[p.Market].stale
	})
}
