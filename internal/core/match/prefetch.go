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
	accountsAhead   = 32
	placementsAhead = 48
	dropsAhead      = 64
	passAhead       = 1024
	linkAhead       = 2

	// warmPlacements is how many of one account's are still in the cache after its cancels.
	warmPlacements = 512
)

// prefetchRouting is called before the i-th of some envelopes is routed, and prepares for later ones.
func prefetchRouting(envelopes []*envelope.Envelope, i int) {
	if i%envelopesAhead != 0 {
		return
	}
	batch := func(n int) []*envelope.Envelope {
		return envelopes[min(i+n*envelopesAhead, len(envelopes)):min(i+(n+1)*envelopesAhead, len(envelopes))]
	}
	for _, e := range batch(2) {
		prefetch.Line(e)
		prefetch.Line(&e.Nonce)
		prefetch.Line(&e.Actions)
	}
	for _, e := range batch(1) {
		prefetch.Slice(e.Actions)
	}
}

// The letters of an inbox come into the cache in stages, each of which follows the references that the one before has
// fetched. A stage takes lettersAhead at a time: hints that come close together also overlap their misses in the page tables.
const (
	lettersAhead = 16
	stages       = 7
)

// beginReading prepares for the first letters of the inbox.
func (r *frame) beginReading(d *desk) {
	for i := -stages * lettersAhead; i < 0; i += lettersAhead {
		r.advanceStages(d, i)
	}
}

// readAhead is called before the i-th letter of the inbox is read.
func (r *frame) readAhead(d *desk, i int) {
	if i%lettersAhead == 0 {
		r.advanceStages(d, i)
	}
	d.nextHints = d.hintsOf(i)
}

// advanceStages brings the letters that follow the first-th a stage nearer. The last stage is for those that are about to be read.
func (r *frame) advanceStages(d *desk, first int) {
	stage := func(n int) (from, to int) {
		return max(first+(stages-1-n)*lettersAhead, 0), min(first+(stages-n)*lettersAhead, len(d.inbox))
	}
	for i, end := stage(0); i < end; i++ {
		if d.isFirstOfOwner(i) {
			prefetch.Of(d.inbox[i].owner)
		}
	}
	for i, end := stage(1); i < end; i++ {
		l := &d.inbox[i]
		if prefetch.Of(l.Envelope); d.isFirstOfOwner(i) {
			prefetch.Of(l.owner.Account)
			prefetch.Of(l.owner.funds)
		}
	}
	for i, end := stage(2); i < end; i++ {
		l := &d.inbox[i]
		if prefetch.Slice(l.Actions); d.isFirstOfOwner(i) {
			rest := d.inbox[i:min(i+2*lettersAhead, len(d.inbox))]
			l.owner.PrefetchIDs(leadingRun(rest, func(next *letter) bool { return next.owner == l.owner }))
			l.owner.PrefetchNames()
			l.owner.funds.PrefetchAccount()
		}
	}
	for i, end := stage(3); i < end; i++ {
		if l := &d.inbox[i]; l.hasNames() {
			for j := range l.Actions {
				l.owner.PrefetchName(l.Actions[j].Order.ClientID)
			}
		}
	}
	hinted := len(d.cancelHints)
	for i, end := stage(4); i < end; i++ {
		d.listHints(&d.inbox[i])
	}
	book.PrefetchEntries(d.cancelHints[hinted:])
	for i, end := stage(5); i < end; i++ {
		hints := d.hintsOf(i)
		for j := range hints {
			if market, isOpen := hints[j].PrefetchOrder(); isOpen {
				d.inbox[i].owner.prefetchPosition(market)
			}
		}
	}
	for i, end := stage(6); i < end; i++ {
		for j := 0; d.inbox[i].hasNames() && j < len(d.hintsOf(i)); j++ {
			r.book.PrefetchClientID(&d.hintsOf(i)[j])
		}
	}
}

func (l *letter) hasNames() bool { return l.owner != nil && l.owner.HasNames() }

func (d *desk) isFirstOfOwner(i int) bool {
	return d.inbox[i].owner != nil && (i == 0 || d.inbox[i-1].owner != d.inbox[i].owner)
}

// prefetchPosition passes over a trader with headroom, whose positions will hardly be read.
func (t *trader) prefetchPosition(market unit.Market) {
	if !t.hasHeadroom {
		t.funds.PrefetchPosition(market)
	}
}

// listHints makes a hint for each order that a letter cancels, and prepares for its placements.
func (d *desk) listHints(l *letter) {
	places := false
	for i := 0; l.owner != nil && i < len(l.Actions); i++ {
		a := &l.Actions[i]
		switch {
		case a.Kind == envelope.Cancel || a.Order.Replaces != 0:
			d.cancelHints = append(d.cancelHints, book.Hint{Account: l.owner.Account, ID: a.Target + a.Order.Replaces})
		case a.Kind == envelope.CancelByClientID:
			d.cancelHints = append(d.cancelHints, l.owner.HintByName(a.Order.ClientID))
		}
		if a.Kind == envelope.Place {
			places = true
			l.owner.PrefetchTotal(a.Order.Market)
			l.owner.prefetchPosition(a.Order.Market)
		}
	}
	if places {
		prefetch.Slice(l.Tree.Nodes())
	}
	l.hints = uint32(len(d.cancelHints))
}

func (d *desk) hintsOf(i int) []book.Hint {
	if i == 0 {
		return d.cancelHints[:d.inbox[0].hints]
	}
	return d.cancelHints[d.inbox[i-1].hints:d.inbox[i].hints]
}

