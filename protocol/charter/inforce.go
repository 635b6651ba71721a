package charter

// This file is the one way to ask for the terms in force. They come as a *genesis.Genesis that the
// decrees have amended, so whatever judges by a genesis can judge by a charter.

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Terms are those of charter n. The History must come from Founding, Enact or Bind.
func (h History) Terms(n Number) *genesis.Genesis { return h[n].terms }

// TermsAt are those of the block at a height.
func (h History) TermsAt(height unit.Height) *genesis.Genesis { return h.Terms(h.At(height)) }

// Newest are the terms of the last charter, even if it is pending. A market's number, name, tick and
// lot never change, so these can describe a fill or an order of any height.
func (h History) Newest() *genesis.Genesis { return h.Terms(h.Last()) }

// Bind gives a decoded History its terms. Each charter may cost a copy of the markets, so prove h first.
func (h History) Bind(g *genesis.Genesis) (History, error) {
	bound := slices.Clone(h)
	bound[OfGenesis].terms, bound[OfUpgrade].terms = g.Founding(), g.Founding()
	for n := OfUpgrade + 1; n <= h.Last(); n++ {
		bound[n].terms = bound[n-1].terms.Amendable()
		if err := h[n].Changes.amend(bound[n].terms); err != nil {
			return nil, fmt.Errorf("charter %d: %w", n, err)
		}
	}
	return bound, nil
}

// Derive works out the terms of one charter of a decoded History. It is safe on one that is not proved.
func (h History) Derive(g *genesis.Genesis, n Number) (*genesis.Genesis, error) {
	if n > h.Last() {
		return nil, fmt.Errorf("there is no charter %d", n)
	}
	terms := g.Founding().Amendable()
	for each := OfUpgrade + 1; each <= n; each++ {
		if err := h[each].Changes.amend(terms); err != nil {
			return nil, fmt.Errorf("charter %d: %w", each, err)
		}
	}
	return terms, nil
}

// ChangesCustodians reports whether any charter from n on has other custodians than the block at a height.
func (h History) ChangesCustodians(n Number, height unit.Height) bool {
	inForce := h.At(height)
	return slices.ContainsFunc(h[min(n, inForce):inForce], func(c Charter) bool {
		return !c.terms.Custodians.Equal(&h.Terms(inForce).Custodians)
	})
}
