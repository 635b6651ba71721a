package book

import (
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Ladder is one of a market's six lists of price levels.
type Ladder uint8

// The ladders.
const (
	Bids      Ladder = iota // highest price first
	Asks                    // lowest price first
	Falling                 // orders that wait for the price to fall to theirs, highest first
	Rising                  // orders that wait for the price to rise to theirs, lowest first
	Dormant                 // orders that wait for another order, and that no price releases
	Scheduled               // orders that wait for a time, which stands as their price, earliest first
	ladderKinds
)

// LadderOf is where orders of that side rest.
func LadderOf(side unit.Side) Ladder { return Ladder(side) }

// Waits reports whether the ladder's orders wait for something, and cannot yet trade.
func (l Ladder) Waits() bool { return l >= Falling }

// A level is the queue of orders at one price. Its size and its count leave out those that are dead or hidden.
type level struct {
	queue
	size    unit.Lots
	touched uint64 // the book's epoch when it last changed
	orders  int32
}

// A ladder holds levels that have orders. An emptied level leaves it at once,
// so finding the best price never skips anything, but is freed only when that
// is committed.
type ladder struct {
	market unit.Market
	kind   Ladder
	orders int // in its levels
	levels shelves
	backlog

	changes     []ladderChange // since the last commit, oldest first
	touched     []touch        // likewise
	leaving     []ref          // removed within ByShard
	spareLevels []ref

	_ shard.Padding
}

// A touch notes a level's size before a speculation first changed it. A price
// that is emptied and used again gets a new level, and so a second touch.
type touch struct {
	rank   unit.Ticks
	before unit.Lots
	level  ref
	orders int32 // how many it had before
}

// rank maps a price to a key that sorts best first, and back.
func (d *ladder) rank(price unit.Ticks) unit.Ticks {
	if d.kind == Bids || d.kind == Falling {
		return -price
	}
	return price
}

func ladderIndex(market unit.Market, kind Ladder) int {
	return int(market)*int(ladderKinds) + int(kind)
}

// ladder returns a ladder, making it if need be.
func (b *Book) ladder(market unit.Market, kind Ladder) *ladder {
	for len(b.ladders) <= ladderIndex(market, kind) {
		n := len(b.ladders)
		b.ladders = append(b.ladders, &ladder{market: unit.Market(n / int(ladderKinds)), kind: Ladder(n % int(ladderKinds))})
	}
	return b.ladders[ladderIndex(market, kind)]
}

// enqueue puts an order at the back of its level. If that is new, room for it must have been reserved.
func (b *Book) enqueue(d *ladder, n newcomer) {
	slot := d.levels.make(n.rank)
	if *slot == 0 {
		*slot = b.newLevel(d)
	}
	rec := b.orders.at(n.order)
	rec.level = *slot
	rec.arrival = n.arrival
	lots, count := rec.shown(n.left)
	l := b.resize(d, n.rank, *slot, lots)
	b.push(&l.queue, byPrice, n.order)
	l.orders += count
	d.orders++
	d.changes = grow.Append(d.changes, ladderChange{kind: added, order: n.order})
}

func (b *Book) newLevel(d *ladder) ref {
	if len(d.spareLevels) == 0 {
		b.storageMu.Lock()
		d.spareLevels = b.levels.takeSpares(d.spareLevels)
		b.storageMu.Unlock()
		b.prefetchSpareLevels(d)
	}
	r := pop(&d.spareLevels)
	*b.levels.at(r) = level{touched: b.epoch - 1}
	return r
}

// leave is dequeue, with a note for the undo.
func (b *Book) leave(d *ladder, r ref) {
	emptied := b.dequeue(d, r)
	d.changes = grow.Append(d.changes, ladderChange{kind: removed, order: r, emptied: emptied})
}

// dequeue takes an order out of its level, and returns its level if that is now empty.
func (b *Book) dequeue(d *ladder, r ref) (emptied ref) {
	rec := b.orders.at(r)
	lots, count := rec.shown(rec.Left)
	l := b.resize(d, d.rank(rec.Price), rec.level, -lots)
	b.unlink(&l.queue, byPrice, r)
	l.orders -= count
	d.orders--
	if l.head != 0 {
		return 0
	}
	d.levels.delete(d.rank(rec.Price))
	return rec.level
}

// requeue reverses the latest dequeue not yet reversed.
func (b *Book) requeue(d *ladder, r ref) {
	rec := b.orders.at(r)
	lots, count := rec.shown(rec.Left)
	l := b.resize(d, d.rank(rec.Price), rec.level, lots)
	l.orders += count
	d.orders++
	if l.head == 0 {
		*d.levels.make(d.rank(rec.Price)) = rec.level
	}
	b.link(&l.queue, byPrice, r)
}

// resize adds to the size of a level, and returns the level.
func (b *Book) resize(d *ladder, rank unit.Ticks, r ref, by unit.Lots) *level {
	l := b.levels.at(r)
	if l.touched != b.epoch {
		l.touched = b.epoch
		d.touched = grow.Append(d.touched, touch{rank: rank, before: l.size, orders: l.orders, level: r})
	}
	l.size += by
	return l
}

// Count is the number of orders on a ladder.
func (b *Book) Count(market unit.Market, kind Ladder) int {
	d := b.ladder(market, kind)
	return d.orders + len(d.postponed)
}

// BestPrice returns the price of the first order on a ladder, if there is one.
func (b *Book) BestPrice(market unit.Market, kind Ladder) (unit.Ticks, bool) {
	index := ladderIndex(market, kind)
	if index >= len(b.ladders) {
		return 0, false
	}
	d := b.ladders[index]
	rank, found := d.bestRank()
	return d.rank(rank), found
}

// Orders yields a ladder's orders in priority. The book must not change meanwhile.
func (b *Book) Orders(market unit.Market, kind Ladder) iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		d := b.ladder(market, kind)
		for rank, l := range d.levels.all() {
			if d.hides(rank) {
				break
			}
			if !b.yieldLevel(l, yield) {
				return
			}
		}
		if len(d.postponed) == 0 {
			return
		}
		resumeAt := d.bestPostponed
		b.linkPostponed(d)
		for rank, l := range d.levels.all() {
			if rank >= resumeAt && !b.yieldLevel(l, yield) {
				return
			}
		}
	}
}

