package ledger

// This file ranks the positions against which others are closed by force.
//
// Every account is read, side by side. Only the first in rank are then put in order, since most are never reached.

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A holder is a position that can take another off its owner's hands.
type holder struct {
	score    wide.Int
	lots     unit.Lots // when it was ranked
	address  unit.Address
	queue    queueID
	isolated bool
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
	if len(q.front) == 0 {
		q.advance()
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

func (q *queue) isEmpty() bool { return len(q.front)+len(q.rest.items) == 0 }

// advance moves one holder to the end of the front.
func (q *queue) advance() *counterparty {
	q.front = grow.Append(q.front, counterparty{holder: *q.rest.first()})
	q.rest.dropFirst()
	return &q.front[len(q.front)-1]
}

// rankHolders fills the queues of which some lots are wanted, from the accounts as they now stand.
func (d *Draft) rankHolders(qs queues) {
	parts := d.holdersByPart(qs)
	scored := make([][]holder, len(parts))
	places := make([][]int32, len(parts)) // by part and queue: at first how many it has, and then where they go
	scanCrew.Each(len(parts), func(i int) {
		scored[i], places[i] = d.scoreHolders(parts[i], qs), make([]int32, len(qs))
		for j := range scored[i] {
			places[i][scored[i][j].queue]++
		}
	})
	scanCrew.Each(len(qs), func(id int) {
		if qs[id].wanted == 0 {
			return
		}
		var total int32
		for _, of := range places {
			of[id], total = total, total+of[id]
		}
		qs[id].rest = ranking[holder]{compare: highestScoreFirst, items: make([]holder, total)}
	})
	scanCrew.Each(len(parts), func(i int) {
		for _, h := range scored[i] {
			qs[h.queue].rest.items[places[i][h.queue]] = h
			places[i][h.queue]++
		}
	})
	scanCrew.Each(len(qs), func(id int) {
		q := &qs[id]
		if q.wanted > 0 {
			q.rest.order()
		}
		for q.wanted > 0 && len(q.rest.items) > 0 {
			q.wanted = max(q.wanted-q.advance().lots, 0)
		}
		q.wanted = 0
	})
}

// holdersByPart yields, once each, at least the accounts that have a position of which lots are wanted.
// Goroutines may read the parts side by side.
func (d *Draft) holdersByPart(qs queues) (parts []iter.Seq2[unit.Address, *Account]) {
	wanted := make(wantedSides, len(qs))
	for id := range qs {
		wanted[id] = qs[id].wanted > 0
	}
	for _, part := range d.parent.directory.parts() {
		parts = append(parts, func(yield func(unit.Address, *Account) bool) {
			for address, a := range readChosen(part.pages, wanted) {
				if (len(d.edited) == 0 || d.editedTrader(address) == nil) && !yield(address, a) {
					return
				}
			}
		})
	}
	for some := range slices.Chunk(d.edited, itemsPerHelper) {
		parts = append(parts, accountsOf(some))
	}
	return parts
}

// queueOfHolder is the one that an open position is ranked in.
func queueOfHolder(m unit.Market, size unit.Lots) queueID {
	if size > 0 {
		return queueFor(m, unit.Buy)
	}
	return queueFor(m, unit.Sell)
}

// wantedSides chooses the accounts that may have a position for one of some queues. It is by queueID.
type wantedSides []bool

func (wantedSides) prefetch(p *accountPage) { prefetch.Slice(p.exposures) }

func (wanted wantedSides) choose(p *accountPage) slots {
	chosen := p.isLarge
	for i := range p.exposures {
		if x := &p.exposures[i]; wanted[queueOfHolder(x.market, x.size)] {
			chosen |= 1 << x.slot
		}
	}
	return chosen
}

// scoreHolders lists the wanted positions of some accounts.
func (h *head) scoreHolders(accounts iter.Seq2[unit.Address, *Account], qs queues) (scored []holder) {
	for address, a := range accounts {
		var equity, notional wide.Int
		isValued := false
		for i := range a.positions {
			p := &a.positions[i]
			if p.Size == 0 || qs[queueOfHolder(p.Market, p.Size)].wanted == 0 {
				continue
			}
			if !isValued {
				equity, notional = h.crossLeverage(a)
				isValued = true
			}
			rank := score(p, &h.markets[p.Market].mark, equity, notional)
			scored = grow.Append(scored, holder{rank, p.Lots(), address, queueOfHolder(p.Market, p.Size), p.Isolated})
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
