package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/block"
)

func TestRelaysTakeTurnsAndSkipTheDead(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 6, nil) // 0 to 2, and 3 to 5
	forwarded := func(i int) uint64 { return net.nodes[i].Stats().ForwardedBytes }
	for range 3 {
		net.block(3, 0)
	}
	net.follow(0, 1, 2, 3, 4, 5)
	meshtest.Eventually(t, "each has relayed", func() bool { return min(forwarded(3), forwarded(4), forwarded(5)) > 0 })
	if forwarded(1)+forwarded(2) > 0 {
		t.Error("a batch was relayed in its own region")
	}
	net.nodes[5].stop()
	meshtest.Eventually(t, "the link is down", func() bool { return !net.nodes[0].cfg.Orders.Connected(5) })
	for range 3 {
		before := forwarded(3) + forwarded(4)
		net.block(3, 0)
		meshtest.Eventually(t, "a live peer relays", func() bool { return forwarded(3)+forwarded(4) > before })
	}
}

func TestRelayForwardsOnceAndOnlyFromTheOrigin(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	relay, origin := net.nodes[0], net.liar(3)
	first, second := origin.Next(1), origin.Next(2)
	relay.onEntrusted(3, first.Raw)
	relay.onEntrusted(3, first.Raw)
	relay.onEntrusted(2, second.Raw)
	if got := relay.Stats().ForwardedBytes; got != uint64(len(first.Raw)) {
		t.Errorf("forwarded %d bytes, for one batch of %d", got, len(first.Raw))
	}
}

func TestRelayIsNotBlamedForItsOriginsForgery(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	forger := lanetest.Origin{Self: 3, Key: net.orders.Keys[2], Tip: block.Tip{Incarnation: 1}}
	net.nodes[3].cfg.Orders.Send(0, KindEntrust, forger.Next(1).Raw)
	relay, leaf := net.nodes[0], net.nodes[1]
	meshtest.Eventually(t, "both find the forgery", func() bool { return relay.Stats().Forged == 1 && leaf.Stats().Forged == 1 })
	relay.mu.Lock()
	defer relay.mu.Unlock()
	leaf.mu.Lock()
	defer leaf.mu.Unlock()
	if relay.peers[3].ignoredUntil == 0 {
		t.Error("the relay must ignore the origin")
	}
	if leaf.peers[0].ignoredUntil+leaf.peers[3].ignoredUntil != 0 || leaf.peers[0].closedUntil[3] == 0 {
		t.Error("the leaf must close the path, and blame neither end")
	}
}
