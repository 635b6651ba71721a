package timing

import (
	"cmp"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// The legs of an order's way, each with the moment that ends it.
var legs = [][2]string{
	{"The lab is late", "it is sent"},
	{"To the validator", "it is admitted"},
	{"Waiting for a batch", "it is sealed"},
	{"Gossip", "the proposer has verified it"},
	{"Waiting for a cut", "the cut of its block"},
	{"Match", "the proposer has matched it"},
	{"Waiting for the block before", "it is proposed"},
	{"Words and proposal", "a quorum has prevoted"},
	{"Prevotes", "a quorum has precommitted"},
	{"Precommits", "the client's validator has a quorum's"},
	{"Commit", "that has stored the block"},
	{"Delivery and proof", "the client holds the fill"},
}

// A way is how long each leg took one order, and the least that it could have.
type way struct {
	*record.Crossing
	took, least []time.Duration
}

// A blockWay is the part of the way that all the orders of a block share.
type blockWay struct {
	times                             []time.Duration
	prevoted, precommitted, committed time.Duration // these are limits
}

func (r *run) blockWayOf(b *block) blockWay {
	q, least := r.quorum(), b.limit.passed
	return blockWay{
		times: []time.Duration{
			b.cut, b.at(milestone.Matched.Name, b.proposer), b.proposed(),
			nth(b.passed[milestone.Prevoted.Name], q), nth(b.passed[milestone.Precommitted.Name], q),
		},
		prevoted:     nth(least[milestone.Prevoted.Name], q),
		precommitted: nth(least[milestone.Precommitted.Name], q),
		committed:    rankKnown(least[milestone.Committed.Name], 0.5),
	}
}

// wayOf reports false if the traces lack the order.
func (r *run) wayOf(c *record.Crossing, b *block, shared blockWay) (way, bool) {
	passages := r.orders[orderKey{c.ID, c.AccountKey}]
	if len(passages) == 0 {
		return way{}, false
	}
	p := slices.MinFunc(passages, func(a, b passage) int { return cmp.Compare(a.sealed, b.sealed) })
	held, isTraced := r.batches[batchKey{b.proposer, p.validator, p.stamp}]
	if !isTraced { // It is the proposer's own, or came long before the cut.
		held = after(p.sealed, -r.oneWay(p.validator, b.proposer))
	}
	teller := int(c.ToldBy)
	times := slices.Concat([]time.Duration{c.Scheduled, c.Sent, p.admitted, p.sealed, held}, shared.times,
		[]time.Duration{b.at(milestone.Decided.Name, teller), b.at(milestone.Committed.Name, teller), c.Held})

	home := r.Network.RTT[r.Network.RegionOf[r.Population[c.Account-1].Validators[0]]]
	toClient := func(v int) time.Duration { return home[r.Network.RegionOf[v]] / 2 }
	committed := shared.committed
	if own := b.limit.passed[milestone.Committed.Name]; teller < len(own) && own[teller] != never {
		committed = own[teller]
	}
	return way{Crossing: c, took: gaps(inOrder(times)), least: []time.Duration{
		0, toClient(p.validator), 0, r.oneWay(p.validator, b.proposer), shared.committed / 2, b.limit.match, 0,
		shared.prevoted - b.limit.match, shared.precommitted - shared.prevoted, committed - shared.precommitted, 0, toClient(teller),
	}}, true
}

// waysIn returns the ways of the orders that were sent in a phase, quickest first, and the number that were not traced.
func (r *run) waysIn(phase workload.Phase) (ways []way, untraced int) {
	shared := map[*block]blockWay{}
	for i := range r.crossings {
		c := &r.crossings[i]
		if !holds(phase, c.Scheduled) {
			continue
		}
		untraced++
		b := r.blocks[c.Height]
		if b == nil {
			continue
		}
		if _, ok := shared[b]; !ok {
			shared[b] = r.blockWayOf(b)
		}
		if w, ok := r.wayOf(c, b, shared[b]); ok {
			ways = append(ways, w)
			untraced--
		}
	}
	slices.SortFunc(ways, func(a, b way) int { return cmp.Compare(a.Held-a.Scheduled, b.Held-b.Scheduled) })
	return ways, untraced
}

// meansOf is the mean time of each leg, and its mean limit.
func meansOf(ways []way) (took, least []time.Duration) {
	var tookRows, leastRows [][]time.Duration
	for _, w := range ways {
		tookRows, leastRows = append(tookRows, w.took), append(leastRows, w.least)
	}
	return means(tookRows), means(leastRows)
}

func (r *run) describeOrders(p *page, phase workload.Phase) {
	ways, untraced := r.waysIn(phase)
	n := len(ways)
	p.line("### A crossing order\n\n%d filled and were traced, and %d were not traced. Those that never filled are only in the report.", n, untraced)
	if n == 0 {
		return
	}
	tail := ways[n*99/100:]
	typical, typicalLimit := meansOf(ways[n*45/100 : n*55/100+1])
	slowest, slowestLimit := meansOf(tail)
	var rows [][]any
	for i, leg := range legs {
		rows = append(rows, []any{leg[0], leg[1], typical[i], typicalLimit[i], slowest[i], slowestLimit[i]})
	}
	rows = append(rows, []any{"**All**", "", sum(typical), sum(typicalLimit), sum(slowest), sum(slowestLimit)})
	p.table("Leg | Until | Typical | Limit | Slowest 1% | Limit", rows)

	tellers, seconds, worstLegs := map[int]int{}, map[int]int{}, map[string]int{}
	for _, w := range tail {
		tellers[int(w.ToldBy)]++
		seconds[int(w.Scheduled/time.Second)]++
		worstLegs[legs[mostBeyond(w.took, typical)][0]]++
	}
	p.line("Typical is the mean of the middle tenth. The p99 is %s. The slowest 1%% lost most in: %s. They heard from validators %s, and were sent in seconds %s.",
		ms(tail[0].Held-tail[0].Scheduled), commonest(worstLegs, 4), commonest(tellers, 3), commonest(seconds, 3))
}

// mostBeyond is the index of the time that exceeds its usual value by most.
func mostBeyond(times, usual []time.Duration) (worst int) {
	for i := range times {
		if times[i]-usual[i] > times[worst]-usual[worst] {
			worst = i
		}
	}
	return worst
}
