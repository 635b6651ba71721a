package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A report is an outcome on its way into a statement.
type report struct {
	block.Outcome
	terms  Terms
	trader uint32
	after  uint32 // how many of the desk's approved orders had come to rest before it
}

func (r *frame) report(t *trader, o block.Outcome, terms Terms) {
	p := t.newReport()
	p.Outcome, p.terms = o, terms
}

// newReport lists one, whose outcome and terms the caller must write before the desk's next.
func (t *trader) newReport() *report {
	t.countOutcome()
	p := grow.Extend(&t.desk.reports)
	p.trader, p.after = t.number, uint32(len(t.desk.rested))
	return p
}

func (t *trader) countOutcome() {
	if t.outcomes == 0 {
		t.desk.reported++
	}
	t.outcomes++
	t.desk.outcomes++
}

// discountOutcome reverses countOutcome.
func (t *trader) discountOutcome() {
	t.outcomes--
	t.desk.outcomes--
	if t.outcomes == 0 {
		t.desk.reported--
	}
}

// answer reports on an action of e that is not an order.
func (r *frame) answer(t *trader, e *envelope.Envelope, id unit.ID, code refusal.Code) {
	out := block.Outcome{ID: id, Envelope: e.Fingerprint, Status: block.Done, Reason: code}
	if code != refusal.None {
		out.Status = block.Refused
	}
	r.report(t, out, Terms{})
}

// end removes a resting order and tells its owner why. An order that was dead already is told what it died of.
func (r *frame) end(t *trader, h book.Handle, status block.Status, reason refusal.Code) {
	o := r.book.Peek(h)
	if cause, dead := r.deathOf(t, h, book.Listing{ID: o.ID, Market: o.Market}); dead {
		status, reason = cause.status, cause.reason
	}
	filled := o.Filled()
	if status == block.Filled {
		filled = o.Size
	}
	out := t.newReport()
	terms := &out.terms
	terms.setAt(r.book, h, o, &t.desk.evidence)
	if status == block.Filled && filled < terms.Size { // it was cut down to its position
		status, reason = block.Dropped, refusal.NothingToReduce
	}
	out.ID, out.Filled, out.Envelope, out.Status, out.Reason = o.ID, filled, unit.Fingerprint{}, status, reason
	out.ClientID = r.book.ClientID(h)
	if terms.Link != envelope.Unlinked {
		r.noteOutcome(t, r.book.Bracket(h), terms.Link, &out.Outcome)
	}
	r.book.Remove(h)
	r.noteLeaving(t, o)
}

// A drop is a resting order that is about to be dropped, or to expire.
type drop struct {
	trader *trader
	order  book.Handle
	id     unit.ID
}

// endAll ends a desk's orders in turn. After a gap they are many, so it reads ahead.
func (r *frame) endAll(at *desk, drops []drop, status block.Status, reason refusal.Code) {
	for drops := range slices.Chunk(drops, dropsAhead) {
		r.prefetchDrops(at, drops)
		for i, d := range drops {
			at.hints[i].Use()
			r.end(d.trader, d.order, status, reason)
		}
	}
}

// endListed is endAll for orders whose owners have yet to be found. It ends one account's after another,
// and each account's in the order of the list.
func (r *frame) endListed(d *desk, orders []book.Handle, status block.Status, reason refusal.Code) {
	r.endAll(d, r.dropsOf(d, orders), status, reason)
}

// dropsOf finds the owners of some of a desk's orders, and sorts them by owner.
func (r *frame) dropsOf(d *desk, orders []book.Handle) []drop {
	found := make([]drop, 0, len(orders))
	byOwner := make([]keyedIndex, 0, len(orders))
	for orders := range slices.Chunk(orders, dropsAhead) {
		r.prefetchOwners(d, orders)
		for _, h := range orders {
			o, owner := r.book.Order(h)
			t := r.traderOf(owner)
			byOwner = append(byOwner, keyed(t.number, len(found)))
			found = append(found, drop{t, h, o.ID})
		}
	}
	d.sorter.sort(byOwner)
	drops := make([]drop, len(found))
	for i, k := range byOwner {
		drops[i] = found[k.index()]
	}
	return drops
}

