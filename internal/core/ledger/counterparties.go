package ledger

// This file ranks the positions against which others are closed by force.

import (
	"iter"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// counterparties ranks the positions that others can be closed against. Longs equal
// shorts, so there are always enough. No position may grow while it is in use.
type counterparties struct {
	draft  *Draft
	queues queues
}

// queues are by market, and by the side on which the due position closes. They are nil where none does.
type queues [][2]*queue

// A queue is the holders of the positions that can take another.
type queue struct {
	front  []holder // the first in rank, in order
	rest   ranking[holder]
	takers int // the positions that may be closed against it

	unranked []holder // from gather, for rank
}

func newQueue() *queue { return &queue{rest: ranking[holder]{compare: highestScoreFirst}} }

// rank gives the unranked holders their places. The front must be empty.
func (q *queue) rank() {
	q.rest.items = slices.Grow(q.rest.items, len(q.unranked))
	for _, h := range q.unranked {
		q.rest.add(h)
	}
	q.unranked = nil
}

// advance moves up to so many holders to the front.
func (q *queue) advance(holders int) {
	for range min(holders, len(q.rest.items)) {
		q.front = append(q.front, *q.rest.first())
		q.rest.dropFirst()
	}
}

type holder struct {
	address    unit.Address
	isRescored bool // as the block has changed the account, and not as the parent had it
	score      wide.Int
}

func highestScoreFirst(a, b *holder) int {
	if a.score != b.score {
		return b.score.Cmp(a.score)
	}
	return compareAddresses(a.address, b.address)
}

// rankCounterparties scores the positions that those pools could be closed against, and no others.
func (d *Draft) rankCounterparties(due []pool) *counterparties {
	c := &counterparties{d, make(queues, len(d.markets))}
	for i, p := range due {
		prefetchTraders(due[i:], pool.owner)
		c.queues.openFor(&d.head, p.poolID, p.trader.account)
	}
	var changed []iter.Seq2[unit.Address, *Account]
	for some := range slices.Chunk(d.edited, itemsPerHelper) {
		changed = append(changed, accountsOf(some))
	}
	for _, t := range d.edited {
		t.isRescored = true
	}
	c.queues.gather(&d.head, changed, true)

	made := d.parentsQueues.including(c.queues, d)
	c.queues.sideBySide(func(q *queue, m unit.Market, side int) {
		parents := made[m][side].rest.items
		q.rest.items = append(make([]holder, 0, len(parents)+len(q.unranked)), parents...)
		q.rank()
		q.advance(q.takers)
	})
	var likely []unit.Address
	for m, side := range c.queues.places {
		for _, h := range c.queues[m][side].front {
			likely = grow.Append(likely, h.address)
		}
	}
	d.takeUp(likely)
	return c
}

// sharedQueues are those of a block's parent, at the block's prices. To make them is to read every account
// with a position, so a Draft and its shadow do that only once. They are safe for concurrent use.
type sharedQueues struct {
	mu   sync.Mutex
	made queues
}

// including returns queues that are full wherever the wanted ones are not nil. The caller may only read those.
func (s *sharedQueues) including(wanted queues, d *Draft) queues {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.made == nil {
		s.made = make(queues, len(wanted))
	}
	missing := make(queues, len(wanted))
	var held traits
	for m, side := range wanted.places {
		if s.made[m][side] == nil {
			s.made[m][side] = newQueue()
			missing[m][side] = s.made[m][side]
			held |= holds(m)
		}
	}
	var parts []iter.Seq2[unit.Address, *Account]
	for _, part := range d.parent.directory.parts() {
		parts = append(parts, part.scan(held))
	}
	missing.gather(&d.head, parts, false)
	missing.sideBySide(func(q *queue, _ unit.Market, _ int) { q.rank() })
	return s.made
}

// rankAhead makes the parent's queues for the pools whose grace may run out in this block.
// It changes nothing but speed, and reads only what takeSurvey does.
func (d *Draft) rankAhead() {
	var wanted queues
	for _, pools := range d.survey().due {
		for _, p := range pools {
			if max(p.account.overdue, d.parent.listOverdue) < d.rules.LiquidationGrace {
				continue
			}
			if wanted == nil {
				wanted = make(queues, len(d.markets))
			}
			wanted.openFor(&d.head, p.poolID, p.account)
		}
	}
	if wanted != nil {
		d.parentsQueues.including(wanted, d)
	}
}

// openFor sees that there is a queue for each position that may be closed in one of a's pools.
func (qs queues) openFor(h *head, id poolID, a *Account) {
	for i := range a.positions {
		position := &a.positions[i]
		if !h.mayClose(id, position) {
			continue
		}
		q := &qs[position.Market][position.ClosingSide()]
		if *q == nil {
			*q = newQueue()
		}
		(*q).takers++
	}
}

// sideBySide does work on each queue that is not nil.
func (qs queues) sideBySide(work func(q *queue, m unit.Market, side int)) {
	scanCrew.Each(len(qs), func(m int) {
		for side, q := range qs[m] {
			if q != nil {
				work(q, unit.Market(m), side)
			}
		}
	})
}

// gather scores some parts of the accounts side by side, and leaves their positions unranked in the queues.
func (qs queues) gather(h *head, parts []iter.Seq2[unit.Address, *Account], areChanged bool) {
	scored := make([][]scoredPosition, len(parts))
	scanCrew.Each(len(parts), func(i int) { scored[i] = qs.score(h, parts[i]) })
	for _, part := range scored {
		for _, position := range part {
			position.isRescored = areChanged
			position.queue.unranked = grow.Append(position.queue.unranked, position.holder)
		}
	}
}

// places yields the market and side of each queue that is not nil.
func (qs queues) places(yield func(unit.Market, int) bool) {
	for m := range qs {
		for side, q := range qs[m] {
			if q != nil && !yield(unit.Market(m), side) {
				return
			}
		}
	}
}

// A scoredPosition is a holder on its way to a queue.
type scoredPosition struct {
	holder
	queue *queue
}

// score lists the positions of some accounts for which there is a queue.
func (qs queues) score(h *head, accounts iter.Seq2[unit.Address, *Account]) (scored []scoredPosition) {
	queueOf := func(p *margin.Position) *queue { return qs[p.Market][p.ClosingSide().Opposite()] }
	isWanted := func(p *margin.Position) bool { return p.Size != 0 && queueOf(p) != nil }
	h.scorePositions(accounts, isWanted, func(found holder, p *margin.Position) {
		scored = grow.Append(scored, scoredPosition{found, queueOf(p)})
	})
	return scored
}

// scorePositions tells found of each wanted position of some accounts.
func (h *head) scorePositions(accounts iter.Seq2[unit.Address, *Account], isWanted func(*margin.Position) bool, found func(holder, *margin.Position)) {
	for address, a := range accounts {
		var equity, notional wide.Int
		isValued := false
		for i := range a.positions {
			p := &a.positions[i]
			if !isWanted(p) {
				continue
			}
			if !isValued {
				equity, notional, isValued = h.standing(a).cross.Equity, h.crossNotional(a), true
			}
			found(holder{address: address, score: score(p, &h.markets[p.Market].mark, equity, notional)}, p)
		}
	}
}

func (h *head) crossNotional(a *Account) (sum wide.Int) {
	for i := range a.positions {
		if p := &a.positions[i]; !p.Isolated {
			sum = sum.Add(wide.Product(p.Lots(), h.markets[p.Market].mark.Value))
		}
	}
	return sum
}

// score is a position's rate of profit times its pool's leverage, given the
// equity and notional of the cross pool. The highest is deleveraged first.
func score(p *margin.Position, m *margin.Mark, equity, notional wide.Int) wide.Int {
	if p.Isolated {
		equity, notional = p.Health(m).Equity, wide.Product(p.Lots(), m.Value)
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

// next is the first in rank who can take a position that closes on that side, and how
// many of the wanted lots it can take.
func (c *counterparties) next(m unit.Market, side unit.Side, wanted unit.Lots) (*Trader, unit.Lots) {
	q := c.queues[m][side]
	for {
		if len(q.front) == 0 {
			q.advance(1)
		}
		t := c.draft.Trader(q.front[0].address)
		if size := t.Position(m); size != 0 && q.front[0].isRescored == t.isRescored {
			return t, min(wanted, max(size, -size))
		}
		q.front = q.front[1:]
	}
}
