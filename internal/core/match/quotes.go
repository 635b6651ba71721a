package match

// A quote is a post-only order that is no guard. A mass quote, a switch and a protection each end quotes alone,
// so none of them can take a position's stops away. Like any wide cancel they reach the orders below an ID.

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (t Terms) isQuote() bool { return t.TimeInForce == envelope.PostOnly && !t.IsGuard() }

// quoteEnd says whether a quote with that ID has been ended, and why, given the limit in each scope.
func quoteEnd(id unit.ID, market unit.Market, limitIn func(book.Scope) unit.ID) (reason refusal.Code, isEnded bool) {
	switch {
	case id < limitIn(book.Pulled):
		return refusal.Protection, true
	case id < limitIn(book.QuoteSwitch):
		return refusal.DeadMan, true
	case id < limitIn(book.QuotesIn(market)):
		return refusal.Replaced, true
	}
	return refusal.None, false
}

// quoteOvertaken is quoteEnd for an order on its way.
func (r *frame) quoteOvertaken(t *trader, id unit.ID, o *envelope.Order) (reason refusal.Code, isEnded bool) {
	if id >= t.quotesMarked || !TermsOf(o).isQuote() {
		return refusal.None, false
	}
	return quoteEnd(id, o.Market, func(scope book.Scope) unit.ID { return r.book.Marked(t.Account, scope) })
}

// A clearance says from which ID on no mark reaches one trader's orders in one market, unless they have a client ID.
type clearance struct {
	trader *trader
	market unit.Market
	from   unit.ID
}

// isClear reports whether no cancel can have overtaken a placement, as far as is cheap to tell. The levels of a mass quote
// lie below the marks of their account's later ones, and would each look up the same marks. It is for after the cancels.
func (r *prechecker) isClear(p *placement) bool {
	t, o := p.trader, &p.order
	if p.id >= t.quotesMarked || p.Request != nil || o.ClientID != (unit.ClientID{}) {
		return false
	}
	c := &t.desk.clearance
	if c.trader != t || c.market != o.Market {
		*c = clearance{trader: t, market: o.Market}
		for _, scope := range [...]book.Scope{
			book.Everything, book.DeadMan, book.InMarket(o.Market), book.Named(o.ClientID), book.Pulled, book.QuoteSwitch, book.QuotesIn(o.Market),
		} {
			c.from = max(c.from, r.book.Marked(t.Account, scope))
		}
		if r.book.CountAwaited(t.Account) > 0 {
			c.from = unit.MaxID + 1
		}
	}
	return p.id >= c.from
}

// quoteDeath is quoteEnd for an order in the book, by its account's sweep, which may be nil, and its switch for quotes if that has lapsed.
func (r *frame) quoteDeath(s *sweep, lapsed unit.Time, h book.Handle, listed book.Listing) (reason refusal.Code, isEnded bool) {
	limitIn := func(scope book.Scope) (limit unit.ID) {
		if s != nil {
			limit = s.limits[scope]
		}
		if scope == book.QuoteSwitch {
			limit = max(limit, unit.ID(lapsed))
		}
		return limit
	}
	if reason, isEnded = quoteEnd(listed.ID, listed.Market, limitIn); !isEnded {
		return refusal.None, false
	}
	o, _ := r.book.Order(h)
	return reason, tagged(o.Tag).isQuote()
}

// setQuoteDeadline is setDeadline for the switch that reaches quotes alone. Only the book keeps it.
func (r *switchKeeper) setQuoteDeadline(t *trader, id unit.ID, deadline unit.Time) refusal.Code {
	if code := r.checkDeadline(t, book.QuoteRenewal, id, deadline); code != refusal.None {
		return code
	}
	r.book.Mark(t.Account, book.QuoteRenewal, id)
	r.book.SetDeadline(t.Account, book.QuoteSwitch, deadline)
	return refusal.None
}
