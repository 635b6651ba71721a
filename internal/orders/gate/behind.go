package gate

// This file is what the gate does while its node is not current. It takes cancels, which are safe on any ledger,
// and nothing else. It refuses nothing on the word of a ledger that may be old. It also says that cancels are in
// doubt while its node's lane is behind.

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errCancelsInDoubt = refusal.Errorf(refusal.UnknownOutcome,
	"this node is behind the chain; it has taken the cancels, but may be unable to pass them on, so send them to another too")

var errCancelsMayBeLate = refusal.Errorf(refusal.UnknownOutcome,
	"no block has read this validator's lane since it started; it has taken the cancels, but they may commit late, so send them to another too")

// A Restarter is a Node that knows when its earlier runs may hold up its lane.
type Restarter interface {
	// WaitsBehindRestarts reports whether what is published now may wait a block for each of several restarts.
	WaitsBehindRestarts() bool
	// AwaitThisRun returns once that is no longer so, or ctx has ended.
	AwaitThisRun(ctx context.Context)
}

// startGrace is how long after a validator's first cancel the answers to cancels may wait for a block to read its lane.
// After an ordinary start that takes a block or two, and no trader sees a doubt. It is less than
// the 1.25 s after which no taker may pass a cancel that was called received.
const startGrace = time.Second

// A haltedNode can tell a halt of the chain from being behind it, though it cannot prove which it is.
type haltedNode interface {
	// KeepsUp reports whether the node is in touch with others, and knows of no block that it lacks.
	KeepsUp() bool
}

// Closed reports whether the node is behind the chain or cut off from it, so that traders should use another.
func (g *Gate) Closed() bool {
	if !g.node.CatchingUp() {
		return false
	}
	halted, canTell := g.node.(haltedNode)
	return !canTell || !halted.KeepsUp()
}

// A view is the ledger by which one request is judged.
type view struct {
	state   *ledger.State
	height  unit.Height
	current bool
	closed  bool

	laneIsLate bool // takers could pass a cancel that is published now
}

func (g *Gate) view() view {
	v := view{current: !g.node.CatchingUp()}
	v.closed = !v.current && g.Closed()
	v.laneIsLate = g.restarter != nil && g.restarter.WaitsBehindRestarts()
	v.state, v.height = g.node.Ledger()
	return v
}

// narrow leaves of a candidate what the node can take.
func (v view) narrow(c candidate) (candidate, error) {
	switch {
	case v.current || c.OnlyCancels():
		return c, nil
	case !c.HasCancel():
		return c, ErrCatchingUp
	}
	c.Envelope = c.WithoutPlacements()
	return c, nil
}

// check gives the ledger's verdict on a candidate.
func (v view) check(c candidate, now unit.Time) error {
	err := v.state.Admit(c.Envelope, v.height, now)
	if err != nil && !v.current {
		return ErrCatchingUp
	}
	if err != nil && laterBlockCanUndo(c.Envelope, err) {
		return &provisional{error: err, height: v.height, envelope: Forwarded{Raw: c.Raw, CancelsOnly: c.CancelsOnly}}
	}
	return err
}

// qualify is the verdict to give for one that was reached in this view.
func (v view) qualify(verdict error) error {
	if v.closed && nodeHasCancels(verdict) {
		return errCancelsInDoubt
	}
	return verdict
}

// doubtLateCancels changes the verdicts that would tell traders to rely on this lane for their cancels.
func (g *Gate) doubtLateCancels(ctx context.Context, candidates []candidate) {
	taken := slices.DeleteFunc(candidates, func(c candidate) bool { return !c.HasCancel() || !nodeHasCancels(*c.verdict) })
	if len(taken) == 0 {
		return
	}
	grace, cancel := context.WithDeadline(ctx, g.endOfGrace())
	defer cancel()
	g.restarter.AwaitThisRun(grace)
	if g.restarter.WaitsBehindRestarts() {
		for _, c := range taken {
			*c.verdict = errCancelsMayBeLate
		}
	}
}

// nodeHasCancels reports whether the node has the cancels of an envelope with that verdict, from this copy or an earlier one.
func nodeHasCancels(verdict error) bool {
	return TookCancels(verdict) || refusal.CodeOf(verdict) == refusal.Replayed
}
