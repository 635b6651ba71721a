package match

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/internal/grow"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A report is an outcome on its way into a statement.
type report struct {
	block.Outcome
	terms  Terms
	trader uint32
}

func (r *run) report(t *trader, o block.Outcome, terms Terms) {
	t.outcomes++
	r.reports = grow.Append(r.reports, report{o, terms, t.number})
}

// answer reports on an action that is not an order.
func (r *run) answer(t *trader, id unit.ID, code refusal.Code) {
	if code == refusal.None {
		r.report(t, block.Outcome{ID: id, Status: block.Done}, Terms{})
	} else {
		r.report(t, block.Outcome{ID: id, Status: block.Refused, Reason: code}, Terms{})
	}
}

// end removes a resting order and tells its owner why.
func (r *run) end(t *trader, h book.Handle, status block.Status, reason refusal.Code) {
	o, _ := r.book.Order(h)
	filled := o.Filled()
	if status == block.Filled {
		filled = o.Size
	}
	r.report(t, block.Outcome{ID: o.ID, Filled: filled, ClientID: r.book.ClientID(h), Status: status, Reason: reason}, termsAt(r.book, h, &o, &r.evidence))
	r.book.Remove(h)
}

// A drop is a resting order that is about to be dropped.
type drop struct {
	trader *trader
	order  book.Handle
	id     unit.ID
}

// dropAll ends orders in turn. After a gap they are many, so it reads ahead.
func (r *run) dropAll(drops []drop, reason refusal.Code) {
	for drops := range slices.Chunk(drops, dropsAhead) {
		r.prefetchDrops(drops)
		for _, d := range drops {
			r.end(d.trader, d.order, block.Dropped, reason)
		}
	}
}

// statements groups the outcomes by account, in one allocation, and lists
// their terms in the same order.
func (r *run) statements() ([]block.Statement, []Terms) {
	type listing struct {
		lead             uint64 // the account's first bytes, which nearly always decide its place
		account          unit.Address
		number, outcomes uint32
	}
	listed := make([]listing, 0, len(r.roster))
	for _, t := range r.roster {
		if t.outcomes > 0 {
			account := t.Address()
			listed = append(listed, listing{binary.BigEndian.Uint64(account[:]), account, t.number, t.outcomes})
		}
	}
	slices.SortFunc(listed, func(x, y listing) int {
		if x.lead != y.lead {
			return cmp.Compare(x.lead, y.lead)
		}
		return bytes.Compare(x.account[:], y.account[:])
	})

	statements := slices.Grow([]block.Statement(nil), len(listed))
	outcomes, terms := make([]block.Outcome, len(r.reports)), make([]Terms, len(r.reports))
	next := make([]uint32, len(r.roster)) // where each trader's next outcome goes
	var first uint32
	for _, l := range listed {
		end := first + l.outcomes
		statements = append(statements, block.Statement{Account: l.account, First: first, Outcomes: outcomes[first:end:end]})
		next[l.number], first = first, end
	}
	for i := range r.reports {
		p := &r.reports[i]
		outcomes[next[p.trader]], terms[next[p.trader]] = p.Outcome, p.terms
		next[p.trader]++
	}
	return statements, terms
}
