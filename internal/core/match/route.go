package match

// An account's cancels, and the pre-trade checks of its orders, depend on no other account. So a desk sorts its
// envelopes by account, and goes through one account's from first to last while that account is in the cache.

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A posting is an envelope and its position in the block.
type posting struct {
	*envelope.Envelope
	position int
	// extendedBy is the ledger that gives its IOC orders their latest expiry, or nil if they keep their own. See noteRead.
	extendedBy *ledger.Draft
}

// A letter is a posting in a desk's inbox.
type letter struct {
	posting
	owner *trader // nil if the ledger has no such account
	hints uint32  // where the desk's hints for its cancels end, once readAhead has listed them
}

// sender is the trader for whom the envelope speaks, or nil if its signer may not. See frame.sender.
func (l *letter) sender() *trader {
	if l.owner == nil || !l.owner.funds.Heeds(&l.Seal) {
		return nil
	}
	return l.owner
}

// parties are an envelope's account and its signer.
type parties struct{ account, signer unit.Address }

// route deals the envelopes to their accounts' desks. It returns those that have an account
// action, in order. The envelopes are scattered in memory, so the
// crew shares the reading.
func (r *run) route(envelopes []*envelope.Envelope) (special []*envelope.Envelope) {
	const envelopesPerTask = 1024
	type stretch struct {
		special, late []*envelope.Envelope
		placements    int
		hasDelegates  bool
		switchSetters []*envelope.Envelope
	}
	stretches := make([]stretch, (len(envelopes)+envelopesPerTask-1)/envelopesPerTask)
	r.envelopes = envelopes
	r.routes, r.parties = grow.Resize(r.routes, len(envelopes)), grow.Resize(r.parties, len(envelopes))
	r.crew.Each(len(stretches), func(task int) {
		var found stretch
		first := task * envelopesPerTask
		for i, e := range envelopes[first:min(first+envelopesPerTask, len(envelopes))] {
			prefetchRouting(envelopes[first+i:])
			r.routes[first+i], r.parties[first+i] = uint8(shard.Of(e.Account)), parties{e.Account, e.Signer}
			found.hasDelegates = found.hasDelegates || e.Signer != e.Account
			placements, accountActions, switches := countActions(e)
			if switches > 0 {
				found.switchSetters = append(found.switchSetters, e)
			}
			found.placements += placements
			if e.Request != nil && e.Nonce < r.book.Horizon() {
				found.late = append(found.late, e)
			}
			if accountActions > 0 {
				found.special = append(found.special, e)
			}
		}
		stretches[task] = found
	})

	placements := 0
	for _, s := range stretches {
		special = append(special, s.special...)
		placements += s.placements
		r.accounts.hasDelegates = r.accounts.hasDelegates || s.hasDelegates
		r.ids.late = append(r.ids.late, s.late...)
		r.switches.setters = append(r.switches.setters, s.switchSetters...)
	}
	r.book.Reserve(placements)
	r.draft.ExpectTraders(len(envelopes) / 2)
	for position, i := range r.routes {
		r.desks[i].dealt = append(r.desks[i].dealt, keyed(0, position))
	}
	var loads [shard.Count]int
	for i := range loads {
		loads[i] = len(r.desks[i].dealt)
	}
	r.book.ExpectLoads(loads)
	return special
}

func countActions(e *envelope.Envelope) (placements, accountActions, switches int) {
	for i := range e.Actions {
		switch kind := e.Actions[i].Kind; {
		case kind == envelope.Place:
			placements++
		case kind.IsAccount():
			accountActions++
		case kind == envelope.CancelAfter:
			switches++
		}
	}
	return placements, accountActions, switches
}

// fillInbox lists the envelopes that were dealt to a desk by account, and each account's in the block's order.
func (r *frame) fillInbox(d *desk) {
	senderOf := func(k keyedIndex) *unit.Address { return &r.parties[k.index()].account }
	for i, k := range d.dealt {
		prefetch.Line(senderOf(d.dealt[min(i+accountsAhead, len(d.dealt)-1)]))
		prefetch.Line(&r.envelopes[k.index()])
		d.dealt[i] = keyed(leadOf(senderOf(k)), k.index())
	}
	d.sorter.sortByAddress(d.dealt, senderOf)
	d.inbox = grow.Resize(d.inbox, len(d.dealt))
	for first := 0; first < len(d.dealt); {
		first = r.fillSome(d, first)
	}
}

// fillSome fills the inbox from one place on, with the letters of a few accounts, and takes those up. It returns where it has stopped.
func (r *frame) fillSome(d *desk, first int) (end int) {
	var ends [accountsAhead]int
	d.addresses = d.addresses[:0]
	for end = first; end < len(d.dealt) && len(d.addresses) < accountsAhead; {
		account := r.parties[d.dealt[end].index()].account
		for end < len(d.dealt) && r.parties[d.dealt[end].index()].account == account {
			end++
		}
		ends[len(d.addresses)], d.addresses = end, append(d.addresses, account)
	}
	var known [accountsAhead]*book.Account
	for i, account := range d.addresses {
		known[i] = r.book.Known(account)
		prefetch.Of(known[i])
	}
	r.draft.PrefetchAccounts(d.addresses)
	for i, account := range d.addresses {
		owner := r.fundedTrader(account, known[i])
		if owner != nil {
			owner.hasHeadroom = owner.funds.Headroom() > 0
		}
		for ; first < ends[i]; first++ {
			position := d.dealt[first].index()
			d.inbox[first] = letter{posting: posting{Envelope: r.envelopes[position], position: position}, owner: owner}
		}
	}
	return end
}

// leadingRun is how many of the first letters pass a test.
func leadingRun(letters []letter, passes func(*letter) bool) (n int) {
	for n < len(letters) && passes(&letters[n]) {
		n++
	}
	return n
}
