package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func (m *model) cancelInTurn(o *modelOrder) {
	if m.overtakesInItsBlock(o) {
		m.overtakers = append(m.overtakers, o)
		return
	}
	for due := []*modelOrder{o}; len(due) > 0; due = due[1:] {
		link := due[0]
		m.cancel(link)
		if link.Replaces == 0 || link.isEdit() || link.x.Request != nil || !m.authorised(&link.x) {
			continue
		}
		var others []*modelOrder
		for _, next := range m.overtakers {
			if next.x.Account == link.x.Account && next.Replaces == link.x.ID() {
				due = append(due, next)
			} else {
				others = append(others, next)
			}
		}
		m.overtakers = others
	}
}

func (m *model) overtakesInItsBlock(o *modelOrder) bool {
	isEarly := o.x.ID().Time() > m.Time+m.genesis.Rules.NonceAhead
	if isEarly || o.isEdit() || o.x.Request != nil || o.Replaces >= o.x.ID() || !m.isUnused(o.x.Account, o.Replaces) {
		return false
	}
	link := m.incomingOrder(o.x.Account, o.Replaces)
	return link != nil && link.x.Request == nil && link.Replaces != 0 && !link.isEdit() && link.Replaces.Time() <= m.Time+3*m.genesis.Rules.NonceAhead
}

func (m *model) namesUnseenOrder(o *modelOrder) bool {
	request := o.x.Request
	if !m.isUnused(o.x.Account, o.Replaces) || m.voided(&o.x) || request != nil && request.Always {
		return false
	}
	old := m.incomingOrder(o.x.Account, o.Replaces)
	if old == nil {
		return request == nil // see cancelUnknown
	}
	return !old.standsAlone()
}

// standsAlone reports whether there is such an order, and it replaces none and is in no bracket.
func (o *modelOrder) standsAlone() bool {
	return o != nil && o.Replaces == 0 && o.Link == envelope.Unlinked && (o.x.Request == nil || !o.x.Request.Type.Modifies())
}

func (m *model) dropAsUnseen(o *modelOrder, c claim) {
	p := m.person(o.x.Account)
	cancel := envelope.Action{Kind: envelope.Cancel, Target: o.Replaces}
	p.late = append(p.late, wideCancel{o.x.Account, max(o.Replaces+1, o.x.ID()), cancel, refusal.Replaced})
	if c.fresh() {
		m.settle(o, block.Dropped, refusal.OrderUnseen)
	}
}

// isTooLate reports whether a replacement can no longer be placed.
func (m *model) isTooLate(o *modelOrder, c claim) bool {
	isItsCancel := func(w wideCancel) bool { return o.Replaces != 0 && w.action.Target == o.Replaces && w.id >= o.x.ID() }
	wasUnseen := c == repeated && slices.ContainsFunc(m.person(o.x.Account).late, isItsCancel)
	return c == stale || m.expired(o) || wasUnseen || m.isUndoneByShrink(o)
}

func (m *model) endAsTooLate(o *modelOrder, c claim) {
	switch {
	case !c.fresh():
	case m.expired(o):
		m.settle(o, block.Expired, refusal.None)
	default:
		m.seen["a replacement undone by a shrink"]++
		m.settle(o, block.Cancelled, refusal.None)
	}
}
