package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/internal/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestOnlyAThirdOfThePowerCanStrainAValidator(t *testing.T) {
	for waiting, sheds := range []bool{false, false, true, true} {
		network := &genesis.Genesis{Validators: genesis.Validators{{Power: 1}, {Power: 1}, {Power: 1}, {Power: 1}}}
		g := &Gossip{cfg: Config{Genesis: network}, inbox: newInbox(4), writer: lane.NewWriter(network, 0, nil, 0), sealWake: newSignal()}
		for peer := range unit.Validator(waiting) {
			g.inbox.put(&delivery{from: 1 + peer, served: new(served)}, g.now()-2*maxCheckWait)
		}
		g.strainedSince = g.now() - strainPatience
		g.gauge()
		var err error
		for orders, i := lanetest.Orders(1, 100), 0; i < 100 && err == nil; i++ {
			err = g.Publish(orders)
		}
		if (err != nil) != sheds {
			t.Errorf("with the batches of %d peers waiting: %v", waiting, err)
		}
	}
}
