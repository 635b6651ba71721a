package decrees

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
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
			inEachProtocol(t, governed(1), func(c *chain) {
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

// Such cancels are called received only by the word of their block; see package admission.
func TestABlockListsTheCancelsThatItLeavesUndone(t *testing.T) {
	const stale = 60 * unit.Second
	byBot := func(c *chain) *envelope.Envelope {
		return c.signAsBot(envelope.Action{Kind: envelope.Cancel, Target: c.bidBesideABot()})
	}
	moveStop := func(c *chain) *envelope.Envelope {
		moved := stop(0, unit.Sell, start-1500, start-2000)
		moved.Order.Replaces = c.do("ana", stop(0, unit.Sell, start-1000, start-2000)).ID
		return c.sign("ana", moved)
	}
	for name, x := range map[string]struct {
		cancel    func(*chain) *envelope.Envelope
		isRevoked bool
		halt      unit.Time
		undone    int
	}{
		"the key lasts":           {cancel: byBot},
		"the key is revoked":      {cancel: byBot, isRevoked: true, undone: 1},
		"the key expires":         {cancel: byBot, halt: stale, undone: 1},
		"a stop is moved in time": {cancel: moveStop},
		"a stop is moved late":    {cancel: moveStop, halt: stale, undone: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, governed(1))
			cancel := x.cancel(c)
			if c.now += x.halt; x.isRevoked {
				c.commit(c.revokeBot())
			}
			c.commit()
			made := c.commit(cancel)
			equal(c, "the envelopes that are listed", len(made.Unheeded), x.undone)
			equal(c, "the accounts with an outcome", len(made.Statements), 1-x.undone)
		})
	}
}
