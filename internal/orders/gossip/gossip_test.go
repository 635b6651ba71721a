package gossip

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestEveryBookReadsTheSameSpans(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	for height := range 8 {
		net.block(height%4, 0, 1, 2, 3, 1)
		net.follow(0, 1, 2, 3)
	}
	meshtest.Eventually(t, "book heights are advertised", func() bool { return net.nodes[0].BookHeight(3) == 8 })
	for i, node := range net.nodes {
		if s := node.Stats(); s.Backlog != 0 || s.Loose != 0 || s.Void+s.Forged > 0 || node.Forgotten(1, false) {
			t.Errorf("validator %d: %+v", i, s)
		}
	}
}

func TestSingleValidator(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 1, nil)
	node := net.nodes[0]
	node.Report([]unit.Ticks{5, 6})
	cut := net.choose(0, net.publish(0)...)
	span, err := node.Read(t.Context(), net.cut(), cut, 0)
	if err = errors.Join(err, node.Judge(net.cut(), cut, nil)); err != nil || !slices.Equal(span.Reports[0].Prices, []unit.Ticks{5, 6}) {
		t.Fatalf("%v, %v", span, err)
	}
}

func TestCutOffValidatorStillPublishesAndCatchesUp(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.orders.Relays[3].Blackhole(true)
	for range 50 {
		net.block(0, 0, 1, 2, 3)
		net.follow(0, 1, 2)
	}
	if s := net.nodes[3].Stats(); s.Received > 0 {
		t.Fatalf("the cut let %d batches through", s.Received)
	}
	uncommitted := net.publish(1)
	net.choose(0, uncommitted...)
	net.orders.Relays[3].Blackhole(false)
	net.follow(3)
	net.choose(3, uncommitted...)
}

func TestLostBatchIsRepairedFromAdvertsAlone(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	origin := net.liar(3)
	net.nodes[3].stop()
	net.hand(origin.Next(1, lanetest.Orders(1, 1)), 0, 1, 2)
	net.hand(origin.Next(2, lanetest.Orders(2, 1)), 0)
	net.hand(origin.Next(3, lanetest.Orders(3, 1)), 0, 1)
	net.choose(1, 1, 2, 3) // a gap
	net.choose(2, 1, 2, 3) // a tail
}

func TestDelayedValidatorDoesNotFetchEverythingAgain(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	slow := net.nodes[3]
	net.orders.Relays[3].Delay(1500 * time.Millisecond)
	meshtest.Eventually(t, "the delay has been measured", func() bool {
		slow.mu.Lock()
		defer slow.mu.Unlock()
		return slow.repair.latency() > unit.Second
	})
	for range 40 {
		net.block(0, 0, 1, 2, 3)
		net.follow(0) // only a validator with a current book chooses a cut
		time.Sleep(40 * time.Millisecond)
	}
	net.follow(0, 1, 2, 3)
	if s := slow.Stats(); s.Pulls > s.Received/2 {
		t.Errorf("pulled %d times for %d batches that were all on their way", s.Pulls, s.Received)
	}
}

func TestForksAndVoidBatchesAreEvidence(t *testing.T) {
	t.Parallel()
	lies := make(chan conduct.Lie, 16)
	net := newNetwork(t, 4, func(cfg *Config) {
		if cfg.Self == 0 {
			cfg.Caught = func(lie conduct.Lie) { lies <- lie }
		}
	})
	net.nodes[3].stop()
	left, right := net.liar(3), net.liar(3)
	net.hand(left.Next(1, lanetest.Orders(10, 1)), 0)
	net.hand(right.Next(1, lanetest.Orders(20, 1)), 0)
	if lie := <-lies; lie.Validator != 3 || lie.Kind != conduct.ForkedLane || len(lie.Proof) != 2 {
		t.Errorf("a fork gave %v against %d, with %d batches", lie.Kind, lie.Validator, len(lie.Proof))
	}
	net.hand(left.Next(2, lanetest.Tampered(11)), 0)
	if lie := <-lies; lie.Validator != 3 || lie.Kind != conduct.VoidBatch || len(lie.Proof) != 1 {
		t.Errorf("a bad signature gave %v against %d, with %d batches", lie.Kind, lie.Validator, len(lie.Proof))
	}
}

