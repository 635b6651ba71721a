package checker

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// terms are all that an order may have beyond a price and a size, and what has come of it. They are
// kept apart because millions of orders have none.
type terms struct {
	trigger      envelope.Trigger
	triggerPrice unit.Ticks
	link         envelope.Link
	replaces     unit.ID
	signer       unit.Address // of the trading key or API wallet that signed, or zero
	byWallet     bool
	options      envelope.Options

	cut          unit.Lots // what shrinks or a move have taken from its signed size
	isShrunkAway bool      // a shrink has left too little of it to rest

	replaced *order   // the order that it replaces, unless that had ended long before
	bracket  *bracket // if it is in one
	answered bool     // it has had an outcome

	// The heights at which it began to wait for its entry, at which it was armed, and at which the
	// index reached its trigger, or 0.
	waited, armed, reached unit.Height
	overdue                int       // blocks with room to spare that have left it armed, though due
	dead                   bool      // its position has closed, in a block that had no room to end it
	traded                 unit.Lots // as far as the model of the money has got

	hold hold

	// slicesGone is how many of a TWAP's slices some block was bound to take.
	slicesGone uint16
}

// A bracket is one or two exits and, if they are attached to an order, that order.
type bracket struct {
	entries []*order // the one that was signed with the exits, and any that were sent to replace it
	exits   []*order
}

// wasOpen reports whether o has ever waited, been armed or rested.
func (o *order) wasOpen() bool {
	return o.rested != 0 || o.terms != nil && o.terms.waited+o.terms.armed != 0
}

func (o *order) hasTrigger() bool { return o.terms != nil && o.terms.trigger != envelope.NoTrigger }

func (o *order) isExit() bool { return o.reduceOnly && o.hasTrigger() && !o.isTWAP() }

func (o *order) closesWholePosition() bool { return o.isExit() && o.size == envelope.WholePosition }

// isWaiting reports whether o is an exit that its entry has not armed.
func (o *order) isWaiting() bool { return o.terms.waited != 0 && o.terms.armed == 0 }

// reduces reports whether o could reduce a position of that size.
func (o *order) reduces(held unit.Lots) bool { return held != 0 && (held > 0) == (o.side == unit.Sell) }

// activeSince is the height from which o has been armed or resting, or 0.
func (o *order) activeSince() unit.Height {
	if o.terms.armed != 0 {
		return o.terms.armed
	}
	return o.rested
}

// link puts the order that has just been filed in its bracket, and finds the order that it replaces.
// An order with a link follows the others of its bracket at once.
func (t *trader) link(o *order) {
	if o.terms.replaces != 0 {
		o.terms.replaced = t.order(o.terms.replaces)
	}
	var previous *order
	if o.index > 0 {
		previous = t.order(o.id - 1)
	}
	switch o.terms.link {
	case envelope.Entry:
		o.terms.bracket = &bracket{entries: []*order{o}}
	case envelope.EntryExit, envelope.PositionExit:
		o.terms.bracket = new(bracket)
		if previous != nil && previous.terms != nil && previous.takesIntoBracket(o) {
			o.terms.bracket = previous.terms.bracket
		}
		o.terms.bracket.exits = append(o.terms.bracket.exits, o)
	default:
		old := o.terms.replaced
		if old != nil && old.isEntry() && !o.reduceOnly && o.market == old.market && o.side == old.side {
			o.terms.bracket = old.terms.bracket
			o.terms.bracket.entries = append(o.terms.bracket.entries, o)
		}
	}
}

func (o *order) isEntry() bool {
	return o.terms != nil && o.terms.bracket != nil && slices.Contains(o.terms.bracket.entries, o)
}

// takesIntoBracket reports whether the exit that was signed just after o is in o's bracket.
func (o *order) takesIntoBracket(next *order) bool {
	if next.terms.link == envelope.EntryExit {
		return o.terms.bracket != nil
	}
	return o.terms.link == envelope.PositionExit && len(o.terms.bracket.exits) == 1 &&
		o.market == next.market && o.side == next.side && o.terms.trigger != next.terms.trigger
}

