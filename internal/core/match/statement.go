package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// statements groups a result's outcomes by account, lists their terms in the same order, and empties the desks. It returns room
// for the statements' tree, with its leaves. The shards are ranges of addresses, so each desk writes, encodes and hashes its own stretch of the lists.
func (r *run) statements(result *Result) (hashes []unit.Hash) {
	var accountsBefore, outcomesBefore [shard.Count + 1]int
	for i := range r.desks {
		d := &r.desks[i]
		accountsBefore[i+1], outcomesBefore[i+1] = accountsBefore[i]+d.reported, outcomesBefore[i]+d.outcomes
	}
	accounts := accountsBefore[shard.Count]
	statements, terms := slices.Grow([]block.Statement(nil), accounts)[:accounts], make([]Terms, outcomesBefore[shard.Count])
	hasFences := r.draft.Protocol() >= genesis.Protocol5
	var stretches [shard.Count][]block.Statement
	r.crew.Each(shard.Count, func(task int) {
		i := r.book.Busiest(task)
		d, its := &r.desks[i], statements[accountsBefore[i]:accountsBefore[i+1]]
		d.state(its, terms[outcomesBefore[i]:outcomesBefore[i+1]], uint32(outcomesBefore[i]))
		if hasFences { // A fence differs only in its last bytes, and so is in the same shard.
			its = block.Fenced(its)
		}
		e := &r.encodings[i]
		stretches[i], e.leaves = its, slices.Grow(e.leaves[:0], len(its))[:len(its)]
		e.encode(its, terms, e.leaves)
		d.empty()
	})
	listed := 0
	for _, its := range stretches {
		listed += len(its)
	}
	if listed > accounts {
		statements = slices.Concat(stretches[:]...)
	}
	hashes = make([]unit.Hash, 0, merkle.Size(listed))
	for i := range r.encodings {
		hashes = append(hashes, r.encodings[i].leaves...)
	}
	result.Statements, result.Terms = statements, terms
	return hashes[:cap(hashes)]
}

// state writes a desk's statements, and the terms of their outcomes. The first of those has that sequence.
func (d *desk) state(statements []block.Statement, terms []Terms, first uint32) {
	outcomes := make([]block.Outcome, len(terms))
	next := make([]uint32, len(d.roster)) // where each trader's next outcome goes
	var start uint32
	for i, k := range d.listings() {
		t := d.roster[k.index()]
		end := start + t.outcomes
		statements[i] = block.Statement{Account: t.Address(), First: first + start, Outcomes: outcomes[start:end:end]}
		next[t.number], start = start, end
	}
	place := func(trader uint32) uint32 {
		next[trader]++
		return next[trader] - 1
	}
	// An approved order that only came to rest, or would have crossed, made no report, to spare the goroutine that took the turns.
	// Their places are worked out first, so that the placements can be read in the order in which they lie.
	type fate struct {
		at                  uint32
		isKnown, wouldCross bool
	}
	fates := make([]fate, len(d.placements))
	placed := uint32(0)
	placeRested := func(end uint32) {
		for ; placed < end; placed++ {
			o := &d.rested[placed]
			fates[o.placement] = fate{place(o.trader), true, o.wouldCross}
		}
	}
	for i := range d.reports {
		p := &d.reports[i]
		placeRested(p.after)
		at := place(p.trader)
		outcomes[at], terms[at] = p.Outcome, p.terms
	}
	placeRested(uint32(len(d.rested)))
	for i, f := range fates {
		if !f.isKnown {
			continue
		}
		p, out := &d.placements[i], &outcomes[f.at]
		out.ID, out.ClientID, out.Envelope, out.Status = p.id, p.order.ClientID, p.source, block.Resting
		if terms[f.at].set(&p.order); f.wouldCross {
			out.Status, out.Reason = block.Dropped, refusal.WouldCross
		}
	}
}

// A restedOrder is an approved order that has had its turn: its index among its desk's placements, and its trader's number.
type restedOrder struct {
	placement, trader uint32
	wouldCross        bool // so it has been dropped after all
}

// listings returns the numbers of the desk's traders that have outcomes, by address.
func (d *desk) listings() []keyedIndex {
	listed := make([]keyedIndex, 0, d.reported)
	for i, t := range d.roster {
		prefetch.Line(d.roster[min(i+accountsAhead/2, len(d.roster)-1)].Account)
		if t.outcomes > 0 {
			listed = append(listed, keyed(leadOf(new(t.Address())), i))
		}
	}
	d.sorter.sortByAddress(listed, func(k keyedIndex) *unit.Address { return new(d.roster[k.index()].Address()) })
	return listed
}
