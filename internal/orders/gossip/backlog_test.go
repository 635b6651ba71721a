package gossip

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A direct mesh hands over each batch as it is pushed.
type direct struct {
	mesh.Network
	self  unit.Validator
	nodes []*Gossip
}

func (direct) Handle(mesh.Kind, func(int, []byte)) {}

func (d direct) Broadcast(_ mesh.Kind, batch []byte) {
	for _, g := range d.nodes {
		if g.cfg.Self != d.self {
			g.onBatch(d.self, lane.Direct, batch)
		}
	}
}

// stepped is validators that seal and verify only when the test says so.
func stepped(n int) []*Gossip { return steppedWith(n, func(*Config) {}) }

func steppedWith(n int, configure func(*Config)) []*Gossip {
	keys, nodes := make([]ed25519.PrivateKey, n), make([]*Gossip, n)
	for i := range keys {
		keys[i] = lanetest.Key("validator", i)
	}
	for i := range unit.Validator(n) {
		link := direct{self: i, nodes: nodes}
		cfg := Config{Genesis: genesisOf(keys), Self: i, Key: keys[i], Orders: link, Control: link, Cuts: cutlogtest.Empty()}
		configure(&cfg)
		nodes[i] = New(cfg)
		nodes[i].Committed(0, ampleLedger(n), nil, 0)
	}
	return nodes
}

func TestCutsStayLevelWhileVerificationFallsBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, nonce := stepped(4), unit.ID(0)
		for range 30 { // each gets three batches, and has time for two
			time.Sleep(200 * time.Millisecond)
			for _, g := range nodes {
				for range 10 {
					nonce += 100
					if err := g.Publish(lanetest.Cancels(nonce, 100)); err != nil {
						t.Fatal(err)
					}
				}
				g.seal(true)
			}
			for _, g := range nodes {
				g.verifyRound(1, 1)
			}
		}
		from, cuts := make(block.Cut, len(nodes)), []block.Cut{}
		for _, proposer := range nodes {
			if waited := proposer.now() - proposer.inbox.queues[(proposer.cfg.Self+1)%4].deliveries[0].received; waited <= lane.LevelTolerance {
				t.Fatalf("verification is only %v behind", waited.Duration())
			}
			cuts = append(cuts, proposer.Choose(from, nil, lane.MaxBlockWork))
		}
		for _, witness := range nodes {
			for proposer, cut := range cuts {
				if err := witness.Judge(from, cut, nil); err != nil {
					t.Errorf("validator %d, of %d's cut: %v", witness.cfg.Self, proposer, err)
				}
			}
		}
	})
}

func TestAFullInboxLosesNoneOfAValidatorsOwnBatches(t *testing.T) {
	g, nonce := stepped(1)[0], unit.ID(0)
	for g.Stats().Backlog < maxInboxWork+2*lane.MaxBatchWork {
		nonce += 100
		if err := g.Publish(lanetest.Cancels(nonce, 100)); err != nil {
			t.Fatal(err)
		}
	}
	g.seal(true)
	for height := range unit.Height(100) { // a batch that nothing links to its lane would not outlive these
		g.store.Commit(height+1, make(block.Cut, 1), g.now())
	}
	for g.verifyRound(1, roundWork) {
	}
	if head, _ := g.store.Head(0); head.Number != g.Stats().Sealed {
		t.Errorf("it holds %d of the %d that it sealed", head.Number, g.Stats().Sealed)
	}
}
