package charter

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Backstop replaces any earlier one, with all its terms: see genesis.Backstop. It needs protocol 4.
type Backstop struct {
	Account     unit.Address `json:"account"`
	FeeShare    unit.Decimal `json:"fee_share"`
	MarginShare unit.Decimal `json:"margin_share"`
	Slippage    unit.Decimal `json:"slippage"`
	Cap         unit.Micros  `json:"cap"` // in each market that Caps does not name
	Caps        []MarketCap  `json:"caps,omitempty"`
}

// A MarketCap is the backstop's in one market.
type MarketCap struct {
	Name string      `json:"name"`
	Cap  unit.Micros `json:"cap"`
}

func (b *Backstop) isEmpty() bool {
	return b.Account == unit.Address{} && b.FeeShare|b.MarginShare|b.Slippage == 0 && b.Cap == 0 && len(b.Caps) == 0
}

func (b *Backstop) amend(terms *genesis.Genesis) error {
	caps := slices.Repeat([]unit.Micros{b.Cap}, len(terms.Markets))
	for _, own := range b.Caps {
		i, found := terms.MarketNamed(own.Name)
		if !found {
			return fmt.Errorf("there is no market %q", own.Name)
		}
		caps[i] = own.Cap
	}
	terms.Backstop = &genesis.Backstop{
		Account: b.Account, FeeShare: b.FeeShare, MarginShare: b.MarginShare, Slippage: b.Slippage, Caps: caps, Cap: b.Cap,
	}
	return terms.Backstop.Check()
}

func (b *Backstop) describe(*genesis.Genesis) []string {
	const text = "%v is the backstop, in place of any other, while it grants a trading key to %v. It earns %s of the liquidation fee, " +
		"uses up to %s of its equity as margin, and sells within %s of the index. It takes over up to %s in each market."
	sentences := []string{fmt.Sprintf(text, b.Account, genesis.BackstopKey, show(b.FeeShare), show(b.MarginShare), show(b.Slippage), show(b.Cap))}
	for _, own := range b.Caps {
		sentences = append(sentences, fmt.Sprintf("In %s its cap is %s instead.", own.Name, show(own.Cap)))
	}
	return sentences
}

// Append encodes b.
func (b *Backstop) Append(out []byte) []byte {
	out = wire.AppendInt(wire.AppendInt(append(out, b.Account[:]...), b.FeeShare), b.MarginShare)
	return wire.AppendList(wire.AppendInt(wire.AppendInt(out, b.Slippage), b.Cap), b.Caps)
}

// Read decodes b.
func (b *Backstop) Read(r *wire.Reader) {
	r.Fill(b.Account[:])
	b.FeeShare, b.MarginShare, b.Slippage = wire.Int[unit.Decimal](r), wire.Int[unit.Decimal](r), wire.Int[unit.Decimal](r)
	b.Cap, b.Caps = wire.Int[unit.Micros](r), readByName(r, func(c *MarketCap) string { return c.Name })
}

// Append encodes c.
func (c *MarketCap) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendBytes(b, c.Name), c.Cap)
}

// Read decodes c.
func (c *MarketCap) Read(r *wire.Reader) {
	c.Name, c.Cap = string(r.Bytes(maxNameBytes)), wire.Int[unit.Micros](r)
}
