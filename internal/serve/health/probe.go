package health

import (
	"fmt"

	"github.com/halyard-exchange/halyard/internal/base/service"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// stuckBlocks is how far the chain must go on while a validator stands still.
const stuckBlocks = 64

// Probe is a node's probe for systemd. A node is stuck if it gives no report, or if the chain goes on while it neither
// applies a block nor fetches a part of a ledger. In a halt the chain does not go on, so no halt restarts anybody.
func Probe(report func() Report) service.Probe {
	type place struct {
		height  unit.Height
		fetched Progress
	}
	var at place
	var provenThen unit.Height // when it was first seen to be behind there, or 0
	return func() (status string, isStuck bool) {
		r := report()
		l := r.Ledger
		if now := (place{l.Height, l.Fetched}); now != at {
			at, provenThen = now, 0
		}
		if isBehind := l.Proven > l.Height+1 && !l.Retired; !isBehind {
			provenThen = 0
		} else if provenThen == 0 {
			provenThen = l.Proven
		}
		switch {
		case provenThen != 0 && l.Proven >= provenThen+stuckBlocks:
			return fmt.Sprintf("stuck at block %d, while the chain has gone on to %d", l.Height, l.Proven), true
		case r.WhyNotReady() != "":
			return "not ready: " + r.WhyNotReady(), false
		}
		return fmt.Sprint("ready, at block ", l.Height), false
	}
}
