package charter

import (
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// FeeChanges set the fees that belong to no market, where they are not nil.
type FeeChanges struct {
	Withdrawal *unit.Micros      `json:"withdrawal,omitempty"`
	Tiers      *genesis.FeeTiers `json:"tiers,omitempty"` // replace all the earlier ones, and may be none
}

func (c *FeeChanges) settings(terms *genesis.Genesis) settings {
	return settings{set("fee on a withdrawal", &c.Withdrawal, &terms.WithdrawalFee)}
}

func (c *FeeChanges) isEmpty() bool { return *c == FeeChanges{} }

func (c *FeeChanges) amend(terms *genesis.Genesis) error {
	c.settings(terms).apply()
	if fee, least := terms.WithdrawalFee, terms.Rules.MinDeposit; fee < 0 || fee >= least {
		return fmt.Errorf("the fee on a withdrawal must be at least 0, and below the least deposit of $%v", least)
	}
	if c.Tiers != nil {
		terms.FeeTiers = *c.Tiers
	}
	return terms.FeeTiers.Check()
}

func (c *FeeChanges) describe(before *genesis.Genesis) []string {
	var old genesis.Genesis
	if before != nil {
		old.WithdrawalFee = before.WithdrawalFee
	}
	sentences := c.settings(&old).describe("The", before != nil)
	if c.Tiers == nil {
		return sentences
	}
	sentences = append(sentences, "All earlier fee tiers end.")
	for _, t := range *c.Tiers {
		const text = "From %s of volume in %d days, a maker pays at most %s and a taker %s."
		sentences = append(sentences, fmt.Sprintf(text, show(t.Volume), genesis.VolumeDays, show(t.MakerFee), show(t.TakerFee)))
	}
	return sentences
}

// Append encodes c.
func (c *FeeChanges) Append(b []byte) []byte {
	b = wire.AppendBool(c.settings(new(genesis.Genesis)).append(b), c.Tiers != nil)
	if c.Tiers == nil {
		return b
	}
	b = wire.AppendUint(b, uint64(len(*c.Tiers)))
	for _, t := range *c.Tiers {
		b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, t.Volume), t.MakerFee), t.TakerFee)
	}
	return b
}

// Read decodes c.
func (c *FeeChanges) Read(r *wire.Reader) {
	if c.settings(new(genesis.Genesis)).read(r); !r.Bool() {
		return
	}
	tiers := make(genesis.FeeTiers, r.Count(genesis.MaxFeeTiers))
	for i := range tiers {
		tiers[i] = genesis.FeeTier{Volume: wire.Int[unit.Micros](r), MakerFee: wire.Int[unit.Decimal](r), TakerFee: wire.Int[unit.Decimal](r)}
	}
	c.Tiers = &tiers
}