// checkTerms checks the rules on replacements, triggers and exits at the end of a block, when the
// models of the orders and of the money have both taken it.
func (r *replay) checkTerms(b *contents, reopening bool) {
	for _, report := range r.orders.reported {
		if report.Reason == refusal.Replaced {
			report.wasReplaced = true
		}
		if report.terms != nil {
			r.followOutcome(b.height, report)
		}
		if report.isHeld() && (report.mayWaitForQuotes() || report.isTWAP()) {
			r.checkWaitedForQuotes(b.height, report)
		}
		if report.isOpenedTriggerEntry() && report.Reason == refusal.NoLiquidity {
			r.checkEntryRanOutOfQuotes(b.height, report.order)
		}
		if report.isTWAP() && report.Reason == refusal.NoLiquidity {
			r.checkLastSlice(b, report)
		}
	}
	r.checkHeldNearIndex(b)
	r.markDeadExits()
	hadRoom := !b.Header.CancelOnly && len(b.fills) < roomyBlock && !r.money.held && !b.Header.Reset && r.orders.book != nil
	slicesWait := reopening && r.lacksFreshReports(b)
	for _, w := range r.watched {
		if w.id <= r.orders.floor {
			continue // a reset has ended it, with no outcome
		}
		if w.terms.dead {
			continue // it only waits to be swept
		}
		if w.isTWAP() {
			r.checkTWAPEnds(b.height, w.order, hadRoom && !slicesWait, reopening)
		} else if w.hasTrigger() {
			waitsForQuotes := w.terms.hold.maybe && w.mayWaitForQuotes() && r.lacksQuotes(w.order)
			mayWait := waitsForQuotes || r.staleMayHoldBack(b, w.account.address, w.order)
			r.checkTrigger(b.height, w.order, hadRoom && !mayWait)
		}
		if w.reduceOnly && w.ended == 0 && r.orders.book != nil {
			r.checkExitMayStay(b.height, w)
		}
	}
	r.watched = slices.DeleteFunc(r.watched, func(w report) bool { return w.ended != 0 || w.id <= r.orders.floor })
}

func (r *replay) followOutcome(h unit.Height, outcome report) {
	t := outcome.terms
	if !t.answered && (outcome.hasTrigger() || outcome.reduceOnly) {
		r.watched = append(r.watched, outcome)
	}
	if !t.answered && t.replaces != 0 {
		r.checkReplacement(h, outcome)
	}
	t.answered = true
	switch outcome.Reason {
	case refusal.NoLiquidity, refusal.InsufficientMargin, refusal.StalePrices, refusal.BlockFull:
		if outcome.isTWAP() && outcome.wasOpen() {
			r.expect(FairDrops, r.orders.time >= outcome.lastSliceTime(), h,
				"%v was dropped before its last slice", outcome.order)
		}
	case refusal.SiblingFilled:
		r.Effects[ExitEndedWithSibling]++
		filled := t.bracket != nil &&
			slices.ContainsFunc(t.bracket.exits, func(o *order) bool { return o.end == block.Filled })
		r.expect(FairDrops, filled || t.replaces != 0, h,
			"%v was dropped for its sibling, which has not filled", outcome.order)
	case refusal.PositionClosed:
		r.Effects[ExitEndedWithPosition]++
		closedNow := outcome.reduceOnly && r.money.closed[closedBy(outcome.account.address, outcome.order)]
		r.expect(FairDrops, closedNow || t.dead, h,
			"%v was dropped for its position, which has not closed", outcome.order)
	case refusal.KeyNotAllowed:
		r.Effects[DeadKeyDropped]++
		a := r.money.account(outcome.account.address)
		r.expect(FairDrops, t.signer != unit.Address{} && !r.money.mayTrade(a, t.signer), h,
			"%v was dropped for its key, which may trade", outcome.order)
	}
}

// mayBeParted reports whether o is a replacement whose cancel a validator may carry ahead of the rest.
func (o *order) mayBeParted() bool { return !o.hasTrigger() && !o.reduceOnly }

// mayHaveBeenParted reports whether such a cancel may have ended o. None ends an open guard.
func (o *order) mayHaveBeenParted() bool {
	isGuard := o.hasTrigger() || o.reduceOnly
	return o.wasReplaced && !(isGuard && o.wasOpen())
}

// checkReplacement checks, at its first outcome, that a replacement is placed only if it is what
// ended the old order. So the two are never both open, and never both fill in full.
func (r *replay) checkReplacement(h unit.Height, first report) {
	if !first.wasOpen() && first.filled == 0 {
		switch first.Reason {
		case refusal.OrderClosed:
			r.Effects[ReplacementDropped]++
		case refusal.WouldCross, refusal.NoLiquidity, refusal.InsufficientMargin, refusal.OutsideBand, refusal.TooManyOrders:
			if old := first.terms.replaced; old != nil {
				old.succeeded = true // It met the book, so no other replacement can be what ended the old order.
			}
		}
		return
	}
	r.Effects[ReplacementPlaced]++
	old := first.terms.replaced
	endedIt := old != nil && old.end == block.Cancelled && (old.ended == h || old.mayHaveBeenParted() && first.mayBeParted())
	if !r.expect(Replacements, endedIt && !old.succeeded, h,
		"%v was placed, though it is not what ended %v", first.order, old) {
		return
	}
	old.succeeded = true

	samePart := first.isExit() && old.isExit() && first.market == old.market && first.side == old.side
	if samePart && first.terms.bracket == nil && old.terms.bracket != nil && old.wasOpen() {
		first.terms.bracket = old.terms.bracket
		first.terms.bracket.exits = append(first.terms.bracket.exits, first.order)
	}
}
