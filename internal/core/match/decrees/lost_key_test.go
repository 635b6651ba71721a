package decrees

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// bidBesideABot has ana grant a key for a minute, and place a bid of 10 lots herself.
func (c *chain) bidBesideABot() unit.ID {
	grant := &envelope.AccountAction{Address: testkit.Address("bot"), Until: c.now + 60*unit.Second}
	c.expect("ana", envelope.Action{Kind: envelope.GrantKey, Account: grant}, refusal.None)
	return c.do("ana", order(0, unit.Buy, 10, start-500)).ID
}

func (c *chain) signAsBot(a envelope.Action) *envelope.Envelope {
	return testkit.SignFor(testkit.Key("bot"), testkit.Address("ana"), c.sign("ana", a).Nonce, a)
}

func (c *chain) revokeBot() *envelope.Envelope {
	return c.sign("ana", envelope.Action{Kind: envelope.RevokeKey, Account: &envelope.AccountAction{Address: testkit.Address("bot")}})
}

func TestAKeyStillCancelsInTheBlockThatEndsIt(t *testing.T) {
	for _, kind := range []envelope.Kind{envelope.Cancel, envelope.CancelAll, envelope.Place} {
		for _, isRevoked := range []bool{true, false} {
			inBothProtocols(t, governed(1), func(c *chain) {
				bid, a := c.bidBesideABot(), envelope.Action{Kind: kind}
				switch kind {
				case envelope.Cancel:
					a.Target = bid
				case envelope.Place:
					a = order(0, unit.Buy, 20, start-600)
					a.Order.Replaces = bid
				}
				if cancel := c.signAsBot(a); isRevoked {
					c.commit(c.revokeBot(), cancel)
				} else {
					c.now += 60 * unit.Second
					c.commit(cancel)
				}
				c.passDays(0)
				corrected(c, "the lots that fill", c.sellAll(), 10, 0)
			})
		}
	}
}

func TestARevokedKeyDoesNothingElseInThatBlockAndNothingAfterIt(t *testing.T) {
	c := newChain(t, governed(1))
	c.bidBesideABot()
	setting := c.signAsBot(envelope.Action{Kind: envelope.CancelAfter, Deadline: c.now + 2*unit.Second})
	c.commit(setting, c.signAsBot(order(0, unit.Buy, 20, start-600)), c.revokeBot())
	c.commit(c.signAsBot(envelope.Action{Kind: envelope.CancelAll}))
	equal(c, "the lots that fill", c.sellAll(), 10)
}

// Both went to honest validators within 1.25 s, and a cut read only the revocation's lane.
func TestACancelIsHeededThoughALaterRevocationCommitsABlockAhead(t *testing.T) {
	if knownbug.Open(t, 1310, "the lots that fill") {
		return
	}
	c := newChain(t, governed(1))
	cancel := c.signAsBot(envelope.Action{Kind: envelope.Cancel, Target: c.bidBesideABot()})
	c.commit(c.revokeBot())
	c.commit(cancel)
	equal(c, "the lots that fill", c.sellAll(), 0)
}
