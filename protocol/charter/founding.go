package charter

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// CheckFounding refuses a valid genesis whose markets, custodians, fee or seats no decree could have set. It runs the decrees'
// own clauses, so the two cannot drift apart. It is no part of reading a genesis: a network that was founded without it must still open.
func CheckFounding(g *genesis.Genesis) error {
	a := foundingFee(g)
	for _, m := range g.Markets {
		a.Listings = append(a.Listings, Listing(m))
	}
	a.Custodians = Custodians{Keys: g.Custodians.Keys, Threshold: g.Custodians.Threshold}
	blank := &genesis.Genesis{Rules: g.Rules}
	err := cmp.Or(g.Validators.CheckNames(), g.Validators.CheckFounders(), a.amend(blank))
	if err != nil && !errors.Is(err, genesis.ErrInvalid) {
		return fmt.Errorf("%w: %w", genesis.ErrInvalid, err)
	}
	return err
}

func foundingFee(g *genesis.Genesis) *Amendment {
	return &Amendment{Fees: FeeChanges{Withdrawal: new(g.Upgrade.WithdrawalFee)}}
}

// AsCustodians has each sitting validator attest deposits with its node key, and asks for over two thirds of them.
func AsCustodians(seats genesis.Validators) (c Custodians) {
	for _, v := range seats {
		if v.Power > 0 {
			c.Keys = append(c.Keys, v.Node())
		}
	}
	c.Threshold = 2*len(c.Keys)/3 + 1
	return c
}
