package genesis

import "github.com/halyard-exchange/halyard/protocol/unit"

// BackstopKey is the address to which an account grants a trading key, to agree to be the backstop. Nobody has its key.
var BackstopKey = unit.Address([]byte("halyard/backstop\x00\x00\x00\x00"))

// Backstop is the account that takes over positions which the book has not, and the terms on which it does.
type Backstop struct {
	Account unit.Address
	// FeeShare is its part of the liquidation fee.
	FeeShare unit.Decimal
	// MarginShare is the part of its equity that its initial margin may come to.
	MarginShare unit.Decimal
	// Slippage is how far from the index it may sell what it holds, as a share of the index.
	Slippage unit.Decimal
	// Caps bound the value at the index that it may come to hold, by market. Cap is for those that were listed later.
	Caps []unit.Micros
	Cap  unit.Micros
}

// CapIn is the backstop's cap in a market.
func (b *Backstop) CapIn(m unit.Market) unit.Micros {
	if int(m) < len(b.Caps) {
		return b.Caps[m]
	}
	return b.Cap
}

// Check reports the first thing wrong with the terms. Its error wraps ErrInvalid.
func (b *Backstop) Check() error {
	return check(func(c *checker) {
		c.require(b.Account != unit.Address{}, "the backstop has no account")
		within(c, "fee_share", b.FeeShare, 0, unit.Million)
		within(c, "margin_share", b.MarginShare, 0, unit.Million)
		within(c, "slippage", b.Slippage, 0, unit.Million/10)
		within(c, "cap", b.Cap, 0, MaxMoney)
		for _, own := range b.Caps {
			within(c, "cap", own, 0, MaxMoney)
		}
	})
}
