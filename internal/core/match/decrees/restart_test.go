package decrees

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// awaiting is a chain of the protocol before next, on which the decree of next has committed.
func awaiting(t *testing.T, next genesis.Protocol) *chain {
	g := governed(1)
	g.Upgrade.Founding = next - 1
	c := newChain(t, g)
	c.send(charter.Amendment{Protocol: next})
	return c
}

// atEachUpgrade runs a test for each protocol that a decree can begin.
func atEachUpgrade(t *testing.T, test func(t *testing.T, next genesis.Protocol)) {
	for next := genesis.Protocol3; next <= genesis.Newest; next++ {
		t.Run(fmt.Sprint("protocol", next), func(t *testing.T) { test(t, next) })
	}
}

// reset commits the block that declares the book lost.
func (c *chain) reset() {
	c.height++
	next := c.state.Reset(c.height).State
	c.save(next, c.state)
	c.state, c.matcher = next, match.New(c.g)
}

// restart has the proposer forget all but its saved ledger and book.
func (c *chain) restart() {
	loaded, err := ledger.Load(c.g, c.records)
	require.NoError(c, err)
	c.state = loaded
	c.restoreBook()
}

// cancelFarAhead commits ana's cancel of an ID that is beyond NonceAhead, and returns the ID.
func (c *chain) cancelFarAhead(others ...*envelope.Envelope) unit.ID {
	id := unit.ID(c.now + 2*c.g.Rules.NonceAhead)
	c.commit(append(others, c.sign("ana", envelope.Action{Kind: envelope.Cancel, Target: id}))...)
	return id
}

// commitBusyBlock leaves much to remember: a fill, open orders, a stop on hold, and a shrink and a cancel of orders to come.
func (c *chain) commitBusyBlock() {
	c.cancelFarAhead(
		c.sign("ana", order(0, unit.Buy, 10, start-2000), shrink(unit.ID(c.now+2*unit.Second), 5)),
		c.sign("ben", order(0, unit.Sell, 5, start-2000)),
		c.sign("cy", stop(0, unit.Sell, start, start-2000)))
}

// A field that a protocol's records lack is lost in a restart, so it must never reach a root.
func TestATwinThatRestartsAtEveryHeightHasTheSameRoots(t *testing.T) {
	atEachUpgrade(t, compareWithRestartingTwin)
}

func compareWithRestartingTwin(t *testing.T, next genesis.Protocol) {
	const blocks = 6 // half of them in each protocol
	for resets := range 1 << blocks {
		t.Run(fmt.Sprintf("resets %06b", resets), func(t *testing.T) {
			steady, twin := awaiting(t, next), awaiting(t, next)
			for i := range blocks {
				twin.restart()
				for _, c := range []*chain{steady, twin} {
					if i == blocks/2 {
						c.skipToCharter()
					}
					isReset := resets&(1<<i) != 0
					if isReset {
						c.reset()
					} else {
						c.commitBusyBlock()
					}
					require.Equal(t, isReset, c.state.FollowsReset(), "block %d", i)
				}
				require.Equal(t, steady.state.Root(), twin.state.Root(), "block %d", i)
			}
			require.Equal(t, next, twin.state.Protocol())
		})
	}
}

func TestAResetThatBeginsProtocol3VoidsWhatProtocol2Cancelled(t *testing.T) {
	requireVoidAfterReset(awaiting(t, genesis.Protocol3))
}

func TestAResetThatBeginsProtocol4VoidsWhatProtocol3Cancelled(t *testing.T) {
	requireVoidAfterReset(awaiting(t, genesis.Protocol4))
}

func requireVoidAfterReset(c *chain) {
	id := c.cancelFarAhead()
	c.skipToCharter()
	c.reset()
	for c.now < id.Time() {
		c.commit()
	}
	c.commit(testkit.Sign(testkit.Key("ana"), id, order(0, unit.Buy, 10, start)))
	for c.now <= c.state.Floor().Time() { // until a taker has an ID to use
		c.commit()
	}
	equal(c, "what the order fills", c.sellAll(), 0)
}