// conclude ends an order that never met the book.
func (r *frame) conclude(p *placement, status block.Status, reason refusal.Code) {
	p.concluded = true
	out := block.Outcome{ID: p.id, ClientID: p.order.ClientID, Envelope: p.source, Status: status, Reason: reason}
	terms := TermsOf(&p.order)
	_, replacesByName := p.ReplacedName(p.index)
	isReplacement := replacesByName || p.order.Replaces != 0
	terms.IsVoidReplacement = isReplacement && status != block.Cancelled
	r.report(p.trader, out, terms)
}

// noteOutcome notes what an outcome of an order in a bracket means for the bracket's exits.
func (r *frame) noteOutcome(t *trader, bracket unit.ID, link envelope.Link, out *block.Outcome) {
	d := t.desk
	note := bracketNote{t, bracket, link}
	entryEnded := link == envelope.Entry && out.Status.Ends()
	switch {
	case out.Status == block.Filled:
		d.filledInBrackets = append(d.filledInBrackets, note)
	case entryEnded && out.Filled > 0 && out.Status != block.Cancelled:
		// The owner did not choose to stop the entry short, so what it did open gets its exits.
		d.filledInBrackets = append(d.filledInBrackets, note)
	case entryEnded, out.Status == block.Waiting:
		d.maybeOrphaned = append(d.maybeOrphaned, note)
	}
}

// noteLeaving is for an order that has just left the book. If it would have reduced a
// position, the orders behind it may have rested on the margin that it would have freed.
func (r *frame) noteLeaving(t *trader, o *book.Order) {
	if o.Ladder.Waits() || o.TiedTo != book.NoPosition {
		return
	}
	side := unit.Side(o.Ladder)
	others := t.Resting(o.Market, side).Untied
	if others == 0 || r.funds(t) == nil || r.backsEasily(t, o.Market, side, others) {
		return
	}
	reduces := side.Signed(t.funds.Position(o.Market)) < 0
	if reduces && !r.backsAmply(t, o.Market, side, others) {
		t.nearItsMargin = true
	}
}

// deathOf says whether one of a trader's orders is dead, and of what.
func (r *frame) deathOf(t *trader, h book.Handle, o book.Listing) (_ death, dead bool) {
	if t.sweep == nil && !r.hasLapsedDeadlines {
		return death{}, false
	}
	return r.deathIn(t.sweep, h, o)
}

// deathIn is deathOf, given the trader's sweep, which may be nil.
func (r *frame) deathIn(s *sweep, h book.Handle, o book.Listing) (_ death, dead bool) {
	if s != nil && !r.hasLapsedDeadlines && !s.mayReach(o) {
		return death{}, false
	}
	var quotesLapsed unit.Time
	if r.hasLapsedDeadlines {
		_, owner := r.book.Order(h)
		if limit := unit.ID(r.lapsedDeadline(owner, book.DeadMan)); o.ID < limit && (s == nil || s.all < limit) {
			return death{block.Cancelled, refusal.DeadMan}, true
		}
		quotesLapsed = r.lapsedDeadline(owner, book.QuoteSwitch)
	}
	switch {
	case s == nil:
	case o.ID < s.all:
		return death{block.Cancelled, s.reason}, true
	case o.ID < s.limitsIn(o.Market).all:
		return death{status: block.Cancelled}, true
	case s.hasNames && o.ID < s.limits[book.Named(r.book.ClientID(h))]:
		return death{status: block.Cancelled}, true
	case s.hasPositions && r.outlivedItsPosition(s, h):
		return death{block.Dropped, refusal.PositionClosed}, true
	case s.wasEmptied && unit.ID(r.book.Arrival(h)) < s.limits[book.Emptied]:
		return death{block.Dropped, refusal.TooManyOrders}, true
	}
	if quotesLapsed != 0 || s != nil && s.hasQuotes {
		if reason, dead := r.quoteDeath(s, quotesLapsed, h, o); dead {
			return death{block.Cancelled, reason}, true
		}
	}
	return death{}, false
}

func (r *frame) outlivedItsPosition(s *sweep, h book.Handle) bool {
	o, _ := r.book.Order(h)
	return o.TiedTo != book.NoPosition && unit.ID(r.book.Arrival(h)) < s.limits[book.Closed(o.Market, o.TiedTo)]
}
