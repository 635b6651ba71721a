package ledger

// This file turns money into a vault's shares and back, at a value that vaultprice.go gives and a time that vaultqueue.go chooses.
//
// Every rounding favours the holders who stay. A deposit is taken only while a share is worth a micro or less, so
// no gift to the vault can make that rounding cost the depositor more than a micro.

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	firstSharesPerMicro = 1e9
	// A vault whose shares have fallen a thousandfold is ruined, and takes no deposit. That bounds the number of its shares.
	mostSharesPerMicro = 1000 * firstSharesPerMicro
)

// A holding is one account's part of a vault.
type holding struct {
	holder unit.Address // from its key
	shares wide.Int
	// basis is the high-water mark: what it has put in, less what it has had back of that. A loss stays in it, and must be made good before the leader earns.
	basis       wide.Int
	gained      wide.Int // what it has taken out beyond that, after costs and commission
	since       unit.Time
	lockedUntil unit.Time
	request     request
}

// A request is a deposit or a withdrawal that waits for its price. A holding has one at most, and cannot take it back.
type request struct {
	kind        envelope.Kind // 0 for none
	id          unit.ID
	amount      unit.Micros
	closingCost unit.Decimal
	asked       unit.Time
	staleSince  unit.Time // when a stale market first held up a withdrawal, or 0

	alwaysCloses bool // the vault's setting when a withdrawal was asked for
}

func (h *holding) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(h.gained.Append(h.basis.Append(h.shares.Append(b))), h.since), h.lockedUntil)
	q := &h.request
	b = wire.AppendInt(wire.AppendUint(wire.AppendUint(b, q.kind), q.id), q.amount)
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, q.closingCost), q.asked), q.staleSince)
	return wire.AppendBool(b, q.alwaysCloses)
}

func (h *holding) Read(r *wire.Reader) {
	h.shares, h.basis, h.gained = wide.Read(r), wide.Read(r), wide.Read(r)
	h.since, h.lockedUntil = wire.Int[unit.Time](r), wire.Int[unit.Time](r)
	q := &h.request
	q.kind, q.id, q.amount = wire.Uint[envelope.Kind](r), wire.Uint[unit.ID](r), wire.Int[unit.Micros](r)
	q.closingCost, q.asked, q.staleSince = wire.Int[unit.Decimal](r), wire.Int[unit.Time](r), wire.Int[unit.Time](r)
	q.alwaysCloses = r.Bool()
}

func (h *holding) isWaiting() bool { return h.request.kind != 0 }

// depositing is the amount of the request, if that is a deposit.
func (h *holding) depositing() unit.Micros {
	if h.request.kind != envelope.VaultDeposit {
		return 0
	}
	return h.request.amount
}

// holdingIn returns nil if there is none.
func holdingIn(r registry, vault, holder unit.Address) *holding {
	h := lookUp[holding](r, sharesSection.key(vault[:], holder[:]))
	if h != nil {
		h.holder = holder
	}
	return h
}

// holding is a copy of an account's in the vault t, or nil.
func (t *Trader) holding(holder unit.Address) *holding {
	return holdingIn(t.draft.registry, t.address, holder)
}

// addHolder returns a blank holding, which the caller must save.
func (t *Trader) addHolder(holder unit.Address) *holding {
	t.editVault().holders++
	t.draft.registry.Set(holderSection.key(holder[:], t.address[:]), wire.AppendBool(nil, holder == t.vault.leader))
	return &holding{holder: holder, since: t.draft.time}
}

// saveHolding deletes one that has nothing, and ends the vault with its last.
func (t *Trader) saveHolding(h *holding) {
	d, key := t.draft, sharesSection.key(t.address[:], h.holder[:])
	if h.shares.Positive() || h.isWaiting() {
		d.registry.Set(key, h.Append(nil))
		return
	}
	d.registry.Delete(key)
	d.registry.Delete(holderSection.key(h.holder[:], t.address[:]))
	d.emptied = append(d.emptied, d.Trader(h.holder)) // The holding may be all that has kept its account open.
	if t.editVault().holders--; t.vault.holders == 0 {
		t.dissolve()
	}
}

