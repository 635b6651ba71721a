package book

// This file gives the sizes of levels: as they are, as they were committed, and as a speculation has changed them.

import (
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// SizeAt is the size that the depth has at one price, with all outstanding changes.
func (b *Book) SizeAt(market unit.Market, side unit.Side, price unit.Ticks) unit.Lots {
	b.LinkPostponed()
	if d := b.findLadder(market, LadderOf(side)); d != nil {
		if l := d.levels.find(d.kind.rank(price).key()); l != nil {
			return l.size
		}
	}
	return 0
}

// Depth returns the best levels on one side of the committed book, at most limit.
func (b *Book) Depth(market unit.Market, side unit.Side, limit int) []block.Level {
	d := b.findLadder(market, LadderOf(side))
	if d == nil {
		return nil
	}
	s := sorters.Get().(*sorter)
	defer sorters.Put(s)
	moves := s.movesOf(d.changes)

	// Merge the levels that there are with those that speculation has changed or emptied.
	var depth []block.Level
	for next := d.lowest; len(depth) < limit && (next != noRank || len(moves) > 0); {
		r := next
		if len(moves) > 0 {
			r = min(r, moves[0].rank)
		}
		var l level
		if r == next {
			l, next = *d.levels.find(r.key()), d.ranks.next(r+1)
		}
		if len(moves) > 0 && r == moves[0].rank {
			l.size, l.orders = moves[0].before, l.orders-moves[0].ordersAdded
			moves = moves[1:]
		}
		if l.size != 0 {
			committed := d.level(r, l.size)
			committed.Orders = l.orders
			depth = append(depth, committed)
		}
	}
	return depth
}

// A move is what some changes have done to one level.
type move struct {
	rank          rank
	before, after unit.Lots // its size
	ordersAdded   int32
}

// A sorter is room in which to sort moves. What it returns lasts until its next use.
type sorter struct{ from, to []move }

var sorters = sync.Pool{New: func() any { return new(sorter) }}

// movesOf returns one move for each level that the changes have touched, best first.
func (s *sorter) movesOf(changes []ladderChange) []move {
	s.from = s.from[:0]
	for i := range changes {
		c := &changes[i]
		s.from = addMove(s.from, move{rank: c.rank, before: c.sizeAfter - c.sizeAdded(), after: c.sizeAfter, ordersAdded: c.ordersAdded()})
	}
	all := s.byRank()
	moves := all[:0]
	for _, m := range all {
		moves = addMove(moves, m)
	}
	return moves
}

// addMove appends a move, or merges it with the last if that is of the same level.
func addMove(moves []move, m move) []move {
	n := len(moves)
	if n == 0 || moves[n-1].rank != m.rank {
		return append(moves, m)
	}
	moves[n-1].after = m.after
	moves[n-1].ordersAdded += m.ordersAdded
	return moves
}

// fewMoves is how many are quicker to sort by insertion.
const fewMoves = 24

// byRank returns the moves in s.from sorted by rank, and otherwise in the order they had.
// It is a radix sort, since a block's prices differ in only two or three bytes.
func (s *sorter) byRank() []move {
	from := s.from
	if len(from) <= fewMoves {
		for i := range from {
			for j := i; j > 0 && from[j].rank < from[j-1].rank; j-- {
				from[j], from[j-1] = from[j-1], from[j]
			}
		}
		return from
	}
	lowest, highest := noRank, rank(0)
	for i := range from {
		lowest, highest = min(lowest, from[i].rank), max(highest, from[i].rank)
	}
	s.to = slices.Grow(s.to[:0], len(from))
	to := s.to[:len(from)]
	for shift := 0; (highest-lowest)>>shift != 0; shift += 8 {
		var next [256]int32 // where the next move with each digit goes
		for i := range from {
			next[byte((from[i].rank-lowest)>>shift)]++
		}
		var place int32
		for digit := range next {
			next[digit], place = place, place+next[digit]
		}
		for i := range from {
			digit := byte((from[i].rank - lowest) >> shift)
			to[next[digit]] = from[i]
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
	newest := func(d *ladder) []ladderChange {
		if d.kind.Waits() {
			return nil
		}
		return d.changes[d.lower:]
	}
	total := 0
	for _, d := range b.ladders {
		total += len(newest(d))
	}
	// Each ladder fills its own stretch of one list, and the gaps are closed afterwards.
	b.moved = slices.Grow(b.moved[:0], total)
	stretches := make([][]block.Level, len(b.ladders))
	start := 0
	for i, d := range b.ladders {
		stretches[i] = b.moved[start:start]
		start += len(newest(d))
	}
	b.byLadder(total, func(d *ladder) {
		if changes := newest(d); len(changes) > 0 {
			i := indexOf(d.market, d.kind)
			stretches[i] = d.listMoved(stretches[i], changes)
		}
	})
	return slices.Concat(stretches...)
}

// listMoved is Changes for one ladder. It appends them to an empty list.
func (d *ladder) listMoved(moved []block.Level, changes []ladderChange) []block.Level {
	s := sorters.Get().(*sorter)
	defer sorters.Put(s)
	for _, m := range s.movesOf(changes) {
		if m.after != m.before {
			moved = append(moved, d.level(m.rank, m.after))
		}
	}
	if d.kind == Bids {
		slices.Reverse(moved)
	}
	return moved
}

func (d *ladder) level(r rank, size unit.Lots) block.Level {
	return block.Level{Market: d.market, Side: unit.Side(d.kind), Price: d.kind.price(r), Size: size}
}
