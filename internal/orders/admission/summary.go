package admission

import (
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// statementsAtOnce is how much of a block a Summary takes in while traders wait.
const statementsAtOnce = 128

// A Summary knows which cancels reach an open order, at a node that has no Queue. It is safe for concurrent use.
type Summary struct {
	mu     sync.Mutex
	orders *openOrders
}

// NewSummary knows of no order yet.
func NewSummary() *Summary { return &Summary{orders: newOpenOrders(0)} }

// Adopt takes the summary of a new book, which has followed a block with that time.
func (s *Summary) Adopt(b *Book, cutTime unit.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orders = s.orders.replaceBy(b, cutTime, unit.TimeOf(time.Now()))
}

// Followed takes the outcomes of a block with that time, and their terms.
func (s *Summary) Followed(cutTime unit.Time, statements []block.Statement, terms []match.Terms) {
	for part := range slices.Chunk(statements, statementsAtOnce) {
		s.mu.Lock()
		s.orders.followAll(part, terms)
		s.mu.Unlock()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orders.bookTime = cutTime
	s.orders.expire(cutTime, unit.TimeOf(time.Now()))
}

// Hear notes the orders of an envelope that is on its way to a lane.
func (s *Summary) Hear(e *envelope.Envelope) {
	now := unit.TimeOf(time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	if now > s.orders.bookTime+maxBookLag { // No block comes to end what has been heard.
		s.orders.expire(now, now)
	}
	s.orders.hear(now, e)
}

// OrdersWouldPay is that of a Queue.
func (s *Summary) OrdersWouldPay(e *envelope.Envelope) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.orders.wouldPay(e)
}

// ChargeOrders is that of a Queue.
func (s *Summary) ChargeOrders(e *envelope.Envelope) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orders.charge(e, unit.TimeOf(time.Now()))
}
