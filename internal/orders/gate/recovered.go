package gate

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// recoveryDoubt is what a recovery that no credit covers takes from the
	// gate's doubt. A forgery is recovered once for each signing domain.
	recoveryDoubt = 4
	// recoveryWait is how long a recovery waits for a core.
	recoveryWait = time.Second
)

// recoveryCores holds a token for each recovery under way. Half the cores are left to consensus, but cancels
// may use one more, so that they do not wait in line with placements.
type recoveryCores struct{ shared, forCancels chan struct{} }

func newRecoveryCores() recoveryCores {
	return recoveryCores{shared: make(chan struct{}, max(1, cores.Count()/2)), forCancels: make(chan struct{}, 1)}
}

func (cores recoveryCores) run(ctx context.Context, open func() (*envelope.Envelope, error)) (*envelope.Envelope, error) {
	var extra chan struct{}
	if isForCancels(ctx) {
		extra = cores.forCancels
	}
	select {
	case cores.shared <- struct{}{}:
		defer func() { <-cores.shared }()
	case extra <- struct{}{}:
		defer func() { <-extra }()
	case <-time.After(recoveryWait):
		return nil, errUnverified
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return open()
}

// A Ruling is the gate's verdict on an envelope, which at an observer an upstream has yet to confirm.
type Ruling struct {
	Own error // the verdict of this node alone
	// Await returns the final verdict. At an observer that can take seconds. It must be called exactly once.
	Await func() error
	// IsAssured waits for the envelope as a receipt would, and reports whether its sender may be told
	// that it was received. It may be called once Await has returned nil.
	IsAssured func(context.Context) bool
	// AwaitEntry waits for an envelope that was taken to enter a lane, and then returns nil. If its orders are
	// dropped first, or the context ends, it returns what to tell the sender.
	AwaitEntry func(context.Context) error
}

// AdmitRecovered is Admit with the signature first. No cheap check can come
// before it, so a replay or any other refusal loses its credit as a forgery does.
func (g *Gate) AdmitRecovered(ctx context.Context, open func() (*envelope.Envelope, error)) Ruling {
	v := g.view()
	var verdict error
	c, err := g.recoverCandidate(ctx, v, open, &verdict)
	if err != nil {
		countVerdicts(err)
		return Ruling{Own: err, Await: func() error { return err }}
	}
	now := unit.TimeOf(time.Now())
	passed := g.siftReplays([]candidate{c})
	passed = sift(passed, func(c candidate) error { return v.check(c, now) })
	g.publishAll(ctx, passed, v)
	if keptCancels(verdict) {
		g.settle(callerOf(ctx), c, recoveryDoubt)
	}
	awaitUpstream := g.forward([]candidate{c})
	return Ruling{
		Own: v.qualify(verdict),
		Await: func() error {
			awaitUpstream()
			final := v.qualify(verdict)
			countVerdicts(final)
			return final
		},
		IsAssured: func(ctx context.Context) bool {
			assurances := []Assurance{g.assuranceOf(c, v)}
			g.noteWaitingOrders([]candidate{c}, assurances)
			return assurances[0].Qualify(ctx, verdict) == nil
		},
		AwaitEntry: func(ctx context.Context) error { return g.awaitEntry(ctx, c.Fingerprint) },
	}
}

// recoverCandidate opens an envelope on its caller's credit, and leaves of it what the node can take.
func (g *Gate) recoverCandidate(
	ctx context.Context, v view, open func() (*envelope.Envelope, error), verdict *error,
) (candidate, error) {
	doubted := !callerOf(ctx).stake()
	if doubted && !g.checksOnDoubt(ctx, recoveryDoubt, isForCancels(ctx)) {
		return candidate{}, errDoubted
	}
	e, err := g.recoveries.run(ctx, open)
	if err != nil && !v.current {
		return candidate{}, ErrCatchingUp // An old ledger may not know the signer.
	}
	if err != nil {
		return candidate{}, err
	}
	c, err := v.narrow(newCandidate(e, v.state, unit.TimeOf(time.Now()), verdict))
	c.doubted = doubted
	if err != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.counters.note(c, unit.TimeOf(time.Now()))
	}
	return c, err
}