func TestAForkThatOneHasSeenIsShownToTheOthers(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.nodes[3].stop()
	left, right := net.liar(3), net.liar(3)
	net.hand(left.Next(1, lanetest.Orders(10, 1)), 0, 1, 2)
	net.choose(0, 10)
	net.hand(right.Next(1, lanetest.Orders(20, 1)), 0)
	for _, g := range []*Gossip{net.nodes[1].Gossip, net.nodes[2].Gossip} {
		meshtest.Eventually(t, "the fork is known", func() bool {
			g.mu.Lock()
			defer g.mu.Unlock()
			return g.store.Forked(3)
		})
	}
}

// An origin that knew nothing of its twin would refuse every cut that left its lane for later.
func TestAForkIsShownToItsOrigin(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	twin := net.liar(3)
	twin.Tip.Incarnation = net.choose(0, net.publish(3)...)[3].Incarnation
	net.hand(twin.Next(1, lanetest.Orders(20, 1)), 0)
	origin := net.nodes[3]
	meshtest.Eventually(t, "the origin knows of the fork", func() bool {
		origin.mu.Lock()
		defer origin.mu.Unlock()
		return origin.store.Forked(3)
	})
}

func TestForkedLaneFollowsTheCommittedCut(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.nodes[3].stop()
	left, right := net.liar(3), net.liar(3)
	for i := range unit.ID(3) {
		net.hand(left.Next(1, lanetest.Orders(10+i, 1)), 0)
		net.hand(right.Next(1, lanetest.Orders(20+i, 1)), 1, 2)
	}
	cut := net.choose(0, 10, 11, 12)
	net.read(1, net.cut(), cut, 0)
	if err := net.nodes[1].Judge(net.cut(), cut, nil); err != nil {
		t.Errorf("a witness on the other branch refused: %v", err)
	}
	net.commit(0, cut)
	net.follow(0, 1, 2)
	net.hand(right.Next(2, lanetest.Orders(23, 1)), 2)
	net.hand(left.Next(2, lanetest.Orders(13, 1)), 0)
	net.choose(2, 13)
}

func TestRestartedValidatorPicksUpEveryLane(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	for range 3 {
		net.block(0, 0, 1, 2, 3)
	}
	net.follow(0, 1, 2)
	before := net.publish(1, 3)
	net.choose(0, before...)
	net.nodes[3].stop()
	net.start(3)

	net.follow(3) // blocks from before its ledger's first cut
	net.commit(3, net.choose(3, before...))
	old := net.cut()[3]
	net.block(1, 2, 3)
	net.follow(0, 1, 2, 3)
	if tip := net.cut()[3]; tip.Incarnation <= old.Incarnation || tip.Number != 1 {
		t.Errorf("the lane went from %+v to %+v", old, tip)
	}
}

func TestBadSignatureVoidsOnlyItsBatch(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.nodes[3].stop()
	liar := net.liar(3)
	net.hand(liar.Next(1, lanetest.Orders(90, 1), lanetest.Tampered(91)), 0, 1)
	net.hand(liar.Next(2, lanetest.Orders(92, 1)), 0, 1)
	meshtest.Eventually(t, "the void batch is found", func() bool { return net.nodes[0].Stats().Void == 1 })
	net.block(0, 0, 1, 2)
	net.commit(0, net.choose(0, 92))
	net.follow(0, 1, 2)
}

func TestForgeryCannotEnterOrBlockALane(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	forger := lanetest.Origin{Self: 1, Key: net.orders.Keys[3], Tip: block.Tip{Incarnation: 1 << 60}}
	forgery := forger.Next(1, lanetest.Orders(99, 1))
	net.nodes[3].cfg.Orders.Send(0, mesh.KindRelay, forgery.Raw)
	net.nodes[3].cfg.Orders.Send(2, mesh.KindRelay, forgery.Raw)
	for _, g := range []*Gossip{net.nodes[0].Gossip, net.nodes[2].Gossip} {
		meshtest.Eventually(t, "the forgery is found", func() bool { return g.Stats().Forged == 1 })
		g.mu.Lock()
		if g.peers[3].ignoredUntil == 0 || g.peers[1].ignoredUntil != 0 {
			t.Error("the forger must be ignored, and not the validator that it named")
		}
		g.mu.Unlock()
	}
	net.block(0, 1, 3) // the forger is ignored, but its own lane comes by way of 1
	net.follow(0, 1, 2, 3)

	cut := slices.Clone(net.cut())
	cut[1] = forger.Tip
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := net.nodes[2].Read(ctx, net.cut(), cut, 3); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("reading the forgery: %v", err)
	}
	if _, err := net.nodes[2].Read(ctx, net.cut(), net.cuts[0], 3); !errors.Is(err, ErrBadCut) {
		t.Errorf("reading backwards: %v", err)
	}
}

