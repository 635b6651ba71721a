package gossip

import (
	"errors"
	"slices"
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
