package ledger

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// Shares of a block's room for EIP-712 requests, in quarters. As with MaxTrades,
// the last is kept for liquidation.
const (
	tradesShare = 3
	wholeBlock  = 4
)

// requests counts the EIP-712 requests behind a Draft's orders. Its methods take
// a nil request to be that of a native order, which needs no room.
type requests struct {
	orders map[string]int // how many of the body's are from each
	bytes  int
}

// fit reports whether the block can carry those requests too, within a share of its room.
func (rs *requests) fit(share int, more ...*envelope.Request) bool {
	count, bytes := len(rs.orders), rs.bytes
	for _, q := range more {
		if q != nil && rs.orders[q.Encoding()] == 0 {
			count, bytes = count+1, bytes+len(q.Encoding())
		}
	}
	return count <= block.MaxRequests/wholeBlock*share && bytes <= block.MaxRequestBytes/wholeBlock*share
}

func (rs *requests) add(q *envelope.Request) {
	if q == nil {
		return
	}
	if rs.orders == nil {
		rs.orders = map[string]int{}
	}
	if rs.orders[q.Encoding()]++; rs.orders[q.Encoding()] == 1 {
		rs.bytes += len(q.Encoding())
	}
}

func (rs *requests) remove(q *envelope.Request) {
	if q == nil {
		return
	}
	if rs.orders[q.Encoding()]--; rs.orders[q.Encoding()] == 0 {
		delete(rs.orders, q.Encoding())
		rs.bytes -= len(q.Encoding())
	}
}
