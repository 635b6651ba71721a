package ledger

// This file joins vaults, rewards and pay to the rest of a block, and accounts for the money that they hold outside any account.

import (
	"fmt"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// dealings are what vaults, rewards and pay have done in a block, as far as its body does not say.
type dealings struct {
	movements   []Transfer
	builderFees []builderFee // in the order of their fills
}

func (d *Draft) noteTransfer(t Transfer) { d.movements = append(d.movements, t) }

// performLater is perform for the kinds of action that need protocol 4.
func (d *Draft) performLater(t *Trader, x *envelope.Excerpt) refusal.Code {
	if d.protocol < genesis.Protocol4 {
		return refusal.Malformed
	}
	if err := x.Action.CheckArguments(); err != nil {
		return refusal.CodeOf(err)
	}
	switch a := x.Action.Account; x.Action.Kind {
	case envelope.OpenVault:
		return d.openVault(t, x.ID(), a)
	case envelope.VaultDeposit:
		return d.requestDeposit(t, x.ID(), a)
	case envelope.VaultWithdraw:
		return d.requestWithdrawal(t, x.ID(), a)
	case envelope.ConfigureVault:
		return d.configureVault(t, a)
	case envelope.VaultDistribute:
		return d.requestDistribution(t, a)
	case envelope.ApproveBuilder:
		return d.approveBuilder(t, a)
	case envelope.RegisterReferrer:
		return d.registerReferrer(t, a.Name)
	case envelope.SetReferrer:
		return d.setReferrer(t, a.Name)
	default:
		return d.claimRewards(t, x.ID())
	}
}

// hasMoneyElsewhere reports whether t's account must stay open however little it holds, so that its key can still reach that money.
func (t *Trader) hasMoneyElsewhere() bool {
	d := t.draft
	if d.registry.Len() == 0 {
		return false
	}
	held, _ := countVaults(d.registry, t.address)
	return t.vault != nil || held > 0 || !earnedBy(d.registry, t.address).unclaimed().Less(wide.Of(d.rules.DustBelow()))
}

// heldIn is the money that is in no account and no fund: deposits that wait for a vault's price, distributions under way, unclaimed rewards, and pay that is owed.
func heldIn(r registry) wide.Int {
	if e, found := r.Get(heldSection.key()); found {
		return wide.Read(wire.NewReader(e))
	}
	return wide.Zero
}

// hold adds to that money.
func (d *Draft) hold(amount wide.Int) {
	if amount != wide.Zero {
		d.registry.Set(heldSection.key(), heldIn(d.registry).Add(amount).Append(nil))
	}
}

// auditRegistry requires the totals to be the sums of their parts, and each record to have its account.
func (s *State) auditRegistry() error {
	var held wide.Int
	waiting := 0
	for key, e := range vaultSection.entries(&s.registry, nil, nil) {
		v := decodeEntry[vault](e)
		requests, err := s.auditVault(unit.Address(key), v)
		if err != nil {
			return fmt.Errorf("vault %v %w", unit.Address(key), err)
		}
		held, waiting = held.Add(wide.Of(v.depositing)).Add(v.payout.cashLeft), waiting+requests
	}
	for range queueSection.entries(&s.registry, nil, nil) {
		waiting--
	}
	for key, e := range affiliateSection.entries(&s.registry, nil, nil) {
		if _, exists := s.Account(unit.Address(key)); !exists {
			return fmt.Errorf("%v has approvals or rewards, and no account", unit.Address(key))
		}
		held = held.Add(decodeEntry[affiliate](e).unclaimed())
	}
	for t, i := tabIn(&s.registry), 0; i < t.rows(); i++ {
		e := t.row(i)
		if _, exists := s.Account(e.account); !exists {
			return fmt.Errorf("%v is on the tab, and has no account", e.account)
		}
		held = held.Add(wide.Of(e.asBuilder + e.asReferrer))
	}
	for _, w := range wagesIn(&s.registry) {
		held = held.Add(w.owed)
	}
	if total := heldIn(&s.registry); held != total || waiting != 0 {
		return fmt.Errorf("%v micros are held, the total is given as %v, and the vaults' queue lacks %d requests", held, total, waiting)
	}
	return nil
}

func (s *State) auditVault(address unit.Address, v *vault) (requests int, err error) {
	sum := vault{}
	for key, e := range sharesSection.entries(&s.registry, address[:], nil) {
		h := decodeEntry[holding](e)
		_, exists := s.Account(unit.Address(key))
		_, isIndexed := s.registry.Get(holderSection.key(key[:len(address)], address[:]))
		if !exists || !isIndexed || h.shares.Negative() || h.basis.Negative() {
			return 0, fmt.Errorf("has the holding %+v of %v, whose account or index may be missing", h, unit.Address(key))
		}
		sum.shares, sum.holders = sum.shares.Add(h.shares), sum.holders+1
		if h.isWaiting() {
			requests++
		}
		sum.depositing += h.depositing()
	}
	if v.distributing != 0 {
		requests++
	}
	a, exists := s.Account(address)
	switch stake := holdingIn(&s.registry, address, v.leader); {
	case !exists || a.owner != v.leader || s.standing(a).isolatedPools > 0:
		return 0, fmt.Errorf("lacks an account of %v with only a cross pool", v.leader)
	case stake == nil || !stake.shares.Positive():
		return 0, fmt.Errorf("has no shares of its leader")
	case sum.shares != v.shares.Add(v.payout.sharesLeft) || sum.holders != v.holders || sum.depositing != v.depositing:
		return 0, fmt.Errorf("is %+v, and its holdings come to %+v", v, sum)
	}
	return requests, nil
}
