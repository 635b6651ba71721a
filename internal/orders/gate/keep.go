package gate

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

const (
	// A connection is trusted once trustedAfter of its signatures have proved good, unless one has ever been bad.
	trustedAfter = 8

	// One in spotCheck of a trusted connection's envelopes is checked at once whatever becomes of it, and
	// its sender cannot tell which. So a forger gets about as many past the gate as it sent good ones first.
	spotCheck = 8
)

// A Keeper is a Node that keeps some envelopes without expecting to carry them:
// cancels of orders that are nowhere to be seen. In an overload those are most of what comes.
type Keeper interface {
	// Keep takes such an envelope before its signature has been checked, and gives the verdict that Publish
	// would. It checks the signature itself if it ever carries the envelope. It leaves any other envelope alone.
	// With isBacklog it decides as if it had no room for anything that can wait.
	Keep(e *envelope.Envelope, isBacklog bool) (kept bool, verdict error)
}

// keep offers the node a candidate from a trusted connection, and reports whether it was kept. It needs both locks.
// A kept one is not remembered or charged to its account, since it may be forged.
func (g *Gate) keep(c *candidate, now time.Time) (kept bool) {
	if g.keeper == nil || rand.N(spotCheck) == 0 || !g.mayBeKept(*c, now) {
		return false
	}
	kept, *c.verdict = g.keeper.Keep(c.Envelope, c.isBacklog)
	if kept && c.CancelsOnly {
		*c.verdict = cmp.Or(*c.verdict, error(admission.ErrPlacementsShed))
	}
	return kept
}

// mayBeKept reports whether nothing but the signature stands between a candidate and the lane.
func (g *Gate) mayBeKept(c candidate, now time.Time) bool {
	if !c.HasCancel() || c.late || c.isAttested() || c.Request != nil {
		return false
	}
	return c.allowance != nil && c.allowance.check(c, now) == nil
}
