package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The matcher reads ahead by so many envelopes, placements or drops, so that
// their cache misses overlap; see book.Hint. Nothing here changes a result.
const (
	envelopesAhead  = 32
	placementsAhead = 48
	dropsAhead      = 64
	turnsAhead      = 6
)

// prefetchSenders looks over envelopes whose senders are about to be found.
func (r *frame) prefetchSenders(d *desk, envelopes []posting) {
	var known [envelopesAhead]*trader
	var sum uint32
	for _, e := range envelopes {
		sum += uint32(e.Account[0]) + uint32(len(e.Actions))
	}
	for i, e := range envelopes {
		sum += uint32(e.Actions[0].Kind)
		known[i] = d.traders[e.Account]
	}
	d.addresses = d.addresses[:0]
	for i, t := range known[:len(envelopes)] {
		if t != nil {
			sum += t.number
		} else {
			d.addresses = append(d.addresses, envelopes[i].Account)
		}
	}
	sum += r.prefetchAccounts(d.addresses)
	for i, t := range known {
		if t != nil && t.funds != nil && t.funds.MayTrade(envelopes[i].Signer) {
			sum += uint32(t.funds.Equity())
		}
	}
	d.prefetched += sum
}

// prefetchAccounts looks over accounts of one desk that the block is about to come upon for the first time.
func (r *frame) prefetchAccounts(accounts []unit.Address) uint32 {
	r.book.PrefetchAccounts(accounts)
	return uint32(r.draft.PrefetchAccounts(accounts))
}

// prefetchCancels looks over envelopes whose cancels are about to run.
func (r *frame) prefetchCancels(d *desk, envelopes []posting, senders []*trader) {
	d.hints = d.hints[:0]
	for i, e := range envelopes {
		for j := range e.Actions {
			if a := &e.Actions[j]; senders[i] != nil && (a.Kind == envelope.Cancel || a.Order.Replaces != 0) {
				d.hints = append(d.hints, book.Hint{Account: senders[i].Account, ID: a.Target + a.Order.Replaces})
			}
		}
	}
	r.book.PrefetchCancels(d.hints)
}

// prefetchDrops looks over orders that are about to be dropped.
func (r *frame) prefetchDrops(d *desk, drops []drop) {
	d.hints = d.hints[:0]
	for _, o := range drops {
		d.hints = append(d.hints, book.Hint{Account: o.trader.Account, ID: o.id})
	}
	r.book.PrefetchCancels(d.hints)
}

// prefetchPlacements looks over orders that are about to have their pre-trade checks.
func (r *frame) prefetchPlacements(d *desk, placements []placement) {
	var sum uint32
	for i := range placements {
		p := &placements[i]
		sum += uint32(p.Key[0]+p.Account[0]+p.Count+p.Signature[63]) + uint32(p.Tree.Len())
		sum += uint32(p.trader.funds.Markets())
	}
	for i := range placements {
		p := &placements[i]
		sum += uint32(p.Actions[p.index].Kind) + uint32(p.Actions[p.index].Deadline)
		d.path = p.Tree.AppendPath(d.path[:0], p.index)
	}
	d.hints = d.hints[:0]
	for i := range placements {
		p := &placements[i]
		sum += uint32(p.trader.funds.Position(p.order.Market))
		d.hints = append(d.hints, book.Hint{Account: p.trader.Account, ID: p.id, Market: p.order.Market})
	}
	r.book.PrefetchStaging(d.hints)
	d.prefetched += sum
}

// prefetchNew looks over the first of some placements that the forecast is about to fetch.
func (r *frame) prefetchNew(d *desk, placements []*placement) {
	placements = placements[:min(len(placements), placementsAhead)]
	for _, p := range placements {
		prefetch.Of(p)
	}
	for _, p := range placements {
		prefetch.Of(p.Envelope)
		prefetch.Of(p.trader)
	}
	d.hints, d.expected = d.hints[:0], d.expected[:0]
	for _, p := range placements {
		prefetch.Of(&p.Actions[p.index])
		d.path = p.Tree.AppendPath(d.path[:0], p.index)
		d.hints = append(d.hints, book.Hint{Account: p.trader.Account, ID: p.id})
		d.expected = append(d.expected, ledger.Expected{Trader: p.trader.funds, ID: p.id})
	}
	r.prefetchExpected(d)
}

// prefetchResting looks over orders of earlier blocks that the forecast is about to fetch.
func (r *frame) prefetchResting(d *desk, makers []book.Handle) {
	r.book.PrefetchEvidence(makers)
	d.addresses = d.addresses[:0]
	for _, h := range makers {
		if _, owner := r.book.Order(h); d.traders[owner.Address()] == nil {
			d.addresses = append(d.addresses, owner.Address())
		}
	}
	d.prefetched += r.prefetchAccounts(d.addresses)
	d.hints, d.expected = d.hints[:0], d.expected[:0]
	for _, h := range makers {
		o, owner := r.book.Order(h)
		d.hints = append(d.hints, book.Hint{Account: owner, ID: o.ID})
		if funds := r.funds(r.trader(owner.Address())); funds != nil {
			d.expected = append(d.expected, ledger.Expected{Trader: funds, ID: o.ID})
		}
	}
	r.prefetchExpected(d)
}

// prefetchExpected looks over the orders that a desk has just listed for the book and for the ledger.
func (r *frame) prefetchExpected(d *desk) {
	r.book.PrefetchCancels(d.hints)
	d.prefetched += uint32(r.draft.PrefetchFills(d.expected))
	clear(d.expected) // or the buffers would hold on to this block's draft
}
