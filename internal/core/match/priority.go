package match

import (
	"runtime"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// NextInQueue is book.Book.NextInQueue, with nothing left of the orders that have lapsed. It may run beside Depth.
func (m *Matcher) NextInQueue(market unit.Market, side unit.Side, previous []book.Queued, limit int) []book.Queued {
	defer runtime.KeepAlive(m)
	piece := m.book.NextInQueue(market, side, previous, limit)
	for i := range piece {
		if piece[i].Expiry < m.lapses.below {
			piece[i].Left = 0
		}
	}
	return piece
}

// QueueChanges lists, for each of the markets, the bids and asks that the oldest outstanding block changes.
func (m *Matcher) QueueChanges(markets []unit.Market) [][]book.Queued {
	defer runtime.KeepAlive(m)
	return m.book.QueueChanges(markets)
}

// TermsInQueue is an order as it now stands: its size is what is left, and any trigger has fired.
func TermsInQueue(market unit.Market, q *book.Queued) Terms {
	signed := tagged(q.Tag)
	return Terms{
		Known: true, Market: market, Side: q.Side, Price: q.Price, Size: q.Left,
		TimeInForce: signed.TimeInForce, ReduceOnly: signed.ReduceOnly, Link: signed.Link,
	}
}
