package match

// An account's cancels, and the pre-trade checks of its orders, depend on no other account. So a desk sorts its
// envelopes by account, and goes through one account's from first to last while that account is in the cache.

import (
	"iter"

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

// A dealtEnvelope is an envelope on its way to a desk, with what it takes to sort it there.
type dealtEnvelope struct {
	*envelope.Envelope
	account, signer unit.Address
	position        uint32
}

// envelopesPerStretch is how many neighbouring envelopes one task routes.
const envelopesPerStretch = 1024

// A stretch is what such a task has found.
type stretch struct {
	ends                   [shard.Count]int // of each desk's envelopes, in the stretch's part of buffers.dealt
	special, late, setters []*envelope.Envelope
	placements             int
	hasDelegates           bool
}

// route deals the envelopes to their accounts' desks. It returns those that have an account
// action, in order. The envelopes are scattered in memory, so the crew shares the reading.
func (r *run) route(envelopes []*envelope.Envelope) (special []*envelope.Envelope) {
	r.envelopes = envelopes
	r.stretches = make([]stretch, (len(envelopes)+envelopesPerStretch-1)/envelopesPerStretch)
	r.dealt = grow.Resize(r.dealt, len(envelopes))
	r.crew.Each(len(r.stretches), func(i int) { r.stretches[i] = r.routeStretch(i * envelopesPerStretch) })

	placements := 0
	var loads [shard.Count]int
	for i := range r.stretches {
		s := &r.stretches[i]
		special = append(special, s.special...)
		placements += s.placements
		r.accounts.hasDelegates = r.accounts.hasDelegates || s.hasDelegates
		r.ids.late = append(r.ids.late, s.late...)
		r.switches.setters = append(r.switches.setters, s.setters...)
		for desk := range loads {
			first, end := r.dealtTo(desk, i)
			loads[desk] += end - first
		}
	}
	r.book.Reserve(placements)
	r.draft.ExpectTraders(len(envelopes) / 2)
	r.book.ExpectLoads(loads)
	return special
}

// routeStretch sorts the envelopes from one position on by desk.
func (r *frame) routeStretch(first int) (found stretch) {
	envelopes := r.envelopes[first:min(first+envelopesPerStretch, len(r.envelopes))]
	for i, e := range envelopes {
		prefetchRouting(envelopes, i)
		found.ends[shard.Of(e.Account)]++
		found.hasDelegates = found.hasDelegates || !e.Signer.Is(&e.Account)
		placements, accountActions, switches := countActions(e)
		found.placements += placements
		if switches > 0 {
			found.setters = append(found.setters, e)
		}
		if e.Request != nil && e.Nonce < r.book.Horizon() {
			found.late = append(found.late, e)
		}
		if accountActions > 0 {
			found.special = append(found.special, e)
		}
	}
	next := first
	for desk, count := range found.ends {
		found.ends[desk], next = next, next+count
	}
	for i, e := range envelopes {
		end := &found.ends[shard.Of(e.Account)]
		to := &r.dealt[*end]
		to.Envelope, to.account, to.signer, to.position = e, e.Account, e.Signer, uint32(first+i)
		*end++
	}
	return found
}

// dealtTo says where in dealt a desk's envelopes of one stretch are.
func (r *frame) dealtTo(desk, stretch int) (first, end int) {
	ends := &r.stretches[stretch].ends
	if desk == 0 {
		return stretch * envelopesPerStretch, ends[0]
	}
	return ends[desk-1], ends[desk]
}

// dealtAt yields the places in dealt of a desk's envelopes, in the block's order.
func (r *frame) dealtAt(desk int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for stretch := range r.stretches {
			first, end := r.dealtTo(desk, min(stretch+1, len(r.stretches)-1))
			prefetch.Slice(r.dealt[first:end])
			for i, end := r.dealtTo(desk, stretch); i < end; i++ {
				if !yield(i) {
					return
				}
			}
		}
	}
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
	for i := range r.dealtAt(d.shard) {
		d.bySender = append(d.bySender, keyed(leadOf(&r.dealt[i].account), i))
	}
	d.sorter.sortByAddress(d.bySender, func(k keyedIndex) *unit.Address { return &r.dealt[k.index()].account })
	d.inbox = grow.Resize(d.inbox, len(d.bySender))
	for first := 0; first < len(d.bySender); {
		first = r.fillSome(d, first)
	}
}

// fillSome fills the inbox from one place on, with the letters of a few accounts, and takes those up. It returns where it has stopped.
func (r *frame) fillSome(d *desk, first int) (end int) {
	var ends [accountsAhead]int
	d.addresses = d.addresses[:0]
	for end = first; end < len(d.bySender) && len(d.addresses) < accountsAhead; {
		account := &r.dealt[d.bySender[end].index()].account
		for end < len(d.bySender) && r.dealt[d.bySender[end].index()].account.Is(account) {
			end++
		}
		ends[len(d.addresses)], d.addresses = end, append(d.addresses, *account)
	}
	d.accounts = r.book.AppendKnown(d.accounts[:0], d.addresses)
	r.draft.PrefetchAccounts(d.addresses)
	for i, account := range d.addresses {
		owner := r.fundedTrader(account, d.accounts[i])
		if owner != nil {
			owner.hasHeadroom = owner.funds.Headroom() > 0
		}
		for ; first < ends[i]; first++ {
			dealt, l := &r.dealt[d.bySender[first].index()], &d.inbox[first]
			l.Envelope, l.position, l.extendedBy, l.owner = dealt.Envelope, int(dealt.position), nil, owner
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
