package match

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// statements groups a result's outcomes by account, in one allocation, lists their terms
// in the same order, and empties the desks. The shards are ranges of addresses,
// so each desk writes and hashes its own stretch of the lists.
func (r *run) statements(result *Result) block.List {
	var accountsBefore, outcomesBefore [shard.Count + 1]int
	for i := range r.desks {
		d := &r.desks[i]
		accountsBefore[i+1], outcomesBefore[i+1] = accountsBefore[i]+d.reported, outcomesBefore[i]+d.outcomes
	}
	accounts, reports := accountsBefore[shard.Count], outcomesBefore[shard.Count]
	statements, hashes := slices.Grow([]block.Statement(nil), accounts)[:accounts], make([]unit.Hash, merkle.Size(accounts))
	var outcomes []block.Outcome
	var terms []Terms
	r.crew.Do(func() { outcomes = make([]block.Outcome, reports) }, func() { terms = make([]Terms, reports) })
	r.crew.Each(shard.Count, func(i int) {
		d := &r.desks[i]
		d.state(statements[accountsBefore[i]:], outcomes, terms, uint32(outcomesBefore[i]))
		encoded := r.encodedStatements[i][:0]
		for j := accountsBefore[i]; j < accountsBefore[i+1]; j++ {
			hashes[j] = merkle.LeafOf(&statements[j], &d.evidence)
			encoded = append(encoded, merkle.ItemIn(d.evidence)...)
		}
		r.encodedStatements[i] = encoded
		d.empty()
	})
	result.Statements, result.Terms = statements, terms
	result.EncodedStatements = joinList(accounts, r.encodedStatements[:])
	return block.ListOf(merkle.BuildIn(hashes, accounts, func(i int) unit.Hash { return hashes[i] }))
}

// state writes a desk's statements, and their outcomes and terms from first on.
func (d *desk) state(statements []block.Statement, outcomes []block.Outcome, terms []Terms, first uint32) {
	next := make([]uint32, len(d.roster)) // where each trader's next outcome goes
	for i, l := range d.listings() {
		end := first + l.outcomes
		statements[i] = block.Statement{Account: l.account, First: first, Outcomes: outcomes[first:end:end]}
		next[l.number], first = first, end
	}
	place := func(trader uint32) uint32 {
		next[trader]++
		return next[trader] - 1
	}
	// An approved order that came to rest made no report, to spare the goroutine that took the turns.
	// Their places are worked out first, so that the placements can be read in the order in which they lie.
	const didNotRest = math.MaxUint32
	places := slices.Repeat([]uint32{didNotRest}, len(d.placements))
	placed := uint32(0)
	placeRested := func(end uint32) {
		for ; placed < end; placed++ {
			places[d.rested[placed].placement] = place(d.rested[placed].trader)
		}
	}
	for i := range d.reports {
		p := &d.reports[i]
		placeRested(p.after)
		at := place(p.trader)
		outcomes[at], terms[at] = p.Outcome, p.terms
	}
	placeRested(uint32(len(d.rested)))
	for i, at := range places {
		if at != didNotRest {
			p := &d.placements[i]
			outcomes[at] = block.Outcome{ID: p.id, ClientID: p.order.ClientID, Envelope: p.source, Status: block.Resting}
			terms[at] = TermsOf(&p.order)
		}
	}
}

// A restedOrder is an approved order that has come to rest: its index among its desk's placements, and its trader's number.
type restedOrder struct{ placement, trader uint32 }

// A listing is what it takes to sort a trader, in one place.
type listing struct {
	lead             uint64 // the account's first bytes, which nearly always decide its place
	account          unit.Address
	number, outcomes uint32
}

// listings returns the desk's traders that have outcomes, by address.
func (d *desk) listings() []listing {
	listed := make([]listing, 0, d.reported)
	for _, t := range d.roster {
		if t.outcomes > 0 {
			account := t.Address()
			listed = append(listed, listing{binary.BigEndian.Uint64(account[:]), account, t.number, t.outcomes})
		}
	}
	slices.SortFunc(listed, func(x, y listing) int {
		if x.lead != y.lead {
			return cmp.Compare(x.lead, y.lead)
		}
		return bytes.Compare(x.account[:], y.account[:])
	})
	return listed
}