// The batch is on a losing branch, so no advert can lead anyone to it.
func TestWithheldBatchSurvivesItsOnlyWitness(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.nodes[3].stop()
	decoy, secret := net.liar(3), net.liar(3)
	net.hand(decoy.Next(1, lanetest.Orders(1, 1)), 0, 1, 2)
	meshtest.Eventually(t, "the decoy's place is advertised", func() bool {
		witness := net.nodes[0]
		witness.mu.Lock()
		defer witness.mu.Unlock()
		return witness.peers[1].reaches(3, decoy.Tip) && witness.peers[2].reaches(3, decoy.Tip)
	})
	first, second := secret.Next(0), secret.Next(1, lanetest.Orders(2, 1))
	cut := block.Cut{3: second.Tip()}
	for _, b := range []*lane.Batch{first, second} {
		net.nodes[0].onBatch(3, lane.Relayed, b.Raw)
	}
	net.read(0, net.cut(), cut, 3)
	net.nodes[0].Spread(net.cut(), cut)
	meshtest.Eventually(t, "the others hold what they did not advertise", func() bool {
		other := net.nodes[1]
		other.mu.Lock()
		defer other.mu.Unlock()
		return other.store.Holds(first) && other.store.Holds(second)
	})
	served := net.nodes[0].Stats().ServedBytes
	if net.nodes[0].Spread(net.cut(), cut); net.nodes[0].Stats().ServedBytes != served {
		t.Error("a batch was spread twice")
	}
	net.nodes[0].stop()
	if got := net.read(2, net.cut(), cut, 3); !slices.Equal(got, []unit.ID{2}) {
		t.Errorf("read %v", got)
	}
}

func TestFalseAdvertsDoNotStopRepair(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.nodes[3].stop()
	boast := &advert{book: 1, heads: slices.Repeat([]place{{1 << 62, 1}}, 4)}
	net.hand(net.liar(3).Next(1, lanetest.Orders(1, 1)), 0)
	meshtest.Eventually(t, "validator 1 has the batch", func() bool {
		net.nodes[1].onAdvert(2, boast)
		return net.nodes[1].Choose(net.cut(), nil, lane.MaxBlockWork)[3].Number == 1
	})
}

// Six liars boast of every lane as fast as they can, and never answer a pull.
func TestManyBoastersDoNotStopRepair(t *testing.T) {
	t.Parallel()
	const n, holder, victim, origin, firstLiar = 9, 0, 1, 2, 3
	net := newNetwork(t, n, nil)
	for liar := firstLiar; liar < n; liar++ {
		net.nodes[liar].stop()
		net.orders.Listen(liar).Start()
	}
	net.nodes[origin].stop()
	boast := &advert{heads: slices.Repeat([]place{{1 << 62, 1}}, n)}
	source := net.liar(origin)
	for range 3 {
		net.hand(source.Next(1), holder)
		meshtest.Eventually(t, "the victim has the batch", func() bool {
			for liar := firstLiar; liar < n; liar++ {
				net.nodes[victim].onAdvert(unit.Validator(liar), boast)
			}
			return net.nodes[victim].Choose(net.cut(), nil, lane.MaxBlockWork)[origin] == source.Tip
		})
	}
}

func TestUnaskedAnswersDoNotSlowRepair(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 2, nil)
	g := net.nodes[0]
	g.mu.Lock()
	defer g.mu.Unlock()
	before := g.repair.latency()
	for i := range unit.Time(100) {
		g.answered(1, g.now()+i, g.now()+10*unit.Second)
	}
	if after := g.repair.latency(); after != before {
		t.Errorf("one peer moved the latency from %v to %v", before.Duration(), after.Duration())
	}
}

