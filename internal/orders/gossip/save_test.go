package gossip

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In these tests validator 0 of four is the witness. One honest witness is enough beside the liars.
const (
	honestLane = 1
	lyingLane  = 3
	tooLong    = lane.LongestHiding + unit.Millisecond
)

// pushNew has a stepped validator seal an envelope, and push it to the others.
func pushNew(t *testing.T, g *Gossip, sign func(unit.ID, int) *envelope.Envelope) {
	if err := g.Publish(sign(unit.ID(unit.TimeOf(time.Now())), 1)); err != nil {
		t.Fatal(err)
	}
	g.seal(true)
}

// judgeLane has a witness verify all that it may, and judge a cut of one lane alone.
func judgeLane(t *testing.T, witness *Gossip, origin int) error {
	for witness.verifyRound(1, roundWork) {
	}
	from, cut := make(block.Cut, 4), make(block.Cut, 4)
	whole := witness.Choose(from, nil, lane.MaxBlockWork)
	if whole[honestLane] == from[honestLane] || whole[lyingLane] == from[lyingLane] {
		t.Fatal("the witness lacks a batch")
	}
	cut[origin] = whole[origin]
	return witness.Judge(from, cut, nil)
}

func TestAWitnessWhoseBookTrailedKnowsHowOldACancelIs(t *testing.T) {
	for gap, want := range map[unit.Time]error{tooLong: ErrNotLevel, lane.LevelTolerance: nil} {
		bubble.Test(t, func(t *testing.T) {
			nodes := stepped(4)
			witness := nodes[0]
			witness.parking = true
			pushNew(t, nodes[honestLane], lanetest.Cancels)
			if len(witness.inbox.queues[honestLane].parked) != 1 {
				t.Fatal("the cancel is not parked")
			}
			time.Sleep(gap.Duration())
			pushNew(t, nodes[lyingLane], lanetest.Orders)
			time.Sleep(time.Second)
			witness.Followed(0, make(block.Cut, 4))
			if err := judgeLane(t, witness, lyingLane); !errors.Is(err, want) {
				t.Errorf("its verdict on a taker that came %v after the cancel is %v, want %v", gap.Duration(), err, want)
			}
		})
	}
}

// Promise P51: a witness that is starved, or has a backlog of signatures, adds to the hiding of a cancel
// only the part of its wait that is over 250 ms.
func TestAWitnessThatVerifiesLateHidesACancelForNoLongerThanThat(t *testing.T) {
	const counted = 250 * time.Millisecond
	for _, late := range []time.Duration{counted, time.Second, 5 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			nodes := stepped(4)
			pushNew(t, nodes[honestLane], lanetest.Cancels)
			time.Sleep(late)
			for nodes[0].verifyRound(1, roundWork) {
			}
			time.Sleep(lane.LevelTolerance.Duration() - counted + time.Millisecond)
			pushNew(t, nodes[lyingLane], lanetest.Orders)
			if err := judgeLane(t, nodes[0], lyingLane); !errors.Is(err, ErrNotLevel) {
				t.Errorf("having verified %v late, its verdict on the taker is %v", late, err)
			}
		})
	}
}

// A liar chooses how long its batches wait in the inbox, by what it sends ahead of them. Until they are verified they
// are not advertised, so a proposer that it has left out cannot have them.
func TestALiarCannotAgeABatchByHavingItWaitForVerification(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := stepped(4)
		witness := nodes[0]
		strays := lanetest.Origin{Self: lyingLane, Key: lanetest.Key("validator", lyingLane), Tip: block.Tip{Incarnation: 1}}
		strays.Next(1) // Nobody gets this, so the rest follow a gap.
		full := slices.Repeat([]*envelope.Envelope{lanetest.Orders(1, envelope.MaxActions)}, 12)
		for range 30 {
			witness.onBatch(lyingLane, lane.Direct, strays.Next(1, full...).Raw)
		}
		pushNew(t, nodes[lyingLane], lanetest.Orders)
		began := time.Now()
		for witness.verifyRound(1, 1) {
			time.Sleep(100 * time.Millisecond)
		}
		if waited := time.Since(began); waited < tooLong.Duration() {
			t.Fatalf("the batch waited only %v", waited)
		}
		pushNew(t, nodes[honestLane], lanetest.Orders)
		if err := judgeLane(t, witness, honestLane); err != nil {
			t.Error(err)
		}
	})
}

// A relayed copy is never parked, and a liar can keep its own waiting by what it sends ahead of it.
func TestALiarsEarlierCopyDoesNotHideHowLongACancelWasParked(t *testing.T) {
	for gap, want := range map[unit.Time]error{tooLong: ErrNotLevel, lane.LevelTolerance: nil} {
		bubble.Test(t, func(t *testing.T) {
			nodes := stepped(4)
			witness := nodes[0]
			witness.parking = true
			nodes[honestLane].cfg.Orders = outrun{direct{self: honestLane, nodes: nodes}, witness}
			pushNew(t, nodes[honestLane], lanetest.Cancels)
			if len(witness.inbox.queues[honestLane].parked) != 1 || len(witness.inbox.queues[lyingLane].deliveries) != 1 {
				t.Fatal("the cancel is not both parked and queued")
			}
			time.Sleep(gap.Duration())
			pushNew(t, nodes[lyingLane], lanetest.Orders)
			witness.Followed(0, make(block.Cut, 4))
			if err := judgeLane(t, witness, lyingLane); !errors.Is(err, want) {
				t.Errorf("its verdict on a taker that came %v after the cancel is %v, want %v", gap.Duration(), err, want)
			}
		})
	}
}

