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

// quoteLimits are the IDs below which each cause has ended an account's quotes in one market.
type quoteLimits struct{ pulled, quoteSwitch, massQuote unit.ID }

// quoteEnd says whether a quote with that ID has been ended, and why.
func quoteEnd(id unit.ID, limits quoteLimits) (reason refusal.Code, isEnded bool) {
	switch {
	case id < limits.pulled:
		return refusal.Protection, true
	case id < limits.quoteSwitch:
		return refusal.DeadMan, true
	case id < limits.massQuote:
		return refusal.Replaced, true
	}
	return refusal.None, false
}

// quoteOvertaken is quoteEnd for an order on its way.
func (r *frame) quoteOvertaken(t *trader, id unit.ID, o *envelope.Order) (reason refusal.Code, isEnded bool) {
	if id >= t.quotesMarked || !TermsOf(o).isQuote() {
		return refusal.None, false
	}
	marked := func(scope book.Scope) unit.ID { return r.book.Marked(t.Account, scope) }
	return quoteEnd(id, quoteLimits{marked(book.Pulled), marked(book.QuoteSwitch), marked(book.QuotesIn(o.Market))})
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
	limits := quoteLimits{quoteSwitch: unit.ID(lapsed)}
	if s != nil {
		limits = quoteLimits{s.pulled, max(s.quoteSwitch, unit.ID(lapsed)), s.limitsIn(listed.Market).quotes}
	}
	if reason, isEnded = quoteEnd(listed.ID, limits); !isEnded {
		return refusal.None, false
	}
	return reason, tagged(r.book.Peek(h).Tag).isQuote()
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
