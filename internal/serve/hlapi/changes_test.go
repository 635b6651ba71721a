package hlapi

import (
	"bytes"
	"context"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A hook runs a function once, the next time that it is passed.
type hook struct{ next atomic.Pointer[func()] }

func (h *hook) set(run func()) { h.next.Store(&run) }

func (h *hook) pass() {
	if run := h.next.Swap(nil); run != nil {
		(*run)()
	}
}

// A hookedNode lets a test act in the middle of a subscription, or of the feed's work on a block.
type hookedNode struct {
	*chain
	onBookLag, onDepth, onEvents hook
}

// Ledger is asked while the feed describes a block's events, and so before it has queued them.
func (n *hookedNode) Ledger() (*ledger.State, unit.Height) {
	if bytes.Contains(debug.Stack(), []byte("inMessages")) {
		n.onEvents.pass()
	}
	return n.chain.Ledger()
}

func (n *hookedNode) BookLag() time.Duration {
	n.onBookLag.pass()
	return n.chain.BookLag()
}

func (n *hookedNode) Depth(m unit.Market, levels int) (bids, asks []block.Level, height unit.Height, err error) {
	n.onDepth.pass()
	return n.chain.Depth(m, levels)
}

// A bot renews its subscription and then trades. The feed is at work on that trade's block when the renewal is answered.
func TestASubscriptionThatIsRenewedHearsOfAnOrderThatOvertookIt(t *testing.T) {
	node := &hookedNode{chain: newChain(t)}
	v := node.serve(func(s *Server) { s.Node, s.ledger = node, node.Ledger })
	bystander := v.dial().subscribe(`{"type":"bbo","coin":"M0"}`)
	socket := v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
	v.rest(ben, sell(1, 1001))
	for bystander.next().at("data.bbo.1.px") != "1001.0" {
	}

	regainQuorum := v.loseQuorum()
	socket.say(subscribeFormat, "subscribe", "notification", ana.Address())
	socket.say(subscribeFormat, "unsubscribe", "orderUpdates", ana.Address())
	socket.say(subscribeFormat, "subscribe", "orderUpdates", ana.Address())
	order := v.sign(ana, buy(1, 990))
	socket.say(postFormat, 1, "action", order.json)
	eventually(t, "the order is gossiped", func() bool { return v.Gossiped() == 1 })
	feedIsAtWork, feedMayGoOn := make(chan struct{}), make(chan struct{})
	node.onEvents.set(func() {
		close(feedIsAtWork)
		select {
		case <-feedMayGoOn:
		case <-t.Context().Done():
		}
	})
	v.commit()
	socket.next().has("channel", "post")
	<-feedIsAtWork

	regainQuorum()
	for range 3 {
		socket.next().has("channel", "subscriptionResponse")
	}
	close(feedMayGoOn)
	v.rest(ana, buy(1, 900)) // so that there is a next message in any case
	socket.next().has("channel", "orderUpdates", "data.0.order.oid", order.ID(0))
}

// A block comes while a subscription is being confirmed, and the history stops short of it. The prices that the
// socket follows must not wait for that subscription's snapshot, since they would be old when they left.
func TestPricesDoNotWaitBehindASnapshot(t *testing.T) {
	node := &hookedNode{chain: newChain(t)}
	v := node.serve(func(s *Server) { s.Node = node })
	v.rest(ben, sell(1, 1002))
	socket := v.dial().subscribe(`{"type":"bbo","coin":"M0"}`)
	hearsAsk := func(price string) {
		for socket.next().at("data.bbo.1.px") != price {
		}
	}
	isConfirming, mayGoOn := make(chan struct{}), make(chan struct{})
	node.onBookLag.set(func() {
		close(isConfirming)
		select {
		case <-mayGoOn:
		case <-t.Context().Done():
		}
	})
	socket.say(subscribeFormat, "subscribe", "userFills", ana.Address())
	<-isConfirming
	v.stopHistory()
	v.Commit(v.sign(ben, sell(1, 1001)).Envelope)
	hearsAsk("1001.0")
	close(mayGoOn)
	eventually(t, "the socket has joined both topics", func() bool {
		v.server.feed.mu.Lock()
		defer v.server.feed.mu.Unlock()
		return v.server.feed.subscriptions == 2
	})

	taker := v.sign(ana, buy(1, 1001))
	v.Commit(taker.Envelope)
	hearsAsk("1002.0")

	v.run(v.History().Run)
	socket.next().has("channel", "subscriptionResponse")
	socket.next().has("data.isSnapshot", true, "data.fills", "[]")
	socket.next().has("channel", "userFills", "data.fills.0.oid", taker.ID(0))
}

// A distantNode counts the round trips that it takes to confirm its height.
type distantNode struct {
	*chain
	roundTrips atomic.Int64
}

func (n *distantNode) Confirm(ctx context.Context) (unit.Height, error) {
	n.roundTrips.Add(1)
	return n.chain.Confirm(ctx)
}

func TestSubscriptionsThatWaitTogetherShareOneRoundTrip(t *testing.T) {
	node := &distantNode{chain: newChain(t)}
	v := node.serveAs(node)
	regainQuorum := v.loseQuorum()
	socket := v.dial()
	kinds := []string{"orderUpdates", "userFills", "openOrders", "userFundings", "notification", "userEvents"}
	for _, kind := range kinds {
		socket.say(subscribeFormat, "subscribe", kind, ana.Address())
	}
	socket.say(`{"method":"ping"}`).next().has("channel", "pong") // So all have arrived.
	regainQuorum()
	for range kinds {
		for socket.next().at("channel") != "subscriptionResponse" {
		}
	}
	if n := node.roundTrips.Swap(0); n > 2 { // The first may have begun before the others came.
		t.Errorf("%d subscriptions took %d round trips", len(kinds), n)
	}

	socket.say(`{"method":"subscribe","subscription":{"type":"bbo","coin":"M0"}}`)
	for socket.next().at("channel") != "subscriptionResponse" {
	}
	if node.roundTrips.Load() == 0 {
		t.Error("a subscription was answered on a confirmation from before it came")
	}
}

func TestAFillDoesNotWaitForTheBookToBeRead(t *testing.T) {
	node := &hookedNode{chain: newChain(t)}
	v := node.serve(func(s *Server) { s.Node = node })
	v.rest(ben, sell(1, 1001))
	bystander := v.dial().subscribe(`{"type":"bbo","coin":"M0"}`)
	bystander.next()
	taker := v.dial().subscribe(`{"type":"userEvents","user":"%v"}`, ana.Address())
	v.rest(ben, sell(1, 1000))
	for bystander.next().at("data.bbo.1.px") != "1000.0" {
	}
	node.onDepth.set(func() { <-t.Context().Done() })
	v.rest(ana, buy(1, 1000))
	taker.next().has("data.fills.0.px", 1000)
}
