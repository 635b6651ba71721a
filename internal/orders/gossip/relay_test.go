package gossip

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A routing plays validator 0's busy lane among 150 validators in five regions, of which 49 lie.
type routing struct {
	*router
	liars     []bool
	forwards  func(to unit.Validator) bool // whether a lying relay delivers
	slanderer bool                         // the liars complain of every honest relay
	tip       block.Tip
}

func newRouting(seed uint64) *routing {
	validators := make(genesis.Validators, 150)
	for i := range validators {
		validators[i].Region = strconv.Itoa(i % 5)
	}
	r := &routing{router: newRouter(validators, 0), liars: make([]bool, len(validators))}
	for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(validators) - 1)[:49] {
		r.liars[i+1] = true
	}
	return r
}

// send routes one batch, and returns the origin's copies and how many honest validators went without.
func (r *routing) send() (copies, starved int) {
	r.tip.Number++
	now, sent := unit.Time(r.tip.Number)*complaintInterval, place{number: r.tip.Number}
	routes := r.route(r.tip, func(int) bool { return true }, now)
	for _, route := range routes {
		for _, v := range route.recipients {
			missed := !r.liars[v] && r.liars[route.relay] && !r.forwards(v)
			if missed {
				starved++
			}
			if missed || (r.slanderer && r.liars[v] && !r.liars[route.relay]) {
				r.complaint(v, sent, now)
			}
		}
	}
	return len(routes), starved
}

func TestEveryPeerIsServedOnceByTenCopies(t *testing.T) {
	routes := newRouting(1).route(block.Tip{}, func(peer int) bool { return peer%3 != 0 }, 0)
	var served []unit.Validator
	for _, r := range routes {
		if r.relay%3 == 0 {
			t.Errorf("relay %d is not connected", r.relay)
		}
		for _, v := range r.recipients {
			if v%5 != r.relay%5 {
				t.Errorf("relay %d serves %d, in another region", r.relay, v)
			}
		}
		served = append(append(served, r.relay), r.recipients...)
	}
	slices.Sort(served)
	if len(routes) != 10 || len(served) != 149 || len(slices.Compact(served)) != 149 {
		t.Errorf("%d copies serve %v", len(routes), served)
	}
}

func TestLyingRelaysAreReplaced(t *testing.T) {
	silent := func(unit.Validator) bool { return false }
	selective := func(to unit.Validator) bool { return to%7 != 0 }
	for name, lie := range map[string]routing{
		"silent":                   {forwards: silent},
		"selective":                {forwards: selective},
		"silent and slanderous":    {forwards: silent, slanderer: true},
		"selective and slanderous": {forwards: selective, slanderer: true},
	} {
		// A complaint can be made of each batch, so 300 take a minute. Pulls are most frequent in the
		// first minute, before the liars are known. The longer run sees them tried again.
		expectFewPulls(t, name, lie, 10, 300)
		expectFewPulls(t, name, lie, 3, 1500)
	}
}

func expectFewPulls(t *testing.T, name string, lie routing, seeds, batches int) {
	const honest = 100
	var mostCopies, allStarved int
	for seed := range uint64(seeds) {
		r := newRouting(seed)
		r.forwards = lie.forwards
		r.slanderer = lie.slanderer
		for range batches {
			copies, starved := r.send()
			mostCopies = max(mostCopies, copies)
			allStarved += starved
		}
	}
	share := float64(allStarved) / float64(seeds*batches*honest)
	t.Logf("%s, %d batches: at most %d copies, and %.2f%% of deliveries had to be pulled", name, batches, mostCopies, 100*share)
	if mostCopies > 30 || share == 0 || share > 0.02 {
		t.Errorf("over %d batches, %s relays cost too much, or were never tried", batches, name)
	}
}

// A deadEnd drops the batches that it is asked to forward.
type deadEnd struct {
	mesh.Network
	dropped *atomic.Int64
}

func (d deadEnd) Send(to int, kind mesh.Kind, msg []byte) bool {
	if kind == mesh.KindForward {
		d.dropped.Add(1)
		return true
	}
	return d.Network.Send(to, kind, msg)
}

func TestABusyLaneGetsPastASilentRelay(t *testing.T) {
	t.Parallel()
	const firstChoice = 4
	var dropped atomic.Int64
	net := newNetwork(t, 7, func(cfg *Config) {
		cfg.DirectRate = 1
		if cfg.Self == firstChoice {
			cfg.Orders = deadEnd{cfg.Orders, &dropped}
		}
	})
	meshtest.Eventually(t, "a batch reaches everyone through an honest relay", func() bool {
		pulled := func() (bytes uint64) {
			for _, node := range net.nodes {
				bytes += node.Stats().ServedBytes
			}
			return bytes
		}
		pulledBefore, droppedBefore := pulled(), dropped.Load()
		net.block(0, 0)
		net.follow(0, 1, 2, 3, 4, 5, 6)
		return pulled() == pulledBefore && dropped.Load() == droppedBefore
	})
	if stats := net.nodes[0].Stats(); dropped.Load() == 0 || stats.Entrusted != stats.Sealed {
		t.Errorf("the silent relay dropped %d, and the origin counts %+v", dropped.Load(), stats)
	}
}

