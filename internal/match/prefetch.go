package match

import (
	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// The matcher reads ahead by so many envelopes, placements or drops, so that
// their cache misses overlap; see book.Hint. Nothing here changes a result.
const (
	envelopesAhead  = 32
	placementsAhead = 48
	dropsAhead      = 64
)

// prefetchSenders looks over envelopes whose senders are about to be found.
func (r *run) prefetchSenders(envelopes []*envelope.Envelope) {
	var known [envelopesAhead]*trader
	var sum uint32
	for _, e := range envelopes {
		sum += uint32(e.Account[0]) + uint32(len(e.Actions))
	}
	for i, e := range envelopes {
		sum += uint32(e.Actions[0].Kind)
		known[i] = r.traders[e.Account]
	}
	for _, t := range known {
		if t != nil {
			sum += t.number
		}
	}
	for i, t := range known {
		if t != nil && t.funds != nil && t.funds.MayTrade(envelopes[i].Signer) {
			sum += uint32(t.funds.Equity())
		}
	}
	r.prefetched += sum
}

// prefetchCancels looks over envelopes whose cancels are about to run.
func (r *run) prefetchCancels(envelopes []*envelope.Envelope, senders []*trader) {
	r.hints = r.hints[:0]
	for i, e := range envelopes {
		for j := range e.Actions {
			if a := &e.Actions[j]; senders[i] != nil && (a.Kind == envelope.Cancel || a.Order.Replaces != 0) {
				r.hints = append(r.hints, book.Hint{Account: senders[i].Account, ID: a.Target + a.Order.Replaces})
			}
		}
	}
	r.book.PrefetchCancels(r.hints)
}

// prefetchDrops looks over orders that are about to be dropped.
func (r *run) prefetchDrops(drops []drop) {
	r.hints = r.hints[:0]
	for _, d := range drops {
		r.hints = append(r.hints, book.Hint{Account: d.trader.Account, ID: d.id})
	}
	r.book.PrefetchCancels(r.hints)
}

// prefetchPlacements looks over orders that are about to be placed.
func (r *run) prefetchPlacements(placements []placement) {
	var sum uint32
	for i := range placements {
		e := placements[i].envelope
		sum += placements[i].trader.number + uint32(e.Key[0]+e.Account[0]+e.Count+e.Signature[63]) + uint32(e.Tree.Len())
	}
	r.hints = r.hints[:0]
	for i := range placements {
		p := &placements[i]
		o := p.order()
		sum += uint32(p.envelope.Actions[p.index].Kind) + uint32(o.ClientID[0]) + uint32(p.trader.funds.Equity())
		r.hints = append(r.hints, book.Hint{Account: p.trader.Account, Market: o.Market, Ladder: book.LadderOf(o.Side), Price: o.Price})
	}
	for i := range placements {
		p := &placements[i]
		r.path = p.envelope.Tree.AppendPath(r.path[:0], p.index)
	}
	for i := range placements {
		sum += uint32(placements[i].trader.funds.Position(r.hints[i].Market))
	}
	r.book.PrefetchAdds(r.hints)
	r.prefetched += sum
}
