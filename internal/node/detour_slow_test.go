package node

import "testing"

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