func TestAForgeryIsBlamedOnItsSenderAlone(t *testing.T) {
	t.Parallel()
	const liar = 3
	net := newNetwork(t, 4, nil)
	forged := func(origin unit.Validator) []byte {
		impostor := lanetest.Origin{Self: origin, Key: lanetest.Key("nobody", 0), Tip: block.Tip{Incarnation: 1}}
		return impostor.Next(1).Raw
	}
	// Validator 0 is asked to forward a forgery to 1, and validator 2 is forwarded one in the name of 0.
	net.nodes[0].onEntrusted(liar, &entrusted{[]unit.Validator{1}, forged(liar)})
	net.nodes[2].onForwarded(liar, forged(0))
	net.block(1, 0)
	net.follow(2)
	if net.nodes[1].Stats().Forged != 0 {
		t.Error("a relay forwarded a forgery")
	}
	if net.nodes[2].chargeCheck(liar) || !net.nodes[2].chargeCheck(0) {
		t.Error("the wrong peer is ignored")
	}
}

// An honest relay forwards whatever any origin entrusts to it, so its recipients must not ration its batches together.
func TestALiarsBatchesDoNotCrowdOutOthersFromTheSameRelay(t *testing.T) {
	t.Parallel()
	const busy, relay, recipient, liar = 0, 1, 2, 3
	net := newNetwork(t, 4, nil)
	junk, honest := net.liar(liar), net.liar(busy)
	const honestBatches = 20
	for range honestBatches {
		for range maxRelayChecks / 5 {
			net.nodes[recipient].onForwarded(relay, junk.Next(1).Raw)
		}
		b := honest.Next(1)
		net.nodes[recipient].onForwarded(relay, b.Raw)
		if !net.nodes[recipient].hasSeen(b) {
			t.Fatalf("batch %d of the honest lane was dropped", b.Number)
		}
	}
}

// Otherwise a lying relay could spend an honest origin's allowance, with copies of one true batch.
func TestCopiesOfAForwardedBatchAreNotChargedToItsOrigin(t *testing.T) {
	t.Parallel()
	const busy, relay, recipient, liar = 0, 1, 2, 3
	net := newNetwork(t, 4, nil)
	honest := net.liar(busy)
	for range 20 {
		b := honest.Next(1)
		net.nodes[recipient].onForwarded(relay, b.Raw)
		if !net.nodes[recipient].hasSeen(b) {
			t.Fatalf("batch %d of the honest lane was dropped", b.Number)
		}
		for range maxRelayChecks {
			net.nodes[recipient].onForwarded(liar, b.Raw)
		}
	}
}

func (n *node) hasSeen(b *lane.Batch) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.store.Holds(b) || n.inbox.find(b.Hash) != nil
}

// A slowLink has a backlog of all that it was asked to forward, as when a validator's uplink is full.
type slowLink struct {
	mesh.Network
	backlog *atomic.Int64
}

func (l slowLink) Send(to int, kind mesh.Kind, msg []byte) bool {
	if kind == mesh.KindForward {
		l.backlog.Add(int64(len(msg)))
		return true
	}
	return l.Network.Send(to, kind, msg)
}

func (l slowLink) Queued(int) int { return int(l.backlog.Load()) }

// The relay may be the only honest holder of a committed batch. If it could serve nobody, every other book would be lost.
func TestForwardingForALiarLeavesRoomToAnswerPulls(t *testing.T) {
	t.Parallel()
	const relay, recipient, liar = 1, 2, 3
	net := newNetwork(t, 4, func(cfg *Config) {
		if cfg.Self == relay {
			cfg.Orders = slowLink{cfg.Orders, new(atomic.Int64)}
		}
	})
	large := net.liar(liar).Next(1, slices.Repeat([]*envelope.Envelope{lanetest.Orders(1, 1)}, 900)...)
	for range 2 * maxAnswerBytes / len(large.Raw) {
		net.nodes[relay].onEntrusted(liar, &entrusted{[]unit.Validator{recipient}, large.Raw})
	}
	if net.nodes[relay].cfg.Orders.Queued(recipient) == 0 {
		t.Fatal("nothing was forwarded")
	}
	if !net.nodes[relay].canServe(recipient) {
		t.Error("the relay no longer answers the recipient's pulls")
	}
}
