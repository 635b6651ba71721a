package ledger

// A vault is an account that belongs to its shareholders. Its leader is the account's owner, and so trades it as a
// subaccount, with the same keys and fee tier. But the account may take no action that moves money, and has only its cross
// pool. So money leaves it in two ways alone: for shares (shares.go), and by fills, which vaultlimits.go bounds.

import (
	"iter"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A vault is the record of one. Its account lasts as long as it does, and so do those of its holders.
type vault struct {
	leader     unit.Address
	terms      envelope.VaultTerms
	shares     wide.Int    // of all holders. The leader always has some.
	holders    uint64      // with the leader, and those who only wait for their first deposit
	depositing unit.Micros // the deposits that wait for their price, which are not in its account

	takesDeposits bool
	alwaysCloses  bool // a withdrawal closes its share of the positions even if the margin could be spared
	closed        bool // it trades no more, and ends once its holders have been paid

	// While a distribution goes on, it has yet to pay the holders from the address next on.
	// Its share of the vault, as that was when it was asked for, is then above 0.
	distributing unit.Decimal
	next         unit.Address
	payout       payout

	// oldestExit is when the oldest withdrawal was asked for that has had to wait for the book, or 0. No later one goes before it.
	oldestExit unit.Time

	limits
	isEdited bool // in this block; no part of the record
}

func (v *vault) Append(b []byte) []byte {
	b = v.shares.Append(v.terms.Append(append(b, v.leader[:]...)))
	b = wire.AppendInt(wire.AppendUint(b, v.holders), v.depositing)
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, v.takesDeposits), v.alwaysCloses), v.closed)
	b = append(wire.AppendInt(b, v.distributing), v.next[:]...)
	return v.payout.append(v.limits.append(wire.AppendInt(b, v.oldestExit)))
}

func (v *vault) Read(r *wire.Reader) {
	r.Fill(v.leader[:])
	v.terms.Read(r)
	v.shares, v.holders, v.depositing = wide.Read(r), wire.Uint[uint64](r), wire.Int[unit.Micros](r)
	v.takesDeposits, v.alwaysCloses, v.closed = r.Bool(), r.Bool(), r.Bool()
	v.distributing = wire.Int[unit.Decimal](r)
	r.Fill(v.next[:])
	v.oldestExit = wire.Int[unit.Time](r)
	v.limits.read(r)
	v.payout.read(r)
}

// A profile is the part of a vault that no rule reads. It is apart so that a fill need not hash it again.
type profile struct {
	name, description string
	opened            unit.Time
}

func (p *profile) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendBytes(wire.AppendBytes(b, p.name), p.description), p.opened)
}

func (p *profile) Read(r *wire.Reader) {
	p.name, p.description = string(r.Bytes(eip712.MaxVaultName)), string(r.Bytes(eip712.MaxVaultDescription))
	p.opened = wire.Int[unit.Time](r)
}

func vaultAt(r registry, address unit.Address) *vault {
	return lookUp[vault](r, vaultSection.key(address[:]))
}

// findVault gives a new Trader its vault, if it is one. The Trader's copy is then the true one, until sealVaults saves it.
func (t *Trader) findVault() {
	if t.own.isSubaccount() && t.draft.registry.Len() > 0 {
		t.vault = vaultAt(t.draft.registry, t.address)
	}
}

// vaultTrader returns nil unless the address is a vault's.
func (d *Draft) vaultTrader(address unit.Address) *Trader {
	if t := d.Trader(address); t != nil && t.vault != nil {
		return t
	}
	return nil
}

// isVault takes up no Trader, and so may be asked of a payee that the block will not touch.
func isVault(r registry, address unit.Address) bool {
	_, found := r.Get(vaultSection.key(address[:]))
	return found
}

// editVault returns t's vault for changing. The number of its shares may then change, since its limits have taken in the fills so far.
func (t *Trader) editVault() *vault {
	if !t.vault.isEdited {
		t.vault.isEdited = true
		t.draft.editedVaults = append(t.draft.editedVaults, t)
	}
	t.renewLimits()
	return t.vault
}

