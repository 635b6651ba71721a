package match

// An empty block is not matched, and has no header to carry a new digest, so it must leave the book as it is.
// But its height can be an order's expiry. Such an order has lapsed: it can never fill, and yet it stays in
// the book and its depth until the next match ends it.

import (
	"runtime"

	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lapses are what the empty blocks since the last commit have done.
type lapses struct {
	below   unit.Height          // orders whose expiry is below this height have lapsed
	markets map[unit.Market]bool // those whose depth has such an order
}

// PassEmpty takes back every outstanding block, and notes that the chain has reached a height with the book unchanged.
func (m *Matcher) PassEmpty(height unit.Height) {
	defer runtime.KeepAlive(m)
	m.Undo()
	if m.lapses.markets == nil {
		m.lapses.markets = map[unit.Market]bool{}
	}
	for h := range m.book.Expiring(m.lapses.below, height+1) {
		if o, _ := m.book.Order(h); o.Visibility == book.Shown && !o.Ladder.Waits() {
			m.lapses.markets[o.Market] = true
		}
	}
	m.lapses.below = height + 1
}

// DepthHasLapsed reports whether a market's depth has an order that has lapsed.
func (m *Matcher) DepthHasLapsed(market unit.Market) bool { return m.lapses.markets[market] }

// HasLapsed reports whether an order of the committed book has lapsed.
func (m *Matcher) HasLapsed(o OpenOrder) bool { return o.Order.Expiry < m.lapses.below }
