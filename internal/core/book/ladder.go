package book

import (
	"iter"

	"github.com/halyard-exchange/halyard/internal/core/grow"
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

func (l Ladder) descends() bool { return l == Bids || l == Falling }

// rank is that of a price, which must not be negative.
func (l Ladder) rank(price unit.Ticks) rank {
	if l.descends() {
		return 1<<63 - rank(price)
	}
	return 1 + rank(price)
}

// price reverses rank.
func (l Ladder) price(r rank) unit.Ticks {
	if l.descends() {
		return unit.Ticks(1<<63 - r)
	}
	return unit.Ticks(r - 1)
}

// A ladderIndex numbers the ladders of all markets.
type ladderIndex uint16

func indexOf(market unit.Market, kind Ladder) ladderIndex {
	return ladderIndex(market)*ladderIndex(ladderKinds) + ladderIndex(kind)
}

// A level is the queue of orders at one price, threaded through their places. Its size and its count leave out those
// that are dead or hidden.
type level struct {
	size       unit.Lots
	head, tail ref
	orders     int32
}

// A ladder holds the levels that have orders. It never reads an order's record.
type ladder struct {
	lowest rank // of its levels, or noRank
	backlog
	orders int // in its levels
	market unit.Market
	kind   Ladder

	levels table[[1]uint64, level] // by rank
	ranks  rankSet                 // of the levels

	changes []ladderChange // since the last commit, oldest first
	lower   int            // how many of them the first speculation made, if there is a second
}

// findLadder returns nil for a ladder that has never had an order.
func (b *Book) findLadder(market unit.Market, kind Ladder) *ladder {
	if i := int(market)*int(ladderKinds) + int(kind); i < len(b.ladders) {
		return b.ladders[i]
	}
	return nil
}

// ladder returns a ladder, making it if need be.
func (b *Book) ladder(i ladderIndex) *ladder {
	for n := ladderIndex(len(b.ladders)); n <= i; n++ {
		d := &ladder{
			lowest: noRank, backlog: emptyBacklog,
			market: unit.Market(n / ladderIndex(ladderKinds)), kind: Ladder(n % ladderIndex(ladderKinds)),
		}
		b.ladders = append(b.ladders, d)
		b.rackOf(n).ladders = append(b.rackOf(n).ladders, d)
	}
	return b.ladders[i]
}

// A shift is what a change to one order does to its ladder.
type shift struct {
	rank   rank
	lots   unit.Lots // by which the order was reduced or cut, or else all that is left of it
	order  ref
	ladder ladderIndex
	kind   changeKind
	sign   int8 // 1 if those lots enter the depth, -1 if they leave it, and otherwise 0
}

// sizeAdded is what the shift adds to the size of its level.
func (s *shift) sizeAdded() unit.Lots { return s.lots * unit.Lots(s.sign) }

// ordersAdded is what it adds to that level's count of orders.
func (s *shift) ordersAdded() int32 {
	if s.kind.shrinks() {
		return 0
	}
	return int32(s.sign)
}

// An edit is a shift that has yet to be made.
type edit struct {
	shift
	number uint64 // the arrival number of an order that is added, or the identity of one that is removed
}

// A ladderChange is a shift that has been made.
type ladderChange struct {
	shift
	sizeAfter unit.Lots // of its level
}

// apply makes an edit, and returns what that adds to the book's digest.
func (b *Book) apply(e *edit) (digest uint64) {
	d := b.ladders[e.ladder]
	l := d.levelAt(e.rank)
	switch e.kind {
	case added:
		*b.orders.place(e.order) = place{arrival: e.number, prev: l.tail}
		b.link(d, l, e.order)
	case removed:
		digest -= mix(e.number, b.orders.place(e.order).arrival)
		b.unlink(d, l, e.order)
	}
	l.size += e.sizeAdded()
	l.orders += e.ordersAdded()
	c := grow.Extend(&d.changes)
	c.shift, c.sizeAfter = e.shift, l.size
	if l.head == 0 {
		d.dropLevel(e.rank)
	}
	return digest
}

// revert takes back the ladder's latest shift.
func (b *Book) revert(d *ladder, s *shift) {
	l := d.levelAt(s.rank)
	switch s.kind {
	case added:
		b.unlink(d, l, s.order)
	case removed:
		b.link(d, l, s.order)
	}
	l.size -= s.sizeAdded()
	l.orders -= s.ordersAdded()
	if l.head == 0 {
		d.dropLevel(s.rank)
	}
}

// levelAt returns a level, making it if need be. The caller must leave an order in it, or drop it.
func (d *ladder) levelAt(r rank) *level {
	l := d.levels.insert(r.key())
	if l.head == 0 {
		d.ranks.add(r)
		d.lowest = min(d.lowest, r)
	}
	return l
}

func (d *ladder) dropLevel(r rank) {
	d.levels.delete(r.key())
	d.ranks.remove(r)
	if r == d.lowest {
		d.lowest = d.ranks.next(r)
	}
}

// link puts an order between the neighbours that its place names. Since unlink leaves those names alone, linking in
// reverse order of unlinking restores a queue exactly (Knuth's dancing links).
func (b *Book) link(d *ladder, l *level, r ref) {
	at := b.orders.place(r)
	b.setNext(l, at.prev, r)
	b.setPrev(l, at.next, r)
	d.orders++
}

func (b *Book) unlink(d *ladder, l *level, r ref) {
	at := b.orders.place(r)
	b.setNext(l, at.prev, at.next)
	b.setPrev(l, at.next, at.prev)
	d.orders--
}

func (b *Book) setNext(l *level, of, to ref) {
	if of == 0 {
		l.head = to
	} else {
		b.orders.place(of).next = to
	}
}

func (b *Book) setPrev(l *level, of, to ref) {
	if of == 0 {
		l.tail = to
	} else {
		b.orders.place(of).prev = to
	}
}

// Count is the number of orders on a ladder.
func (b *Book) Count(market unit.Market, kind Ladder) int {
	if d := b.findLadder(market, kind); d != nil {
		return d.orders + d.postponed
	}
	return 0
}

// BestPrice returns the price of the first order on a ladder, if there is one.
func (b *Book) BestPrice(market unit.Market, kind Ladder) (unit.Ticks, bool) {
	d := b.findLadder(market, kind)
	if d == nil || d.bestRank() == noRank {
		return 0, false
	}
	return kind.price(d.bestRank()), true
}

func (d *ladder) bestRank() rank { return min(d.lowest, d.bestPostponed) }

// First returns the first order on a ladder that has any. Unlike Orders, it never has to link postponed ones.
func (b *Book) First(market unit.Market, kind Ladder) Handle {
	d := b.findLadder(market, kind)
	if d.bestPostponed < d.lowest {
		return Handle(d.firstPostponed)
	}
	return Handle(d.levels.find(d.lowest.key()).head)
}

// Orders yields a ladder's orders in priority. The book must not change meanwhile. A walk that goes far reads ahead.
func (b *Book) Orders(market unit.Market, kind Ladder) iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		d := b.findLadder(market, kind)
		if d == nil {
			return
		}
		passed, fetched := 0, levelsUnfetched
		for r := d.bestRank(); r != noRank; r = min(d.ranks.next(r+1), d.bestPostponed) {
			b.linkUpTo(d, r)
			if passed++; passed > fetched {
				fetched += b.prefetchLevels(d, r, fetched)
			}
			for o := d.levels.find(r.key()).head; o != 0; o = b.orders.place(o).next {
				if !yield(Handle(o)) {
					return
				}
			}
		}
	}
}
