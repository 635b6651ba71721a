package match

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// This is TestDeferredWorkIsDoneAndDeadOrdersNeverFill with room to sweep only eight orders of an account in a block.
func TestAnAccountCanBeSweptInParts(t *testing.T) { playDeferredWork(t, 8, 8*randomAccounts) }

// A checkpoint does not say how far expiries have been marked as dead, so a restored book goes through them all again.
// Here a block has room for one expiry, and a taker for four steps. The coroner compares the two books after every block.
func TestLeftOverExpiriesDoNotMakeARestoredBookDrift(t *testing.T) {
	leftOver := 0
	for seed := range uint64(2) {
		c := newCoroner(t, seed, map[string]int{})
		bounds := c.steady.limits
		bounds.expiries, bounds.steps, bounds.roomToClear, bounds.crumbs = 1, 4, 4, 8
		c.matcher.limits, c.steady.limits = bounds, bounds
		for range 120 {
			c.traffic.advance()
			in := c.traffic.block(c.state.Cut())
			c.commit(in, c.addWideCancels(&in))
			for _, o := range c.open {
				if !envelope.Expired(o.Order.Expiry, in.Height+1, in.Time+c.traffic.genesis.Rules.BlockInterval) {
					continue
				}
				leftOver++
				if !o.Dead {
					t.Fatalf("height %d: %+v has expired, and is shown", in.Height, o)
				}
			}
		}
	}
	if leftOver == 0 {
		t.Error("no expiry was ever left over")
	}
}
