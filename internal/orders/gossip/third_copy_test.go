package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
)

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