// worth is that of some shares, if the whole vault has that value.
func (v *vault) worth(shares, value wide.Int) wide.Int { return wide.Floor(shares, value, v.shares) }

// sharesWorth is the fewest that are worth an amount. If the vault has no value, it is more than there are.
func (v *vault) sharesWorth(amount, value wide.Int) wide.Int {
	if !value.Positive() {
		return wide.Highest
	}
	return wide.Ceil(amount, v.shares, value)
}

// canMint reports whether a share's price is in the range in which deposits are taken.
func (v *vault) canMint(value wide.Int) bool {
	return value.Positive() && !v.shares.Less(value) && !value.Mul(mostSharesPerMicro).Less(v.shares)
}

// giveBack returns so much of the deposit that h has waiting.
func (t *Trader) giveBack(h *holding, amount unit.Micros) {
	if amount == 0 {
		return
	}
	d, q := t.draft, &h.request
	q.amount -= amount
	t.editVault().depositing -= amount
	d.hold(wide.Of(-amount))
	d.pay(h.holder, amount)
	d.noteTransfer(Transfer{Kind: envelope.VaultDeposit, ID: q.id, To: h.holder, Amount: amount, Destination: t.address.String(), IsRefund: true})
}

// excessOf is the part of h's deposit that would take the leader below its stake, since the vault has shrunk while it waited.
// The rest is taken. If all went back, a leader could call off a friend's deposit with a loss of one micro.
func (t *Trader) excessOf(h *holding, value wide.Int) unit.Micros {
	v, amount := t.vault, h.request.amount
	if t.draft.protocol < genesis.Protocol5 || h.holder == v.leader {
		return 0
	}
	mostShares := wide.Floor(t.holding(v.leader).shares, margin.Million, wide.Of(envelope.LeaderStake))
	room := v.worth(mostShares.Sub(v.shares), value).Micros()
	if room < envelope.MinVaultDeposit {
		return amount
	}
	return max(amount-room, 0)
}

// mint gives h shares for its request, whose money has been held.
func (t *Trader) mint(h *holding, value wide.Int, hasWaited bool) {
	d, v, q := t.draft, t.editVault(), h.request
	amount := wide.Of(q.amount)
	v.depositing -= q.amount
	d.hold(amount.Neg())
	shares := wide.Floor(amount, v.shares, value)
	v.shares, h.shares = v.shares.Add(shares), h.shares.Add(shares)
	h.basis, h.lockedUntil = h.basis.Add(amount), d.time+v.terms.Lock
	t.credit(amount)
	d.noteTransfer(Transfer{Kind: envelope.VaultDeposit, ID: q.id, To: t.address, Amount: q.amount, Destination: h.holder.String()})
	if hasWaited {
		d.noteTransfer(Transfer{Kind: envelope.VaultDeposit, ID: q.id, To: h.holder, Destination: t.address.String()})
	}
}

// sharesToRedeem is how many h gives up if it asks for so many. It leaves no crumb, and the leader keeps its stake unless it is alone and takes all.
func (v *vault) sharesToRedeem(h *holding, wanted, value wide.Int) wide.Int {
	wanted = wide.Min(wanted, h.shares)
	leavesCrumb := v.worth(h.shares.Sub(wanted), value).Less(wide.Of(envelope.MinVaultDeposit))
	isLeader := h.holder == v.leader
	switch {
	case leavesCrumb && (!isLeader || v.holders == 1 && v.distributing == 0):
		return h.shares
	case !isLeader:
		return wanted
	}
	kept := wide.Max(v.stakeBeside(v.shares.Sub(h.shares), v.depositing-h.depositing(), value), v.sharesWorth(wide.Of(envelope.MinVaultOpening), value))
	return wide.Max(wide.Min(wanted, h.shares.Sub(kept)), wide.Zero)
}

