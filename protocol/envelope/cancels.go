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
	isQuote := a.Order.Trigger == NoTrigger && !a.Order.ReduceOnly
	return isQuote && e.Replaces(i)
}

// Replaces reports whether action i is a replacement whose cancel runs among a block's cancels. An edit's does not.
func (e *Envelope) Replaces(i int) bool {
	if e.Actions[i].Kind != Place || e.IsEdit(i) {
		return false
	}
	_, byName := e.ReplacedName(i)
	return e.Actions[i].Order.Replaces != 0 || byName
}

// ReplacedName is the client ID of the order that action i replaces, if it names it so. Only a Request can.
func (e *Envelope) ReplacedName(i int) (unit.ClientID, bool) {
	if e.Request == nil || !e.Request.Type.Modifies() || !e.Request.Items[i].ByName() {
		return unit.ClientID{}, false
	}
	return e.Request.Items[i].TargetName, true
}

// HasCancel reports whether any action Cancels.
func (e *Envelope) HasCancel() bool { return e.hasAction(e.Cancels) }

// HasReplacement reports whether any action Replaces.
func (e *Envelope) HasReplacement() bool { return e.hasAction(e.Replaces) }

// EndsOrders reports whether e has a cancel or a replacement, even one that cannot be split.
// Its sender relies on its receipt to be rid of an order.
func (e *Envelope) EndsOrders() bool { return e.HasCancel() || e.HasReplacement() }

func (e *Envelope) hasAction(is func(i int) bool) bool {
	for i := range e.Actions {
		if is(i) {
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

// HasAccountAction reports whether a block would be asked for a payment, a revocation or another account action of e.
func (e *Envelope) HasAccountAction() bool {
	return !e.CancelsOnly && e.hasAction(func(i int) bool { return e.Actions[i].Kind.IsAccount() })
}

// Essentials is the least of e that has all its cancels and account actions, or nil if it has none.
// Those never go stale, so they are carried again when a lane has lost them.
func (e *Envelope) Essentials() *Envelope {
	switch {
	case e.HasAccountAction():
		return e
	case e.HasCancel():
		return e.WithoutPlacements()
	}
	return nil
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
