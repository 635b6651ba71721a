package node

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A block reads one incarnation of a lane, so each restart in a halt puts the validator's next cancels a block later.
func TestAValidatorKnowsThatItsLaneWaitsAfterASecondRestartInAHalt(t *testing.T) {
	n := newComebackNetwork(t)
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	quote := n.do(0, "ana", comebackQuote(), "resting")
	n.stop(0, 1, 2, 3)

	runs := make(chan *gossip.Gossip, 16)
	n.configs[0].Taps.App = func(app engine.App, parts Parts) engine.App {
		runs <- parts.Gossip
		return app
	}
	n.start(0)
	run := <-runs
	n.setUp("a batch to be sealed", func() bool { return run.Stats().Sealed > 0 })
	n.stop(0)

	n.start(0)
	run = <-runs
	if !run.WaitsBehindRestarts() {
		t.Error("after two restarts the validator does not know that its cancels may be late")
	}

	n.start(1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.setUp("the wait to end", func() bool { return !run.WaitsBehindRestarts() })
	n.do(0, "ana", envelope.Action{Kind: envelope.Cancel, Target: unit.ID(quote.Id)}, "cancelled")
}

// Nothing tells a wiped validator of its earlier runs, though their batches wait at its peers.
func TestAValidatorKnowsThatItsLaneWaitsThoughItsDataIsReplaced(t *testing.T) {
	n := newComebackNetwork(t)
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.do(0, "ana", comebackQuote(), "resting")
	n.stop(0, 1, 2)

	runs := make(chan *gossip.Gossip, 16)
	n.configs[0].Taps.App = func(app engine.App, parts Parts) engine.App {
		runs <- parts.Gossip
		return app
	}
	for range 2 {
		n.start(0)
		run := <-runs
		n.setUp("a batch to be sealed", func() bool { return run.Stats().Sealed > 0 })
		n.stop(0)
	}

	n.wipe(0)
	n.start(0)
	if run := <-runs; !comebackWithin(2*time.Second, run.WaitsBehindRestarts) {
		t.Error("after three restarts and a wipe the validator does not know that its cancels may be late")
	}
}
