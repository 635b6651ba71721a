package charter

import (
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Sharing sets the shares of trading fees that go to referrers and to validators, where they are not nil. It needs protocol 4.
type Sharing struct {
	Referrers  *unit.Decimal `json:"referrers,omitempty"`
	Validators *unit.Decimal `json:"validators,omitempty"`
	Payees     []Payee       `json:"payees,omitempty"`
}

// A Payee is the account that gets a seat's pay, in place of that of its operator's key.
type Payee struct {
	Seat string       `json:"seat"` // its name
	To   unit.Address `json:"to"`
}

func (c *Sharing) settings(s *genesis.FeeShares) settings {
	return settings{
		set("referrers' share of fees", &c.Referrers, &s.Referrers),
		set("validators' share of fees", &c.Validators, &s.Validators),
	}
}

func (c *Sharing) isEmpty() bool {
	return c.Referrers == nil && c.Validators == nil && len(c.Payees) == 0
}

func (c *Sharing) amend(terms *genesis.Genesis) error {
	shares := terms.FeeShares()
	c.settings(&shares).apply()
	isShare := func(rate unit.Decimal) bool { return rate >= 0 && rate <= unit.Million }
	if !isShare(shares.Referrers) || !isShare(shares.Validators) || !isShare(shares.Referrers+shares.Validators) {
		return errors.New("the shares of referrers and validators must each be at least 0, and together at most 1")
	}
	payees := make([]unit.Address, len(terms.Validators))
	copy(payees, shares.Payees)
	for _, p := range c.Payees {
		seat, err := sittingNamed(terms.Validators, p.Seat)
		if err != nil {
			return err
		}
		if p.To == (unit.Address{}) {
			return fmt.Errorf("nobody could spend pay that is sent to %v", p.To)
		}
		payees[seat] = p.To
	}
	shares.Payees = payees
	terms.Shares = &shares
	return nil
}

func (c *Sharing) describe(before *genesis.Genesis) []string {
	var old genesis.FeeShares
	if before != nil {
		old = before.FeeShares()
	}
	sentences := c.settings(&old).describe("The", before != nil)
	for _, p := range c.Payees {
		sentences = append(sentences, fmt.Sprintf("The pay of the seat %q goes to %v.", p.Seat, p.To))
	}
	return sentences
}

// Append encodes c.
func (c *Sharing) Append(b []byte) []byte {
	return wire.AppendList(c.settings(new(genesis.FeeShares)).append(b), c.Payees)
}

// Read decodes c.
func (c *Sharing) Read(r *wire.Reader) {
	c.settings(new(genesis.FeeShares)).read(r)
	c.Payees = wire.List[Payee](r, genesis.MaxValidators)
}

// Append encodes p.
func (p *Payee) Append(b []byte) []byte { return append(wire.AppendBytes(b, p.Seat), p.To[:]...) }

// Read decodes p.
func (p *Payee) Read(r *wire.Reader) {
	p.Seat = string(r.Bytes(maxTermBytes))
	r.Fill(p.To[:])
}

// PayeeOf is the account that gets a seat's pay under charter n. It is zero if the seat has no operator key, and no decree has named one.
func (h History) PayeeOf(seat unit.Validator, n Number) unit.Address {
	if named := h.Terms(n).FeeShares().Payees; int(seat) < len(named) && named[seat] != (unit.Address{}) {
		return named[seat]
	}
	if keys := h.Operators(n); int(seat) < len(keys) && keys[seat] != (unit.Key{}) {
		return keys[seat].Address()
	}
	return unit.Address{}
}
