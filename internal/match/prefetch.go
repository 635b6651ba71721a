package match

import (
	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/internal/prefetch"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The matcher reads ahead by so many envelopes, placements or drops, so that
// their cache misses overlap; see book.Hint. Nothing here changes a result.
const (
	envelopesAhead  = 32
	placementsAhead = 32
	dropsAhead      = 64
)

// prefetchEnvelope is called in turn for each envelope of an inbox. It fetches those that are further on, in two steps.
func prefetchEnvelope(inbox []posting, i int) {
	if far := i + 2*envelopesAhead; far < len(inbox) {
		prefetch.Value(inbox[far].Envelope)
	}
	if near := i + envelopesAhead; near < len(inbox) {
		prefetch.Slice(inbox[near].Actions)
	}
}

// prefetchSenders looks over envelopes whose senders are about to be found.
func (r *run) prefetchSenders(d *desk, envelopes []posting) {
	strangers := make([]unit.Address, 0, envelopesAhead)
	for _, e := range envelopes {
		if t := d.traders[e.Account]; t != nil {
			prefetch.Value(t)
		} else {
			strangers = append(strangers, e.Account)
		}
	}
	r.book.PrefetchAccounts(strangers)
	r.draft.PrefetchTraders(strangers)
}

// prefetchCancels looks over envelopes whose cancels are about to run.
func (r *run) prefetchCancels(d *desk, envelopes []posting, senders []*trader) {
	d.hints = d.hints[:0]
	for i, e := range envelopes {
		if senders[i] != nil {
			senders[i].funds.Prefetch()
		}
		for j := range e.Actions {
			if a := &e.Actions[j]; senders[i] != nil && (a.Kind == envelope.Cancel || a.Order.Replaces != 0) {
				d.hints = append(d.hints, book.Hint{Account: senders[i].Account, ID: a.Target + a.Order.Replaces})
			}
		}
	}
	r.book.PrefetchCancels(d.hints)
}

// prefetchDrops looks over orders that are about to be dropped.
func (r *run) prefetchDrops(d *desk, drops []drop) {
	d.hints = d.hints[:0]
	for _, o := range drops {
		d.hints = append(d.hints, book.Hint{Account: o.trader.Account, ID: o.id})
	}
	r.book.PrefetchCancels(d.hints)
}

// prefetchPlacement is called in turn for each of a desk's placements. It fetches what those further on
// will need for their evidence and their margin, in two steps.
func prefetchPlacement(placements []placement, i int) {
	if far := i + 2*placementsAhead; far < len(placements) {
		prefetch.Value(placements[far].Envelope)
		prefetch.Value(placements[far].trader)
	}
	if near := i + placementsAhead; near < len(placements) {
		p := &placements[near]
		prefetch.Value(&p.Actions[p.index])
		prefetch.Value(p.trader.funds)
		if p.Envelope != placements[near-1].Envelope {
			prefetch.Slice(p.Tree.Nodes())
		}
	}
}

// prefetchPlacements looks over orders that are about to have their pre-trade checks.
func (r *run) prefetchPlacements(d *desk, placements []placement) {
	d.hints = d.hints[:0]
	for i := range placements {
		p := &placements[i]
		p.trader.funds.Prefetch()
		d.hints = append(d.hints, book.Hint{Account: p.trader.Account, ID: p.id, Market: p.order.Market})
	}
	r.book.PrefetchStaging(d.hints)
	for i := range placements {
		placements[i].trader.funds.PrefetchPosition(placements[i].order.Market)
	}
}
