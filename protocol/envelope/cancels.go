package envelope

import "github.com/halyard-exchange/halyard/protocol/unit"

// Cancels reports whether action i ends orders when the envelope is carried as CancelsOnly.
// A replacement does, unless its new order has a trigger or is reduce-only: a stop that is being
// moved is better left where it was than taken away.
func (e *Envelope) Cancels(i int) bool {
	a := &e.Actions[i]
	if a.Kind != Place {
		return a.Kind.IsCancel()
	}
	_, byName := e.ReplacedName(i)
	isQuote := a.Order.Trigger == NoTrigger && !a.Order.ReduceOnly
	return (a.Order.Replaces != 0 || byName) && isQuote
}

// ReplacedName is the client ID of the order that action i replaces, if it names it so. Only a Request can.
func (e *Envelope) ReplacedName(i int) (unit.ClientID, bool) {
	if e.Request == nil || !e.Request.Type.Modifies() || !e.Request.Items[i].ByName() {
		return unit.ClientID{}, false
	}
	return e.Request.Items[i].TargetName, true
}

// HasCancel reports whether any action Cancels.
func (e *Envelope) HasCancel() bool {
	for i := range e.Actions {
		if e.Cancels(i) {
			return true
		}
	}
	return false
}

// OnlyCancels reports whether a block will carry out nothing of e but cancels.
func (e *Envelope) OnlyCancels() bool {
	if e.CancelsOnly {
		return true
	}
	for i := range e.Actions {
		if !e.Actions[i].Kind.IsCancel() {
			return false
		}
	}
	return true
}

// WithoutPlacements is e with CancelsOnly set, or e itself if it has nothing to leave out.
func (e *Envelope) WithoutPlacements() *Envelope {
	if e.OnlyCancels() {
		return e
	}
	part := *e
	part.CancelsOnly = true
	return &part
}
