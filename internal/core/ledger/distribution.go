package ledger

// A distribution redeems the same fraction of every holding, the leader's too. It chooses that fraction once, when its price has come,
// and at once takes the money and the shares out of the vault. So nothing that happens while the holders are paid, which
// may take many blocks, changes what any of them gets. The vault's other requests wait meanwhile.
//
// A vault that closes has no position and gets none, so it pays each holder all its shares at the holder's turn.

import (
	"bytes"
	"cmp"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// afterEveryHolder is where a distribution stands once only the leader is left.
var afterEveryHolder = unit.Address(bytes.Repeat([]byte{0xff}, len(unit.Address{})))

// A payout is a distribution that leaves its vault open. It is blank if there is none, and is then no part of the vault's record.
type payout struct {
	asked unit.Micros

	// These are set when it begins.
	all, value   wide.Int // the vault's shares then, and what they were worth
	shares, cash wide.Int // that it took out of the vault

	// These are still in the holdings, and held apart.
	sharesLeft, cashLeft wide.Int
}

func (p *payout) hasBegun() bool { return p.all.Positive() }

func (p *payout) numbers() []*wide.Int {
	return []*wide.Int{&p.all, &p.value, &p.shares, &p.cash, &p.sharesLeft, &p.cashLeft}
}

func (p *payout) append(b []byte) []byte {
	if *p == (payout{}) {
		return b
	}
	b = wire.AppendInt(b, p.asked)
	for _, n := range p.numbers() {
		b = n.Append(b)
	}
	return b
}

func (p *payout) read(r *wire.Reader) {
	if len(r.Rest()) == 0 {
		return
	}
	p.asked = wire.Int[unit.Micros](r)
	for _, n := range p.numbers() {
		*n = wide.Read(r)
	}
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
	} else if d.protocol >= genesis.Protocol5 {
		v.payout.asked = a.Amount
	}
	if v.closed && t.account().flat() {
		t.enqueue(everyHolder, 0)
	} else { // Even if it has no position yet: its leader could open one in this block, and have a commission on a late index.
		t.enqueue(everyHolder, d.pricingDelay())
	}
	return refusal.None
}

// distribute goes on with a distribution for up to so many holders, and returns how much of that room it has used.
func (t *Trader) distribute(room int) (used int) {
	v := t.editVault()
	if !v.payout.hasBegun() && !t.hasFairPrice(false) {
		t.enqueue(everyHolder, retryAfter)
		return 1
	}
	// One that protocol 4 has begun ends by its rule, which is all that a closing vault needs.
	if isNew := v.next == (unit.Address{}); isNew && !v.closed && t.draft.protocol >= genesis.Protocol5 {
		t.beginPayout()
	}
	pay, end := t.redeemShareOf, t.endWithLeader
	if v.payout.hasBegun() {
		pay, end = t.payPartOf, t.endPayout
	}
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
			pay(t.holding(holder))
		}
	}
	v.next = afterEveryHolder
	end()
	return cmp.Or(len(holders), 1)
}

// beginPayout takes what was asked for, as far as the margin can still spare it and the vault keeps what would open one.
// The leader is paid first, before any commission has added to its shares.
func (t *Trader) beginPayout() {
	v, value := t.vault, t.valueFor(false)
	cash := wide.Of(v.payout.asked)
	if v.payout.asked == 0 { // Protocol 4 took the request, and kept only its share.
		cash = wide.Floor(value, wide.Of(v.distributing), margin.Million)
	}
	cash = wide.Max(wide.Min(wide.Min(cash, t.spare()), value.Sub(wide.Of(envelope.MinVaultOpening))), wide.Zero)
	var shares wide.Int
	if cash.Positive() {
		shares = v.sharesWorth(cash, value)
	}
	v.payout = payout{asked: v.payout.asked, all: v.shares, value: value, shares: shares, cash: cash}
	t.draft.registry.Set(payingSection.key(t.address[:]), entry{1})
	t.movePayout(shares, cash)
	t.payPartOf(t.holding(v.leader))
}

// movePayout takes shares and money out of the vault t for its payout, or puts them back if they are negative.
func (t *Trader) movePayout(shares, cash wide.Int) {
	v, p := t.vault, &t.vault.payout
	v.shares, p.sharesLeft, p.cashLeft = v.shares.Sub(shares), p.sharesLeft.Add(shares), p.cashLeft.Add(cash)
	t.credit(cash.Neg())
	t.draft.hold(cash)
}

func (t *Trader) payPartOf(h *holding) {
	p := &t.vault.payout
	shares, gross := wide.Floor(h.shares, p.shares, p.all), wide.Floor(h.shares, p.cash, p.all)
	if shares.Positive() {
		t.movePayout(shares.Neg(), gross.Neg())
		t.payHolder(h, redemption{kind: envelope.VaultDistribute, shares: shares, value: p.value}, gross, p.all)
		t.saveHolding(h)
	}
}

// endPayout gives the vault back what rounding has left.
func (t *Trader) endPayout() {
	v := t.vault
	t.movePayout(v.payout.sharesLeft.Neg(), v.payout.cashLeft.Neg())
	v.distributing, v.payout = 0, payout{}
	t.draft.registry.Delete(payingSection.key(t.address[:]))
}

// unpaidBy is what a payout has taken out of an account, if that is a vault's, and has yet to pay. Views show it as still the
// vault's, since no transfer says otherwise yet. A statement would else not add up, and the vault would seem to have lost it.
func (s *State) unpaidBy(address unit.Address, a *Account) wide.Int {
	if !a.isSubaccount() {
		return wide.Zero
	}
	if _, isPaying := s.registry.Get(payingSection.key(address[:])); !isPaying {
		return wide.Zero
	}
	return vaultAt(&s.registry, address).payout.cashLeft
}

// unpaidByAll is the sum of that over all vaults.
func (s *State) unpaidByAll() (sum wide.Int) {
	for key := range payingSection.entries(&s.registry, nil, nil) {
		sum = sum.Add(vaultAt(&s.registry, unit.Address(key)).payout.cashLeft)
	}
	return sum
}

// redeemShareOf pays a holder its part at the vault's present value.
func (t *Trader) redeemShareOf(h *holding) { t.distributeTo(h, t.vault.distributing) }

// endWithLeader follows redeemShareOf. The leader comes last, and so keeps its stake. Alone it may take the last share,
// so it then waits for its own request. In a closed vault it waits for every other holding to go.
func (t *Trader) endWithLeader() {
	v, share := t.vault, t.vault.distributing
	if leader := t.holding(v.leader); v.holders == 1 && leader.isWaiting() || v.closed && v.holders > 1 {
		t.enqueue(everyHolder, retryAfter)
	} else {
		v.distributing = 0
		t.distributeTo(leader, share)
	}
}

func (t *Trader) distributeTo(h *holding, share unit.Decimal) {
	v, value := t.vault, t.valueFor(false)
	shares := v.sharesToRedeem(h, wide.Floor(h.shares, wide.Of(share), margin.Million), value)
	t.redeem(h, redemption{kind: envelope.VaultDistribute, shares: shares, value: value, most: t.spare()})
	t.saveHolding(h)
}
