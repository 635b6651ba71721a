package admission

import (
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Outcomes from peers come in any order and more than once, and then the book follows the same blocks.
func TestAClientIDIsForgottenWithItsLastOrder(t *testing.T) {
	const orders, names = 300, 7
	outcome := func(i int, status block.Status) []block.Statement {
		name := unit.ClientID{1, byte(i % names)}
		return []block.Statement{{Outcomes: []block.Outcome{{ID: unit.ID(1 + i), ClientID: name, Status: status}}}}
	}
	q := New(0, 0)
	book := NewBook()
	book.Add(unit.Address{}, 1, unit.ClientID{1, 0})
	q.Adopt(book, unit.Second, unit.Second)

	random := rand.New(rand.NewPCG(1, 2))
	for range 4 * orders {
		status := []block.Status{block.Resting, block.Cancelled}[random.IntN(2)]
		q.Fetched(2*unit.Second, outcome(random.IntN(orders), status), 2*unit.Second)
	}
	for i := range orders {
		q.Followed(outcome(i, block.Resting))
	}
	if got := len(q.orders.namedSince); got != names {
		t.Errorf("%d client IDs are remembered while %d are in use", got, names)
	}
	for i := range orders {
		q.Followed(outcome(i, block.Cancelled))
	}
	if got := len(q.orders.namedSince); got != 0 {
		t.Errorf("%d client IDs are remembered, though no order is open", got)
	}
}
