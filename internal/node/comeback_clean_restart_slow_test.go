package node

import "testing"

// Every validator gets SIGTERM, exits cleanly, and comes back on its own disk.
func TestRestingOrdersSurviveACleanRestart(t *testing.T) {
	for name, groups := range map[string][][]int{
		"control: one at a time":                  {{0}, {1}, {2}, {3}},
		"all at once":                             {{0, 1, 2, 3}},
		"three at once, while one keeps the book": {{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			quote := n.do(0, "ana", comebackQuote(), "resting")
			n.pass(3, 3)
			for _, group := range groups {
				n.stop(group...)
				n.start(group...)
				n.ready(0, 1, 2, 3)
			}
			if orders := n.status(0).GetBookOrders(); orders != 1 {
				t.Errorf("block %d proved that an order rests. Nobody cancelled it and no disk was lost, but the book has %d orders", quote.Height, orders)
			}
		})
	}
}
