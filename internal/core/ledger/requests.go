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

// requestUnit is the bytes that a block has for each request that it may carry.
const requestUnit = block.MaxRequestBytes / block.MaxRequests

// RequestCost is the most of RequestRoom that carrying q can take. A nil q takes none.
func RequestCost(q *envelope.Request) int {
	if q == nil {
		return 0
	}
	return (len(q.Encoding()) + requestUnit - 1) / requestUnit
}

// maxRequestRoom is the RequestRoom of a block with no trades.
const maxRequestRoom = block.MaxRequests / wholeBlock * tradesShare

// RequestRoom is the room that trades have left for requests, in units of RequestCost.
func (d *Draft) RequestRoom() int {
	used := max(len(d.requests.orders), (d.requests.bytes+requestUnit-1)/requestUnit)
	return max(maxRequestRoom-used, 0)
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
