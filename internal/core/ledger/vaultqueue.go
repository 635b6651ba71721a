package ledger

// This file takes requests to vaults, and serves them when they have a fair price. One queue, in order of time, holds those of all vaults.

import (
	"encoding/binary"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxServed bounds the holders that one block serves from the queue.
	maxServed = 256
	// retryAfter is how long a request that could not be served waits for its next turn.
	retryAfter = unit.Second
)

// everyHolder stands in the queue for the holders of a distribution.
var everyHolder unit.Address

// enqueue gives a holder of the vault t a turn. Turns that are due together go in the order in which they were given.
// In protocol 4 they went by address, and the key named the vault and the holder.
func (t *Trader) enqueue(holder unit.Address, wait unit.Time) {
	d := t.draft
	due := numberKey(uint64(d.time + wait))
	if d.protocol < genesis.Protocol5 {
		d.registry.Set(queueSection.key(due, t.address[:], holder[:]), entry{1})
		return
	}
	d.turnsGiven++
	d.registry.Set(queueSection.key(due, numberKey(uint64(d.height)), numberKey(d.turnsGiven)), slices.Concat(t.address[:], holder[:]))
}

func (d *Draft) requestDeposit(holder *Trader, id unit.ID, a *envelope.AccountAction) refusal.Code {
	t := d.vaultTrader(a.Address)
	if t == nil {
		return refusal.UnknownVault
	}
	if code := d.checkPayer(holder, a.Amount); code != refusal.None {
		return code
	}
	v, h, value := t.vault, t.holding(holder.address), t.valueFor(true)
	isLeader := holder.address == v.leader
	held, _ := countVaults(d.registry, holder.address)
	switch {
	case v.closed || !v.canMint(value) || !v.takesDeposits && !isLeader:
		return refusal.VaultClosed
	case a.Amount > genesis.MaxMoney-v.depositing:
		return refusal.BadAmount
	case h != nil && h.isWaiting():
		return refusal.VaultBusy
	case h == nil && held == envelope.MaxVaultsHeld:
		return refusal.TooManyVaults
	case d.crossIsStale(t.account()):
		return refusal.StalePrices
	}
	stake := t.holding(v.leader)
	if !isLeader && v.sharesThatStay(stake, value).Less(v.stakeBeside(v.shares.Sub(stake.shares), v.depositing+a.Amount, value)) {
		return refusal.LeaderStake
	}
	if h == nil {
		h = t.addHolder(holder.address)
	}
	d.debit(holder, a.Amount)
	d.hold(wide.Of(a.Amount))
	t.editVault().depositing += a.Amount
	d.noteTransfer(Transfer{Kind: envelope.VaultDeposit, ID: id, From: holder.address, Amount: a.Amount, Destination: t.address.String()})
	t.take(h, request{kind: envelope.VaultDeposit, id: id, amount: a.Amount})
	return refusal.None
}

func (d *Draft) requestWithdrawal(holder *Trader, id unit.ID, a *envelope.AccountAction) refusal.Code {
	t := d.vaultTrader(a.Address)
	if t == nil {
		return refusal.UnknownVault
	}
	v, h, value := t.vault, t.holding(holder.address), t.valueFor(false)
	switch {
	case h == nil:
		return refusal.InsufficientFunds
	case h.isWaiting():
		return refusal.VaultBusy
	case d.time < h.lockedUntil && !v.closed:
		return refusal.VaultLocked
	case !v.sharesToRedeem(h, v.sharesWorth(wide.Of(a.Amount), value), value).Positive():
		return refusal.LeaderStake
	}
	t.take(h, request{kind: envelope.VaultWithdraw, id: id, amount: a.Amount, closingCost: a.Rate, alwaysCloses: v.alwaysCloses})
	return refusal.None
}

// take serves a request at once if the vault has no position, and otherwise queues it.
func (t *Trader) take(h *holding, q request) {
	q.asked = t.draft.time
	if h.request = q; t.account().flat() && !t.vault.payout.hasBegun() {
		t.serve(h, nil)
		return
	}
	t.saveHolding(h)
	t.enqueue(h.holder, t.draft.pricingDelay())
}

// serve carries out h's request, and reports whether it could. The book is nil if the request has not waited, since the vault has no position.
func (t *Trader) serve(h *holding, book *closingRoom) bool {
	q, v := &h.request, t.vault
	if v.payout.hasBegun() {
		return false
	}
	isDeposit := q.kind == envelope.VaultDeposit
	if !isDeposit && q.staleSince == 0 && t.staleValue().Positive() {
		q.staleSince = t.draft.time
		t.saveHolding(h)
	}
	isFair, mayWait := t.hasFairPrice(isDeposit), t.draft.time < max(q.asked, q.staleSince)+longestWait
	switch value := t.valueFor(isDeposit); {
	case !isFair && mayWait, !isDeposit && t.isFrozen():
		return false
	case isDeposit && (!isFair || v.closed || !v.canMint(value)):
		t.giveBack(h, q.amount)
	case isDeposit:
		if t.giveBack(h, t.excessOf(h, value)); q.amount > 0 {
			t.mint(h, value, book != nil)
		}
	case !t.withdraw(h, value, book, isFair):
		return false
	}
	h.request = request{}
	t.saveHolding(h)
	return true
}

// withdraw is the part of serve that pays a withdrawal. It reports false if that must wait for the book.
func (t *Trader) withdraw(h *holding, value wide.Int, book *closingRoom, isFair bool) bool {
	q, v := h.request, t.vault
	r := redemption{kind: q.kind, id: q.id, asked: q.amount, most: t.spare(), writtenOff: t.staleValue()}
	if allowed := wide.Floor(value, wide.Of(q.closingCost), margin.Million); !allowed.Less(r.writtenOff) { // Otherwise it ends unpaid.
		if r.writtenOff.Positive() {
			q.closingCost -= unit.Decimal(wide.Ceil(r.writtenOff, margin.Million, value).Int64())
		}
		r.value = value.Sub(r.writtenOff)
		r.shares = v.sharesToRedeem(h, v.sharesWorth(wide.Of(q.amount), r.value), r.value)
		needsClosing := !isFair || q.alwaysCloses || r.most.Less(v.worth(r.shares, r.value))
		if needsClosing && !t.account().flat() && !book.closeFor(t, &r, q, isFair) {
			return false
		}
	}
	t.redeem(h, r)
	if v.oldestExit == q.asked {
		v.oldestExit = 0
	}
	return true
}

// serveVaults gives the requests that are due their turn. It comes after the liquidations, and may use the room for fills that they have left.
func (d *Draft) serveVaults(book *closingRoom) {
	for room := maxServed; room > 0 && (len(book.used) < maxClosings || d.protocol < genesis.Protocol5); {
		t, holder := d.takeTurn()
		if t == nil {
			return
		}
		if holder == everyHolder {
			room -= t.distribute(room)
		} else if room--; !t.serve(t.holding(holder), book) {
			t.enqueue(holder, retryAfter)
		}
	}
}

// takeTurn removes the first from the queue. It returns no vault if none is due.
func (d *Draft) takeTurn() (vault *Trader, holder unit.Address) {
	var key, parties []byte
	for key, parties = range queueSection.entries(d.registry, nil, nil) {
		break
	}
	if key == nil || unit.Time(binary.BigEndian.Uint64(key)) > d.time {
		return nil, holder
	}
	if len(parties) == 1 { // Protocol 4 gave it.
		parties = key[8:]
	}
	d.registry.Delete(queueSection.key(key))
	return d.Trader(unit.Address(parties)), unit.Address(parties[len(holder):])
}