// yieldLevel reports false if yield does.
func (b *Book) yieldLevel(l ref, yield func(Handle) bool) bool {
	for r := b.levels.at(l).head; r != 0; r = b.orders.at(r).links[byPrice].next {
		if !yield(Handle(r)) {
			return false
		}
	}
	return true
}

// SizeAt is the size that the depth has at one price, with all outstanding changes.
func (b *Book) SizeAt(market unit.Market, side unit.Side, price unit.Ticks) unit.Lots {
	b.LinkPostponed()
	index := ladderIndex(market, LadderOf(side))
	if index >= len(b.ladders) {
		return 0
	}
	d := b.ladders[index]
	slot := d.levels.slot(d.rank(price))
	if slot == nil || *slot == 0 {
		return 0
	}
	return b.levels.at(*slot).size
}

// Depth returns the best levels on one side of the committed book, at most limit.
func (b *Book) Depth(market unit.Market, side unit.Side, limit int) []block.Level {
	index := ladderIndex(market, LadderOf(side))
	if index >= len(b.ladders) {
		return nil
	}
	d := b.ladders[index]
	var depth []block.Level
	add := func(rank unit.Ticks, size unit.Lots, orders int32) {
		if size != 0 && len(depth) < limit {
			l := d.level(rank, size)
			l.Orders = orders
			depth = append(depth, l)
		}
	}
	// Merge the levels that are as committed with the old sizes of the others.
	moves := new(sorter).movesOf(d.touched)
	for rank, r := range d.levels.all() {
		if len(depth) >= limit {
			break
		}
		moved := false
		for ; len(moves) > 0 && moves[0].rank <= rank; moves = moves[1:] {
			add(moves[0].rank, moves[0].before, moves[0].orders)
			moved = moves[0].rank == rank
		}
		if !moved {
			l := b.levels.at(r)
			add(rank, l.size, l.orders)
		}
	}
	for _, m := range moves {
		add(m.rank, m.before, m.orders)
	}
	return depth
}

