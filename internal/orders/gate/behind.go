package gate

// This file is what the gate does while its node is not current. It takes cancels, which are safe on any ledger,
// and nothing else. It refuses nothing on the word of a ledger that may be old.

import (
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errCancelsInDoubt = refusal.Errorf(refusal.UnknownOutcome,
	"this node is behind the chain; it has taken the cancels, but may be unable to pass them on, so send them to another too")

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

	laneIsLate   bool // takers could pass a cancel that is published now
	clockIsWrong bool
}

func (g *Gate) view() view {
	v := view{current: !g.node.CatchingUp()}
	v.closed = !v.current && g.Closed()
	v.laneIsLate = g.assurer != nil && g.assurer.LaneIsLate()
	v.clockIsWrong = g.clockIsWrong()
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
	if v.clockIsWrong && restsOnClock(err) {
		return errWrongClock
	}
	if err != nil && laterBlockCanUndo(c.Envelope, err) {
		return &provisional{error: err, height: v.height, envelope: Arrival{Raw: c.Raw, CancelsOnly: c.CancelsOnly}}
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

// nodeHasCancels reports whether the node has the cancels of an envelope with that verdict, from this copy or an earlier one.
func nodeHasCancels(verdict error) bool {
	return TookCancels(verdict) || refusal.CodeOf(verdict) == refusal.Replayed
}
