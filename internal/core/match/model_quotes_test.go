package match

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A quoter is what the model knows of a person's quotes.
type quoter struct {
	quoted                  [randomMarkets]unit.ID
	switchFired, pulled     unit.ID
	quoteRenewal, protected unit.ID
	quoteDeadline           unit.Time
	protection              envelope.Protection
	windowEnd               unit.Time
	tally                   unit.Micros
}

type quoteFill struct {
	maker *modelOrder
	size  unit.Lots
}

func (o *modelOrder) isQuote() bool { return o.TimeInForce == envelope.PostOnly && !o.isProtected() }

func (m *model) quoteEnd(o *modelOrder) refusal.Code {
	switch p, id := m.person(o.x.Account), o.x.ID(); {
	case !o.isQuote():
	case id < p.pulled:
		return refusal.Protection
	case id < p.switchFired:
		return refusal.DeadMan
	case o.Market < randomMarkets && id < p.quoted[o.Market]:
		return refusal.Replaced
	}
	return refusal.None
}

func (m *model) quote(x *signed) refusal.Code {
	market, p := x.Action.Order.Market, m.person(x.Account)
	if market >= randomMarkets {
		return refusal.UnknownMarket
	}
	p.quoted[market] = max(p.quoted[market], x.ID())
	m.sweeps = append(m.sweeps, wideCancel{account: x.Account}) // which itself reaches nothing
	return refusal.None
}

func (m *model) setForQuotes(x *signed) refusal.Code {
	p, a := m.person(x.Account), &x.Action
	switch isSwitch := a.Kind == envelope.CancelQuotesAfter; {
	case isSwitch && a.Deadline < 0, !isSwitch && !a.Protection().IsValid():
		return refusal.BadRequest
	case isSwitch && a.Deadline > m.Time+m.genesis.Rules.MaxSpan():
		return refusal.ExpiryTooFar
	case isSwitch && x.ID() < p.quoteRenewal, !isSwitch && x.ID() < p.protected:
		return refusal.Replaced
	case isSwitch:
		p.quoteRenewal, p.quoteDeadline = x.ID(), a.Deadline
	default:
		p.protected, p.protection = x.ID(), a.Protection()
		m.shortenPause(p)
	}
	return refusal.None
}

// pauseEnd is the first ID after a pause that begins now.
func (m *model) pauseEnd(p *person) unit.ID {
	return unit.ID(m.Time+max(p.protection.Pause, m.genesis.Rules.NonceAhead)) + 1
}

func (m *model) shortenPause(p *person) {
	if m.pauseEnd(p) < p.pulled {
		p.pulled = m.pauseEnd(p)
		m.seen["a pause shortened"]++
	}
}

func (m *model) fireQuoteSwitch(a unit.Address) {
	if p := m.person(a); p.quoteDeadline != 0 && p.quoteDeadline <= m.Time {
		p.switchFired, p.quoteDeadline = max(p.switchFired, unit.ID(p.quoteDeadline)), 0
		m.sweeps = append(m.sweeps, wideCancel{account: a})
		m.seen["quote switch"]++
	}
}

// protect follows a taker's fills.
func (m *model) protect() {
	fills, tripped := m.quoteFills, map[unit.Address]bool{}
	m.quoteFills = nil
	for _, f := range fills {
		a := f.maker.x.Account
		p := m.person(a)
		if m.isTrial || p.protection.Limit == 0 || !f.maker.isQuote() || tripped[a] {
			continue
		}
		if m.Time >= p.windowEnd {
			p.windowEnd, p.tally = m.Time+p.protection.Window, 0
		}
		p.tally += unit.Micros(f.maker.Price) * unit.Micros(f.size) * m.genesis.Markets[f.maker.Market].StepValue()
		if tripped[a] = p.tally >= p.protection.Limit; !tripped[a] {
			continue
		}
		p.windowEnd = 0
		p.pulled = max(p.pulled, m.pauseEnd(p))
		for _, o := range m.ordersOf(a) {
			if o.isQuote() {
				m.settle(o, block.Cancelled, refusal.Protection)
			}
		}
	}
}
