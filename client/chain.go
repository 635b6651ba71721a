package client

// The book drops a replacement that comes a block before the order that it names. This file keeps a chain's links in order.

import (
	"cmp"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withEarlierLinks takes the parcels that are due at one validator. Ahead of each replacement it puts the earlier links
// of its chain that are still being sent, unless that validator has them. Those are copies, on which no ticket depends.
func (o *outbox) withEarlierLinks(due []*parcel, validator int, now time.Time) (offers []*parcel) {
	var unread map[unit.ID]*parcel
	isListed := map[*parcel]bool{}
	var listLinksOf func(*parcel)
	listLinksOf = func(p *parcel) {
		for _, t := range p.tickets {
			if old := o.tickets.open[t.Action.Order.Replaces]; old == nil || old.taken {
				continue
			}
			if unread == nil {
				unread = o.parcelsByID(now)
			}
			link := unread[t.Action.Order.Replaces]
			if link == nil || isListed[link] || link.isWith(validator) {
				continue
			}
			isListed[link] = true
			listLinksOf(link)
			link.copied = true
			offers = append(offers, &parcel{envelope: link.envelope, tried: []int{validator}, failures: p.failures})
		}
	}
	for _, p := range due {
		listLinksOf(p)
		offers = append(offers, p)
	}
	return offers
}

// copyUnsettled gives the envelopes that may be on their way to a block and are not stale, in the order of their IDs.
func (o *outbox) copyUnsettled(now time.Time) (copies []*envelope.Envelope) {
	for _, p := range o.parcels {
		lacksOutcome := p.has(func(t *Ticket) bool { return !t.first.given() })
		if lacksOutcome && (p.inFlight || p.mayHaveArrived) && now.Before(p.deadline) {
			p.copied = true
			copies = append(copies, p.envelope)
		}
	}
	slices.SortStableFunc(copies, func(a, b *envelope.Envelope) int { return cmp.Compare(a.Nonce, b.Nonce) })
	return copies
}

// parcelsByID has the parcels that are not stale, under the ID of each of their tickets.
func (o *outbox) parcelsByID(now time.Time) map[unit.ID]*parcel {
	byID := map[unit.ID]*parcel{}
	for _, p := range o.parcels {
		if now.Before(p.deadline) {
			for _, t := range p.tickets {
				byID[t.ID] = p
			}
		}
	}
	return byID
}

// isWith reports whether that validator has received the parcel, or has yet to answer its offer.
func (p *parcel) isWith(validator int) bool {
	return (p.inFlight || !p.awaitedBy.IsZero() && !p.isInDoubt()) && p.offeredTo() == validator
}
