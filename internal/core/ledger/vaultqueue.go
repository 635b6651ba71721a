package ledger

// This file takes requests to vaults, and serves them when they have a fair price. One queue, in order of time, holds those of all vaults.

import (
	"bytes"
	"cmp"
	"encoding/binary"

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

// afterEveryHolder is where a distribution stands once only the leader is left.
var afterEveryHolder = unit.Address(bytes.Repeat([]byte{0xff}, len(unit.Address{})))

func (t *Trader) enqueue(holder unit.Address, wait unit.Time) {
	t.draft.registry.Set(queueSection.key(numberKey(uint64(t.draft.time+wait)), t.address[:], holder[:]), entry{1})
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
	if h.request = q; t.account().flat() {
		t.serve(h, nil)
		return
	}
	t.saveHolding(h)
	t.enqueue(h.holder, t.draft.pricingDelay())
}

// serve carries out h's request, and reports whether it could. The book is nil if the request has not waited, since the vault has no position.
func (t *Trader) serve(h *holding, book *closingRoom) bool {
	q, v := &h.request, t.vault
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
		t.giveBack(h)
	case isDeposit:
		t.mint(h, value, book != nil)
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
func (d *Draft) serveVaults(sweep func(*Liquidation), end int) {
	book := &closingRoom{sweep: sweep, end: end}
	for room := maxServed; room > 0; {
		key, isDue := d.firstInQueue()
		if !isDue {
			return
		}
		d.registry.Delete(queueSection.key(key))
		t, holder := d.Trader(unit.Address(key[8:])), unit.Address(key[8+len(unit.Address{}):])
		if holder == everyHolder {
			room -= t.distribute(room)
		} else if room--; !t.serve(t.holding(holder), book) {
			t.enqueue(holder, retryAfter)
		}
	}
}

func (d *Draft) firstInQueue() (key []byte, isDue bool) {
	for key := range queueSection.entries(d.registry, nil, nil) {
		return key, unit.Time(binary.BigEndian.Uint64(key)) <= d.time
	}
	return nil, false
}

// requestDistribution has the same share of every holding redeemed, locked or not. It closes no position.
func (d *Draft) requestDistribution(leader *Trader, a *envelope.AccountAction) refusal.Code {
	t, code := d.ledVault(leader, a.Address)
	if code != refusal.None {
		return code
	}
	amount, share := wide.Of(a.Amount), unit.Decimal(unit.Million)
	switch {
	case t.vault.distributing != 0:
		return refusal.VaultBusy
	case a.Amount == 0 && !t.account().flat(), t.spare().Less(amount):
		return refusal.InsufficientFunds
	case a.Amount > 0:
		share = unit.Decimal(wide.Floor(amount, margin.Million, t.equity()).Int64())
	}
	if share == 0 {
		return refusal.BadAmount
	}
	v := t.editVault()
	v.distributing, v.next, v.closed = share, unit.Address{}, share == unit.Million
	if v.closed {
		t.setKeys(nil)
	}
	if v.closed && t.account().flat() {
		t.enqueue(everyHolder, 0)
	} else { // Even if it has no position yet: its leader could open one in this block, and have a commission on a late index.
		t.enqueue(everyHolder, d.pricingDelay())
	}
	return refusal.None
}

// distribute goes on with a distribution for up to so many holders, and returns how much of that room it has used.
// The leader comes last, and so keeps its stake. Alone it may take the last share, so it then
// waits for its own request. In a closed vault it waits for every other holding to go.
func (t *Trader) distribute(room int) (used int) {
	v := t.editVault()
	if !t.hasFairPrice(false) {
		t.enqueue(everyHolder, retryAfter)
		return 1
	}
	share := v.distributing
	var holders []unit.Address
	for key := range sharesSection.entries(t.draft.registry, t.address[:], v.next[:]) {
		if holders = append(holders, unit.Address(key)); len(holders) > room {
			break
		}
	}
	for i, holder := range holders {
		if v.next = holder; i == room {
			t.enqueue(everyHolder, 1)
			return room
		}
		if holder != v.leader {
			t.distributeTo(t.holding(holder), share)
		}
	}
	v.next = afterEveryHolder
	if leader := t.holding(v.leader); v.holders == 1 && leader.isWaiting() || v.closed && v.holders > 1 {
		t.enqueue(everyHolder, retryAfter)
	} else {
		v.distributing = 0
		t.distributeTo(leader, share)
	}
	return cmp.Or(len(holders), 1)
}

func (t *Trader) distributeTo(h *holding, share unit.Decimal) {
	v, value := t.vault, t.valueFor(false)
	shares := v.sharesToRedeem(h, wide.Floor(h.shares, wide.Of(share), margin.Million), value)
	t.redeem(h, redemption{kind: envelope.VaultDistribute, shares: shares, value: value, most: t.spare()})
	t.saveHolding(h)
}
