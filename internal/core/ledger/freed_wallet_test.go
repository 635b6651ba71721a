package ledger_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A request does not name its account, and a voter accepts a maker of any age. So once a wallet's binding has been
// forgotten, lying witnesses can present all that it signed for its holder as orders of its own account.
func TestAnOrderOfAFreedWalletDoesNotFillAgainForItsOwnAccount(t *testing.T) {
	for name, wait := range map[string]unit.Time{"at once": 0, "a minute later": 60 * unit.Second} {
		t.Run(name, func(t *testing.T) {
			c := newWalletChain(t)
			c.want("the approval", c.approve("eve", wallet("bot"), "quoter"), refusal.None)
			c.use("bot")
			c.want("a payment to the wallet's address", c.pay("eve", "bot", 5000), refusal.None)
			c.next(0)

			const size = 10
			var filled unit.Lots
			fillInABlock := func(e *envelope.Envelope) {
				order := buy(size, 100_000)
				order.Expiry = c.height
				c.draft.Trade(new(e.Excerpt(0)), c.order("ana", order), size)
				for _, f := range c.next(0).Fills { // A voter has accepted the block.
					filled += f.Size
				}
			}
			quote := c.request("bot", "eve", nil, testkit.Place(sell(size, 100_000)))
			fillInABlock(quote)
			c.want("the removal", c.approve("eve", unit.Address{}, "quoter"), refusal.None)
			c.next(wait)
			fillInABlock(c.relabel(quote, "bot"))
			if filled != size {
				t.Errorf("voters let one signed order of %d lots fill %d: once for the wallet's holder, and again for the wallet's own account", size, filled)
			}
		})
	}
}

// Lying witnesses fill a wallet's order without saying that the wallet has been used, so that a payment would free it.
func TestAWalletThatHasHadAFillIsNotFreedByAPayment(t *testing.T) {
	c := newWalletChain(t)
	c.approve("eve", wallet("bot"), "")
	quote := c.quote("bot", "eve")
	c.want("its order", c.fill(quote), refusal.None)
	c.next(0)
	c.want("a stranger's payment", c.pay("mal", "bot", 5000), refusal.KeyNotAllowed)
}

func TestAKeyThatFreesItselfDoesNotBringItsOrdersToItsNewAccount(t *testing.T) {
	c := newWalletChain(t)
	c.approve("mal", wallet("new"), "")
	c.use("new")
	old := c.quote("new", "mal")
	c.want("approving itself, with no account", c.approve("new", wallet("new"), ""), refusal.None)
	c.want("doing so again", c.approve("new", wallet("new"), ""), refusal.UnknownAccount)
	c.want("the stranger's next approval", c.approve("mal", wallet("new"), ""), refusal.KeyNotAllowed)
	c.want("a payment", c.pay("eve", "new", 5000), refusal.None)
	c.want("the old order as its own", c.fill(c.relabel(old, "new")), refusal.KeyNotAllowed)
	c.next(2 * c.g.Rules.NonceAhead)
	c.tradesOnlyFor(c.quote("new", "new"), "new", "mal")
}
