package hlapi

// A subscription gives its news, or its socket ends with the reason.

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// No stock client asks twice on one socket, and all of them subscribe again on the next.
func TestARefusalThatWillPassEndsTheSocket(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.reconnect = time.Millisecond })
	v.Behind.Store(true)
	v.dial().say(subscribeFormat, "subscribe", "userFills", ana.Address()).closes("catching_up")
	v.holdsNothing()
}

// A grownNode has, once it has grown, more open orders than can be listed.
type grownNode struct {
	*chain
	hasGrown atomic.Bool
}

func (n *grownNode) OpenOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	orders, height, err := n.chain.OpenOrders(account)
	if n.hasGrown.Load() {
		orders = make([]match.OpenOrder, maxOpenOrders+1)
	}
	return orders, height, err
}

func TestAStateThatCanNoLongerBeShownEndsTheSocket(t *testing.T) {
	node := &grownNode{chain: newChain(t)}
	v := node.serve(func(s *Server) { s.Node = node })
	sockets := []*client{v.follow(ana, "openOrders"), v.follow(ana, "webData2")}
	node.hasGrown.Store(true)
	v.Pass(2 * unit.Second)
	v.commit()
	for _, socket := range sockets {
		socket.closes("too_large")
	}
}

func TestASocketGetsABlocksOtherNewsBeforeItIsEnded(t *testing.T) {
	node := &grownNode{chain: newChain(t)}
	v := node.serve(func(s *Server) { s.Node = node })
	v.rest(ana, sell(1, 1001))
	socket := v.follow(ana, "orderUpdates").subscribe(`{"type":"openOrders","user":"%v"}`, ana.Address())
	socket.next().has("channel", "openOrders")
	node.hasGrown.Store(true)
	v.rest(ben, buy(1, 1001))
	socket.next().has("channel", "orderUpdates", "data.0.status", "filled")
	socket.closes("too_large")
}

func TestASocketHearsOfAnOrderBeforeItsFills(t *testing.T) {
	v := newChain(t).serve()
	const takers = 20
	v.rest(ben, sell(takers, 1001))
	socket := v.follow(ana, "userEvents").subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
	for range takers {
		taker := v.rest(ana, buy(1, 1001))
		socket.next().has("channel", "orderUpdates", "data.0.order.oid", taker.ID(0))
		socket.next().has("channel", "user", "data.fills.0.oid", taker.ID(0))
	}
}

// The sockets' common bound has room for the block's trades once, and not for each of them.
func TestOneSweepClosesNoSocketThatKeepsPace(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.queued = api.NewBound(256 << 10) })
	const envelopes, perEnvelope = 10, 50
	for range envelopes {
		v.Pass(unit.Second)
		v.rest(ana, slices.Repeat([]envelope.Action{sell(1, 1001, func(o *envelope.Order) { o.Size = 2 })}, perEnvelope)...)
	}
	var sockets []*client
	for range 10 {
		sockets = append(sockets, v.dial().subscribe(`{"type":"trades","coin":"M0"}`))
	}
	v.rest(ben, buy(10, 1001))
	for _, socket := range sockets {
		socket.next().has("data.#", envelopes*perEnvelope)
	}
	eventually(t, "all bytes are given back", func() bool { return v.server.feed.sharedBytes.TryAcquire(maxSharedBytes) })
}

func TestNoOneBlockIsTooMuchForASocketButTwoMayBe(t *testing.T) {
	f := newFeed(nil)
	o, large := newOutbox(api.NewBound(0).ShareOf(t.Context())), make([]byte, maxSocketBytes)
	for range 2 {
		if !o.put(f.publish(large, 1)) {
			t.Fatal("a socket with nothing unread was refused")
		}
	}
	if o.put(f.publish(large, 2)) {
		t.Error("a socket that reads nothing was given another block")
	}
	if o.close(); !f.sharedBytes.TryAcquire(maxSharedBytes) {
		t.Error("a closed socket keeps its editions")
	}
}
