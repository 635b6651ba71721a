package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A voicelessMesh receives, and loses all that it sends.
type voicelessMesh struct{ mesh.Network }

func (voicelessMesh) Send(int, mesh.Kind, []byte) bool { return true }
func (voicelessMesh) Broadcast(mesh.Kind, []byte)      {}

func TestACancelThatOnlyOneValidatorHasOutlivesItsStateSync(t *testing.T) {
	n := newComebackNetwork(t)
	n.start(0, 1, 2)
	n.ready(0, 1, 2)
	quote := n.do(0, "ana", comebackQuote(), "resting")
	cancel := envelope.Action{Kind: envelope.Cancel, Target: unit.ID(quote.Id)}

	var hasLived atomic.Bool
	late := &n.configs[3]
	late.Settings.StateSyncAfter = 32
	late.Taps.Orders = func(orders mesh.Network) mesh.Network {
		if hasLived.Load() {
			return orders
		}
		return voicelessMesh{orders}
	}
	late.Taps.App = func(app engine.App, parts Parts) engine.App {
		if hasLived.Swap(true) {
			return app
		}
		if err := parts.Gossip.Publish(testkit.Sign(testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now())), cancel)); err != nil {
			t.Errorf("the cancel was not received: %v", err)
		}
		return sluggish{app}
	}
	n.pass(0, late.Settings.StateSyncAfter)
	n.start(3)
	n.ready(3)

	isCancelled := comebackWithin(time.Minute, func() bool {
		last, _ := n.outcome(0, quote.Height, "ana", cancel.Target)
		return last.GetStatus() == "cancelled"
	})
	if !isCancelled {
		t.Errorf("the order is still open:%s", n.describe(0, 3))
	}
}
