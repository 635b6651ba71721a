package ledger

// This file ranks the positions against which others are closed by force.
//
// The parent's accounts are scored once for a block, side by side, and if possible while it trades. Those that the block has
// changed are scored again when they are needed. Only the first in rank are put in order, since most are never reached.

import (
	"iter"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A holder is a position that can take another off its owner's hands.
type holder struct {
	score      wide.Int
	lots       unit.Lots // when it was ranked
	address    unit.Address
	queue      queueID
	isolated   bool
	isRescored bool // as the block has changed the account, and not as the parent had it
}

func highestScoreFirst(a, b *holder) int {
	switch {
	case a.score == b.score:
		return compareAddresses(a.address, b.address)
	case b.score.Less(a.score):
		return -1
	}
	return 1
}

// A queueID names a market, and the side on which the due position closes.
type queueID uint16

func queueFor(m unit.Market, closing unit.Side) queueID { return queueID(2*m) + queueID(closing) }

func (id queueID) market() unit.Market { return unit.Market(id / 2) }

// A queue is the holders of one side of a market, in the order of their rank.
type queue struct {
	wanted unit.Lots      // about how many will be closed against it
	front  []counterparty // the first, in order
	rest   ranking[holder]
}

// A counterparty is a holder that is likely to be reached.
type counterparty struct {
	holder
	trader *Trader // nil until takeUpFronts or first
}

// queues are by queueID. Longs equal shorts, so none runs out.
type queues []queue

func newQueues(markets int) queues { return make(queues, 2*markets) }

// first is valid until the queue changes.
func (q *queue) first(d *Draft) *counterparty {
	for len(q.front) == 0 {
		q.advance(d)
	}
	first := &q.front[0]
	if first.trader == nil {
		first.trader = d.Trader(first.address)
	}
	return first
}

func (q *queue) dropFirst() {
	if q.front = q.front[1:]; len(q.front) > 1 {
		prefetch.Of(q.front[1].trader)
	}
}

// advance moves one holder to the end of the front, unless its score is out of date. It returns the lots that this adds.
func (q *queue) advance(d *Draft) unit.Lots {
	next := *q.rest.first()
	q.rest.dropFirst()
	if len(d.edited) > 0 && !next.isRescored {
		if t := d.knownTrader(&next.address); t != nil && t.isRescored {
			return 0
		}
	}
	q.front = grow.Append(q.front, counterparty{holder: next})
	return next.lots
}

// wantedSides says, by queueID, which holders to rank.
type wantedSides []bool

// rankHolders fills the queues of which some lots are wanted, from the accounts as they now stand.
func (d *Draft) rankHolders(qs queues) {
	wanted := make(wantedSides, len(qs))
	for id := range qs {
		wanted[id] = qs[id].wanted > 0
	}
	ofParent := d.parentsHolders.including(wanted, d)
	var changed []iter.Seq2[unit.Address, *Account]
	for some := range slices.Chunk(d.edited, itemsPerHelper) {
		changed = append(changed, func(yield func(unit.Address, *Account) bool) {
			for i, t := range some {
				prefetchTraders(some[i:], itself)
				t.isRescored = true
				yield(t.address, t.account())
			}
		})
	}
	rescored := d.scoreParts(changed, wanted)
	scanCrew.Each(len(qs), func(id int) {
		q := &qs[id]
		if !wanted[id] {
			return
		}
		q.rest = ranking[holder]{highestScoreFirst, append(make([]holder, 0, len(ofParent[id])+len(rescored[id])), ofParent[id]...)}
		for _, h := range rescored[id] {
			h.isRescored = true
			q.rest.add(h)
		}
		for q.wanted > 0 && len(q.rest.items) > 0 {
			q.wanted -= q.advance(d)
		}
		q.wanted = 0
	})
}

// parentsHolders are those of a block's parent, at the block's prices. A Draft shares them with its shadow.
// They are safe for concurrent use.
type parentsHolders struct {
	mu    sync.Mutex
	heaps [][]holder // by queueID: the items of a ranking, or nil
}

// including returns heaps that are whole at least where they are wanted. The caller may only read those.
// It reads only the parent and the marks, so any goroutine may call it.
func (p *parentsHolders) including(wanted wantedSides, d *Draft) [][]holder {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.heaps == nil {
		p.heaps = make([][]holder, len(wanted))
	}
	missing := make(wantedSides, len(wanted))
	for id := range wanted {
		missing[id] = wanted[id] && p.heaps[id] == nil
	}
	if !slices.Contains(missing, true) {
		return p.heaps
	}
	var parts []iter.Seq2[unit.Address, *Account]
	for _, part := range d.parent.directory.parts() {
		parts = append(parts, byAddress(readChosen(part.pages, missing.chooser())))
	}
	scored := d.scoreParts(parts, missing)
	scanCrew.Each(len(missing), func(id int) {
		if missing[id] {
			p.heaps[id] = scored[id]
			(&ranking[holder]{highestScoreFirst, scored[id]}).order()
		}
	})
	return p.heaps
}

// rankAhead scores the parent's holders for the pools that may be deleveraged in this block. It changes nothing but speed.
func (d *Draft) rankAhead() { d.parentsHolders.including(d.rating().likely, d) }

// scoreParts reads some parts of the accounts side by side. It lists their wanted holders by queueID, in no order.
func (h *head) scoreParts(parts []iter.Seq2[unit.Address, *Account], wanted wantedSides) [][]holder {
	scored := make([][]holder, len(parts))
	places := make([][]int32, len(parts)) // by part and queue: at first how many it has, and then where they go
	scanCrew.Each(len(parts), func(i int) {
		scored[i], places[i] = h.scoreHolders(parts[i], wanted), make([]int32, len(wanted))
		for j := range scored[i] {
			places[i][scored[i][j].queue]++
		}
	})
	byQueue := make([][]holder, len(wanted))
	crew := min(scanCrew, shard.Crew(len(parts)))
	crew.Each(len(wanted), func(id int) {
		if wanted[id] {
			var total int32
			for _, of := range places {
				of[id], total = total, total+of[id]
			}
			byQueue[id] = make([]holder, total)
		}
	})
	crew.Each(len(parts), func(i int) {
		for _, found := range scored[i] {
			byQueue[found.queue][places[i][found.queue]] = found
			places[i][found.queue]++
		}
	})
	return byQueue
}

// queueOfHolder is the one that an open position is ranked in.
func queueOfHolder(m unit.Market, size unit.Lots) queueID {
	if size > 0 {
		return queueFor(m, unit.Buy)
	}
	return queueFor(m, unit.Sell)
}

// holdersOf chooses the accounts that may be in the wanted queues.
type holdersOf struct{ longs, shorts traits }

func (wanted wantedSides) chooser() (of holdersOf) {
	for m := range unit.Market(len(wanted) / 2) {
		if wanted[queueOfHolder(m, 1)] {
			of.longs |= holds(m)
		}
		if wanted[queueOfHolder(m, -1)] {
			of.shorts |= holds(m)
		}
	}
	return of
}

func (of holdersOf) prefetch(p *accountPage) { byTraits(of.longs | of.shorts).prefetch(p) }

func (of holdersOf) choose(p *accountPage) slots {
	return p.hasLong&p.having(of.longs) | p.hasShort&p.having(of.shorts)
}

// scoreHolders lists the wanted positions of some accounts.
func (h *head) scoreHolders(accounts iter.Seq2[unit.Address, *Account], wanted wantedSides) (scored []holder) {
	for address, a := range accounts {
		var equity, notional wide.Int
		isValued := false
		for i := range a.positions {
			p := &a.positions[i]
			if p.Size == 0 || !wanted[queueOfHolder(p.Market, p.Size)] {
				continue
			}
			if !isValued {
				equity, notional = h.crossLeverage(a)
				isValued = true
			}
			rank := score(p, &h.markets[p.Market].mark, equity, notional)
			scored = grow.Append(scored, holder{score: rank, lots: p.Lots(), address: address, queue: queueOfHolder(p.Market, p.Size), isolated: p.Isolated})
		}
	}
	return scored
}

// crossLeverage is the equity of a's cross pool, and the value of its positions.
func (h *head) crossLeverage(a *Account) (equity, notional wide.Int) {
	equity = a.balance
	for i := range a.positions {
		if p := &a.positions[i]; !p.Isolated {
			mark := &h.markets[p.Market].mark
			equity, notional = equity.Add(p.Equity(mark)), notional.Add(wide.Product(p.Lots(), mark.Value))
		}
	}
	return equity, notional
}

// score is a position's rate of profit times its pool's leverage, given the
// equity and notional of the cross pool. The highest is deleveraged first.
func score(p *margin.Position, m *margin.Mark, equity, notional wide.Int) wide.Int {
	if p.Isolated {
		equity, notional = p.Equity(m), wide.Product(p.Lots(), m.Value)
	}
	profit := wide.Floor(p.Unrealised(m), margin.Million, wide.Max(p.Cost.Abs(), wide.Of[int64](1)))
	switch {
	case !equity.Positive():
		return wide.Lowest
	case !profit.Positive():
		return profit
	}
	return wide.Floor(profit, notional, equity)
}

// takeUpFronts readies the Traders of the holders that are likely to be reached.
func (d *Draft) takeUpFronts(qs queues) {
	var likely []unit.Address
	for i := range qs {
		for j := range qs[i].front {
			likely = grow.Append(likely, qs[i].front[j].address)
		}
	}
	traders := d.takeUp(likely)
	for i := range qs {
		for j := range qs[i].front {
			qs[i].front[j].trader, traders = traders[0], traders[1:]
		}
	}
}
