package node

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/simtest"
)

// One of four is down, and nobody can reach the orders ports of two others. That leaves one witness of the two needed.
func TestOrdersCommitThoughMostOrdersPortsAreCutOff(t *testing.T) {
	n := newComebackNetwork(t)
	for _, v := range []int{1, 2} {
		n.configs[v].Settings.Listen.Orders = "127.0.0.1:0" // and not where its peers dial
	}
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.stop(3)
	n.do(1, "ana", comebackQuote(), "resting")
}

// One of four is down, and another can reach no orders port. An index needs its price reports.
func TestMarketsStayOpenThoughOneValidatorsOrdersReachNobody(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		cutOff := &n.configs[1].Settings
		cutOff.Peers = slices.Clone(cutOff.Peers)
		for v := range cutOff.Peers {
			cutOff.Peers[v].Orders = "127.0.0.1:1" // where nothing listens
		}
		n.start(0, 1, 2, 3)
		n.ready(0, 1, 2, 3)
		n.stop(3)
		time.Sleep(2 * n.configs[0].Genesis.Rules.ReportLife.Duration())
		n.fill(0)
	})
}
