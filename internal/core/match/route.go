package match

// An account's cancels, and the pre-trade checks of its orders, depend on no other account. So a desk sorts its
// envelopes by account, and goes through one account's from first to last while that account is in the cache.

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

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

// leadOf is the first bits of an address that its shard leaves open. They nearly always decide its place there.
func leadOf(account *unit.Address) uint32 {
	return uint32(binary.BigEndian.Uint64(account[:]) * shard.Count >> 32)
}

// route deals the envelopes to their accounts' desks. It returns those that have an account
// action or a signer other than their account, in order. The envelopes are scattered in memory, so the
// crew shares the reading.
func (r *run) route(envelopes []*envelope.Envelope) (special []*envelope.Envelope) {
	const envelopesPerTask = 1024
	type stretch struct {
		special, late []*envelope.Envelope
		placements    int
		switchSetters []*envelope.Envelope
	}
	stretches := make([]stretch, (len(envelopes)+envelopesPerTask-1)/envelopesPerTask)
	r.envelopes = envelopes
	r.routes, r.leads = grow.Resize(r.routes, len(envelopes)), grow.Resize(r.leads, len(envelopes))
	r.crew.Each(len(stretches), func(task int) {
		var found stretch
		first := task * envelopesPerTask
		for i, e := range envelopes[first:min(first+envelopesPerTask, len(envelopes))] {
			prefetchRouting(envelopes[first+i:])
			r.routes[first+i], r.leads[first+i] = uint8(shard.Of(e.Account)), leadOf(&e.Account)
			placements, accountActions, switches := countActions(e)
			if switches > 0 {
				found.switchSetters = append(found.switchSetters, e)
			}
			found.placements += placements
			if e.Request != nil && e.Nonce < r.book.Horizon() {
				found.late = append(found.late, e)
			}
			if accountActions > 0 || e.Signer != e.Account {
				found.special = append(found.special, e)
			}
		}
		stretches[task] = found
	})

	placements := 0
	for _, s := range stretches {
		special = append(special, s.special...)
		placements += s.placements
		r.ids.late = append(r.ids.late, s.late...)
		r.switches.setters = append(r.switches.setters, s.switchSetters...)
	}
	r.book.Reserve(placements)
	r.draft.ExpectTraders(len(envelopes) / 2)
	for position, i := range r.routes {
		r.desks[i].dealt = append(r.desks[i].dealt, keyed(r.leads[position], position))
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
	d.sorter.sort(d.dealt)
	d.inbox = grow.Resize(d.inbox, len(d.dealt))
	for i, k := range d.dealt {
		d.inbox[i] = letter{posting: posting{Envelope: r.envelopes[k.index()], position: k.index()}}
	}
	var ofAccounts [accountsAhead][]letter
	some := ofAccounts[:0]
	for letters := range d.byAccount() {
		if some = append(some, letters); len(some) == cap(some) {
			r.findOwners(d, some)
			some = some[:0]
		}
	}
	r.findOwners(d, some)
}

// byAccount finishes the sorting of the inbox, which is in order of leads, and yields each account's letters.
func (d *desk) byAccount() iter.Seq[[]letter] {
	return func(yield func([]letter) bool) {
		for first, end := 0, 0; first < len(d.inbox); first = end {
			isMixed := false
			for ; end < len(d.inbox) && d.dealt[end].key() == d.dealt[first].key(); end++ {
				prefetch.Line(&d.inbox[min(end+accountsAhead, len(d.inbox)-1)].Account)
				isMixed = isMixed || d.inbox[end].Account != d.inbox[first].Account
			}
			letters := d.inbox[first:end]
			if isMixed {
				slices.SortStableFunc(letters, func(x, y letter) int { return bytes.Compare(x.Account[:], y.Account[:]) })
			}
			for len(letters) > 0 {
				n := len(letters)
				if isMixed {
					n = leadingRun(letters, func(l *letter) bool { return l.Account == letters[0].Account })
				}
				if !yield(letters[:n]) {
					return
				}
				letters = letters[n:]
			}
		}
	}
}

// leadingRun is how many of the first letters pass a test.
func leadingRun(letters []letter, passes func(*letter) bool) (n int) {
	for n < len(letters) && passes(&letters[n]) {
		n++
	}
	return n
}

// findOwners takes up some accounts, given the letters of each.
func (r *frame) findOwners(d *desk, ofAccounts [][]letter) {
	d.addresses = d.addresses[:0]
	for _, letters := range ofAccounts {
		d.addresses = append(d.addresses, letters[0].Account)
	}
	r.prefetchAccounts(d.addresses)
	for _, letters := range ofAccounts {
		owner := r.fundedTrader(letters[0].Account)
		if owner != nil {
			owner.hasHeadroom = owner.funds.Headroom() > 0
		}
		for i := range letters {
			letters[i].owner = owner
		}
	}
}
