package match

// An empty block is not matched, and has no header to carry a new digest, so it must leave the book as it is.
// But its height can be an order's expiry. Such an order has lapsed: it can never fill, and yet it stays in
// the book and its depth until the next match ends it. Copies of the book are told at once that it has gone.

import (
	"cmp"
	"runtime"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lapses are what the empty blocks since the last commit have done.
type lapses struct {
	below    unit.Height           // orders whose expiry is below this height have lapsed
	markets  map[unit.Market]bool  // those whose depth has such an order
	accounts map[unit.Address]bool // those that have such an order, in the depth or not
	lots     lotsByLevel           // how much of the depth such orders make up
}

// lotsByLevel is keyed by levels that have no size.
type lotsByLevel map[block.Level]unit.Lots

// PassEmpty takes back every outstanding block, and notes that the chain has reached a height with the book unchanged.
// It returns the changes of depth that orders have made by lapsing since it was last called.
func (m *Matcher) PassEmpty(height unit.Height) []block.Level {
	defer runtime.KeepAlive(m)
	m.Undo()
	if m.lapses.markets == nil {
		m.lapses.markets = map[unit.Market]bool{}
		m.lapses.accounts = map[unit.Address]bool{}
		m.lapses.lots = lotsByLevel{}
	}
	for _, h := range m.book.Expiring(m.lapses.below, height+1) {
		_, owner := m.book.Order(h)
		m.lapses.accounts[owner.Address()] = true
	}
	changes, lapsed := expiringLots(m.book, m.lapses.below, height+1)
	m.lapses.below = height + 1
	for i, l := range changes {
		m.lapses.markets[l.Market] = true
		m.lapses.lots[l] += lapsed[l]
		changes[i].Size = m.book.SizeAt(l.Market, l.Side, l.Price) - m.lapses.lots[l]
	}
	return changes
}

// expiringLots is how much of the depth belongs to orders whose expiry is at least first and below limit.
// It also lists those levels in order, so that nothing depends on the order of a map.
func expiringLots(b *book.Book, first, limit unit.Height) (levels []block.Level, lots lotsByLevel) {
	lots = lotsByLevel{}
	for _, h := range b.Expiring(max(first, b.MarkedBelow()), limit) {
		if o, _ := b.Order(h); o.Visibility == book.Shown && !o.Ladder.Waits() {
			l := block.Level{Market: o.Market, Side: unit.Side(o.Ladder), Price: o.Price}
			if _, isListed := lots[l]; !isListed {
				levels = append(levels, l)
			}
			lots[l] += o.Left
		}
	}
	slices.SortFunc(levels, compareLevels)
	return levels, lots
}

// depthChanges lists the levels that a block has changed, and those in which orders had lapsed before it.
// The block may have put back just as much as had lapsed, and a copy of the book must learn of that too.
func (r *run) depthChanges() []block.Level {
	changes := r.book.Changes()
	var unchanged []block.Level
	for _, l := range r.lapsed {
		if _, isListed := slices.BinarySearchFunc(changes, l, compareLevels); !isListed {
			l.Size = r.book.SizeAt(l.Market, l.Side, l.Price)
			unchanged = append(unchanged, l)
		}
	}
	if len(unchanged) > 0 {
		changes = append(changes, unchanged...)
		slices.SortFunc(changes, compareLevels)
	}
	return changes
}

func compareLevels(a, b block.Level) int {
	return cmp.Or(cmp.Compare(a.Market, b.Market), cmp.Compare(a.Side, b.Side), cmp.Compare(a.Price, b.Price))
}

// DepthHasLapsed reports whether a market's depth has an order that has lapsed.
func (m *Matcher) DepthHasLapsed(market unit.Market) bool { return m.lapses.markets[market] }

// AccountHasLapsed reports whether an account has an order that has lapsed.
func (m *Matcher) AccountHasLapsed(account unit.Address) bool { return m.lapses.accounts[account] }

// HasLapsed reports whether an order of the committed book has lapsed.
func (m *Matcher) HasLapsed(o OpenOrder) bool { return o.Order.Expiry < m.lapses.below }
