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
	passAhead       = 512
	linkAhead       = 2
	turnsAhead      = 6
)

// prefetchRouting is called before the first of some envelopes is routed, and prepares for later ones.
func prefetchRouting(envelopes []*envelope.Envelope) {
	if len(envelopes) > envelopesAhead {
		prefetch.Of(envelopes[envelopesAhead])
		prefetch.Slice(envelopes[envelopesAhead/2].Actions)
	}
}

// prefetchSenders looks over the first of some envelopes, whose senders are about to be found. It also asks for the next ones.
func (r *frame) prefetchSenders(d *desk, envelopes []posting) {
	envelopes, next := envelopes[:min(len(envelopes), envelopesAhead)], envelopes[min(len(envelopes), envelopesAhead):]
	var known [envelopesAhead]*trader
	d.addresses = d.addresses[:0]
	for i, e := range envelopes {
		prefetch.Slice(e.Actions)
		if known[i] = d.traders[e.Account]; known[i] != nil {
			prefetch.Of(known[i])
		} else {
			d.addresses = append(d.addresses, e.Account)
		}
	}
	r.prefetchAccounts(d.addresses)
	for _, t := range known {
		if t != nil {
			prefetch.Of(t.funds)
		}
	}
	for _, e := range next[:min(len(next), envelopesAhead)] {
		prefetch.Of(e.Envelope)
	}
}

// prefetchAccounts looks over accounts of one desk that the block is about to come upon for the first time.
func (r *frame) prefetchAccounts(accounts []unit.Address) {
	r.book.PrefetchAccounts(accounts)
	r.draft.PrefetchAccounts(accounts)
}

// prefetchOwners is prefetchAccounts for the owners of some resting orders.
func (r *frame) prefetchOwners(d *desk, orders []book.Handle) {
	d.addresses = d.addresses[:0]
	for _, h := range orders {
		if _, owner := r.book.Order(h); d.traders[owner.Address()] == nil {
			d.addresses = append(d.addresses, owner.Address())
		}
	}
	r.prefetchAccounts(d.addresses)
}

// fetchLapsed returns the accounts of some of a desk's deadlines, and looks over their keys and first orders. The list lasts until the next call.
func (r *frame) fetchLapsed(d *desk, deadlines []book.Deadline) []*book.Account {
	d.accounts, d.addresses = d.accounts[:0], d.addresses[:0]
	for _, lapsed := range deadlines {
		d.accounts = append(d.accounts, r.book.Account(lapsed.Account))
		if isOfKey(lapsed.Scope) {
			d.addresses = append(d.addresses, lapsed.Account)
		}
	}
	book.PrefetchOrders(d.accounts)
	r.draft.PrefetchKeys(d.addresses)
	orders := make([]book.Handle, 0, envelopesAhead)
	for i, a := range d.accounts {
		if deadlines[i].Scope == book.DeadMan {
			continue // It goes by the IDs alone.
		}
		for h := range a.Before(unit.MaxID + 1) {
			orders = append(orders, h)
			break
		}
	}
	r.book.PrefetchEvidence(orders)
	return d.accounts
}

// prefetchBest looks over the first orders that a taker of so many lots would meet on one side. It writes nothing.
func (r *frame) prefetchBest(market unit.Market, side unit.Side, lots unit.Lots) {
	orders, owners := make([]book.Handle, 0, dropsAhead), make([]unit.Address, 0, dropsAhead)
	for h := range r.book.Orders(market, book.LadderOf(side)) {
		_, left := r.book.Offer(h)
		orders, lots = append(orders, h), lots-left
		if lots <= 0 || len(orders) == dropsAhead {
			break
		}
	}
	r.book.PrefetchEvidence(orders)
	for _, h := range orders {
		_, owner := r.book.Order(h)
		owners = append(owners, owner.Address())
	}
	r.draft.PrefetchAccounts(owners)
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
	book.PrefetchCancels(d.hints)
}

// prefetchDrops looks over orders that are about to be dropped.
func (r *frame) prefetchDrops(d *desk, drops []drop) {
	d.hints = d.hints[:0]
	for _, o := range drops {
		d.hints = append(d.hints, book.Hint{Account: o.trader.Account, ID: o.id})
	}
	book.PrefetchCancels(d.hints)
}

// prefetchPlacements is called before the pre-trade check of the first of some orders. Each of the orders
// that follow it comes one link nearer to being in the cache, and the checks between hide the wait.
func prefetchPlacements(placements []placement) {
	if len(placements) > 3*linkAhead {
		p := &placements[3*linkAhead]
		prefetch.Of(p.Envelope)
		prefetch.Of(p.trader)
	}
	if len(placements) > 2*linkAhead {
		p := &placements[2*linkAhead]
		prefetch.Of(&p.Actions[p.index])
		if before := &placements[2*linkAhead-1]; before.Envelope != p.Envelope {
			prefetch.Slice(p.Tree.Nodes())
			prefetch.Of(p.trader.Account)
			prefetch.Of(p.trader.funds)
		}
	}
	if len(placements) > linkAhead {
		p := &placements[linkAhead]
		p.trader.PrefetchTotal(p.order.Market)
		p.trader.funds.PrefetchAccount()
	}
	if len(placements) > 1 {
		placements[1].trader.funds.PrefetchPosition(placements[1].order.Market)
	}
}

// prefetchRoster is prefetchPlacements for the review of the first of some traders.
func prefetchRoster(traders []*trader) {
	if len(traders) > 4*linkAhead {
		t := traders[4*linkAhead]
		prefetch.Of(t.Account)
		prefetch.Of(t.funds)
	}
	if len(traders) > 2*linkAhead && traders[2*linkAhead].funds != nil {
		traders[2*linkAhead].funds.PrefetchAccount()
	}
	if len(traders) <= linkAhead {
		return
	}
	if t := traders[linkAhead]; t.mayBePoorer && t.funds != nil {
		t.PrefetchTotals()
		t.funds.PrefetchPositions()
	}
}

// prefetchPass looks over turns that a makers' pass is about to take. Few do more than arrive,
// but those start again from their placements, and would take most of the pass.
func (r *frame) prefetchPass(now pass, queue []queuedTurn) {
	placements := make([]*placement, 0, placementsAhead)
	for _, q := range queue {
		if d, t := r.turnOf(q); t.firstPass == now && r.needsItsPlacement(t) {
			placements = append(placements, &d.placements[t.placement])
			prefetch.Of(&d.placements[t.placement])
		}
	}
	for _, p := range placements {
		prefetch.Of(p.trader)
	}
	r.hints = r.hints[:0]
	for _, p := range placements {
		prefetch.Of(p.trader.funds)
		r.hints = append(r.hints, book.Hint{Account: p.trader.Account, ID: p.id})
	}
	book.PrefetchCancels(r.hints)
	for _, p := range placements {
		p.trader.funds.PrefetchAccount()
	}
	for _, p := range placements {
		p.trader.funds.PrefetchPosition(p.order.Market)
	}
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
	r.prefetchOwners(d, makers)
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
	book.PrefetchCancels(d.hints)
	r.draft.PrefetchFills(d.expected)
	clear(d.expected) // or the buffers would hold on to this block's draft
}
