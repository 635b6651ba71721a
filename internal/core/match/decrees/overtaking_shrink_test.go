package decrees

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAShrinkThatOvertakesAStopsReplacementLeavesAStop(t *testing.T) {
	if knownbug.Open(t, 1619, "stops that are left") {
		return
	}
	inBothProtocols(t, governed(1), func(c *chain) {
		old, moved := c.sign("ana", stop(0, unit.Buy, 2*start, 2*start)), stop(0, unit.Buy, 3*start, 3*start)
		c.commit(old)
		equal(c, "the number of stops at first", len(c.matcher.OpenOrders(testkit.Address("ana"))), 1)
		moved.Order.Replaces = old.Nonce
		late := c.sign("ana", moved)
		c.expect("ana", shrink(late.Nonce, 5), refusal.None)
		c.commit(late)
		corrected(c, "the number of stops that are left", len(c.matcher.OpenOrders(testkit.Address("ana"))), 0, 1)
	})
}
