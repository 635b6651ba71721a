package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// A posting is an envelope and its position in the block.
type posting struct {
	*envelope.Envelope
	position int
	// extendedBy is the ledger that gives its IOC orders their latest expiry, or nil if they keep their own. See noteRead.
	extendedBy *ledger.Draft
}

// route puts each envelope in the inbox of its account's desk. It returns those that have an account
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
	r.routes = slices.Grow(r.routes[:0], len(envelopes))[:len(envelopes)]
	r.crew.Each(len(stretches), func(task int) {
		var found stretch
		first := task * envelopesPerTask
		for i, e := range envelopes[first:min(first+envelopesPerTask, len(envelopes))] {
			prefetchRouting(envelopes[first+i:])
			r.routes[first+i] = uint8(shard.Of(e.Account))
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
		r.desks[i].inbox = grow.Append(r.desks[i].inbox, posting{Envelope: envelopes[position], position: position})
	}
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
