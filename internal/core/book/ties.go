package book

import (
	"cmp"
	"encoding/binary"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An order may be tied to its account's position, to a bracket of other orders, or
// to both. The account indexes such orders, so that finding those of one position or
// bracket costs nothing for the orders that it has besides. The index follows from the
// orders, so an undo or a restore rebuilds it as it attaches them.

// Position is the position that an order is tied to, in the order's market.
type Position uint8

// The positions.
const (
	NoPosition Position = iota
	Long
	Short
)

// PositionClosedBy is the position that an order of that side reduces.
func PositionClosedBy(side unit.Side) Position {
	if side == unit.Sell {
		return Long
	}
	return Short
}

// An anchor is what orders are tied to: a bracket, or else a position in a market.
type anchor struct {
	bracket  unit.ID
	market   unit.Market
	position Position
}

type tie struct {
	anchor
	order unit.ID
}

func (x tie) less(y tie) bool {
	return cmp.Or(
		cmp.Compare(x.bracket, y.bracket),
		cmp.Compare(x.market, y.market),
		cmp.Compare(x.position, y.position),
		cmp.Compare(x.order, y.order),
	) < 0
}

// TiedToPosition returns the account's open orders that are tied to a position, by ID.
func (a *Account) TiedToPosition(market unit.Market, position Position) []Handle {
	return a.tiedTo(anchor{market: market, position: position})
}

// InBracket returns the account's open orders in a bracket, by ID.
func (a *Account) InBracket(bracket unit.ID) []Handle { return a.tiedTo(anchor{bracket: bracket}) }

func (a *Account) tiedTo(to anchor) (orders []Handle) {
	if a.ties == nil {
		return nil
	}
	a.ties.Ascend(tie{anchor: to}, func(t tie) bool {
		if t.anchor != to {
			return false
		}
		orders = append(orders, a.Find(t.order))
		return true
	})
	return orders
}

// Bracket returns the bracket that an order was kept with, or zero.
func (b *Book) Bracket(h Handle) unit.ID {
	rec := b.orders.at(ref(h))
	return rec.evidence().bracket(&b.sectionOf(rec.account).view)
}

// A BracketSide is the part of one account's bracket that rests on one side of one market.
type BracketSide struct {
	Owner   *Account
	Bracket unit.ID
	Market  unit.Market
	Side    unit.Side
}

// ChangedBrackets lists where the newest speculation has added, changed or removed a bid or an ask
// of a bracket. It may list one place more than once.
func (b *Book) ChangedBrackets() (changed []BracketSide) {
	for i := range b.sections {
		orders := b.sections[i].inBrackets
		if b.lower != nil {
			orders = orders[b.lower.sections[i].inBrackets:]
		}
		for j, r := range orders {
			b.prefetchRecord(orders[min(j+editsAhead, len(orders)-1)])
			if o, owner := b.Order(Handle(r)); !o.Ladder.Waits() {
				changed = append(changed, BracketSide{owner, b.Bracket(Handle(r)), o.Market, unit.Side(o.Ladder)})
			}
		}
	}
	return changed
}

func (s Evidence) bracket(from *arena) unit.ID {
	if !s.labels.inBracket() {
		return 0
	}
	return unit.ID(binary.BigEndian.Uint64(s.ownIn(from)[s.labels.nameLen():]))
}

func (r *record) tied() bool { return r.TiedTo != NoPosition || r.labels.inBracket() }

// tiesOf lists an order's entries in its account's index.
func (b *Book) tiesOf(r ref) (ties []tie) {
	rec := b.orders.at(r)
	if rec.TiedTo != NoPosition {
		ties = append(ties, tie{anchor{market: rec.Market, position: rec.TiedTo}, rec.ID})
	}
	if rec.labels.inBracket() {
		ties = append(ties, tie{anchor{bracket: b.Bracket(Handle(r))}, rec.ID})
	}
	return ties
}

func (b *Book) tie(a *Account, r ref) {
	if a.ties == nil {
		a.ties = btree.NewBTreeGOptions(tie.less, btree.Options{NoLocks: true})
	}
	for _, t := range b.tiesOf(r) {
		a.ties.Set(t)
	}
}

func (b *Book) untie(a *Account, r ref) {
	for _, t := range b.tiesOf(r) {
		a.ties.Delete(t)
	}
}