// useHint spares the search for an order, if it is the next that the present letter cancels. A cancel by client ID has no target.
func (d *desk) useHint(target unit.ID) {
	if len(d.nextHints) > 0 && (d.nextHints[0].ID == target || target == 0) {
		d.nextHints[0].Use()
		d.nextHints = d.nextHints[1:]
	}
}

// prefetchOwners looks over the owners of some of a desk's resting orders, which the block may be about to take up.
func (r *frame) prefetchOwners(d *desk, orders []book.Handle) {
	r.book.PrefetchOwners(orders)
	d.addresses = d.addresses[:0]
	for _, h := range orders {
		if _, owner := r.book.Order(h); owner.Visit.Block != r.visit {
			d.addresses = append(d.addresses, owner.Address())
		}
	}
	r.draft.PrefetchAccounts(d.addresses)
}

// fetchLapsed returns the accounts of some of a desk's deadlines, and looks over their keys and first orders. The list lasts until the next call.
func (r *frame) fetchLapsed(d *desk, deadlines []book.Deadline) []*book.Account {
	d.addresses = d.addresses[:0]
	for _, lapsed := range deadlines {
		d.addresses = append(d.addresses, lapsed.Account)
	}
	d.accounts, d.addresses = r.book.AppendKnown(d.accounts[:0], d.addresses), d.addresses[:0]
	for i, lapsed := range deadlines {
		if d.accounts[i] == nil {
			d.accounts[i] = r.book.Account(lapsed.Account)
		}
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

// prefetchDrops looks over orders that are about to be dropped, and leaves a hint for each in d.hints.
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
		placements[1].trader.prefetchPosition(placements[1].order.Market)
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
		if t.funds.Headroom() == 0 {
			t.funds.PrefetchPositions()
		}
	}
}

// prefetchKeys is prefetchRoster for watching their keys.
func prefetchKeys(traders []*trader) {
	if len(traders) > 4*linkAhead {
		prefetch.Line(traders[4*linkAhead].Account)
		prefetch.Line(traders[4*linkAhead].funds)
	}
	if len(traders) > 2*linkAhead && traders[2*linkAhead].funds != nil {
		traders[2*linkAhead].funds.PrefetchAccount()
	}
}

// prefetchPass looks over some turns that a makers' pass is about to take. Few do more than arrive, but those would take most of the pass.
func (r *frame) prefetchPass(turns []turn) {
	unapproved, crossing := make([]*placement, 0, placementsAhead), make([]book.Handle, 0, placementsAhead)
	for i := range turns {
		switch t := &turns[i]; {
		case !t.approved() && t.firstPass != takersPass:
			unapproved = append(unapproved, r.placementOf(t))
			prefetch.Of(r.placementOf(t))
		case t.firstPass == postOnlyPass && !t.mayWait && r.needsItsPlacement(t):
			crossing = append(crossing, t.staged.Handle)
		}
	}
	r.prefetchCrossing(crossing)
	r.prefetchUnapproved(unapproved)
}

// prefetchCrossing looks over post-only orders that are about to be dropped.
func (r *frame) prefetchCrossing(orders []book.Handle) {
	r.book.PrefetchOwners(orders)
	for _, h := range orders {
		o, owner := r.book.Order(h)
		owner.PrefetchTotal(o.Market)
	}
}

// prefetchUnapproved looks over orders that are about to be checked, and most of them to rest.
func (r *frame) prefetchUnapproved(placements []*placement) {
	for _, p := range placements {
		prefetch.Of(p.trader)
		prefetch.Of(p.Envelope)
	}
	for _, p := range placements {
		prefetch.Of(p.trader.funds)
		prefetch.Of(p.trader.Account)
		prefetch.Of(&p.Actions[p.index])
		prefetch.Slice(p.Tree.Nodes()[:min(len(p.Tree.Nodes()), 16)])
	}
	for _, p := range placements {
		p.trader.PrefetchTotal(p.order.Market)
		p.trader.PrefetchIDs(0)
		p.trader.prefetchPosition(p.order.Market)
	}
}

// prefetchNew looks over some placements that the forecast is about to fetch.
func (r *frame) prefetchNew(d *desk, placements []*placement) {
	for _, p := range placements {
		prefetch.Of(p)
	}
	for _, p := range placements {
		prefetch.Of(p.Envelope)
		prefetch.Of(p.trader)
	}
	d.expected = d.expected[:0]
	for _, p := range placements {
		prefetch.Of(&p.Actions[p.index])
		prefetch.Of(p.trader.Account)
		prefetch.Slice(p.Tree.Nodes()[:min(len(p.Tree.Nodes()), 16)])
		d.expected = append(d.expected, ledger.Expected{Trader: p.trader.funds, ID: p.id})
	}
	r.prefetchExpected(d)
}

// prefetchResting looks over resting orders that the forecast is about to fetch.
func (r *frame) prefetchResting(d *desk, makers []book.Handle) {
	r.book.PrefetchEvidence(makers)
	r.prefetchOwners(d, makers)
	d.expected = d.expected[:0]
	for _, h := range makers {
		o, owner := r.book.Order(h)
		if funds := r.funds(r.traderOf(owner)); funds != nil {
			d.expected = append(d.expected, ledger.Expected{Trader: funds, ID: o.ID})
		}
	}
	r.prefetchExpected(d)
}

// prefetchExpected looks over the orders that a desk has just listed for the ledger.
func (r *frame) prefetchExpected(d *desk) {
	r.draft.PrefetchFills(d.expected)
	clear(d.expected) // or the buffers would hold on to this block's draft
}