func TestOverloadShedsOrdersAndRecovers(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 2, nil)
	net.ledger.budget = lanetest.Budget(2, 20_000)
	net.commit(0, net.cut())
	origin := net.nodes[0]
	var err error
	taken := 0
	for ; err == nil; taken++ {
		net.nonce += envelope.MaxActions
		err = origin.Publish(lanetest.Orders(net.nonce, envelope.MaxActions))
	}
	net.nonce += envelope.MaxActions
	if refusal.CodeOf(err) != refusal.Overloaded || origin.Publish(lanetest.Cancels(net.nonce, 1)) != nil {
		t.Fatalf("orders got %v, and cancels should still be taken", err)
	}
	meshtest.Eventually(t, "everything taken is committed", func() bool {
		net.commit(1, net.nodes[1].Choose(net.cut(), nil, lane.MaxBlockWork))
		net.follow(0, 1)
		return origin.Stats().Backlog == 0 && len(slices.Concat(net.spans...)) >= taken
	})
	if got := len(slices.Concat(net.spans...)); got != taken { // one refused, one cancel
		t.Errorf("%d envelopes were committed of the %d taken", got, taken)
	}
	net.block(1, 0)
}

func TestPrunedBlocksAreForgotten(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, func(cfg *Config) { cfg.RetainFor = time.Millisecond })
	net.block(0, 0, 1)
	net.nodes[3].stop()
	net.start(3)
	meshtest.Eventually(t, "3 hears the others", func() bool {
		net.block(0, 0)
		net.follow(0)
		return net.nodes[3].BookHeight(0) > 1
	})
	if net.nodes[3].Forgotten(1, false) {
		t.Fatal("block 1 was dropped before a quorum's books were past it")
	}
	meshtest.Eventually(t, "block 1 is forgotten", func() bool {
		net.block(0, 0)
		net.follow(0, 1, 2)
		return net.nodes[3].Forgotten(1, false)
	})
}

func TestInboxSharesVerification(t *testing.T) {
	in, flooder, quiet := newInbox(3), lanetest.Origin{Key: lanetest.Key("validator", 0)}, unit.Validator(2)
	full := flooder.Next(1, slices.Repeat([]*envelope.Envelope{lanetest.Cancels(1, 128)}, 15)...)
	for queued := 0; in.put(&delivery{from: 1, checked: lane.Checked{Batch: full}}, 0); queued++ {
		if queued > 100 {
			t.Fatal("a peer's queue has no bound")
		}
	}
	if !in.put(&delivery{from: quiet, checked: lane.Checked{Batch: flooder.Next(2)}}, 0) ||
		!slices.ContainsFunc(in.take(3*lane.MaxBatchWork), func(d *delivery) bool { return d.from == quiet }) {
		t.Error("a flood held up a quiet peer")
	}
}

// FuzzMessages gives every handler the same bytes, and then acts on whatever they left behind.
func FuzzMessages(f *testing.F) {
	net := newNetwork(f, 2, nil)
	net.block(0, 0, 1)
	g := net.nodes[0]
	f.Add((&advert{oldest: 1, book: 2, heads: []place{{1, 2}, {1 << 63, 4}}}).Append(nil))
	f.Add((&pull{sent: -1, wants: []lane.Want{{Origin: 9}, {To: net.cut()[0]}, {To: block.Tip{Incarnation: 1 << 63}}}}).Append(nil))
	f.Add((&served{1}).Append(nil))
	f.Add((&forks{[]lane.Fork{{net.liar(1).Next(1).SignedHeader(), net.liar(1).Next(2).SignedHeader()}}}).Append(nil))
	f.Add(net.liar(1).Next(1, lanetest.Orders(1, 2)).Raw)
	f.Add((&entrusted{[]unit.Validator{0, 1, 9}, net.liar(1).Next(1).Raw}).Append(nil))
	f.Add(wire.AppendList(nil, net.cut()))
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	f.Fuzz(func(_ *testing.T, msg []byte) {
		mesh.Decoded(g.onAdvert)(1, msg)
		mesh.Decoded(g.onPull)(1, msg)
		mesh.Decoded(g.onServed)(1, msg)
		mesh.Decoded(g.onForks)(1, msg)
		g.onBatch(1, lane.Direct, msg)
		g.onBatch(1, lane.Relayed, msg)
		mesh.Decoded(g.onEntrusted)(1, msg)
		mesh.Decoded(g.onMissed)(1, msg)
		g.onForwarded(1, msg)
		g.pull()
		g.Forgotten(1, false)
		cut := block.Cut(wire.List[block.Tip](wire.NewReader(msg), 3))
		_, _ = g.Read(ended, net.cuts[0], cut, unit.Validator(len(msg)))
		_ = g.Judge(net.cuts[0], cut, nil)
		g.Spread(net.cuts[0], cut)
	})
}