// sealVaults saves the vaults that have changed or had a fill. A fill that was rolled back must leave no trace.
func (d *Draft) sealVaults(parties []*Trader) {
	for _, t := range parties {
		if t.vault != nil {
			t.editVault()
		}
	}
	for _, t := range d.editedVaults {
		if t.vault != nil {
			d.registry.Set(vaultSection.key(t.address[:]), t.vault.Append(nil))
		}
	}
}

// vaultMayTake reports whether a vault's account may take an account action. It lists what is allowed, so that a new kind is not.
func vaultMayTake(a *envelope.Action) bool {
	return a.Kind == envelope.GrantKey || a.Kind == envelope.RevokeKey || a.Kind == envelope.SetLeverage && !a.Account.Isolated
}

func (d *Draft) openVault(leader *Trader, id unit.ID, a *envelope.AccountAction) refusal.Code {
	held, led := countVaults(d.registry, leader.address)
	switch {
	case leader.account().isSubaccount():
		return refusal.KeyNotAllowed // no key could sign for its vault
	case held == envelope.MaxVaultsHeld || led == envelope.MaxVaultsLed:
		return refusal.TooManyVaults
	}
	if code := d.checkPayer(leader, a.Amount); code != refusal.None {
		return code
	}
	d.debit(leader, a.Amount)
	t := d.pay(leader.address.Vault(id), a.Amount) // Whatever a stranger has paid to the address is a gift to the leader.
	t.edit().owner = leader.address
	shares := t.equity().Mul(firstSharesPerMicro)
	t.vault = &vault{leader: leader.address, terms: a.Terms, shares: shares, takesDeposits: true}
	d.registry.Set(vaultSection.key(t.address[:]), t.vault.Append(nil))
	d.registry.Set(profileSection.key(t.address[:]), (&profile{a.Name, a.Description, d.time}).Append(nil))
	h := t.addHolder(leader.address)
	h.shares, h.basis, h.lockedUntil = shares, wide.Of(a.Amount), d.time+a.Terms.Lock
	t.saveHolding(h)
	leader.shareWalletsWith(t)
	d.noteTransfer(Transfer{Kind: envelope.OpenVault, ID: id, From: leader.address, To: t.address, Amount: a.Amount})
	return refusal.None
}

// ledVault is the vault at an address, if it is open and that account leads it.
func (d *Draft) ledVault(leader *Trader, address unit.Address) (*Trader, refusal.Code) {
	switch t := d.vaultTrader(address); {
	case t == nil:
		return nil, refusal.UnknownVault
	case t.vault.leader != leader.address:
		return nil, refusal.KeyNotAllowed
	case t.vault.closed:
		return nil, refusal.VaultClosed
	default:
		return t, refusal.None
	}
}

func (d *Draft) configureVault(leader *Trader, a *envelope.AccountAction) refusal.Code {
	t, code := d.ledVault(leader, a.Address)
	if code == refusal.None {
		v := t.editVault()
		v.takesDeposits, v.alwaysCloses = a.TakesDeposits.Or(v.takesDeposits), a.AlwaysCloses.Or(v.alwaysCloses)
	}
	return code
}

// dissolve ends a vault whose last share has been redeemed. Its account has nothing, and closes with the block.
func (t *Trader) dissolve() {
	d := t.draft
	d.registry.Delete(vaultSection.key(t.address[:]))
	d.registry.Delete(profileSection.key(t.address[:]))
	if d.protocol >= genesis.Protocol5 {
		d.noteEnded(t.address)
	}
	t.setKeys(nil)
	t.vault, t.edit().owner = nil, unit.Address{}
	d.emptied = append(d.emptied, t)
}

// vaultsOf yields those in which an account has a holding, and whether it leads each.
func vaultsOf(r registry, holder unit.Address) iter.Seq2[unit.Address, bool] {
	return func(yield func(unit.Address, bool) bool) {
		for key, leads := range holderSection.entries(r, holder[:], nil) {
			if !yield(unit.Address(key), leads[0] == 1) {
				return
			}
		}
	}
}

func countVaults(r registry, holder unit.Address) (held, led int) {
	for _, leads := range vaultsOf(r, holder) {
		if held++; leads {
			led++
		}
	}
	return held, led
}

// vaultsLed lists t's.
func (t *Trader) vaultsLed() (led []*Trader) {
	for address, leads := range vaultsOf(t.draft.registry, t.address) {
		if leads {
			led = append(led, t.draft.Trader(address))
		}
	}
	return led
}
