package book

import (
	"iter"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/grow"
	"github.com/halyard-exchange/halyard/internal/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Ladder is one of a market's five lists of price levels.
type Ladder uint8

// The ladders.
const (
	Bids    Ladder = iota // highest price first
	Asks                  // lowest price first
	Falling               // orders that wait for the price to fall to theirs, highest first
	Rising                // orders that wait for the price to rise to theirs, lowest first
	Dormant               // orders that wait for another order, and that no price releases
	ladderKinds
)

// LadderOf is where orders of that side rest.
func LadderOf(side unit.Side) Ladder { return Ladder(side) }

// Waits reports whether the ladder's orders wait for something, and cannot yet trade.
func (l Ladder) Waits() bool { return l >= Falling }

// A level is the queue of orders at one price.
type level struct {
	queue
	size    unit.Lots
	touched uint64 // the journal's epoch when it last changed
}

// A ladder holds levels that have orders. An emptied level leaves it at once,
// so finding the best price never skips anything, but is freed only when that
// is committed.
type ladder struct {
	market  unit.Market
	kind    Ladder
	orders  int
	levels  shelves
	touched []touch  // since the last commit, oldest first
	leaving []leaver // within ByShard

	prefetched uint64 // see prefetch.go
	_          shard.Padding
}

// A touch notes a level's size before a speculation first changed it. A price
// that is emptied and used again gets a new level, and so a second touch.
type touch struct {
	rank   unit.Ticks
	before unit.Lots
	level  ref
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

// levelAt returns the level at a price, which the caller must leave with an order in it.
func (b *Book) levelAt(market unit.Market, kind Ladder, price unit.Ticks) ref {
	d := b.ladder(market, kind)
	slot := d.levels.make(d.rank(price))
	if *slot == 0 {
		var l *level
		*slot, l = b.levels.alloc()
		*l = level{touched: b.journal.epoch - 1}
	}
	return *slot
}

// resize adds to the size of an order's level, and returns the level.
func (b *Book) resize(rec *record, by unit.Lots) *level {
	l := b.levels.at(rec.level)
	if l.touched != b.journal.epoch {
		l.touched = b.journal.epoch
		d := b.ladder(rec.Market, rec.Ladder)
		d.touched = grow.Append(d.touched, touch{rank: d.rank(rec.Price), before: l.size, level: rec.level})
	}
	l.size += by
	return l
}

// Count is the number of orders on a ladder.
func (b *Book) Count(market unit.Market, kind Ladder) int { return b.ladder(market, kind).orders }

// Best returns the first order on a ladder, or zero if there is none.
func (b *Book) Best(market unit.Market, kind Ladder) Handle {
	if _, r := b.ladder(market, kind).levels.first(); r != 0 {
		return Handle(b.levels.at(r).head)
	}
	return 0
}

// BestPrice returns the price of the first order on a ladder, if there is one.
func (b *Book) BestPrice(market unit.Market, kind Ladder) (unit.Ticks, bool) {
	d := b.ladder(market, kind)
	rank, r := d.levels.first()
	return d.rank(rank), r != 0
}

// Orders yields a ladder's orders in priority. The book must not change meanwhile.
func (b *Book) Orders(market unit.Market, kind Ladder) iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		for _, l := range b.ladder(market, kind).levels.all() {
			for r := b.levels.at(l).head; r != 0; r = b.orders.at(r).links[byPrice].next {
				if !yield(Handle(r)) {
					return
				}
			}
		}
	}
}

// Levels yields the prices and sizes on one side, best first, with the
// outstanding changes. The book must not change meanwhile.
func (b *Book) Levels(market unit.Market, side unit.Side) iter.Seq[block.Level] {
	return func(yield func(block.Level) bool) {
		d := b.ladder(market, LadderOf(side))
		for rank, r := range d.levels.all() {
			if !yield(d.level(rank, b.levels.at(r).size)) {
				return
			}
		}
	}
}

// Depth returns the best levels on one side of the committed book, at most limit.
func (b *Book) Depth(market unit.Market, side unit.Side, limit int) []block.Level {
	index := ladderIndex(market, LadderOf(side))
	if index >= len(b.ladders) {
		return nil
	}
	d := b.ladders[index]
	var depth []block.Level
	add := func(rank unit.Ticks, size unit.Lots) {
		if size != 0 && len(depth) < limit {
			depth = append(depth, d.level(rank, size))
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
			add(moves[0].rank, moves[0].before)
			moved = moves[0].rank == rank
		}
		if !moved {
			add(rank, b.levels.at(r).size)
		}
	}
	for _, m := range moves {
		add(m.rank, m.before)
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
	s.from, s.to = append(s.from[:0], touched...), slices.Grow(s.to[:0], len(touched))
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
	touches := 0
	for _, d := range b.ladders {
		touches += len(d.touched)
	}
	var room sorter
	changes := slices.Grow([]block.Level(nil), touches)
	for i, d := range b.ladders {
		if d.kind.Waits() {
			continue
		}
		first := len(changes)
		for _, m := range room.movesOf(d.touched[b.journal.lower.touchesOn(i):]) {
			if size := b.levels.at(m.level).size; size != m.before {
				changes = append(changes, d.level(m.rank, size))
			}
		}
		if d.kind == Bids {
			slices.Reverse(changes[first:])
		}
	}
	return changes
}

func (d *ladder) level(rank unit.Ticks, size unit.Lots) block.Level {
	return block.Level{Market: d.market, Side: unit.Side(d.kind), Price: d.rank(rank), Size: size}
}
