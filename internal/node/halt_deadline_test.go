package node

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Half of the validators stop just after a taker has come. The others witness the next cut and prevote for it, if one of
// them proposes it. That is no quorum, so the block waits for the whole halt. The halts begin at different turns.
func TestAnOrderDoesNotFillLongAfterItsDeadlineWhenAHaltEnds(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const life, halt = 5 * time.Second, 30 * time.Second
		n := newSimulatedComeback(t)
		n.start(0, 1, 2, 3)
		n.ready(0, 1, 2, 3)
		for turn := range uint64(4) {
			n.do(0, "ana", comebackQuote(), "resting")
			n.setUp("the turn", func() bool { return n.status(0).GetHeight()%4 != turn })
			n.setUp("the turn", func() bool { return n.status(0).GetHeight()%4 == turn })
			deadline := unit.Height(unit.TimeOf(time.Now().Add(life)))
			taker := n.send(0, "bo", testkit.Place(envelope.Order{Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_000, Size: 100, Expiry: deadline}))
			n.stop(2, 3)
			time.Sleep(halt)
			last := n.status(0).GetHeight()
			n.start(2, 3)
			n.ready(0, 1, 2, 3)
			n.pass(0, 3)
			if o, _ := n.outcome(0, last+1, "bo", taker); o.GetStatus() == "filled" {
				t.Errorf("block %d filled an order %v after its deadline", o.Height, halt-life)
			}
		}
	})
}
