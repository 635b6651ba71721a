package node

import (
	"testing"

	"github.com/halyard-exchange/halyard/lab/sim/simtest"
)

// On the simulated clock no block is late, so every cancel must be called received at its first offer.
func TestAnUpstreamThatDropsCancelsCausesNoDoubt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newObservedNetwork(t)
		n.keepTrading(t)
		n.dropOrders(t, n.trade)
	})
}
