package gate

// This file bounds how long a cancel waits behind its sender's other traffic. A node that is short of processor time
// cannot check all that a busy sender brings, and a queue would make every cancel late. So an envelope that has waited
// too long is treated as in an overload: its orders are shed and its cancels are sorted, both without a signature check.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// MaxBacklog is how long an envelope may wait in a node for its turn at the gate, and still have its orders taken.
const MaxBacklog = 300 * time.Millisecond

var errBacklog = refusal.Errorf(refusal.Overloaded,
	"this node cannot check the connection's envelopes as fast as they come, so it takes their cancels first: "+
		"wait a second, or send to another")

// shedBacklog leaves out the orders of the candidates that have waited too long.
func shedBacklog(candidates []candidate) []candidate {
	for i := range candidates {
		c := &candidates[i]
		switch {
		case !c.isBacklog || !admission.PlacesOrders(c.Envelope):
		case c.HasCancel():
			c.Envelope = c.WithoutPlacements()
		case !c.onlyCloses:
			*c.verdict = errBacklog
		}
	}
	return slices.DeleteFunc(candidates, candidate.refused)
}
