package hlapi

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A costlyBook takes until the test says so to list ben's orders, once it has been told to.
type costlyBook struct {
	Node
	isSlow *atomic.Bool
	done   chan struct{}
}

func (n costlyBook) OpenOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	if n.isSlow.Load() && account == ben.Address() {
		<-n.done
	}
	return n.Node.OpenOrders(account)
}

func TestAccountStatesBeyondABlocksBudgetHoldUpNoEventsAndStillCome(t *testing.T) {
	c := newChain(t)
	book := costlyBook{c, new(atomic.Bool), make(chan struct{})}
	v := c.serve(func(s *Server) { s.Node, s.feed.statesBudget = book, 0 })
	v.rest(ben, sell(5, 1001))
	crowd := v.dial().subscribe(`{"type":"openOrders","user":"%v"}`, ben.Address())
	crowd.next().has("data.orders.0.sz", 5)
	bystander := v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())

	book.isSlow.Store(true)
	for range 3 {
		order := v.sign(ana, buy(1, 1001))
		v.Commit(order.Envelope)
		bystander.next().has("data.0.order.oid", order.Nonce)
	}
	close(book.done)
	crowd.next().has("data.orders.0.sz", 2)
}

func TestSnapshotsOfABookTakeTurns(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.feed.snapshots = api.NewTurns(1) })
	endTurn, ok := v.server.feed.snapshots.Begin(t.Context())
	require.True(t, ok)
	waiting := v.dial().say(`{"method":"subscribe","subscription":%s}`, ordersOfM0)
	waiting.say(ping).next().has("channel", "pong")
	order := v.rest(ana, sell(3, 1001))

	endTurn()
	waiting.next().has("channel", "subscriptionResponse")
	waiting.next().has("data.Snapshot.levels.1.0.oid", order.Nonce) // No update has queued behind it meanwhile.
	v.dial().subscribe(ordersOfM0).next().has("channel", "l4Book")

	_, err := v.server.feed.awaitSnapshotTurn(t.Context()) // a reader that never finishes
	require.NoError(t, err)
	v.dial().subscribe(ordersOfM0).next().has("channel", "l4Book")
}
