package gate

import (
	"context"
	"runtime"
	"time"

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

// recoveryCores holds a token for each recovery under way. Half the cores are left to consensus.
type recoveryCores chan struct{}

func newRecoveryCores() recoveryCores { return make(recoveryCores, max(1, runtime.GOMAXPROCS(0)/2)) }

func (cores recoveryCores) run(ctx context.Context, open func() (*envelope.Envelope, error)) (*envelope.Envelope, error) {
	select {
	case cores <- struct{}{}:
	case <-time.After(recoveryWait):
		return nil, errUnverified
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-cores }()
	return open()
}

// AdmitRecovered is Admit with the signature first. No cheap check can come
// before it, so a replay or any other refusal loses its credit as a forgery does.
func (g *Gate) AdmitRecovered(ctx context.Context, open func() (*envelope.Envelope, error)) (err error) {
	defer func() { countVerdicts(err) }()
	v := g.view()
	from := callerOf(ctx)
	doubted := !from.stake()
	if doubted && !g.doubt.AllowN(time.Now(), recoveryDoubt) {
		return errDoubted
	}
	e, err := g.recoveries.run(ctx, open)
	if err != nil && !v.current {
		return ErrCatchingUp // An old ledger may not know the signer.
	}
	if err != nil {
		return err
	}
	now := unit.TimeOf(time.Now())
	c, err := v.narrow(newCandidate(e, v.state, now, &err))
	if err != nil {
		return err
	}
	c.doubted = doubted
	passed := g.siftLocked([]candidate{c}, g.checkNew)
	passed = sift(passed, func(c candidate) error { return v.check(c, now) })
	g.siftLocked(passed, func(c candidate) error { return g.publish(c, v) })
	if TookCancels(err) {
		from.settle(c)
	}
	g.forward(ctx, []candidate{c})
	return v.qualify(err)
}