// sharesThatStay is h's, less all that a withdrawal which it has waiting asks for.
func (v *vault) sharesThatStay(h *holding, value wide.Int) wide.Int {
	if h.request.kind != envelope.VaultWithdraw {
		return h.shares
	}
	return h.shares.Sub(wide.Min(v.sharesWorth(wide.Of(h.request.amount), value), h.shares))
}

// stakeBeside is how many shares the leader must hold beside so many of others, and so much of deposits that are to come.
func (v *vault) stakeBeside(others wide.Int, deposits unit.Micros, value wide.Int) wide.Int {
	if !value.Positive() {
		return wide.Highest
	}
	coming := wide.Min(v.sharesWorth(wide.Of(deposits), value), wide.Highest.Sub(others))
	return wide.Ceil(others.Add(coming), wide.Of(envelope.LeaderStake), wide.Of(unit.Million-envelope.LeaderStake))
}

// A redemption is shares on their way out of a vault.
type redemption struct {
	kind   envelope.Kind
	id     unit.ID
	asked  unit.Micros
	shares wide.Int
	value  wide.Int // of the whole vault, before any position was closed
	cost   wide.Int // of closing positions, which the leaver bears
	most   wide.Int // that may leave the vault

	writtenOff wide.Int // what value leaves out for stale positions
}

// redeem pays h for as many of those shares as r.most allows.
func (t *Trader) redeem(h *holding, r redemption) {
	d, v := t.draft, t.editVault()
	shares, gross := r.shares, v.worth(r.shares, r.value)
	if shares == v.shares && t.account().flat() {
		gross = t.equity().Add(r.cost) // Nobody stays to get what the price has held back.
	} else if affordable := r.most.Add(r.cost); affordable.Less(gross) {
		shares, gross = v.sharesWorth(affordable, r.value), affordable
	}
	if !shares.Positive() || shares == v.shares && !t.account().flat() {
		if r.kind == envelope.VaultWithdraw { // Its outcome was "done", and only this says that it has ended with nothing.
			d.noteTransfer(Transfer{Kind: r.kind, ID: r.id, From: t.address, To: h.holder, Redeemed: Redeemed{Asked: r.asked}})
		}
		return
	}
	r.shares = shares
	t.payHolder(h, r, gross, v.shares)
}

// payHolder takes r's shares, which are worth gross, and of which all were worth r.value. The leader's commission stays in the vault, as shares.
func (t *Trader) payHolder(h *holding, r redemption, gross, all wide.Int) {
	d, v, shares := t.draft, t.vault, r.shares
	cash := wide.Max(gross.Sub(r.cost), wide.Zero)
	allCosts := r.cost.Add(v.worth(shares, r.writtenOff))
	returned := wide.Min(gross, wide.Ceil(h.basis, shares, h.shares))
	var commission wide.Int
	if h.holder != v.leader {
		commission = wide.Min(wide.Floor(gross.Sub(returned), wide.Of(v.terms.Commission), margin.Million), cash)
	}
	if commission.Positive() {
		leader, earned := t.holding(v.leader), wide.Floor(commission, all, r.value)
		leader.shares, v.shares = leader.shares.Add(earned), v.shares.Add(earned)
		t.saveHolding(leader)
	}
	paid := cash.Sub(commission)
	v.shares, h.shares = v.shares.Sub(shares), h.shares.Sub(shares)
	h.basis, h.gained = h.basis.Sub(returned), h.gained.Add(paid).Sub(returned)
	t.credit(paid.Neg())
	d.receiver(h.holder).credit(paid)
	d.paidVaults = append(d.paidVaults, t.address)
	d.noteTransfer(Transfer{
		Kind: r.kind, ID: r.id, From: t.address, To: h.holder, Amount: paid.Micros(),
		Redeemed: Redeemed{Asked: r.asked, Basis: returned.Micros(), ClosingCost: allCosts.Micros(), Commission: commission.Micros()},
	})
}

// TakePaidVaults returns the vaults that have paid a holder since it was last called.
func (d *Draft) TakePaidVaults() []unit.Address {
	vaults := d.paidVaults
	d.paidVaults = nil
	return vaults
}
