package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/wide"
)

// The forest is held against a list of parents and weights, whose paths are walked.
func TestTheForestAgreesWithWalkingEachPath(t *testing.T) {
	const nodes, none = 60, -1
	random := rand.New(rand.NewPCG(1, 2))
	pools, parents, weights := make([]*plannedPool, nodes), make([]int, nodes), make([]int64, nodes)
	for i := range nodes {
		pools[i], parents[i] = new(plannedPool), none
	}
	walk := func(from int) (root, lastLeast int) {
		for root, lastLeast = from, from; parents[root] != none; root = parents[root] {
			if weights[root] <= weights[lastLeast] {
				lastLeast = root
			}
		}
		return root, lastLeast
	}
	for step := range 100_000 {
		i, other := random.IntN(nodes), random.IntN(nodes)
		n := pools[i].node()
		root, lastLeast := walk(i)
		otherRoot, _ := walk(other)
		switch action := random.IntN(20); {
		case root == i:
			if otherRoot != i {
				parents[i], weights[i] = other, random.Int64N(50)
				n.link(pools[other].node(), wide.Of(weights[i]))
			}
		case action == 0:
			parents[i] = none
			if got := n.cut(); got != wide.Of(weights[i]) {
				t.Fatalf("step %d: the edge that was cut weighs %v, not %d", step, got, weights[i])
			}
		case action < 7:
			by := random.Int64N(4)
			n.lowerPath(wide.Of(by))
			for at := i; at != root; at = parents[at] {
				weights[at] -= by
			}
		case action < 14:
			if n.root().pool != pools[root] {
				t.Fatalf("step %d: the root is not node %d", step, root)
			}
		case n.leastOnPath() != wide.Of(weights[lastLeast]) || n.lastLeastOnPath().pool != pools[lastLeast]:
			t.Fatalf("step %d: the least weight is not the %d of node %d", step, weights[lastLeast], lastLeast)
		}
	}
}