// A sorter is room in which to sort touches. What it returns lasts until its next use.
type sorter struct{ from, to []touch }

// movesOf returns one touch for each price, best first, with the size before its
// first touch and the level of its last.
func (s *sorter) movesOf(touched []touch) []touch {
	all := s.byRank(touched)
	moves := all[:0]
	for _, t := range all {
		if n := len(moves); n > 0 && moves[n-1].rank == t.rank {
			moves[n-1].level = t.level
		} else {
			moves = append(moves, t)
		}
	}
	return moves
}

// byRank returns the touches sorted by rank, and otherwise in the order they had.
// It is a radix sort, since a block's prices differ in only two or three bytes.
func (s *sorter) byRank(touched []touch) []touch {
	lowest, highest := unit.Ticks(math.MaxInt64), unit.Ticks(math.MinInt64)
	for _, t := range touched {
		lowest, highest = min(lowest, t.rank), max(highest, t.rank)
	}
	s.from = append(s.from[:0], touched...)
	s.to = slices.Grow(s.to[:0], len(touched))
	from, to := s.from, s.to[:len(touched)]
	for shift := 0; len(from) > 1 && uint64(highest-lowest)>>shift != 0; shift += 8 {
		var next [256]int // where the next touch with each digit goes
		for _, t := range from {
			next[byte((t.rank-lowest)>>shift)]++
		}
		place := 0
		for digit, count := range next {
			next[digit], place = place, place+count
		}
		for _, t := range from {
			digit := byte((t.rank - lowest) >> shift)
			to[next[digit]] = t
			next[digit]++
		}
		from, to = to, from
	}
	return from
}

// Changes lists the bids and asks whose size the newest speculation has changed,
// by market, side and rising price. A size of zero means that the level is gone.
func (b *Book) Changes() []block.Level {
	b.LinkPostponed()
	touches := func(d *ladder) int {
		if d.kind.Waits() {
			return 0
		}
		return len(d.touched) - b.lower.on(d).touches
	}
	total := 0
	for _, d := range b.ladders {
		total += touches(d)
	}
	// Each ladder fills its own stretch of one list, and the gaps are closed afterwards.
	room := slices.Grow([]block.Level(nil), total)
	stretches := make([][]block.Level, len(b.ladders))
	start := 0
	for i, d := range b.ladders {
		stretches[i] = room[start:start]
		start += touches(d)
	}
	b.byLadder(touches, func(d *ladder) {
		i := ladderIndex(d.market, d.kind)
		stretches[i] = b.changesOn(d, stretches[i])
	})
	for _, stretch := range stretches {
		room = append(room, stretch...)
	}
	return room
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

// changesOn is Changes for one ladder. It appends them to an empty list.
func (b *Book) changesOn(d *ladder, changes []block.Level) []block.Level {
	s := sorters.Get().(*sorter)
	defer sorters.Put(s)
	for _, m := range s.movesOf(d.touched[b.lower.on(d).touches:]) {
		if size := b.levels.at(m.level).size; size != m.before {
			changes = append(changes, d.level(m.rank, size))
		}
	}
	if d.kind == Bids {
		slices.Reverse(changes)
	}
	return changes
}

func (d *ladder) level(rank unit.Ticks, size unit.Lots) block.Level {
	return block.Level{Market: d.market, Side: unit.Side(d.kind), Price: d.rank(rank), Size: size}
}
