package history

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestOnlyOrdersWaitForABookThatIsCatchingUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newChain(t, 1, unit.Second)
		c.grow(40)
		var hasCaughtUp atomic.Bool
		options := forever
		options.OrdersCanWait = func(h unit.Height) bool { return h > 10 && !hasCaughtUp.Load() }
		v := c.validator(options).run()
		defer v.stopAll()
		v.apply(c.height(), true)
		time.Sleep(5 * time.Second)
		require.Equal(t, c.height(), v.fills.reached.Load())
		require.EqualValues(t, 10, v.orders.reached.Load())
		_, gaps := all(t, v.Orders, ana, Page{})
		require.Equal(t, Trailing, gaps[len(gaps)-1].Cause)

		hasCaughtUp.Store(true)
		orders, gaps := all(t, v.follow().Orders, ana, Page{})
		require.Empty(t, gaps)
		require.Equal(t, c.orders(ana, block.Status.Ends), orders)
	})
}
