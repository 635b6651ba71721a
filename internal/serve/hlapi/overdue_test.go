package hlapi

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func acknowledgeAtOnce(s *Server) { s.times.acknowledge = time.Millisecond }

func TestSubscriptionsBehindASlowSnapshotAreAcknowledgedAndMissNothing(t *testing.T) {
	node := &hookedNode{chain: newChain(t)}
	v := node.serve(acknowledgeAtOnce, func(s *Server) { s.Node = node })
	socket := v.dial()
	isSlow, mayGoOn := make(chan struct{}), make(chan struct{})
	goOn := sync.OnceFunc(func() { close(mayGoOn) })
	defer goOn()
	node.onDepth.set(func() {
		close(isSlow)
		<-mayGoOn
	})
	socket.say(`{"method":"subscribe","subscription":{"type":"l2Book","coin":"M1"}}`)
	<-isSlow
	socket.say(subscribeFormat, "subscribe", "orderUpdates", ana.Address())
	for _, kind := range []string{"l2Book", "orderUpdates"} {
		socket.next().has("channel", "subscriptionResponse", "data.subscription.type", kind)
	}
	order := v.rest(ana, sell(1, 1001))
	goOn()
	news := socket.next()
	for news.at("channel") == "l2Book" {
		news = socket.next()
	}
	news.has("channel", "orderUpdates", "data.0.order.oid", order.ID(0))
}

// A slowGrownNode lists no orders until it may go on.
type slowGrownNode struct {
	*grownNode
	mayGoOn <-chan struct{}
}

func (n slowGrownNode) OpenOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	<-n.mayGoOn
	return n.grownNode.OpenOrders(account)
}

func TestASubscriptionThatFailsAfterItsAcknowledgementEndsTheSocket(t *testing.T) {
	slow, goOn := context.WithCancel(t.Context())
	node := &grownNode{chain: newChain(t)}
	v := node.serve(acknowledgeAtOnce, func(s *Server) { s.Node = slowGrownNode{node, slow.Done()} })
	node.hasGrown.Store(true)
	socket := v.dial().say(subscribeFormat, "subscribe", "openOrders", ana.Address())
	socket.next().has("channel", "subscriptionResponse")
	goOn()
	socket.closes("too_large")
}