// On an outrun mesh, the liar's copy of each batch reaches the witness before the origin's.
type outrun struct {
	direct
	witness *Gossip
}

func (o outrun) Broadcast(kind mesh.Kind, batch []byte) {
	o.witness.onBatch(lyingLane, lane.Relayed, batch)
	o.direct.Broadcast(kind, batch)
}

// A busyUplink gets no answer to a pull through until it is free. It stands for the time that a large block takes to serve.
type busyUplink struct {
	mesh.Network
	free *atomic.Bool
}

func (u busyUplink) Send(to int, kind mesh.Kind, msg []byte) bool {
	return kind == mesh.KindRelay && !u.free.Load() || u.Network.Send(to, kind, msg)
}

// A liar and one honest witness certify block after block while the other two books still fetch the first. No other
// honest book has followed it, so the witness must either keep its batches or stop witnessing. The retention is
// scaled down from 320 MiB, and the blocks from 64 MiB.
func TestTheOnlyHonestHolderKeepsABlockThatNoOtherBookHasFollowed(t *testing.T) {
	t.Run("control: within twice the retention", func(t *testing.T) { outrunTheOtherBooks(t, DefaultRetainBytes) })
	t.Run("beyond it", func(t *testing.T) { outrunTheOtherBooks(t, 64<<10) })
}

func outrunTheOtherBooks(t *testing.T, retainBytes int) {
	const waiting, holder, liar, blocks = 0, 2, 3, 24
	var free atomic.Bool
	net := newNetwork(t, 4, func(cfg *Config) {
		cfg.RetainBytes = retainBytes
		cfg.Orders = busyUplink{cfg.Orders, &free}
	})
	origin := net.liar(liar)
	for i := range unit.ID(blocks) {
		b := origin.Next(1, slices.Repeat([]*envelope.Envelope{lanetest.Orders(1+i*envelope.MaxActions, envelope.MaxActions)}, 12)...)
		net.hand(b, holder)
		cut := slices.Clone(net.cut())
		cut[liar] = b.Tip()
		net.span(holder, net.cut(), cut, liar)
		if err := net.nodes[holder].Save(net.height()+1, net.cut(), cut)(); err != nil {
			break // It refuses to witness, so the block cannot commit.
		}
		net.commit(holder, cut)
		net.follow(holder)
	}
	net.nodes[liar].stop()
	free.Store(true)

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := net.nodes[waiting].Read(ctx, net.cuts[0], net.cuts[1], holder); err != nil {
		t.Errorf("after %d blocks, the batches of block 1 are to be had from nobody, though their honest witness never went down: %v", net.height(), err)
	}
}

// Among 60, a block reads a batch of each of 19 liars, who claim the block and serve nothing. Two honest validators have
// saved it, and advertise nothing. The loss of both their disks resets the book only until another has it (bug 117).
func TestABlockThatTwoHonestValidatorsHoldSoonReachesAThird(t *testing.T) {
	const size, faulty, longest = 60, 19, 10 * time.Second
	bubble.Test(t, func(t *testing.T) {
		nodes := runFar(t, size, 80*time.Millisecond, func(cfg *Config, link *farMesh) {
			switch {
			case cfg.Self < faulty:
				link.drops = []mesh.Kind{mesh.KindRelay, mesh.KindServed}
			case cfg.Self < faulty+2:
				link.drops = []mesh.Kind{mesh.KindAdvert}
			}
		})
		liars, holders, others := nodes[:faulty], nodes[:faulty+2], nodes[faulty+2:]
		from, cut := make(block.Cut, size), make(block.Cut, size)
		for liar := range liars {
			b := originOf(liar).Next(1)
			cut[liar] = b.Tip()
			for _, g := range holders {
				g.onBatch(b.Origin, lane.Direct, b.Raw)
			}
		}
		for _, g := range liars {
			g.Committed(1, ampleLedger(size).at(cut), nil, 0)
			g.Followed(1, cut)
		}
		time.Sleep(2 * time.Second) // The liars' claims arrive, and the links are measured.
		for _, g := range nodes[faulty:] {
			g.Committed(1, ampleLedger(size).at(cut), nil, 0)
		}

		committed := time.Now()
		hasBlock := func(g *Gossip) bool {
			_, err := g.BatchesBetween(from, cut)
			return err == nil
		}
		for !slices.ContainsFunc(others, hasBlock) {
			if time.Since(committed) > longest {
				t.Fatalf("no third honest validator has the block after %v", longest)
			}
			time.Sleep(tickInterval)
		}
		t.Logf("a third has it after %v", time.Since(committed))
	})
}
