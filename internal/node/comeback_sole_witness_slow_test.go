package node

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
)

// As TestTheBookSurvivesACrashOfItsOnlyHonestWitness, but the witness comes back on an empty disk. Validators 0 and 1
// never stop, and hold the first order. A network that commits no cut on one honest copy passes too.
func TestTheBookSurvivesOneLiarAndOneLostDisk(t *testing.T) {
	const soleWitness, liar = 2, 3
	for name, wiped := range map[string][]int{"control: the witness keeps its disk": {liar}, "it loses its disk": {soleWitness, liar}} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			for _, v := range []int{soleWitness, liar} {
				n.configs[v].Taps.Orders = func(m mesh.Network) mesh.Network { return partialMesh{m, 4, []int{0, 1}} }
			}
			n.quiet = map[int]bool{soleWitness: true, liar: true} // or their reports would be the withheld batches
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			n.do(0, "ana", comebackQuote(), "resting")
			n.send(liar, "ana", comebackQuote())
			comebackWithin(10*time.Second, func() bool { return n.status(soleWitness).GetBookOrders() == 2 })

			n.stop(soleWitness, liar)
			n.configs[soleWitness].Taps.Orders, n.configs[liar].Taps.Orders = nil, nil
			n.wipe(wiped...) // the liar only pretends to have lost the batch
			n.start(soleWitness, liar)
			if len(wiped) > 1 {
				n.goAhead(soleWitness)
			}
			time.Sleep(2 * time.Second)
			if !n.trades(0, 60*time.Second) {
				t.Fatalf("trading has not resumed:%s", n.describe(0, 1, 2, 3))
			}
			n.ready(0)
			if n.status(0).GetBookOrders() == 0 {
				t.Error("one liar and one lost disk have dropped every resting order")
			}
		})
	}
}
