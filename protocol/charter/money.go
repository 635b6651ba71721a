package charter

// This file has the clauses about money that belongs to no market: the rules on fees and withdrawals, the treasury, and the custodians.

import (
	"errors"
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// RuleChanges set the rules that are not nil. No other rule can change: journal/decisions/ledger/changing-markets.md says why.
type RuleChanges struct {
	InsuranceShare  *unit.Decimal `json:"insurance_share,omitempty"`
	LiquidationFee  *unit.Decimal `json:"liquidation_fee,omitempty"`
	MaxPremium      *unit.Decimal `json:"max_premium,omitempty"`
	WithdrawalShare *unit.Decimal `json:"withdrawal_share,omitempty"`
	WithdrawalFloor *unit.Micros  `json:"withdrawal_floor,omitempty"`
}

func (c *RuleChanges) settings(r *genesis.Rules) settings {
	return settings{
		set("insurance fund's share of fees", &c.InsuranceShare, &r.InsuranceShare),
		set("liquidation fee", &c.LiquidationFee, &r.LiquidationFee),
		set("cap on the funding premium", &c.MaxPremium, &r.MaxPremium),
		set("share of custody that may be withdrawn in an hour", &c.WithdrawalShare, &r.WithdrawalShare),
		set("amount that may always be withdrawn in an hour", &c.WithdrawalFloor, &r.WithdrawalFloor),
	}
}

func (c *RuleChanges) isEmpty() bool { return *c == RuleChanges{} }

func (c *RuleChanges) amend(terms *genesis.Genesis) error {
	c.settings(&terms.Rules).apply()
	return terms.Rules.Check()
}

func (c *RuleChanges) describe(before *genesis.Genesis) []string {
	var old genesis.Rules
	if before != nil {
		old = before.Rules
	}
	return c.settings(&old).describe("The", before != nil)
}

// Append encodes c.
func (c *RuleChanges) Append(b []byte) []byte { return c.settings(new(genesis.Rules)).append(b) }

// Read decodes c.
func (c *RuleChanges) Read(r *wire.Reader) { c.settings(new(genesis.Rules)).read(r) }

// MaxPayouts bounds those of one decree.
const MaxPayouts = 128

// Payouts leave the treasury once, when their charter begins.
type Payouts []Payout

// A Payout goes to an account, or to genesis.InsuranceAddress.
type Payout struct {
	To     unit.Address `json:"to"`
	Amount unit.Micros  `json:"amount"`
}

// Payouts are those of charter n, in a History that has its terms.
func (h History) Payouts(n Number) Payouts {
	a, _ := h[n].Changes.Amendment() // Its terms could not have been made if this failed.
	return a.Payouts
}

// Total is their sum.
func (ps Payouts) Total() (total unit.Micros) {
	for _, p := range ps {
		total += p.Amount
	}
	return total
}

func (ps *Payouts) isEmpty() bool { return len(*ps) == 0 }

func (ps *Payouts) amend(terms *genesis.Genesis) error {
	left := genesis.MaxMoney
	for _, p := range *ps {
		if p.Amount < terms.Rules.MinDeposit || p.Amount > left {
			return fmt.Errorf("a payout must be at least $%v, and all of them at most $%v", terms.Rules.MinDeposit, genesis.MaxMoney)
		}
		if p.To == (unit.Address{}) || p.To == genesis.TreasuryAddress {
			return fmt.Errorf("nobody could spend a payout to %v", p.To)
		}
		left -= p.Amount
	}
	return nil
}

func (ps *Payouts) describe(*genesis.Genesis) (sentences []string) {
	for _, p := range *ps {
		to := p.To.String()
		if p.To == genesis.InsuranceAddress {
			to = "the insurance fund"
		}
		sentences = append(sentences, fmt.Sprintf("The treasury pays %s to %s.", show(p.Amount), to))
	}
	return sentences
}

// Append encodes ps.
func (ps *Payouts) Append(b []byte) []byte { return wire.AppendList(b, *ps) }

// Read decodes ps.
func (ps *Payouts) Read(r *wire.Reader) { *ps = wire.List[Payout](r, MaxPayouts) }

// Append encodes p.
func (p *Payout) Append(b []byte) []byte { return wire.AppendInt(append(b, p.To[:]...), p.Amount) }

// Read decodes p.
func (p *Payout) Read(r *wire.Reader) {
	r.Fill(p.To[:])
	p.Amount = wire.Int[unit.Micros](r)
}

// Custodians replace all the earlier ones. An attestation names a custodian by its place among those in force.
type Custodians struct {
	Keys      []unit.Key `json:"keys"`
	Threshold int        `json:"threshold"`
}

func (c *Custodians) isEmpty() bool { return len(c.Keys) == 0 && c.Threshold == 0 }

func (c *Custodians) amend(terms *genesis.Genesis) error {
	if 2*c.Threshold <= len(c.Keys) {
		return errors.New("the custodians' threshold must be over half of them")
	}
	terms.Custodians.Keys, terms.Custodians.Threshold = c.Keys, c.Threshold
	return terms.Custodians.Check()
}

func (c *Custodians) describe(*genesis.Genesis) []string {
	var keys []string
	for _, key := range c.Keys {
		keys = append(keys, key.String())
	}
	const text = "A deposit needs %d of these custodians, and no other's attestation counts any more: %s."
	return []string{fmt.Sprintf(text, c.Threshold, strings.Join(keys, ", "))}
}

// Append encodes c.
func (c *Custodians) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(c.Keys)))
	for _, key := range c.Keys {
		b = append(b, key[:]...)
	}
	return wire.AppendUint(b, uint64(c.Threshold))
}

// Read decodes c.
func (c *Custodians) Read(r *wire.Reader) {
	c.Keys = make([]unit.Key, r.Count(genesis.MaxCustodians))
	for i := range c.Keys {
		r.Fill(c.Keys[i][:])
	}
	c.Threshold = int(wire.UpTo[uint64](r, genesis.MaxCustodians))
}
