package gate

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

const (
	// maxCredit is more than a stream can have read ahead.
	maxCredit = 1 << 15

	// Signatures that no credit covers are checked at this rate a second, for
	// all connections together: about a tenth of a core if all are forged.
	doubtedRate  = 1000
	doubtedBurst = 2 * MaxEnvelopes

	// A connection that has lost all its credit is given one more pardonAfter after it last had any.
	pardonAfter = time.Second
)

var errDoubted = refusal.Errorf(refusal.Overloaded,
	"too many signatures are coming from new connections and forgers; send it again: each envelope received lets this connection send two more")

// A caller is one connection. Nothing says whose an envelope is until its
// signature has been checked, so that work is charged to the connection: each
// check takes one credit, which a forgery loses and a received envelope doubles.
// A flood of forgeries therefore shuts out only those who send it.
type caller struct {
	earned atomic.Int64              // its credit, less the one that it starts with
	staked atomic.Pointer[time.Time] // when it staked its last credit

	good      atomic.Int64 // how many of its envelopes have been checked and received
	hasForged atomic.Bool
}

// isTrusted reports whether the connection's envelopes may be kept before their signatures are checked.
func (c *caller) isTrusted() bool { return c.good.Load() >= trustedAfter && !c.hasForged.Load() }

type (
	callerKey    struct{}
	cancellerKey struct{}
)

// WithCaller is a server's ConnContext: it gives each connection its own credit.
func WithCaller(ctx context.Context, _ net.Conn) context.Context {
	ctx = context.WithValue(ctx, cancellerKey{}, new(caller))
	return context.WithValue(ctx, callerKey{}, new(caller))
}

// ForCancels returns a context that draws on the connection's second credit, which is for requests
// that cancel orders or close positions. AdmitRecovered takes credit for every refusal, so in an overload a maker's
// refused placements would otherwise leave nothing for its cancels.
func ForCancels(ctx context.Context) context.Context {
	return context.WithValue(ctx, callerKey{}, ctx.Value(cancellerKey{}))
}

func isForCancels(ctx context.Context) bool { return ctx.Value(cancellerKey{}) == callerOf(ctx) }

func callerOf(ctx context.Context) *caller {
	if c, ok := ctx.Value(callerKey{}).(*caller); ok {
		return c
	}
	return new(caller)
}

// stake takes a credit, if there is one.
func (c *caller) stake() bool {
	left := c.earned.Add(-1) + 1
	if left > 0 {
		return true
	}
	now := time.Now()
	if left == 0 {
		c.staked.Store(&now)
		return true
	}
	c.earned.Add(1)
	last := c.staked.Load()
	return last != nil && now.Sub(*last) >= pardonAfter && c.staked.CompareAndSwap(last, &now)
}

// settle follows the verdict on a candidate whose signature was to be checked.
func (c *caller) settle(candidate candidate) {
	var credit int64
	code := refusal.CodeOf(*candidate.verdict)
	isForged := code == refusal.BadSignature || code == refusal.BadDeposit
	if isForged {
		c.hasForged.Store(true)
	}
	if keptCancels(*candidate.verdict) {
		c.good.Add(1)
	}
	if !candidate.doubted && !isForged {
		credit++
	}
	if keptCancels(*candidate.verdict) && c.earned.Load() < maxCredit {
		credit++
	}
	c.earned.Add(credit)
}
