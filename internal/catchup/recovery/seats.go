package recovery

import (
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file says whose word counts. Offers, wants and consents are weighed by the validators that sit now.
// The signatures on a checkpoint are weighed by those of its own height, so an anchor outlasts a change of seats.

// seats lists every known seat, with its present power.
func (c Config) seats() genesis.Validators {
	if c.Seats == nil {
		return c.Genesis.Validators
	}
	return c.Seats.Sitting(c.Head.Load().Height)
}

// termsAt has the validators of a height.
func (c Config) termsAt(height unit.Height) *genesis.Genesis {
	if c.Seats == nil {
		return c.Genesis
	}
	return c.Seats.Charters().TermsAt(height)
}

// room is the length of a list by seat, which must not run out when a decree adds one.
func (c Config) room() int {
	if c.Seats == nil {
		return len(c.Genesis.Validators)
	}
	return genesis.MaxValidators
}
