package engine

import (
	"slices"
	"testing"
)

func graph(n, degree int) (peers [][]int) {
	for v := range n {
		peers = append(peers, Neighbours(n, v, degree))
	}
	return peers
}

// disjointPaths counts, up to limit, the paths from validator 0 to target that
// share no validator. By Menger's theorem it takes that many failures to part them.
func disjointPaths(peers [][]int, target, limit int) (paths int) {
	// Validator v is an edge of capacity 1 from node 2v to node 2v+1.
	free := make([][]bool, 2*len(peers))
	for i := range free {
		free[i] = make([]bool, len(free))
	}
	for v := range peers {
		free[2*v][2*v+1] = true
		for _, p := range peers[v] {
			free[2*v+1][2*p] = true
		}
	}
	var augment func(from int, seen []bool) bool
	augment = func(from int, seen []bool) bool {
		seen[from] = true
		for to, ok := range free[from] {
			if ok && !seen[to] && (to == 2*target || augment(to, seen)) {
				free[from][to], free[to][from] = false, true
				return true
			}
		}
		return false
	}
	for paths < limit && augment(1, make([]bool, len(free))) {
		paths++
	}
	return paths
}

func TestDefaultGraphSurvivesAnyFFailures(t *testing.T) {
	t.Parallel()
	for _, n := range []int{2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13, 16, 19, 22, 30, 31, 40, 60, 61, 100} {
		peers, f := graph(n, 0), (n-1)/3
		for target := 1; target <= n/2; target++ { // the graph looks the same from every validator, both ways round
			if paths := disjointPaths(peers, target, f+1); paths <= f {
				t.Errorf("n=%d: %d failures can part validators 0 and %d", n, paths, target)
			}
		}
	}
	if paths := disjointPaths(graph(60, 12), 30, 20); paths != 12 {
		t.Errorf("counted %d paths in a graph of degree 12", paths)
	}
}

func TestGraphIsMutualAndShallow(t *testing.T) {
	for _, c := range []struct{ n, degree, peers, diameter int }{
		{1, 0, 0, 0}, {4, 0, 2, 2}, {4, 3, 3, 1}, {60, 0, 20, 3}, {60, 8, 8, 4}, {60, 59, 59, 1}, {150, 0, 50, 2}, {1000, 20, 20, 5},
	} {
		peers := graph(c.n, c.degree)
		for v := range peers {
			if len(peers[v]) != c.peers || slices.ContainsFunc(peers[v], func(p int) bool { return p == v || !slices.Contains(peers[p], v) }) {
				t.Fatalf("%+v: validator %d has peers %v", c, v, peers[v])
			}
		}
		reached := []int{0}
		for range c.diameter {
			for _, v := range reached {
				reached = append(reached, peers[v]...)
			}
			reached = slices.Compact(slices.Sorted(slices.Values(reached)))
		}
		if len(reached) != c.n {
			t.Errorf("%+v: only %d validators are that near", c, len(reached))
		}
	}
}
