package gossip

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A recorder is a mesh on which every peer is up, and nothing is delivered.
type recorder struct {
	mesh.Network
	sent []message
}

type message struct {
	to   int // or -1 for everyone
	kind mesh.Kind
	body []byte
}

func (*recorder) Handle(mesh.Kind, func(int, []byte)) {}
func (*recorder) Connected(int) bool                  { return true }
func (*recorder) Queued(int) int                      { return 0 }
func (*recorder) LastHeard(int) time.Time             { return time.Now() }

func (r *recorder) Broadcast(kind mesh.Kind, body []byte) { r.Send(-1, kind, body) }

func (r *recorder) Send(to int, kind mesh.Kind, body []byte) bool {
	r.sent = append(r.sent, message{to, kind, body})
	return true
}

// recorded is validator 0 of n, which verifies and pulls only when the test says so.
func recorded(n int) (*Gossip, *recorder) {
	g, network := stepped(n)[0], new(recorder)
	g.cfg.Orders, g.cfg.Control = network, network
	return g, network
}

func originOf(v int) *lanetest.Origin {
	return &lanetest.Origin{Self: unit.Validator(v), Key: lanetest.Key("validator", v), Tip: block.Tip{Incarnation: 1}}
}

func (g *Gossip) receive(b *lane.Batch) {
	g.onBatch(b.Origin, lane.Direct, b.Raw)
	g.verifyRound(1, roundWork)
}

func TestAWitnessSendsAProposerWhatItsCutLeftOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const proposer = 1
		g, network := recorded(7)
		secret := originOf(6).Next(1, lanetest.Cancels(1, 1))
		g.receive(secret)
		time.Sleep(2 * lane.LevelTolerance.Duration())
		recent := originOf(5).Next(1) // not yet too old, but it will be at the next attempt
		g.receive(recent)
		time.Sleep(lane.LevelTolerance.Duration() / 2)
		fresh := originOf(proposer).Next(1)
		g.receive(fresh)

		from, cut := make(block.Cut, 7), make(block.Cut, 7)
		cut[proposer] = fresh.Tip()
		if err := g.Judge(from, cut, nil); !errors.Is(err, ErrNotLevel) {
			t.Fatal(err)
		}
		g.Remind(proposer, from, cut, nil)
		want := []message{{proposer, mesh.KindRelay, recent.Raw}, {proposer, mesh.KindRelay, secret.Raw}}
		if !reflect.DeepEqual(network.sent, want) {
			t.Errorf("sent %v", network.sent)
		}
	})
}

func TestAProposerProvesTheForksThatItsCutMayLeaveOut(t *testing.T) {
	proposer, network := recorded(4)
	proposer.receive(originOf(3).Next(1))
	proposer.receive(originOf(3).Next(2))
	network.sent = nil // The witness was down when the fork was found.
	proposer.Fallback(make(block.Cut, 4), nil, lane.MaxBlockWork)

	witness, _ := recorded(4)
	var lies []conduct.Lie
	witness.cfg.Caught = func(lie conduct.Lie) { lies = append(lies, lie) }
	for _, m := range network.sent {
		mesh.Decoded(witness.onForks)(1, m.body)
	}
	if !witness.store.Forked(3) || len(lies) != 1 {
		t.Errorf("the witness knows of the fork: %v, with %d lies", witness.store.Forked(3), len(lies))
	}
}

func TestFalseProofsExcuseNoLaneAndCostLittle(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const n = 4
		g, _ := recorded(n)
		header := originOf(2).Next(1).SignedHeader()
		altered := header
		altered.Stamp++
		for range 1000 {
			g.onForks(3, &forks{[]lane.Fork{{header, altered}}})
		}
		if checked := g.Stats().Forged; g.store.Forked(2) || checked != forkChecksPerLane*n {
			t.Errorf("the lane is excused: %v, after %d checks", g.store.Forked(2), checked)
		}
	})
}

// A liar's cut names a batch that does not exist, and says that the next proposer holds it.
func TestACutThatNobodyCanServeDoesNotTurnAWitnessFromTheNextProposer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const proposer = 1
		g, network := recorded(7)
		read := func(tip block.Tip, ticks int) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			cut := make(block.Cut, 7)
			cut[6] = tip
			go g.Read(ctx, make(block.Cut, 7), cut, proposer)
			for range ticks {
				time.Sleep(tickInterval)
				g.pull()
			}
		}
		read(block.Tip{Incarnation: 1, Number: 1, Hash: unit.Hash{1}}, 10)
		synctest.Wait()
		network.sent = nil
		wanted := originOf(6).Next(1).Tip()
		read(wanted, 1)
		if len(network.sent) != 1 || network.sent[0].to != proposer {
			t.Fatalf("sent %v", network.sent)
		}
		if p, err := wire.Decode[pull](network.sent[0].body); err != nil || p.wants[0].To != wanted {
			t.Errorf("pulled %v: %v", p, err)
		}
	})
}

// A liar with a quicker route than the origin's sends an honest batch first, behind much of its own.
func TestALiarCannotDelayABatchBySendingItFirst(t *testing.T) {
	const origin, liar = 1, 3
	g, _ := recorded(4)
	junk := originOf(liar)
	for range 20 {
		g.onBatch(liar, lane.Direct, junk.Next(1, slices.Repeat([]*envelope.Envelope{lanetest.Cancels(1, 128)}, 15)...).Raw)
	}
	cancel := originOf(origin).Next(1, lanetest.Cancels(2, 1))
	g.onBatch(liar, lane.Relayed, cancel.Raw)
	g.receive(cancel)
	if !g.store.Holds(cancel) {
		t.Fatal("the batch waits in the liar's queue")
	}
	for g.verifyRound(1, roundWork) {
	}
	if s := g.Stats(); s.Kept != 21 || s.Duplicates != 1 {
		t.Errorf("%d batches were kept, and %d were duplicates", s.Kept, s.Duplicates)
	}
}
