package decrees

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A release that has only protocol 3 refuses the term as one that it does not know.
func TestABackstopCanBeNamedOnlyFromProtocol4(t *testing.T) {
	g := governed(1)
	g.Upgrade.Founding = genesis.Protocol3
	c := newChain(t, g)
	naming := charter.Amendment{Backstop: charter.Backstop{Account: testkit.Address("cy"), MarginShare: unit.Million, Cap: unit.USD}}
	c.expect("clerk", testkit.Enact(testkit.Amend(c.state.Charters(), naming)), refusal.BadRequest)
	c.enact(charter.Amendment{Protocol: genesis.Protocol4})
	c.enact(naming)
	c.enact(charter.Amendment{Listings: testkit.Listing("NEW")})
	equal(c, "its cap in a market that was listed later", c.state.Terms().Backstop.CapIn(1), unit.USD)
}
