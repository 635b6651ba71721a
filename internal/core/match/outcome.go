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

func (r *run) report(t *trader, o block.Outcome, terms Terms) {
	t.countOutcome()
	d := t.desk
	d.reports = grow.Append(d.reports, report{Outcome: o, terms: terms, trader: t.number, after: uint32(len(d.rested))})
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
func (r *run) answer(t *trader, e *envelope.Envelope, id unit.ID, code refusal.Code) {
	out := block.Outcome{ID: id, Envelope: e.Fingerprint, Status: block.Done, Reason: code}
	if code != refusal.None {
		out.Status = block.Refused
	}
	r.report(t, out, Terms{})
}

// end removes a resting order and tells its owner why. An order that was dead already is told what it died of.
func (r *run) end(t *trader, h book.Handle, status block.Status, reason refusal.Code) {
	o, _ := r.book.Order(h)
	if cause, dead := r.deathOf(t, h, book.Listing{ID: o.ID, Market: o.Market}); dead {
		status, reason = cause.status, cause.reason
	}
	filled := o.Filled()
	if status == block.Filled {
		filled = o.Size
	}
	terms := termsAt(r.book, h, &o, &t.desk.evidence)
	if status == block.Filled && filled < terms.Size { // it was cut down to its position
		status, reason = block.Dropped, refusal.NothingToReduce
	}
	out := block.Outcome{ID: o.ID, Filled: filled, ClientID: r.book.ClientID(h), Status: status, Reason: reason}
	r.report(t, out, terms)
	if terms.Link != envelope.Unlinked {
		r.noteOutcome(t, r.book.Bracket(h), terms.Link, &out)
	}
	r.book.Remove(h)
	r.noteLeaving(t, &o)
}

// A drop is a resting order that is about to be dropped, or to expire.
type drop struct {
	trader *trader
	order  book.Handle
	id     unit.ID
}

// endAll ends a desk's orders in turn. After a gap they are many, so it reads ahead.
func (r *run) endAll(at *desk, drops []drop, status block.Status, reason refusal.Code) {
	for drops := range slices.Chunk(drops, dropsAhead) {
		r.prefetchDrops(at, drops)
		for _, d := range drops {
			r.end(d.trader, d.order, status, reason)
		}
	}
}
