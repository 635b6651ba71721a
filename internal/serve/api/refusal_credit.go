package api

// Even a refusal costs CPU, so a stream that brings little else is slowed, and flow control holds the rest at the sender.
// That would hold up its cancels too. So the credit is far more than a trader uses in an overload, a halt or a failover.

import (
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

const (
	// A stream may have freeRefusals, and each envelope that is taken earns refusalsEach back. That is many, because a
	// gateway whose accounts keep failing over sends each request dozens of times. A mere replayer cannot live on it.
	freeRefusals = 1 << 16 // 2 s of a gateway that carries half of the peak
	refusalsEach = 128

	// Each further refusal costs the stream a pause.
	refusalPause = 5 * time.Millisecond
	maxPause     = time.Second
)

// A refusalCredit is one stream's. One goroutine counts, and another may take the pauses.
type refusalCredit struct {
	spent  int
	unpaid atomic.Int64 // refusals beyond the credit, since the last pause or the last envelope that was taken
}

func (c *refusalCredit) count(verdicts []error) {
	for _, verdict := range verdicts {
		switch {
		case gate.TookCancels(verdict), refusal.CodeOf(verdict) == refusal.UnknownOutcome:
			c.spent = max(c.spent-refusalsEach, 0)
			c.unpaid.Store(0)
		case c.spent < freeRefusals:
			c.spent++
		default:
			c.unpaid.Add(1)
		}
	}
}

func (c *refusalCredit) takePause() time.Duration {
	return time.Duration(c.unpaid.Swap(0)) * refusalPause
}
