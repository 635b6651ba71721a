package gate

// This file is about refusals that a later block could undo. The gate judges by a ledger that may be a few seconds
// old, so that no order waits. Such a refusal is reviewed before the trader is told, once the node has confirmed its height.

import (
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrWasBehind replaces a refusal that a newer ledger does not bear out.
// The envelope is not taken then, since it would follow others that were sent after it.
var ErrWasBehind = refusal.Errorf(refusal.CatchingUp, "this node lacked a block that the request needs, and took nothing; send it again")

// A provisional is a refusal by the ledger of one height.
type provisional struct {
	error
	height   unit.Height
	envelope Arrival // not decoded, so that it holds no more memory than its request was charged for
}

func (p *provisional) Unwrap() error { return p.error }

// laterBlockCanUndo reports whether the ledger's refusal rests on an account, a key, a price, the charters or the height.
func laterBlockCanUndo(e *envelope.Envelope, refused error) bool {
	switch refusal.CodeOf(refused) {
	case refusal.UnknownAccount, refusal.KeyNotAllowed, refusal.InsufficientMargin, refusal.BadAmount, refusal.ExpiryTooFar,
		refusal.UnknownMarket, refusal.BadDeposit:
		return true
	}
	isDecree := func(a envelope.Action) bool { return a.Kind == envelope.Decree }
	return slices.ContainsFunc(e.Actions, isDecree) || RestsOnIndex(e, refusal.CodeOf(refused))
}

// RestsOnIndex reports whether a refusal may be that of a TWAP's slices, which are valued at the index.
func RestsOnIndex(e *envelope.Envelope, code refusal.Code) bool {
	isTWAP := func(a envelope.Action) bool { return a.Kind == envelope.Place && a.Order.IsTWAP() }
	return code == refusal.BelowMinimum && slices.ContainsFunc(e.Actions, isTWAP)
}

// IsProvisional reports whether a verdict must go through Review before a trader is given it.
func IsProvisional(verdict error) bool {
	_, is := errors.AsType[*provisional](verdict)
	return is
}

// Review returns the final verdict in place of a provisional one, and any other verdict as it is.
// The caller must have confirmed the node's height since the envelope arrived.
func (g *Gate) Review(verdict error) error {
	p, is := errors.AsType[*provisional](verdict)
	if !is {
		return verdict
	}
	state, height := g.node.Ledger()
	if height == p.height {
		return p.error
	}
	e, err := p.envelope.decode()
	if err != nil {
		return err
	}
	if err := state.Admit(e, height, unit.TimeOf(time.Now())); err != nil {
		return err
	}
	return ErrWasBehind
}
